//go:build libav

package libav

// #include "libav.h"
import "C"

import "unsafe"

// Packing says how the two views of stereoscopic video share a stream.
type Packing struct {
	Kind PackingKind
	// RightFirst says that the left or upper half is the right eye's.
	RightFirst bool
}

// PackingKind is an arrangement of two views.
type PackingKind int

// The arrangements. Interleaved stands for all that alternate the views: by line, column, pixel or picture.
const (
	OneView PackingKind = iota
	SideBySide
	TopAndBottom
	Interleaved
)

func packingOf(s *C.AVStereo3D) Packing {
	if s == nil || s._type == C.AV_STEREO3D_2D {
		return Packing{}
	}
	p := Packing{Kind: Interleaved, RightFirst: s.flags&C.AV_STEREO3D_FLAG_INVERT != 0}
	switch s._type {
	case C.AV_STEREO3D_SIDEBYSIDE, C.AV_STEREO3D_SIDEBYSIDE_QUINCUNX:
		p.Kind = SideBySide
	case C.AV_STEREO3D_TOPBOTTOM:
		p.Kind = TopAndBottom
	}
	return p
}

func (f *Frame) sideData(kind uint32) unsafe.Pointer {
	side := C.av_frame_get_side_data(f.c, kind)
	if side == nil {
		return nil
	}
	return unsafe.Pointer(side.data)
}

// Packing is what the codec says of this picture. Most encoders say it only at keyframes.
func (f *Frame) Packing() Packing {
	return packingOf((*C.AVStereo3D)(f.sideData(C.AV_FRAME_DATA_STEREO3D)))
}

// Matrix is as a Stream's, but what the codec says.
func (f *Frame) Matrix() [4]int32 { return turningOf(f.sideData(C.AV_FRAME_DATA_DISPLAYMATRIX)) }

// turningOf gives a, b, c and d of a display matrix, or zeros for nil.
func turningOf(matrix unsafe.Pointer) [4]int32 {
	if matrix == nil {
		return [4]int32{}
	}
	m := (*[9]int32)(matrix)
	return [4]int32{m[0], m[1], m[3], m[4]}
}

// DolbyOnly reports whether the picture's own metadata is that of Dolby Vision profile 5, whose samples are not YCbCr.
func (f *Frame) DolbyOnly() bool {
	metadata := (*C.AVDOVIMetadata)(f.sideData(C.AV_FRAME_DATA_DOVI_METADATA))
	if metadata == nil {
		return false
	}
	header := C.av_dovi_get_header(metadata)
	return header.vdr_rpu_profile == 0 && header.bl_video_full_range_flag != 0
}

// HasDecoder reports whether libavcodec was built with the decoder of this name.
func HasDecoder(name string) bool { return C.avcodec_find_decoder_by_name(text(name)) != nil }
