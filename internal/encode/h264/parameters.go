// Package h264 finds where the header of an H.264 slice ends.
//
// Common Encryption leaves slice headers clear, because a device parses them outside its secure decoder. A header
// has no length field, and its syntax depends on the parameter sets, so all of it has to be read. Comments name the
// syntax elements of ITU-T H.264, clause 7.3.
package h264

import (
	"errors"
	"maps"
	"math/bits"
	"slices"
)

// The types of NAL unit that matter here.
const (
	typeSlice          = 1
	typeIDR            = 5
	typeSPS            = 7
	typePPS            = 8
	typeAuxiliarySlice = 19
	typeDepthSlice     = 21
)

func typeOf(unit []byte) int {
	if len(unit) == 0 {
		return 0
	}
	return int(unit[0] & 0x1f)
}

// IsSlice reports whether a NAL unit holds part of a coded picture, in any layer or view.
func IsSlice(unit []byte) bool {
	kind := typeOf(unit)
	inBaseLayer := typeSlice <= kind && kind <= typeIDR
	inExtension := typeAuxiliarySlice <= kind && kind <= typeDepthSlice
	return inBaseLayer || inExtension
}

// Parameters are the parameter sets that a stream has had so far. A value never changes, so it may be shared.
type Parameters struct {
	sequences map[int]sequence
	pictures  map[int]picture
}

// sequence is what a slice header's syntax takes from an SPS.
type sequence struct {
	separatePlanes  bool
	hasChroma       bool // ChromaArrayType is not 0
	frameNumberBits int
	orderType       int
	orderBits       int
	noOrderDeltas   bool
	framesOnly      bool
	mapUnits        int
}

// picture is the same for a PPS.
type picture struct {
	sequence          int
	cabac             bool
	hasBottomOrder    bool
	groupChangeRate   int // 0 unless its slice groups change from one picture to the next
	references        [2]int
	weighsP, weighsB  bool
	hasDeblocking     bool
	hasRedundantCount bool
}

const (
	maxSequenceID = 31
	maxPictureID  = 255
	maxReferences = 32
	// maxSide bounds a picture's width and height in macroblocks. The highest level allows 1,055.
	maxSide = 2048
)

// With gives the parameters that hold after a NAL unit. Only an SPS or a PPS changes them.
func (p Parameters) With(unit []byte) (Parameters, error) {
	r, next := newBitReader(unit), p
	switch typeOf(unit) {
	case typeSPS:
		id, set := readSequence(&r)
		next.sequences = withEntry(p.sequences, id, set)
	case typePPS:
		id, set := readPicture(&r)
		next.pictures = withEntry(p.pictures, id, set)
	}
	if r.err != nil {
		return p, r.err
	}
	return next, nil
}

func withEntry[T any](sets map[int]T, id int, set T) map[int]T {
	next := make(map[int]T, len(sets)+1)
	maps.Copy(next, sets)
	next[id] = set
	return next
}

// highProfiles state their chroma format, bit depths and scaling lists.
var highProfiles = []int{44, 83, 86, 100, 110, 118, 122, 128, 134, 135, 138, 139, 144, 244}

func readSequence(r *bitReader) (id int, s sequence) {
	profile := r.bits(8)
	r.bits(16) // constraint flags, level_idc
	id = r.upTo(maxSequenceID)
	s.hasChroma = true
	if slices.Contains(highProfiles, profile) {
		s.readFormat(r)
	}
	s.frameNumberBits = r.upTo(12) + 4
	s.orderType = r.upTo(2)
	switch s.orderType {
	case 0:
		s.orderBits = r.upTo(12) + 4
	case 1:
		s.noOrderDeltas = r.flag()
		r.skipCodes(2)           // offset_for_non_ref_pic, offset_for_top_to_bottom_field
		r.skipCodes(r.upTo(255)) // offset_for_ref_frame
	}
	r.unsigned() // max_num_ref_frames
	r.flag()     // gaps_in_frame_num_value_allowed_flag
	width := r.upTo(maxSide) + 1
	height := r.upTo(maxSide) + 1
	s.mapUnits = width * height
	s.framesOnly = r.flag()
	return id, s
}

