//go:build libav

package libav

// #include "libav.h"
import "C"

import "strings"

// PlanarDepth is the bits of a sample if the first three planes hold Y, Cb and Cr, each sample in a byte or in the
// low bits of two. It is 0 for any other layout.
func (f PixelFormat) PlanarDepth() int {
	format := C.av_pix_fmt_desc_get(int32(f))
	if format.flags&^C.AV_PIX_FMT_FLAG_ALPHA != C.AV_PIX_FMT_FLAG_PLANAR || format.nb_components < 3 {
		return 0
	}
	for n, component := range format.comp[:3] {
		if int(component.plane) != n || component.shift != 0 {
			return 0
		}
	}
	return int(format.comp[0].depth)
}

// FullRange reports whether the layout itself implies full range, as those of JPEG do.
func (f PixelFormat) FullRange() bool {
	return strings.HasPrefix(C.GoString(C.av_get_pix_fmt_name(int32(f))), "yuvj")
}

// ChromaSize is the size of each plane of chroma.
func (g Geometry) ChromaSize() (width, height int) {
	format := C.av_pix_fmt_desc_get(int32(g.Format))
	across, down := 1<<format.log2_chroma_w, 1<<format.log2_chroma_h
	return (g.Width + across - 1) / across, (g.Height + down - 1) / down
}

// Plane gives a plane's first sample, and the bytes from one row to the next.
func (f *Frame) Plane(n int) (first *byte, stride int) {
	return (*byte)(f.c.data[n]), int(f.c.linesize[n])
}
