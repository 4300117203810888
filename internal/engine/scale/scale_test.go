//go:build libav

package scale

import (
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// image is a plane with no padding.
type image struct {
	Shape
	data []byte
}

func newImage(s Shape) image { return image{s, make([]byte, s.Width*s.Height*((s.Depth+7)/8))} }

func (m image) plane() Plane { return Plane{&m.data[0], len(m.data) / m.Height} }

func (m image) at(x, y int) float64 {
	i := y*m.Width + x
	if m.Depth == 8 {
		return float64(m.data[i])
	}
	return float64(m.data[2*i]) + 256*float64(m.data[2*i+1])
}

// noise is often black or white, which makes a filter overshoot the most.
func noise(random *rand.Rand, s Shape) image {
	m, highest := newImage(s), 1<<s.Depth-1
	for i := range s.Width * s.Height {
		sample := min(max(0, random.IntN(3*highest)-highest), highest)
		if s.Depth == 8 {
			m.data[i] = byte(sample)
		} else {
			m.data[2*i], m.data[2*i+1] = byte(sample), byte(sample>>8)
		}
	}
	return m
}

// bicubic is the definition, in floating point: sample n of a line that is scaled from one length to another.
func bicubic(n, from, to int, sample func(int) float64) float64 {
	ratio := float64(from) / float64(to)
	centre, unit := (float64(n)+0.5)*ratio-0.5, max(1, ratio)
	var sum, total float64
	for i := math.Ceil(centre - 2*unit); i < centre+2*unit; i++ {
		x := math.Abs(i-centre) / unit
		weight := -0.6 * (x - 1) * (x - 2) * (x - 2)
		if x < 1 {
			weight = 1.4*x*x*x - 2.4*x*x + 1
		}
		sum += weight * sample(min(max(0, int(i)), from-1))
		total += weight
	}
	return sum / total
}

func TestEveryKernelGivesTheSameBytesWithinRoundingOfTheDefinition(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	all := sha256.New()
	for range 400 {
		from := noise(random, Shape{1 + random.IntN(300), 1 + random.IntN(90), []int{8, 8, 10, 12, 14}[random.IntN(5)]})
		shape, levels := Shape{1 + random.IntN(150), 1 + random.IntN(70), 8 + 2*random.IntN(2)}, Levels(random.IntN(3))
		if random.IntN(8) == 0 {
			shape.Width = from.Width
		}
		if !Possible(from.Shape, shape) {
			continue
		}
		s, to := New(from.Shape, shape, levels), newImage(shape)
		s.Scale(to.plane(), from.plane())
		all.Write(to.data)
		for s.kernel > 8 {
			s.kernel /= 2
			again := newImage(shape)
			s.Scale(again.plane(), from.plane())
			require.Equal(t, to.data, again.data, "%v to %v with %d lanes", from.Shape, shape, s.kernel)
		}
		for range 100 {
			x, y := random.IntN(shape.Width), random.IntN(shape.Height)
			sample := bicubic(y, from.Height, shape.Height, func(row int) float64 {
				return bicubic(x, from.Width, shape.Width, func(column int) float64 { return from.at(column, row) })
			})
			whole := float64(int(1) << from.Depth)
			in8Bits := [...]float64{
				Limited: 256 * sample / whole, FullLuma: 16 + 219*sample/(whole-1), FullChroma: 128 + 224*(sample-whole/2)/(whole-1),
			}[levels]
			finer := float64(int(1) << (shape.Depth - 8))
			require.InDelta(t, min(max(0, in8Bits*finer), 256*finer-1), to.at(x, y), 0.5+0.3*finer, "%v to %v", from.Shape, shape)
		}
	}
	require.Equal(t, "e77c1e295a7b2e75", fmt.Sprintf("%.8x", all.Sum(nil)), "the bytes of every kind of processor")
}

func TestAFlatPictureStaysFlat(t *testing.T) {
	for _, width := range []int{640, 854, 1280, 1920} {
		from, to := newImage(Shape{3840, 54, 8}), newImage(Shape{width, 54 * width / 3840, 8})
		s := New(from.Shape, to.Shape, Limited)
		for _, level := range []byte{0, 16, 17, 128, 235, 255} {
			for i := range from.data {
				from.data[i] = level
			}
			s.Scale(to.plane(), from.plane())
			require.Equal(t, from.data[:len(to.data)], to.data)
		}
	}
}

// BenchmarkScale also gives the time for all planes of 4 s at 30 frames a second.
func BenchmarkScale(b *testing.B) {
	from := noise(rand.New(rand.NewPCG(1, 2)), Shape{1920, 1080, 8})
	for _, shape := range []Shape{{640, 360, 8}, {854, 480, 8}, {1280, 720, 8}} {
		to := newImage(shape)
		for s := New(from.Shape, shape, Limited); s.kernel >= 8; s.kernel /= 2 {
			b.Run(fmt.Sprintf("%dp/lanes=%d", shape.Height, s.kernel), func(b *testing.B) {
				for b.Loop() {
					s.Scale(to.plane(), from.plane())
				}
				b.ReportMetric(b.Elapsed().Seconds()/float64(b.N)*120*1.5, "s/segment")
			})
		}
	}
}
