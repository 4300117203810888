package revise_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/catalog/revise"
	"github.com/wick-cluster/wick/internal/media"
)

func TestAProfileKeepsAnAddedTrackWhoseCorrectionIsStaged(t *testing.T) {
	master := func() media.Plan {
		plan := probe(t, "/film.mkv", "a", "720p", "stereo")
		plan.Track(media.Audio.Track(0)).Default = true
		return plan
	}
	for _, isDefault := range []bool{false, true} {
		film := after(t, nil, master())
		plan, err := add(film, new(probe(t, "/film.fr.wav", "fr", "stereo")), revise.Labels{Name: new("VF"), Default: &isDefault})
		require.NoError(t, err)
		film = after(t, film, plan)

		for _, content := range []string{"fr", "corrected"} {
			found := master()
			_, err = found.Attach(new(probe(t, "/film.fr.wav", content, "stereo")))
			require.NoError(t, err)
			plan, err = revise.Reprofile(film, found, nil)
			require.NoError(t, err)
			assert.Equal(t, menu(film.Plan), menu(plan), content)
			assert.Equal(t, film.Names(), after(t, film, plan).Names(), content)
		}
	}
}
