package pool_test

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/known"
)

func dwords(values ...int) (data []byte) {
	for _, v := range values {
		data = binary.LittleEndian.AppendUint32(data, uint32(v))
	}
	return data
}

func riffChunk(tag string, parts ...[]byte) []byte {
	body := slices.Concat(parts...)
	return slices.Concat([]byte(tag), dwords(len(body)), body, make([]byte, len(body)%2))
}

// paddedAVI has one stream of PAL keyframes, each followed by so many zeros. An empty frame is a dropped one.
func paddedAVI(kind string, format []byte, frames [][]byte, padding int) []byte {
	movie, index := []byte("movi"), []byte(nil)
	for _, frame := range frames {
		index = append(append(index, "00dc"...), dwords(16, len(movie), len(frame))...)
		movie = append(append(movie, riffChunk("00dc", frame)...), riffChunk("JUNK", make([]byte, padding))...)
	}
	stream := riffChunk("LIST", []byte("strl"),
		riffChunk("strh", []byte(kind), dwords(0, 0, 0, 1, 25, 0, len(frames), 0, 0, 0, 0, 720|576<<16)), riffChunk("strf", format))
	header := riffChunk("LIST", []byte("hdrl"), riffChunk("avih", dwords(40000, 0, 0, 16, len(frames), 0, 1, 0, 720, 576, 0, 0, 0, 0)), stream)
	return riffChunk("RIFF", []byte("AVI "), header, riffChunk("LIST", movie), riffChunk("idx1", index))
}

func TestZerosAfterAWholeDVAVIOfType1ArePadding(t *testing.T) {
	t.Parallel()
	tape := contents(t, videotest.Make(t, "a.dv", "-pix_fmt yuv420p", "color=s=720x576:r=25:d=1"))
	whole := paddedAVI("iavsdvsd", make([]byte, 32), slices.Collect(slices.Chunk(tape, 144000)), 0)
	probe(t, newEncoder(t), written(t, "a.avi", whole))
	_, _, err := newEncoder(t).Probe(t.Context(), written(t, "b.avi", slices.Concat(whole, make([]byte, 1<<20))))
	known.Bug(t, func(t require.TestingT) { require.NoError(t, err) })
}

func TestDroppedFramesOfAPaddedAVIAreNotTakenForZeros(t *testing.T) {
	t.Parallel()
	still := contents(t, videotest.Make(t, "a.mjpeg", "-pix_fmt yuvj420p -frames:v 1", "color=s=720x576"))
	frames := slices.Repeat([][]byte{still}, 75)
	clear(frames[25:50])
	said := func(padding int) string {
		format := slices.Concat(dwords(40, 720, 576, 1|24<<16), []byte("MJPG"), make([]byte, 20))
		_, notes, err := newEncoder(t).Probe(t.Context(), written(t, "a.avi", paddedAVI("vidsMJPG", format, frames, padding)))
		require.NoError(t, err)
		return fmt.Sprint(notes)
	}
	require.NotContains(t, said(0), "zeros")
	notes := said(8192)
	known.Bug(t, func(t require.TestingT) { require.NotContains(t, notes, "zeros") })
}
