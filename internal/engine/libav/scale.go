//go:build libav

package libav

// #include "libav.h"
import "C"

import (
	"errors"
	"unsafe"
)

// Scaler changes the size and layout of pictures, to the same bytes on every processor.
type Scaler struct {
	c  *C.struct_SwsContext
	to Geometry
}

// NewScaler makes a scaler whose output has limited range. The matrix matters only if the input is RGB.
func NewScaler(from Geometry, fullRange bool, matrix int, to Geometry) (*Scaler, error) {
	return newScaler(from, fullRange || from.Format.RGB(), matrix, to, false)
}

// NewLimitedGreyScaler is for pictures without colour that have limited range. The scaler takes all such for
// full range, so it leaves their levels alone only if it is asked for full range too.
func NewLimitedGreyScaler(from, to Geometry) (*Scaler, error) {
	return newScaler(from, true, 0, to, true)
}

func newScaler(from Geometry, fromFull bool, matrix int, to Geometry, toFull bool) (*Scaler, error) {
	s := &Scaler{C.sws_alloc_context(), to}
	for name, value := range map[string]int{
		"srcw": from.Width, "srch": from.Height, "src_format": int(from.Format), "src_range": int(bit(fromFull)),
		"dstw": to.Width, "dsth": to.Height, "dst_format": int(to.Format), "dst_range": int(bit(toFull)),
		"sws_flags": C.SWS_BICUBIC | C.SWS_ACCURATE_RND | C.SWS_BITEXACT,
	} {
		C.av_opt_set_int(unsafe.Pointer(s.c), text(name), C.int64_t(value), 0)
	}
	if C.sws_init_context(s.c, nil, nil) < 0 {
		s.Close()
		return nil, errors.New("its pictures can't be scaled")
	}
	if from.Format.RGB() {
		table := C.sws_getCoefficients(C.int(matrix))
		C.sws_setColorspaceDetails(s.c, table, 1, table, 0, 0, 1<<16, 1<<16)
	}
	return s, nil
}

// Scale makes a new picture.
func (s *Scaler) Scale(in *Frame) (*Frame, error) {
	out, err := NewPicture(s.to)
	if err != nil {
		return nil, err
	}
	return out.or(check(C.sws_scale(s.c, &in.c.data[0], &in.c.linesize[0], 0, in.c.height, &out.c.data[0], &out.c.linesize[0])))
}

// Close frees the scaler.
func (s *Scaler) Close() { C.sws_freeContext(s.c) }
