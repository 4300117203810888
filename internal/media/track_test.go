package media

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEachRenditionHasOneName(t *testing.T) {
	for n := range 256 {
		r := Rendition(n)
		parsed, err := ParseRendition(r.String())
		assert.Equal(t, r.Valid(), err == nil && parsed == r, "%s", r)
	}
	assert.Equal(t, "audio1", Audio.Track(0).String())
	assert.Equal(t, "subtitles64", Subtitles.Track(MaxTracks-1).String())
	for _, name := range []string{"audio0", "audio01", "audio+1", "audio65", "1", "subtitles"} {
		_, err := ParseRendition(name)
		assert.Error(t, err, name)
	}
}

func TestTracksOfAPlan(t *testing.T) {
	plan, audio := StandInPlan(10*time.Second, StandIn{}), Key{Rendition: Audio.Track(0)}
	require.Len(t, plan.Tracks(), len(Ladder))
	assert.False(t, plan.Has(audio))

	plan.Listed = append(append(plan.Listed, plan.Tracks()...), Track{Rendition: audio.Rendition, Price: time.Second})
	require.NoError(t, plan.CheckTracks())
	assert.True(t, plan.Has(audio.At(2)))
	assert.False(t, plan.Has(audio.At(3)))
	assert.Equal(t, 1, plan.Parts(audio))
	assert.Equal(t, time.Second/2, plan.Price(audio.Rendition, plan.Part(audio.At(2), 0)))

	assert.Len(t, plan.Ladder(), len(Ladder))

	all := plan.Listed
	plan.Listed = []Track{all[R360], all[R480], all[len(Ladder)]}
	require.NoError(t, plan.CheckTracks())
	assert.Equal(t, all[:2], plan.Ladder())
	assert.False(t, plan.Has(Key{Rendition: R720}))
	for _, plan.Listed = range [][]Track{all[len(Ladder):], {all[R720], all[R360]}, {all[R360], all[R360]}, {all[len(Ladder)], all[R360]}} {
		assert.Error(t, plan.CheckTracks())
	}
}
