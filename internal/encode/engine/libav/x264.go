//go:build libav

package libav

/*
#include "libav.h"
#include "turns.h"
#include <x264.h>

static x264_t *open_x264(Turns *turns, x264_param_t *p) {
	wick_enter_turns(turns);
	x264_t *x264 = x264_encoder_open(p);
	wick_leave_turns();
	return x264;
}

static int encode_x264(Turns *turns, x264_t *x264, x264_nal_t **nals, int *count, x264_picture_t *in) {
	x264_picture_t out;
	wick_enter_turns(turns);
	int result = x264_encoder_encode(x264, nals, count, in, &out);
	wick_leave_turns();
	return result;
}

static void close_x264(Turns *turns, x264_t *x264) {
	wick_enter_turns(turns);
	x264_encoder_close(x264);
	wick_leave_turns();
	free(turns);
}
*/
import "C"

import (
	"errors"
	"fmt"
	"strings"
	"unsafe"
)

// X264 encodes 8-bit 4:2:0 pictures as H.264.
type X264 struct {
	c     *C.x264_t
	turns *C.Turns // nil if its threads are real ones
	count int64
}

// NewX264 opens an encoder with a preset, and settings written as key=value:key=value.
// Every number of threads gives the same bytes.
func NewX264(width, height, threads int, preset, settings string) (*X264, error) {
	settings += fmt.Sprint(":threads=", max(2, threads))
	p := (*C.x264_param_t)(C.malloc(C.sizeof_x264_param_t))
	defer C.free(unsafe.Pointer(p))
	C.x264_param_default_preset(p, text(preset), nil)
	p.i_width, p.i_height, p.i_log_level = C.int(width), C.int(height), C.X264_LOG_NONE
	p.b_annexb, p.b_repeat_headers, p.b_vfr_input = 0, 0, 0
	for setting := range strings.SplitSeq(settings, ":") {
		key, value, _ := strings.Cut(setting, "=")
		if C.x264_param_parse(p, text(key), text(value)) != 0 {
			return nil, fmt.Errorf("x264 does not know %s", setting)
		}
	}
	e := &X264{}
	if threads == 1 {
		e.turns = C.wick_new_turns()
	}
	e.c = C.open_x264(e.turns, p)
	if e.c == nil {
		C.free(unsafe.Pointer(e.turns))
		return nil, fmt.Errorf("x264 does not open at %d×%d", width, height)
	}
	return e, nil
}

// Close frees the encoder.
func (e *X264) Close() { C.close_x264(e.turns, e.c) }

// ParameterSets gives the SPS and the PPS, as bare NAL units.
func (e *X264) ParameterSets() (sps, pps []byte) {
	var nals *C.x264_nal_t
	var count C.int
	C.x264_encoder_headers(e.c, &nals, &count)
	all := unsafe.Slice(nals, count)
	return units(all, C.NAL_SPS)[4:], units(all, C.NAL_PPS)[4:]
}

// Encode takes a picture, which stays the caller's, and its quantizer. It gives the slices of an
// earlier one if they are ready, each after its 4-byte length.
func (e *X264) Encode(f *Frame, quantizer int) ([]byte, error) {
	var in C.x264_picture_t
	C.x264_picture_init(&in)
	in.i_pts, in.i_qpplus1 = C.int64_t(e.count), C.int(quantizer+1)
	in.img.i_csp, in.img.i_plane = C.X264_CSP_I420, 3
	for i := range 3 {
		in.img.plane[i], in.img.i_stride[i] = f.c.data[i], f.c.linesize[i]
	}
	e.count++
	return e.encode(&in)
}

// Drain gives the next picture that Encode has not, or nil if there is none.
func (e *X264) Drain() (slices []byte, err error) {
	for slices == nil && err == nil && C.x264_encoder_delayed_frames(e.c) > 0 {
		slices, err = e.encode(nil)
	}
	return slices, err
}

func (e *X264) encode(in *C.x264_picture_t) ([]byte, error) {
	var nals *C.x264_nal_t
	var count C.int
	if C.encode_x264(e.turns, e.c, &nals, &count, in) < 0 {
		return nil, errors.New("x264 failed")
	}
	return units(unsafe.Slice(nals, count), C.NAL_SLICE, C.NAL_SLICE_IDR), nil
}

// units joins the NAL units of the given types.
func units(nals []C.x264_nal_t, types ...C.int) (joined []byte) {
	for _, nal := range nals {
		for _, t := range types {
			if nal.i_type == t {
				joined = append(joined, unsafe.Slice((*byte)(nal.p_payload), nal.i_payload)...)
			}
		}
	}
	return joined
}
