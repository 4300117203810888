//go:build libav

// Package scale resizes planes of YCbCr with a bicubic filter.
//
// It gives nearly the pictures of swscale in a fraction of the time. It works only in integers, so its bytes
// depend on no processor and no library. They are part of recipe 5, and may never change. journal/scaler.md
// compares it with swscale, zimg and libyuv.
package scale

// #cgo CFLAGS: -O3
// #include "scale.h"
import "C"

import (
	"runtime"
	"unsafe"
)

// Shape is the size of a plane, and the bits of its samples. Above 8, a sample takes two bytes, the low one first.
type Shape struct{ Width, Height, Depth int }

// Plane is the samples of a Shape.
type Plane struct {
	Data   *byte
	Stride int
}

// Levels says how samples become those of limited range.
type Levels int

// The levels of a source.
const (
	Limited Levels = iota
	FullLuma
	FullChroma
)

// Possible reports whether a Scaler can make one shape of another.
func Possible(from, to Shape) bool {
	const mostRatio = C.SCALE_MOST_TAPS/4 - 1
	knownSource := from.Depth >= 8 && from.Depth <= 14
	knownResult := to.Depth == 8 || to.Depth == 10
	return knownSource && knownResult && from.Width <= mostRatio*to.Width && from.Height <= mostRatio*to.Height
}

// Scaler scales planes of one shape. It is not safe for concurrent use.
type Scaler struct {
	from, to     Shape
	down, across filter
	offset       int
	kernel       int

	length  int // of a line of scratch
	scratch []int16
}

// New returns a Scaler for shapes that are Possible.
func New(from, to Shape, levels Levels) *Scaler {
	const level = 1 << (13 - 8) // one step of an 8-bit sample, in a result
	gain, offset := one, 0
	highest := 1<<from.Depth - 1
	switch levels {
	case FullLuma:
		gain = one * 219 << (from.Depth - 8) / highest
		offset = 16 * level
	case FullChroma:
		gain = one * 224 << (from.Depth - 8) / highest
		offset = 128 * level * (one - gain) / one
	}
	s := &Scaler{
		from: from, to: to, offset: offset, kernel: int(C.scale_widest_kernel()),
		down: newFilter(from.Height, to.Height, one), across: newFilter(from.Width, to.Width, gain),
	}
	// The odd vector keeps the lines of a band from sharing a set of the processor's cache.
	s.length = roundUp(max(from.Width, to.Width), 4*C.SCALE_WIDEST) + C.SCALE_WIDEST
	s.scratch = make([]int16, (s.down.taps+2*C.SCALE_WIDEST)*s.length)
	return s
}

// Scale fills one plane from another.
func (s *Scaler) Scale(to, from Plane) {
	C.scale_plane(C.ScaleJob{
		from: from.inC(s.from), to: to.inC(s.to), down: s.down.inC(), across: s.across.inC(),
		offset: C.int(s.offset), length: C.int(s.length), scratch: (*C.int16_t)(&s.scratch[0]),
	}, C.int(s.kernel))
	runtime.KeepAlive(s)
}

func (p Plane) inC(s Shape) C.ScalePlane {
	return C.ScalePlane{
		data: (*C.uint8_t)(unsafe.Pointer(p.Data)), stride: C.ptrdiff_t(p.Stride),
		width: C.int(s.Width), height: C.int(s.Height), depth: C.int(s.Depth),
	}
}

func (f filter) inC() C.ScaleFilter {
	return C.ScaleFilter{first: (*C.int32_t)(&f.first[0]), weights: (*C.int16_t)(&f.weights[0]), taps: C.int(f.taps)}
}
