package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/api"
)

func TestACopyThatIsAddedToAStagedRevisionLeavesTheLiveDubInItsPlace(t *testing.T) {
	const own, copied = "/dubs/fr.wav", "/incoming/dubs/fr.wav"
	s := newShelf(t, map[string]string{"/library/a.mp4": "film", "/incoming/a.mp4": "new master", own: "French", copied: "French"})
	liveDubAfterAdding := func(file string) string {
		_, err := s.client.AddTrack(t.Context(), "a", api.NewTrack{Source: file, TrackLabels: api.TrackLabels{Language: new("fr")}})
		require.NoError(t, err)
		return s.filesOf("a").Live.Plan.Files[0].Source.Location
	}
	s.must(api.Catalog{}, sourceRow("a", "/library/a.mp4"))
	require.Equal(t, own, liveDubAfterAdding(own))
	s.must(api.Catalog{Stage: true}, sourceRow("a", "/incoming/a.mp4"))

	require.Equal(t, own, liveDubAfterAdding(copied))
	for _, erased := range []string{own, copied} {
		delete(s.files, erased)
		require.Empty(t, s.lostTracks("a"), "without %s", erased)
		s.files[erased] = "French"
	}
}
