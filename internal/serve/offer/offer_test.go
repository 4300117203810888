package offer_test

import (
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/offer"
	"github.com/wick-cluster/wick/internal/serve/offer/offertest"
	"github.com/wick-cluster/wick/test/seeded"
)

func TestEveryTrackHasANameOfItsOwnAndOneIsTheDefault(t *testing.T) {
	track := rapid.Custom(func(t *rapid.T) media.Track {
		return media.Track{
			Name:     rapid.SampledFrom([]string{"", " ", "A", "A 2", "A (en)", "A\r\n", "\xff", "é", "e\u0301", "A\x00\u2028B"}).Draw(t, "name"),
			Language: rapid.SampledFrom([]string{"", "en", "fr", `e"n`}).Draw(t, "language"),
			Role:     media.Role(rapid.IntRange(0, 4).Draw(t, "role")),
			Default:  rapid.Bool().Draw(t, "default"),
		}
	})
	seeded.Check(t, func(t *rapid.T) {
		o, err := offer.Of(&media.Title{Plan: *offertest.Film(rapid.SliceOfN(track, 1, 12).Draw(t, "sound"), nil)}, offertest.Encoder{}, 0)
		require.NoError(t, err)
		names, defaults := map[string]bool{}, 0
		for _, sound := range o.Sound {
			require.True(t, utf8.ValidString(sound.Name))
			require.Regexp(t, `^[^\s\x00\x{2028}][^\r\n\x00\x{2028}\x{301}]*$`, sound.Name)
			require.NotContains(t, sound.Language, `"`)
			names[sound.Name] = true
			if sound.Default {
				defaults++
			}
		}
		require.Len(t, names, len(o.Sound))
		require.Equal(t, 1, defaults)
	})
}
