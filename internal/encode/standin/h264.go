package standin

import (
	"bytes"

	"github.com/wick-cluster/wick/internal/encode/fmp4"
	"github.com/wick-cluster/wick/internal/media"
)

// This file writes the least H.264 that shows a picture: Constrained Baseline, one slice a frame,
// and every macroblock one flat shade. Comments name the syntax elements of ITU-T H.264, clause 7.3.

// format is the fixed part of a rendition's video.
type format struct {
	width, height int
	level         uint32
	cb, cr        int // the tint that tells renditions apart, in steps of 7
}

var formats = [...]*format{
	media.R360:  {width: 640, height: 360, level: 30, cb: -2, cr: 3},
	media.R480:  {width: 854, height: 480, level: 31, cb: 3, cr: 2},
	media.R720:  {width: 1280, height: 720, level: 31, cb: -2, cr: -3},
	media.R1080: {width: 1920, height: 1080, level: 40, cb: 3, cr: -2},
	media.RLite: {width: 640, height: 352, level: 30}, // the least that holds the card
}

func (f *format) columns() int { return (f.width + 15) / 16 }
func (f *format) rows() int    { return (f.height + 15) / 16 }

const (
	profileBaseline = 66
	constrained     = 0xc0 // constraint_set0_flag and constraint_set1_flag
	frameNumBits    = 4

	headerSPS   = 0x67
	headerPPS   = 0x68
	headerIDR   = 0x65
	headerSlice = 0x41
	headerSEI   = 0x06
)

func (f *format) track(plan *media.Plan) fmp4.Video {
	return fmp4.Video{Width: f.width, Height: f.height, Timescale: plan.Timescale, SPS: f.sps(plan), PPS: pps()}
}

func (f *format) sps(plan *media.Plan) []byte {
	var w bitWriter
	w.u(24, profileBaseline<<16|constrained<<8|f.level)
	w.ue(0)                // seq_parameter_set_id
	w.ue(frameNumBits - 4) // log2_max_frame_num_minus4
	w.ue(2)                // pic_order_cnt_type: display in decoding order
	w.ue(1)                // max_num_ref_frames
	w.u(1, 0)              // gaps_in_frame_num_value_allowed_flag
	w.ue(f.columns() - 1)
	w.ue(f.rows() - 1)
	w.u(3, 0b111) // frame_mbs_only_flag, direct_8x8_inference_flag, frame_cropping_flag
	w.ue(0)
	w.ue((16*f.columns() - f.width) / 2)
	w.ue(0)
	w.ue((16*f.rows() - f.height) / 2)
	w.u(2, 0b11)   // vui_parameters_present_flag, aspect_ratio_info_present_flag
	w.u(8, 1)      // square pixels
	w.u(4, 0b0001) // of the next four only timing_info_present_flag
	w.u(32, plan.FrameTicks)
	w.u(32, 2*plan.Timescale)
	w.u(6, 0b100011) // fixed frame rate; no HRD or pic_struct; bitstream restrictions follow
	for _, limit := range []int{0, 0, 15, 15, 0, 1} {
		w.ue(limit) // no size or vector limits; no reordering; one frame of buffer
	}
	return w.appendUnit(nil, headerSPS)
}

func pps() []byte {
	var w bitWriter
	w.u(2, 0b11)  // pic_parameter_set_id 0, seq_parameter_set_id 0
	w.u(2, 0)     // CAVLC, no field order
	w.u(3, 0b111) // one slice group, one reference in each list
	w.u(3, 0)     // no weighted prediction
	w.ue(49)      // pic_init_qp_minus26 = +25: the coarsest quantizer
	w.u(2, 0b11)  // pic_init_qs_minus26 0, chroma_qp_index_offset 0
	w.u(3, 0b100) // deblocking_filter_control_present_flag alone
	return w.appendUnit(nil, headerPPS)
}

