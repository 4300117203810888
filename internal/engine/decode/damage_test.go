//go:build libav

package decode

import (
	"bytes"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/engine/libav"
)

// decodeAll gives a checksum of a file's pictures, and whether a decoder would have heard of damage.
func decodeAll(t *testing.T, file []byte, mode Mode) (sum uint32, damaged bool) {
	var r Decoder
	in, err := libav.Open(bytes.NewReader(file), int64(len(file)), "mov", nil)
	require.NoError(t, err)
	defer in.Close()
	decoder, err := in.Decoder(0, mode.Threads, nil, &libav.Watch{Hear: r.damageSigns.noteLog, Repeatable: mode == Careful})
	require.NoError(t, err)
	defer decoder.Close()
	for more := true; more; {
		p, err := in.Read()
		more = err == nil
		if !more {
			require.ErrorIs(t, err, io.EOF)
		}
		err = decoder.Decode(p, func(f *libav.Frame) {
			for y := range f.Geometry().Height {
				sum = crc32.Update(sum, crc32.IEEETable, f.Row(0, y)[:f.Geometry().Width])
			}
			f.Free()
		})
		damaged = damaged || err != nil
		if more {
			p.Free()
		}
	}
	return sum, damaged || r.Damaged()
}

func TestHEVCOfSeveralSlicesIsHeardToBeDamagedOrDecodesAlike(t *testing.T) {
	const options = "-c:v libx265 -preset ultrafast -x265-params log-level=none:pools=1:info=0:slices=3"
	healthy, err := os.ReadFile(videotest.Make(t, "a.mp4", options, "testsrc2=size=640x360:rate=25:duration=1"))
	require.NoError(t, err)
	quickModes := []Mode{{Threads: 8}, {Threads: 1}}
	for _, mode := range quickModes {
		_, damaged := decodeAll(t, healthy, mode)
		require.False(t, damaged, "a healthy file keeps its decoder")
	}

	first, end := bytes.Index(healthy, []byte("mdat"))+4, bytes.LastIndex(healthy, []byte("moov"))-4
	random, unheard := rand.New(rand.NewPCG(1, 2)), 0
	for range 200 {
		file, at := bytes.Clone(healthy), first+random.IntN(end-first)
		file[at] ^= 0xff
		for _, mode := range quickModes {
			if quick, damaged := decodeAll(t, file, mode); !damaged {
				unheard++
				careful, _ := decodeAll(t, file, Careful)
				assert.Equal(t, careful, quick, "with byte %d flipped, on %d threads", at, mode.Threads)
			}
		}
	}
	require.Positive(t, unheard, "some damage keeps the stream in step")
}
