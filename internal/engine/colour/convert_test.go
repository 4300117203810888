//go:build libav

package colour

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/wick-cluster/wick/internal/encode/recipe"
)

var hdr10 = recipe.Colour{Matrix: bt2020, Primaries: bt2020, Transfer: pq}

func newRows[T uint8 | uint16](width int, sample func() T) Rows[T] {
	line := func(length int) []T {
		samples := make([]T, length)
		for i := range samples {
			samples[i] = sample()
		}
		return samples
	}
	return Rows[T]{Y: [2][]T{line(width), line(width)}, Cb: line(width / 2), Cr: line(width / 2)}
}

func blank(width int) Rows[uint8] { return newRows(width, func() uint8 { return 0 }) }

// The digest is what release 0.4 makes of the same samples. They have all 16 bits, as a damaged picture may.
func TestEveryKernelGivesTheBytesOfReleasedTitles(t *testing.T) {
	for kernel := NewConverter(hdr10, Standard).kernel; kernel >= 128; kernel /= 2 {
		random, hash := rand.New(rand.NewPCG(1, 2)), sha256.New()
		for _, from := range []recipe.Colour{
			hdr10, {Matrix: bt2020, Primaries: bt2020, Transfer: hlg},
			{Matrix: bt601, Primaries: displayP3, Transfer: sRGB}, {Matrix: yCgCo, Primaries: bt709, Transfer: bt709},
		} {
			c := *NewConverter(from, Standard)
			c.kernel = kernel
			for width := 2; width < 600; width += 2 {
				out := blank(width)
				c.Convert(out, newRows(width, func() uint16 { return uint16(random.Uint32()) }), width)
				hash.Write(slices.Concat(out.Y[0], out.Y[1], out.Cb, out.Cr))
			}
		}
		assert.Equal(t, "a6d10d5990df3416", fmt.Sprintf("%.8x", hash.Sum(nil)), "with vectors of %d bits", kernel)
	}
}

// BenchmarkToneMap also gives the time for 4 s of 1080p at 24 frames a second.
func BenchmarkToneMap(b *testing.B) {
	const width = 1920
	in, out := newRows(width, func() uint16 { return 480 + rand.N[uint16](64) }), blank(width)
	for c := *NewConverter(hdr10, Standard); c.kernel >= 128; c.kernel /= 2 {
		b.Run(fmt.Sprint("bits=", c.kernel), func(b *testing.B) {
			for b.Loop() {
				c.Convert(out, in, width)
			}
			b.ReportMetric(b.Elapsed().Seconds()/float64(b.N)*540*96, "s/segment")
		})
	}
}
