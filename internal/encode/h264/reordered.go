package h264

import "github.com/wick-cluster/wick/internal/encode/bitio"

// Reordering is by how many pictures a Reordered stream's decoding runs ahead of its display.
const Reordering = 2

// Reordered describes a progressive stream of High profile with a pyramid of B-frames.
//
// An init segment needs its parameter sets on nodes that have no encoder, and for titles whose import never opened one
// in these settings. So they are written here as x264 writes them, and the engine checks each encode against them.
type Reordered struct {
	Width, Height               int
	Level                       int // times ten
	Primaries, Transfer, Matrix int // as in ITU-T H.273
	Ticks, Timescale            int // a picture's duration, in lowest terms
}

// SPS is the sequence parameter set, as a bare NAL unit.
func (s Reordered) SPS() []byte {
	const highProfile, references = 100, 4
	across, down := (s.Width+15)/16, (s.Height+15)/16
	right, bottom := 16*across-s.Width, 16*down-s.Height
	var w bitio.Writer
	w.Bits(8, highProfile, 0, s.Level)
	w.Golomb(0, 1, 0, 0)  // its id, 4:2:0, and 8 bits of luma and of chroma
	w.Flags(false, false) // no lossless blocks, no scaling lists
	w.Golomb(0, 0, 2)     // 4 bits of frame_num, and 6 of an explicit pic_order_cnt
	w.Golomb(references)
	w.Flags(false) // gaps_in_frame_num_value_allowed_flag
	w.Golomb(across-1, down-1)
	w.Flags(true, true, right+bottom > 0) // frame_mbs_only_flag, direct_8x8_inference_flag, frame_cropping_flag
	if right+bottom > 0 {
		w.Golomb(0, right/2, 0, bottom/2)
	}

	w.Flags(true, true)  // vui_parameters_present_flag, aspect_ratio_info_present_flag
	w.Bits(8, 1)         // square pixels
	w.Flags(false, true) // overscan_info_present_flag, video_signal_type_present_flag
	w.Bits(3, 5)         // of no particular video_format
	w.Flags(false, true) // video_full_range_flag, colour_description_present_flag
	w.Bits(8, s.Primaries, s.Transfer, s.Matrix)
	w.Flags(false, true) // chroma_loc_info_present_flag, timing_info_present_flag
	w.Bits(32, s.Ticks, 2*s.Timescale)
	w.Flags(true, false, false, false) // a fixed rate, with no HRD of either kind and no pic_struct
	w.Flags(true, true)                // bitstream_restriction_flag, motion_vectors_over_pic_boundaries_flag
	w.Golomb(0, 0, 10, 10)             // no bound on sizes, and vectors of up to 256 pixels
	w.Golomb(Reordering, references)
	return unitOf(typeSPS, w.Finish())
}

// PPS is the picture parameter set, as a bare NAL unit.
func (Reordered) PPS() []byte {
	var w bitio.Writer
	w.Golomb(0, 0)              // its id, and that of the SPS
	w.Flags(true, false)        // CABAC, and no order of fields
	w.Golomb(0, 2, 0)           // one slice group, three references before a picture, and one after
	w.Flags(true)               // weighted_pred_flag
	w.Bits(2, 2)                // implicit weights in B-frames
	w.Golomb(0, 0, 0)           // no offset to pic_init_qp, pic_init_qs or chroma's quantizer
	w.Flags(true, false, false) // slices control deblocking; no constrained intra, no redundant pictures
	w.Flags(true, false)        // transform_8x8_mode_flag, pic_scaling_matrix_present_flag
	w.Golomb(0)                 // second_chroma_qp_index_offset
	return unitOf(typePPS, w.Finish())
}

// unitOf gives a payload its header, and the bytes that keep it from holding a start code.
func unitOf(kind byte, payload []byte) []byte {
	const highestImportance = 3 << 5
	unit, zeros := []byte{highestImportance | kind}, 0
	for _, b := range payload {
		if zeros == 2 && b <= 3 {
			unit, zeros = append(unit, 3), 0
		}
		unit, zeros = append(unit, b), zeros+1
		if b != 0 {
			zeros = 0
		}
	}
	return unit
}
