package admin

import (
	"context"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
)

func TestADubThatWasReadForAnotherLoudnessIsNotAdded(t *testing.T) {
	s := newShelf(t, map[string]string{"/films/a.mp4": "film", "/dubs/b.wav": "dub"})
	s.must(api.Catalog{}, sourceRow("a", "/films/a.mp4"))
	s.handler.tracks.ProbeTracks = func(ctx context.Context, film *media.Plan, location string) (media.Plan, []string, error) {
		_, err := s.try(api.Catalog{Replace: true}, "id,source,loudness\na,/films/a.mp4,-24\n")
		assert.NoError(t, err)
		return s.probeTracks(ctx, film, location)
	}
	_, err := s.client.AddTrack(t.Context(), "a", api.NewTrack{Source: "/dubs/b.wav", TrackLabels: api.TrackLabels{Language: new("fr")}})
	assert.True(t, api.HasStatus(err, http.StatusConflict), err)
}