// keySlice writes a whole picture as an IDR frame. Neighbouring IDR frames need different ids.
func (f *format) keySlice(w *bitWriter, p picture, id int) {
	w.ue(0)              // first_mb_in_slice
	w.ue(7)              // slice_type I
	w.ue(0)              // pic_parameter_set_id
	w.u(frameNumBits, 0) // frame_num
	w.ue(id)             // idr_pic_id
	w.u(2, 0)            // dec_ref_pic_marking
	endSliceHeader(w)
	f.firstMacroblock(w)
	for y := range f.rows() {
		row := p.row(y)
		if y > 0 && bytes.Equal(row, p.row(y-1)) {
			w.repeat(6, sameAsAbove, len(row))
			continue
		}
		for x := range row {
			if x > 0 || y > 0 {
				macroblock(w, p, x, y, typeInI)
			}
		}
	}
}

// deltaSlice writes the macroblocks in which p differs from the frame before, and skips the rest.
func (f *format) deltaSlice(w *bitWriter, p, before picture, number uint32) {
	w.ue(0) // first_mb_in_slice
	w.ue(5) // slice_type P
	w.ue(0) // pic_parameter_set_id
	w.u(frameNumBits, number%(1<<frameNumBits))
	w.u(3, 0) // default reference count, order and marking
	endSliceHeader(w)
	next := 0 // the first macroblock that is neither written nor skipped
	for y := 0; p.second != before.second && y < f.rows(); y++ {
		row, old := p.row(y), before.row(y)
		if bytes.Equal(row, old) {
			continue
		}
		for x := range row {
			if row[x] != old[x] {
				w.ue(y*len(row) + x - next) // mb_skip_run
				macroblock(w, p, x, y, typeInP)
				next = y*len(row) + x + 1
			}
		}
	}
	if rest := f.columns()*f.rows() - next; rest > 0 {
		w.ue(rest)
	}
}

func endSliceHeader(w *bitWriter) {
	w.ue(0) // slice_qp_delta
	w.ue(1) // disable_deblocking_filter_idc
}

// Intra 16×16 macroblock types are a base, which depends on the slice, plus a prediction mode.
const (
	typeInI, typeInP                 = 1, 6
	fromAbove, fromLeft, fromNothing = 0, 1, 2
	withChroma                       = 4

	// sameAsAbove is a whole macroblock of an I slice: fromAbove, with no residual.
	sameAsAbove = 0b010_11_1

	// At the coarsest quantizer, one step of the luma DC coefficient is 14 shades.
	paperSteps = -7 // from mid-grey
	inkSteps   = 14 // from paper
)

// macroblock copies a neighbour of the right shade, or else corrects one of the wrong shade.
// Chroma is the average of the neighbours', which spreads the first macroblock's tint.
func macroblock(w *bitWriter, p picture, x, y, base int) {
	shade := p.row(y)[x]
	mode, neighbour := fromAbove, shade
	switch {
	case y > 0 && p.row(y - 1)[x] == shade:
	case x > 0:
		mode, neighbour = fromLeft, p.row(y)[x-1]
	default:
		neighbour = p.row(y - 1)[x]
	}
	w.ue(base + mode)
	w.u(2, 0b11) // intra_chroma_pred_mode DC, mb_qp_delta 0
	if shade == neighbour {
		w.u(1, 1) // no coefficients
		return
	}
	loneCoefficient(w, lumaToken, (int(shade)-int(neighbour))*inkSteps)
}

// firstMacroblock is always paper.
func (f *format) firstMacroblock(w *bitWriter) {
	w.ue(typeInI + fromNothing + withChroma)
	w.u(2, 0b11)
	loneCoefficient(w, lumaToken, paperSteps)
	loneCoefficient(w, chromaToken, f.cb)
	loneCoefficient(w, chromaToken, f.cr)
}

// The six-bit coeff_token of a block with one coefficient that is not ±1.
const lumaToken, chromaToken = 0b000101, 0b000111

// loneCoefficient writes a CAVLC block with only a DC coefficient, of magnitude 2 to 16.
func loneCoefficient(w *bitWriter, token uint32, level int) {
	w.u(6, token)
	code := 2*level - 4
	if level < 0 {
		code = -2*level - 3
	}
	if code < 14 {
		w.u(uint(code)+1, 1)
	} else {
		w.u(15, 1)
		w.u(4, uint32(code-14))
	}
	w.u(1, 1) // total_zeros 0
}
