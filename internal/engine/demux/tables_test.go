//go:build libav

package demux

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/engine/libav"
)

func TestATrackGivesTheSamePacketsWithoutTheOthersTables(t *testing.T) {
	defer libav.Listen(func(line string, _ bool) { t.Errorf("a reel would take this for damage: %s", line) })()
	for name, flags := range map[string]string{"a.mp4": "-movflags +faststart", "a.mov": "-timecode 01:00:00:00"} {
		path := videotest.Make(t, name, "-c:v libx264 -preset superfast -c:a aac -b:a 8k "+flags,
			"testsrc2=size=32x32:rate=60:duration=100", "anullsrc=r=48000:cl=mono:d=100")
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		tracks := []recipe.Stream{{Index: 0, ID: 1}, {Index: 1, ID: 2}}
		// read lists the packets of the first stream, and counts the samples that the demuxer knows of the other.
		read := func(streams ...recipe.Stream) (packets []string, others int) {
			f, err := Open(inMemory{bytes.NewReader(data)}, &recipe.Container{Format: mp4}, streams...)
			require.NoError(t, err)
			defer f.Close()
			p, err := f.Next()
			for ; err == nil; p, err = f.Next() {
				if p.Stream == streams[0].Index {
					packets = append(packets, fmt.Sprint(p.PTS, p.DTS, p.Duration, p.Position, p.Key, p.Hidden, len(p.Data())))
				}
				p.Free()
			}
			require.ErrorIs(t, err, io.EOF)
			require.Zero(t, f.Flaws())
			return packets, f.Entries(1 - streams[0].Index)
		}
		for n, track := range tracks {
			want, _ := read(track, tracks[1-n])
			got, others := read(track)
			require.Greater(t, len(want), 4000)
			require.Equal(t, want, got)
			require.Zero(t, others, "%s, track %d", name, n)
		}
	}
}
