//go:build libav

package likeness

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/engine/libav"
)

func draw(t *testing.T, width, height int, sample func(x, y int) int) *libav.Frame {
	f, err := libav.NewPicture(libav.Geometry{Width: width, Height: height, Format: libav.YUV420})
	require.NoError(t, err)
	t.Cleanup(f.Free)
	for plane := range 3 {
		for y := range height >> min(plane, 1) {
			for x := range width >> min(plane, 1) {
				f.Row(plane, y)[x] = byte(sample(x, y))
			}
		}
	}
	return f
}

// squares has edges at every scale, each so many levels high.
func squares(levels int) func(x, y int) int {
	return func(x, y int) int { return 128 + levels*((x/5+y/7)%2+(x/23+y/19)%2-1) }
}

func TestACopyLosesMoreTheMoreItFadesOrAddsNoise(t *testing.T) {
	const width, height, levels = 202, 118, 60
	random := rand.New(rand.NewPCG(1, 2))
	original := draw(t, width, height, squares(levels))
	for name, spoil := range map[string]func(by int) func(x, y int) int{
		"fading": func(by int) func(x, y int) int { return squares(levels - by) },
		"noise": func(by int) func(x, y int) int {
			return func(x, y int) int { return squares(levels)(x, y) + random.IntN(2*by+1) - by }
		},
	} {
		var meter Meter
		before := meter.Compare(draw(t, width, height, spoil(0)), original)
		require.Zero(t, before, name)
		for by := 3; by <= 48; by *= 2 {
			loss := meter.Compare(draw(t, width, height, spoil(by)), original)
			assert.Greater(t, loss.Detail, before.Detail, "%s by %d", name, by)
			assert.Greater(t, loss.Structure, before.Structure, "%s by %d", name, by)
			before = loss
		}
	}
}

func TestStructureIsOneMinusSSIM(t *testing.T) {
	stripes := func(by int) *libav.Frame { return draw(t, 64, 64, func(x, _ int) int { return 128 + by*(x%2*2-1) }) }
	const c2 = 0.03 * 255 * 0.03 * 255
	ssim := (2*10*20 + c2) / (10*10 + 20*20 + c2)
	assert.InEpsilon(t, 1e6*(1-ssim), new(Meter).Compare(stripes(10), stripes(20)).Structure, 0.005)
}

func TestOneMeterTakesPicturesOfAnySize(t *testing.T) {
	var meter Meter
	for _, size := range [][2]int{{2, 2}, {64, 64}, {6, 130}, {130, 6}, {18, 34}, {3840, 2160}} {
		bars := func(x, _ int) int { return x / 4 % 2 * 255 } // as far from its negative as can be
		original, negative := draw(t, size[0], size[1], bars), draw(t, size[0], size[1], func(x, y int) int { return 255 - bars(x, y) })
		assert.Zero(t, meter.Compare(original, original), size)
		loss := meter.Compare(negative, original)
		assert.Equal(t, new(Meter).Compare(negative, original), loss, size)
		assert.GreaterOrEqual(t, loss.Detail, 0, size)
	}
}

func TestOnlyAPictureThatMovesBothBeforeAndAfterIsMasked(t *testing.T) {
	var pictures []*libav.Frame
	for _, level := range []int{10, 13, 16, 16, 200, 205, 255} {
		pictures = append(pictures, draw(t, 16, 16, func(int, int) int { return level }))
	}
	assert.Equal(t, []int{0, 3 * Point, 0, 0, 5 * Point, 5 * Point, 18 * Point}, Masking(pictures))
}
