//go:build libav

package subtitles

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/media"
)

// drawCaptions sends pop-on captions and some roll-ups to four rows. It often forgets to erase, and corrects letters.
func drawCaptions(random *rand.Rand) (pairs []pair) {
	send := func(hi, lo byte) {
		for range map[bool]int{true: 2, false: 1}[hi < ' '] {
			place := int64(len(pairs))
			pairs = append(pairs, pair{at: time.Duration(place) * glance, first: place, last: place, hi: hi, lo: lo})
		}
	}
	phrase := func() {
		const indented = 0x50
		send(0x13+byte(random.IntN(2)), indented|byte(random.IntN(2)<<5|random.IntN(2)<<1))
		for range 1 + random.IntN(4) {
			send('a'+byte(random.IntN(26)), 'a'+byte(random.IntN(26)))
		}
	}
	for range 30 {
		if random.IntN(8) == 0 {
			for range 1 + random.IntN(3) {
				send(0x14, rollUp2)
				send(0x14, carriageReturn)
				phrase()
			}
		}
		send(0x14, load)
		if random.IntN(4) == 0 {
			send(0x14, eraseHidden)
		}
		for range 1 + random.IntN(3) {
			phrase()
		}
		if random.IntN(4) == 0 {
			send(0x14, erase)
		}
		send(0x14, flip)
	}
	return pairs
}

func decoded(t *testing.T, rule recipe.Cues, pairs []pair) (all []found) {
	d := captionsUnder(rule)
	d.pairs = slices.Clone(pairs)
	require.NoError(t, d.cues("CC1", true, func(f found) { all = append(all, f) }))
	return all
}

// A segment's decoder starts at a keyframe, which may lie anywhere before the pairs that a cue needs.
func TestACaptionIsTheSameWhereverItsDecoderStarts(t *testing.T) {
	for seed := range uint64(4) {
		pairs := drawCaptions(rand.New(rand.NewPCG(seed, 0)))
		whole := decoded(t, recipe.CorrectedCues, pairs)
		for start := 1; start < len(pairs); start += 7 {
			heard := map[time.Duration]string{}
			for _, f := range decoded(t, recipe.CorrectedCues, pairs[start:]) {
				heard[f.cues[0].Start] = f.cues[0].Payload
			}
			for _, f := range whole {
				require.Less(t, f.last-f.first, int64(len(pairs)/3), "no cue needs much of the stream")
				if c := f.cues[0]; f.first >= int64(start) {
					require.Equal(t, c.Payload, heard[c.Start], "seed %d, from pair %d, at pair %d", seed, start, c.Start/glance)
				}
			}
		}
	}
}

// The digest is that of the last commit whose newest recipe was 8.
func TestRecipe8DrawsCaptionsAsItAlwaysHas(t *testing.T) {
	var all strings.Builder
	for seed := range uint64(20) {
		for _, f := range decoded(t, recipe.PaintedCues, drawCaptions(rand.New(rand.NewPCG(seed, 0)))) {
			c := f.cues[0]
			fmt.Fprintln(&all, f.first, f.last, c.Start, c.End, c.Settings, c.Payload)
		}
	}
	require.Equal(t, "e809d58fba7834c3", media.Sum([]byte(all.String())).String()[:16])
}
