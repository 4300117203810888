package media_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
)

func TestStandbyRungsAreOfferedOnlyWhenSlotsAreShort(t *testing.T) {
	low, high := media.Track{Rendition: media.R360, Price: 2}, media.Track{Rendition: media.R1080, Price: 4}
	plan := media.Plan{Listed: []media.Track{
		low, high,
		{Rendition: media.RLite, Price: 1, Standby: true},
		{Rendition: media.RSource, Price: 1, Standby: true, Copied: true},
		{Rendition: media.Audio.Track(0), Price: 1},
	}}
	offered := func(tiers int) (names []string) {
		for _, rung := range plan.Offered(tiers) {
			names = append(names, rung.Rendition.String())
		}
		return names
	}
	require.NoError(t, plan.CheckTracks())
	assert.Equal(t, []string{"360p", "1080p"}, offered(media.Tiers))
	assert.Equal(t, []string{"360p", "source"}, offered(2))
	assert.Equal(t, []string{"lite", "source"}, offered(media.LastResort))

	high.Copied = true
	plan.Listed = []media.Track{low, high}
	assert.Equal(t, []string{"360p", "1080p"}, offered(media.LastResort), "a copied rung of the ladder is never taken away")
	assert.False(t, plan.Shortens(1))

	plan.Listed = []media.Track{high}
	assert.Equal(t, []string{"1080p"}, offered(media.LastResort))
}