func (s *sequence) readFormat(r *bitReader) {
	const monochrome, fullChroma = 0, 3
	lists := 8
	format := r.upTo(fullChroma)
	if format == fullChroma {
		lists = 12
		s.separatePlanes = r.flag()
	}
	s.hasChroma = format != monochrome && !s.separatePlanes
	r.skipCodes(2) // bit depths
	r.flag()       // qpprime_y_zero_transform_bypass_flag
	if !r.flag() { // seq_scaling_matrix_present_flag
		return
	}
	for list := range lists {
		size := 64
		if list < 6 {
			size = 16
		}
		if r.flag() {
			skipScalingList(r, size)
		}
	}
}

// skipScalingList stops early at a scale of 0, which repeats the last one to the list's end.
func skipScalingList(r *bitReader, size int) {
	scale := 8
	for i := 0; i < size && scale != 0; i++ {
		scale = (scale + r.signed()) & 0xff
	}
}

func readPicture(r *bitReader) (id int, p picture) {
	id = r.upTo(maxPictureID)
	p.sequence = r.upTo(maxSequenceID)
	p.cabac = r.flag()
	p.hasBottomOrder = r.flag()
	groups := r.upTo(7) + 1
	if groups > 1 {
		p.readSliceGroups(r, groups)
	}
	p.references[0] = r.upTo(maxReferences-1) + 1
	p.references[1] = r.upTo(maxReferences-1) + 1
	p.weighsP = r.flag()
	p.weighsB = r.bits(2) == 1
	r.skipCodes(3) // pic_init_qp_minus26, pic_init_qs_minus26, chroma_qp_index_offset
	p.hasDeblocking = r.flag()
	r.flag() // constrained_intra_pred_flag
	p.hasRedundantCount = r.flag()
	return id, p
}

func (p *picture) readSliceGroups(r *bitReader, groups int) {
	switch r.upTo(6) { // slice_group_map_type
	case 0:
		r.skipCodes(groups) // run_length_minus1
	case 2:
		r.skipCodes(2 * (groups - 1)) // top_left, bottom_right
	case 3, 4, 5:
		r.flag() // slice_group_change_direction_flag
		p.groupChangeRate = r.unsigned() + 1
	case 6:
		for units := r.unsigned() + 1; units > 0 && r.err == nil; units-- {
			r.bits(bits.Len(uint(groups - 1))) // slice_group_id
		}
	}
}

var errConfiguration = errors.New("the avcC box is cut short")

// ParseConfiguration reads the content of an avcC box. lengthSize is the bytes of the length before each NAL unit of a sample.
func ParseConfiguration(record []byte) (p Parameters, lengthSize int, err error) {
	if len(record) < 5 {
		return p, 0, errConfiguration
	}
	lengthSize = int(record[4]&3) + 1
	rest := record[5:]
	for _, countMask := range []byte{0x1f, 0xff} { // the list of SPS, then that of PPS
		if len(rest) == 0 {
			return p, 0, errConfiguration
		}
		count := rest[0] & countMask
		rest = rest[1:]
		for range count {
			unit, after, whole := CutUnit(rest, 2)
			if !whole {
				return p, 0, errConfiguration
			}
			p, err = p.With(unit)
			if err != nil {
				return p, 0, err
			}
			rest = after
		}
	}
	return p, lengthSize, nil
}

// CutUnit takes the first NAL unit from data in which each follows its length.
func CutUnit(data []byte, lengthSize int) (unit, rest []byte, whole bool) {
	if len(data) < lengthSize {
		return nil, nil, false
	}
	length := 0
	for _, b := range data[:lengthSize] {
		length = length<<8 | int(b)
	}
	data = data[lengthSize:]
	if length > len(data) {
		return nil, nil, false
	}
	return data[:length], data[length:], true
}
