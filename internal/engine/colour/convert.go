//go:build libav

package colour

// #cgo CFLAGS: -O3
// #include "convert.h"
import "C"

import (
	"math"
	"sync"

	"github.com/wick-cluster/wick/internal/encode/recipe"
)

// convert.h explains these.
const (
	maxSignal  = C.MAX_SIGNAL
	maxLight   = C.MAX_LIGHT
	factorBits = C.FACTOR_BITS
	headroom   = C.HEADROOM
)

// Converter turns 10-bit 4:2:0 samples of one system into 8-bit ones of another. Both have limited range.
type Converter struct {
	tables *C.ColourTables
	kernel int
}

var converters sync.Map

// NewConverter gives the converter from a system that passes Check to an Output. It is safe for concurrent use.
func NewConverter(from, to recipe.Colour) *Converter {
	made, _ := converters.LoadOrStore([2]recipe.Colour{from, to}, sync.OnceValue(func() *Converter { return newConverter(from, to) }))
	return made.(func() *Converter)()
}

func newConverter(from, to recipe.Colour) *Converter {
	fixed := func(x float64) C.int32_t { return C.int32_t(math.Round(x * (1 << factorBits))) }
	t := &C.ColourTables{from_y: fixed(maxSignal / 876.0)}
	chroma := func(x float64) C.int32_t { return fixed(x * maxSignal / 896) }
	if w, ok := weights[from.Matrix]; ok {
		r, b := w[0], w[1]
		t.from_cb = [3]C.int32_t{0, chroma(-2 * b * (1 - b) / (1 - r - b)), chroma(2 * (1 - b))}
		t.from_cr = [3]C.int32_t{chroma(2 * (1 - r)), chroma(-2 * r * (1 - r) / (1 - r - b)), 0}
	} else { // YCgCo
		t.from_cb = [3]C.int32_t{chroma(-1), chroma(1), chroma(-1)}
		t.from_cr = [3]C.int32_t{chroma(1), 0, chroma(-1)}
	}

	toLight, toSignal := curves(from)
	for i := range t.to_light {
		t.to_light[i] = C.uint16_t(math.Round(maxLight * toLight(float64(min(max(0, i-headroom), maxSignal))/maxSignal)))
	}
	for i := range t.to_signal {
		t.to_signal[i] = C.uint16_t(math.Round(maxSignal * toSignal(float64(i)/maxLight)))
	}
	gamut, wide := gamuts[from.Primaries]
	if !wide {
		gamut = [9]float64{0: 1, 4: 1, 8: 1}
	}
	for i, x := range gamut {
		t.gamut[i/3][i%3] = fixed(x)
	}

	r, b := weights[to.Matrix][0], weights[to.Matrix][1]
	for i, share := range [3]float64{r, 1 - r - b, b} {
		const finer = 16 // than other factors, since these are small
		t.to_y[i] = fixed(finer * share * 219 / maxSignal)
		t.to_cb[i] = fixed(finer * ([3]float64{2: 1}[i] - share) / (2 * (1 - b)) * 224 / maxSignal)
		t.to_cr[i] = fixed(finer * ([3]float64{0: 1}[i] - share) / (2 * (1 - r)) * 224 / maxSignal)
	}
	return &Converter{tables: t, kernel: int(C.colour_widest_kernel())}
}

// curves gives the ways from a source's signal to light, where 1 is the white of a standard
// display, and from light to the output's signal.
func curves(c recipe.Colour) (toLight, toSignal func(float64) float64) {
	power := func(p float64) func(float64) float64 { return func(x float64) float64 { return math.Pow(x, p) } }
	same := power(1)
	switch {
	case !needsLight(c):
		return same, same
	case c.Transfer == pq: // SMPTE ST 2084, with reference white at 203 cd/m²
		return func(x float64) float64 {
			x = math.Pow(x, 1/78.84375)
			return rollOff(math.Pow(max(x-0.8359375, 0)/(18.8515625-18.6875*x), 1/0.1593017578125) * 10000 / 203)
		}, power(1 / 2.4)
	case c.Transfer == hlg: // BT.2100 on a display of 1,000 cd/m², with its gamma applied to each primary
		return func(x float64) float64 {
			scene := x * x / 3
			if x > 0.5 {
				scene = (math.Exp((x-0.55991073)/0.17883277) + 0.28466892) / 12
			}
			return rollOff(math.Pow(scene, 1.2) * 1000 / 203)
		}, power(1 / 2.4)
	case c.Transfer == linear:
		return same, power(1 / 2.4)
	case c.Transfer == sRGB:
		return func(x float64) float64 {
				if x <= 0.04045 {
					return x / 12.92
				}
				return math.Pow((x+0.055)/1.055, 2.4)
			}, func(x float64) float64 {
				if x <= 0.0031308 {
					return x * 12.92
				}
				return 1.055*math.Pow(x, 1/2.4) - 0.055
			}
	}
	gamma, ok := map[int]float64{gamma22: 2.2, gamma28: 2.8, cinema: 2.6}[c.Transfer]
	if !ok {
		gamma = 2.4
	}
	return power(gamma), power(1 / gamma)
}

// rollOff keeps light up to half of white, and bends all above into the other half.
func rollOff(light float64) float64 {
	if light <= 0.5 {
		return light
	}
	return 1 - 0.25/light
}

// Rows is two lines of luma, and the line of chroma that they share. Their width is even.
type Rows[T uint8 | uint16] struct {
	Y      [2][]T
	Cb, Cr []T
}

// Convert converts so many pixels of each row.
func (c *Converter) Convert(out Rows[uint8], in Rows[uint16], width int) {
	to := func(row []uint8, length int) *C.uint8_t { return (*C.uint8_t)(&row[:length][0]) }
	from := func(row []uint16, length int) *C.uint16_t { return (*C.uint16_t)(&row[:length][0]) }
	C.colour_convert(c.tables,
		C.Rows{y: [2]*C.uint8_t{to(out.Y[0], width), to(out.Y[1], width)}, cb: to(out.Cb, width/2), cr: to(out.Cr, width/2)},
		C.DeepRows{y: [2]*C.uint16_t{from(in.Y[0], width), from(in.Y[1], width)}, cb: from(in.Cb, width/2), cr: from(in.Cr, width/2)},
		C.int(width), C.int(c.kernel))
}
