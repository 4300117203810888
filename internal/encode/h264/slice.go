package h264

import (
	"errors"
	"math/bits"
)

// The values of slice_type, modulo 5.
const (
	sliceP = iota
	sliceB
	sliceI
	sliceSP
	sliceSI
)

var (
	errNoParameters = errors.New("a slice names a parameter set that the stream has not had")
	errOtherSlice   = errors.New("a slice is partitioned, or belongs to a further layer")
)

// HeaderSize counts the bytes from the start of a slice's NAL unit to the end of its slice header.
// A byte that the header shares with the slice's data counts.
func (p Parameters) HeaderSize(unit []byte) (int, error) {
	unitType := typeOf(unit)
	if unitType != typeSlice && unitType != typeIDR {
		return 0, errOtherSlice
	}
	h := sliceHeader{bitReader: newBitReader(unit), isIDR: unitType == typeIDR}
	h.unsigned() // first_mb_in_slice
	h.kind = h.upTo(9) % 5
	var hasPicture, hasSequence bool
	h.picture, hasPicture = p.pictures[h.upTo(maxPictureID)]
	h.sequence, hasSequence = p.sequences[h.picture.sequence]
	if !hasPicture || !hasSequence {
		return 0, errNoParameters
	}
	h.skipIdentity()
	h.skipReferences()
	isReference := unit[0]&0x60 != 0
	if isReference {
		h.skipMarking()
	}
	h.skipCoding()
	if h.err != nil {
		return 0, h.err
	}
	return h.next, nil
}

type sliceHeader struct {
	bitReader
	sequence sequence
	picture  picture
	kind     int
	isIDR    bool
}

// lists counts the slice's lists of reference pictures.
func (h *sliceHeader) lists() int {
	switch h.kind {
	case sliceB:
		return 2
	case sliceP, sliceSP:
		return 1
	}
	return 0
}

// skipIdentity passes over what says which picture the slice belongs to.
func (h *sliceHeader) skipIdentity() {
	if h.sequence.separatePlanes {
		h.bits(2) // colour_plane_id
	}
	h.bits(h.sequence.frameNumberBits)
	isField := !h.sequence.framesOnly && h.flag()
	if isField {
		h.flag() // bottom_field_flag
	}
	if h.isIDR {
		h.unsigned() // idr_pic_id
	}
	bottomDeltas := 0
	if h.picture.hasBottomOrder && !isField {
		bottomDeltas = 1
	}
	switch {
	case h.sequence.orderType == 0:
		h.bits(h.sequence.orderBits) // pic_order_cnt_lsb
		h.skipCodes(bottomDeltas)
	case h.sequence.orderType == 1 && !h.sequence.noOrderDeltas:
		h.skipCodes(1 + bottomDeltas) // delta_pic_order_cnt
	}
	if h.picture.hasRedundantCount {
		h.unsigned()
	}
}

// skipReferences passes over the lengths of the lists, their modifications, and pred_weight_table.
func (h *sliceHeader) skipReferences() {
	if h.lists() == 0 {
		return
	}
	weighted := h.picture.weighsP
	if h.kind == sliceB {
		weighted = h.picture.weighsB
		h.flag() // direct_spatial_mv_pred_flag
	}
	references := h.picture.references
	if h.flag() { // num_ref_idx_active_override_flag
		for list := range h.lists() {
			references[list] = h.upTo(maxReferences-1) + 1
		}
	}
	for range h.lists() {
		h.skipModifications()
	}
	if weighted {
		h.skipWeights(references[:h.lists()])
	}
}

func (h *sliceHeader) skipModifications() {
	const endOfList = 3
	if !h.flag() {
		return
	}
	for h.err == nil && h.upTo(endOfList) != endOfList {
		h.unsigned() // abs_diff_pic_num_minus1 or long_term_pic_num
	}
}

func (h *sliceHeader) skipWeights(references []int) {
	h.unsigned() // luma_log2_weight_denom
	if h.sequence.hasChroma {
		h.unsigned()
	}
	for _, count := range references {
		for range count {
			if h.flag() {
				h.skipCodes(2) // luma's weight and offset
			}
			if h.sequence.hasChroma && h.flag() {
				h.skipCodes(4)
			}
		}
	}
}

// markingOperands counts the codes that follow each memory_management_control_operation.
var markingOperands = [...]int{1: 1, 2: 1, 3: 2, 4: 1, 5: 0, 6: 1}

// skipMarking passes over dec_ref_pic_marking.
func (h *sliceHeader) skipMarking() {
	if h.isIDR {
		h.bits(2) // no_output_of_prior_pics_flag, long_term_reference_flag
		return
	}
	if !h.flag() { // adaptive_ref_pic_marking_mode_flag
		return
	}
	for {
		operation := h.upTo(len(markingOperands) - 1)
		if operation == 0 {
			return
		}
		h.skipCodes(markingOperands[operation])
	}
}

// skipCoding passes over the settings of entropy coding, quantization and deblocking.
func (h *sliceHeader) skipCoding() {
	const deblockingOff = 1
	if h.picture.cabac && h.lists() > 0 {
		h.upTo(2) // cabac_init_idc
	}
	h.signed() // slice_qp_delta
	if h.kind == sliceSP {
		h.flag() // sp_for_switch_flag
	}
	if h.kind == sliceSP || h.kind == sliceSI {
		h.signed() // slice_qs_delta
	}
	if h.picture.hasDeblocking && h.upTo(2) != deblockingOff {
		h.skipCodes(2) // slice_alpha_c0_offset_div2, slice_beta_offset_div2
	}
	rate := h.picture.groupChangeRate
	if rate > 0 {
		cycles := (h.sequence.mapUnits + rate - 1) / rate
		h.bits(bits.Len(uint(cycles))) // slice_group_change_cycle
	}
}
