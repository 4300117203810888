package hls

import (
	"bytes"
	"compress/gzip"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
)

func appendViewersPlaylist(out []byte, cues ...uint32) []byte {
	plan := media.StandInPlan(2*time.Hour, media.StandIn{})
	plan.Cues = cues
	return TimelineOf(&plan, media.R720).AppendPlaylist(out, "../../720p/", "?v=AQTk2c0Zr1xrP4qQ7w9mYhUd5eKb")
}

func unzip(t *testing.T, zipped []byte) []byte {
	reader, err := gzip.NewReader(bytes.NewReader(zipped))
	require.NoError(t, err)
	text, err := io.ReadAll(reader)
	require.NoError(t, err)
	return text
}

func TestAViewersPlaylistShrinksFifteenfold(t *testing.T) {
	for _, text := range [][]byte{appendViewersPlaylist(nil), appendViewersPlaylist(nil, 1000, 20_001, 90_050)} {
		zipped := Gzip(text)
		require.Equal(t, text, unzip(t, zipped))
		require.Less(t, len(zipped), len(text)/15)
	}
}

func TestEveryLengthAndDistanceOfAMatchUnzips(t *testing.T) {
	for length := range 2 * longestMatch {
		line := "\n" + strings.Repeat("\xff", length) + "\n"
		text := []byte(line + "1" + line + "2" + line + "3" + line)
		require.Equal(t, text, unzip(t, Gzip(text)))
	}
}

func FuzzGzip(f *testing.F) {
	f.Add([]byte{})
	f.Add(appendViewersPlaylist(nil)[:1200])
	f.Add(bytes.Repeat([]byte{'\n'}, 600))
	f.Fuzz(func(t *testing.T, text []byte) {
		require.Equal(t, string(text), string(unzip(t, Gzip(text))))
	})
}

func BenchmarkViewersPlaylist(b *testing.B) {
	text := appendViewersPlaylist(nil)
	b.Run("write", func(b *testing.B) {
		for b.Loop() {
			text = appendViewersPlaylist(text[:0])
		}
	})
	b.Run("gzip", func(b *testing.B) {
		var zipped []byte
		for b.Loop() {
			zipped = Gzip(text)
		}
		b.ReportMetric(float64(len(zipped)), "bytes")
	})
	b.Run("library", func(b *testing.B) {
		var zipped bytes.Buffer
		zipper, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed)
		for b.Loop() {
			zipped.Reset()
			zipper.Reset(&zipped)
			_, _ = zipper.Write(text)
			require.NoError(b, zipper.Close())
		}
		b.ReportMetric(float64(zipped.Len()), "bytes")
	})
}
