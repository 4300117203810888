package recipe_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/media"
)

func TestAStoredPlanShowsTheFaultsOfItsRecipe(t *testing.T) {
	faultsOf := func(r recipe.Recipe, version int) []string {
		r.Version, r.Rungs = version, []recipe.Rung{{SPS: make([]byte, 4), PPS: []byte{1}}}
		r.AudioTracks = append(r.AudioTracks, recipe.Audio{})
		stored, err := r.Encode()
		require.NoError(t, err)
		tracks := []media.Track{{Rendition: media.R360, Nth: 1}, {Rendition: media.Audio.Track(0), Default: true}}
		return recipe.Faults(&media.Plan{Source: &media.Source{Recipe: stored}, Listed: tracks})
	}
	telecine := recipe.Video{Scan: recipe.Telecine}
	assert.Empty(t, faultsOf(recipe.Recipe{Video: telecine}, 6))
	for word, r := range map[string]recipe.Recipe{
		"telecine": {Video: telecine, Origin: time.Second},
		"AC-3":     {Container: recipe.Container{Format: "mpeg"}, AudioTracks: []recipe.Audio{{Dolby: &recipe.Dolby{}}}},
		"loudness": {Options: recipe.Options{Preparation: recipe.Preparation{Loudness: -14}}, AudioTracks: []recipe.Audio{{Gain: 2}}},
	} {
		require.Len(t, faultsOf(r, 6), 1, word)
		assert.Contains(t, faultsOf(r, 6)[0], word)
		assert.Empty(t, faultsOf(r, recipe.Version), word)
	}
}
