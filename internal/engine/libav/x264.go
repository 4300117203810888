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

static int encode_x264(Turns *turns, x264_t *x264, x264_nal_t **nals, int *count, x264_picture_t *in, int64_t *number) {
	x264_picture_t out = {0};
	wick_enter_turns(turns);
	int result = x264_encoder_encode(x264, nals, count, in, &out);
	wick_leave_turns();
	*number = out.i_pts;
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
	"runtime"
	"strings"
	"unsafe"
)

// X264 encodes 8-bit 4:2:0 pictures as H.264.
type X264 struct {
	c     *C.x264_t
	turns *C.Turns // nil if its threads are real ones
	count int64
	last  int64 // the number of the picture that it gave last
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
	in := e.picture(f, quantizer)
	return e.encode(&in)
}

func (e *X264) picture(f *Frame, quantizer int) (in C.x264_picture_t) {
	C.x264_picture_init(&in)
	in.i_pts, in.i_qpplus1 = C.int64_t(e.count), C.int(quantizer+1)
	in.img.i_csp, in.img.i_plane = C.X264_CSP_I420, 3
	for i := range 3 {
		in.img.plane[i], in.img.i_stride[i] = f.c.data[i], f.c.linesize[i]
	}
	e.count++
	return in
}

// Coded is a picture's slices, and its place in the order of display.
type Coded struct {
	Slices []byte
	Number int
}

// EncodeAll encodes a whole stream by the rate control of the settings, and gives its pictures in the order of decoding.
// finer, if set, has the steps to take off each picture's quantizer. The settings must then have the macroblock tree.
func (e *X264) EncodeAll(pictures []*Frame, finer []int) (coded []Coded, err error) {
	const ownQuantizer = C.X264_QP_AUTO - 1
	g := pictures[0].Geometry()
	offsets := make([]C.float, (g.Width+15)/16*((g.Height+15)/16))
	var pinned runtime.Pinner
	pinned.Pin(&offsets[0]) // x264 copies them before it returns
	defer pinned.Unpin()
	for n := 0; len(coded) < len(pictures) && err == nil; n++ {
		var slices []byte
		if n < len(pictures) {
			in := e.picture(pictures[n], ownQuantizer)
			if finer != nil && finer[n] > 0 {
				for i := range offsets {
					offsets[i] = C.float(-finer[n])
				}
				in.prop.quant_offsets = &offsets[0]
			}
			slices, err = e.encode(&in)
		} else if slices, err = e.Drain(); slices == nil && err == nil {
			err = errors.New("x264 left out a picture")
		}
		if slices != nil {
			coded = append(coded, Coded{slices, int(e.last)})
		}
	}
	return coded, err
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
	var number C.int64_t
	if C.encode_x264(e.turns, e.c, &nals, &count, in, &number) < 0 {
		return nil, errors.New("x264 failed")
	}
	e.last = int64(number)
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
