//go:build libav

package libav

// #include "libav.h"
import "C"

import (
	"slices"
	"unsafe"
)

// YUVA444Deep has 10 bits a sample, in four planes of the same size.
const YUVA444Deep PixelFormat = C.AV_PIX_FMT_YUVA444P10LE

// Alpha reports whether each pixel has a sample of opacity.
func (f PixelFormat) Alpha() bool {
	return C.av_pix_fmt_desc_get(int32(f)).flags&C.AV_PIX_FMT_FLAG_ALPHA != 0 && !f.Paletted()
}

// Grey reports whether the samples are of brightness alone.
func (f PixelFormat) Grey() bool {
	return C.av_pix_fmt_desc_get(int32(f)).nb_components == 1 && !f.Paletted()
}

// Opacity gives the lowest and highest opacity in a picture whose format has Alpha, from 0 to 1.
func (f *Frame) Opacity() (lowest, highest float64) {
	format := C.av_pix_fmt_desc_get(int32(f.c.format))
	alpha := C.int(format.nb_components - 1)
	line := make([]uint16, f.c.width)
	opaque := uint16(1<<min(16, format.comp[alpha].depth) - 1)
	low, high := opaque, uint16(0)
	for y := range f.c.height {
		C.av_read_image_line((*C.uint16_t)(&line[0]), &f.c.data[0], &f.c.linesize[0], format, 0, y, alpha, f.c.width, 0)
		low = min(low, slices.Min(line))
		high = max(high, slices.Max(line))
	}
	return float64(low) / float64(opaque), float64(high) / float64(opaque)
}

// LimitedRGB reports whether a picture is RGB that is labelled as of limited range.
func (f *Frame) LimitedRGB() bool {
	format := PixelFormat(f.c.format)
	return format.RGB() && !format.Paletted() && f.c.color_range == C.AVCOL_RANGE_MPEG
}

// BeyondLimitedRange is the share of an RGB picture's samples that lie well outside 16 to 235, in 8 bits.
func (f *Frame) BeyondLimitedRange() float64 {
	const lowest, highest = 8, 247
	format := C.av_pix_fmt_desc_get(int32(f.c.format))
	line := make([]uint16, f.c.width)
	beyond := 0
	for primary := range C.int(3) {
		depth := format.comp[primary].depth
		for y := range f.c.height {
			C.av_read_image_line((*C.uint16_t)(&line[0]), &f.c.data[0], &f.c.linesize[0], format, 0, y, primary, f.c.width, 0)
			for _, sample := range line {
				level := int(sample) << 8 >> depth
				if level < lowest || level > highest {
					beyond++
				}
			}
		}
	}
	return float64(beyond) / float64(3*f.c.width*f.c.height)
}

// Weave makes an interlaced picture of two fields of one geometry. It has the labels and times of the first.
func Weave(first, second *Frame, topFirst bool) (*Frame, error) {
	g := first.Geometry()
	g.Height *= 2
	out, err := NewPicture(g)
	if err != nil {
		return nil, err
	}
	top, bottom := first, second
	if !topFirst {
		top, bottom = second, first
	}
	if _, err := out.or(check(C.av_frame_copy_props(out.c, first.c))); err != nil {
		return nil, err
	}
	C.wick_weave(out.c, top.c, 0, 0)
	C.wick_weave(out.c, bottom.c, 1, 0)
	out.SetFields(true, topFirst)
	return out, nil
}

// Pair makes a progressive picture of the top field of one picture and the bottom field of another of the same geometry.
func Pair(top, bottom *Frame) (*Frame, error) {
	out, err := NewPicture(top.Geometry())
	if err != nil {
		return nil, err
	}
	C.wick_weave(out.c, top.c, 0, 1)
	C.wick_weave(out.c, bottom.c, 1, 1)
	return out, nil
}

// Split cuts a packet in two before a byte, and returns the second piece, which has the same times.
func (p *Packet) Split(at int) (*Packet, error) {
	rest := *p
	rest.c = C.av_packet_clone(p.c)
	if rest.c == nil {
		return nil, ErrMemory
	}
	rest.c.data = (*C.uint8_t)(unsafe.Add(unsafe.Pointer(rest.c.data), at))
	rest.c.size -= C.int(at)
	p.c.size = C.int(at)
	return &rest, nil
}
