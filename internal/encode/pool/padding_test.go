package pool_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/videotest"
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
	probeAllRungs(t, newEncoder(t), written(t, "a.avi", whole))
	_, _, err := newEncoder(t).Probe(t.Context(), written(t, "b.avi", slices.Concat(whole, make([]byte, 1<<20))))
	require.NoError(t, err)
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
	require.NotContains(t, said(8192), "zeros")
}

func TestAnAVIWithZerosAndNoIndexIsRefused(t *testing.T) {
	t.Parallel()
	path := videotest.Make(t, "a.avi", "-c:v mpeg4 -q:v 2 -c:a mp2", picture("96:54", "25", 2500)+",noise=alls=20:allf=t", audio(48_000, 100))
	at := positions(t, path)
	for name, statesLength := range map[string]bool{"its index was cut off": true, "it was never closed": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e, data := newEncoder(t), contents(t, path)
			data = data[:bytes.LastIndex(data, []byte("idx1"))]
			if !statesLength {
				const lengthField = 32
				clear(data[4:8])
				clear(data[bytes.Index(data, []byte("vids"))+lengthField:][:4])
				clear(data[bytes.Index(data, []byte("auds"))+lengthField:][:4])
			}
			_, notes, err := e.Probe(t.Context(), written(t, "b.avi", data))
			require.NoError(t, err)
			require.NotContains(t, fmt.Sprint(notes), "zeros")

			clear(data[at[500]:at[525]])
			_, _, err = e.Probe(t.Context(), written(t, "c.avi", data))
			require.ErrorIs(t, err, encode.ErrSource)
			assert.Regexp(t, `zeros in place of pictures at (19\.\d|20|20\.\d)s`, err.Error())
		})
	}
}

func TestBareZerosBetweenTheChunksOfAnAVIArePaddingUnlessAFrameIsMissing(t *testing.T) {
	t.Parallel()
	still := contents(t, videotest.Make(t, "a.mjpeg", "-pix_fmt yuvj420p -frames:v 1", "color=s=720x576"))
	format := slices.Concat(dwords(40, 720, 576, 1|24<<16), []byte("MJPG"), make([]byte, 20))
	data := paddedAVI("vidsMJPG", format, slices.Repeat([][]byte{still}, 75), 8192)
	data = bytes.ReplaceAll(data, riffChunk("JUNK", make([]byte, 8192)), make([]byte, 8200))
	said := func() string {
		_, notes, err := newEncoder(t).Probe(t.Context(), written(t, "a.avi", data))
		require.NoError(t, err)
		return fmt.Sprint(notes)
	}
	require.NotContains(t, said(), "zeros")
	frame := riffChunk("00dc", still)
	clear(data[len(data)/2+bytes.Index(data[len(data)/2:], frame):][:len(frame)])
	assert.Regexp(t, `zeros: for 40ms at 1\.[56]`, said())
}

func TestAnUnfinishedDVAVIOfType1IsRefused(t *testing.T) {
	t.Parallel()
	tape := contents(t, videotest.Make(t, "a.dv", "-pix_fmt yuv420p", "color=s=720x576:r=25:d=2"))
	whole := paddedAVI("iavsdvsd", make([]byte, 32), slices.Collect(slices.Chunk(tape, 144000)), 0)
	for cause, tenths := range map[string][2]int{"unfinished": {5, 10}, "out of step": {4, 6}} {
		data := bytes.Clone(whole)
		clear(data[len(data)*tenths[0]/10 : len(data)*tenths[1]/10])
		_, _, err := newEncoder(t).Probe(t.Context(), written(t, "a.avi", data))
		assert.ErrorContains(t, err, cause)
	}
}

func TestPaddingBetweenTheSlidesOfAMatroskaIsNoHole(t *testing.T) {
	t.Parallel()
	const cluster = "\x1f\x43\xb6\x75"
	data := contents(t, videotest.Make(t, "a.mkv", h264+"-g 1 -live 1 -cluster_time_limit 500", picture("96:54", "1", 10)))
	void := append([]byte{0xec, 0x20, 0x80, 0x00}, make([]byte, 0x8000)...)
	require.Greater(t, bytes.Count(data, []byte(cluster)), 5)
	data = bytes.ReplaceAll(data, []byte(cluster), append(void, cluster...))
	_, notes, err := newEncoder(t).Probe(t.Context(), written(t, "b.mkv", data))
	require.NoError(t, err)
	assert.NotContains(t, fmt.Sprint(notes), "zeros")
}
