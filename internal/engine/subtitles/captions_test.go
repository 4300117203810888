//go:build libav

package subtitles

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/cue"
)

func FuzzCaptionsArePlainAndFollowEachOther(f *testing.F) {
	f.Add([]byte("\x14\x20\x14\x7aNo\x14\x70\x17\x21Hi\x14\x21\x14\x2f"))
	f.Add([]byte("\x14\x27\x11\x40\x14\x2d\x11\x37<a\x13\x29\x14\x29\x11\x2f\x14\x24\x14\x2c"))
	f.Add([]byte("\x14\x29" + strings.Repeat("long", 20) + "\x12\x20\x17\x23\x14\x24\x14\x21"))
	untagged := strings.NewReplacer("<i>", "", "</i>", "", "<u>", "", "</u>", "")
	f.Fuzz(func(t *testing.T, codes []byte) {
		text := []byte("00:00:01;00")
		for ; len(codes) >= 2; codes = codes[2:] {
			text = fmt.Appendf(text, " %x", codes[:2])
		}
		tracks, err := scenarist(string(text), cue.Film{FrameRate: television}, recipe.CorrectedCues)
		require.NoError(t, err)
		for _, track := range tracks {
			for i, c := range track.Cues {
				require.NotRegexp(t, `[<>\r\x00]|\n\n|^\n|\n$`, untagged.Replace(c.Payload))
				require.Less(t, c.Start, c.End)
				require.True(t, i == 0 || track.Cues[i-1].End <= c.Start)
			}
		}
	})
}
