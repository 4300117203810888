package av1

import "math/bits"

// The values of frame_type.
const (
	keyFrame = iota
	interFrame
	intraOnlyFrame
	switchFrame
)

const (
	references = 7 // that a frame may be predicted from
	allBuffers = 0xff
)

// frame reads one uncompressed_header, and keeps only what the rest of its syntax depends on.
type frame struct {
	*Stream
	bitReader

	isIntra, isResilient bool
	orderHint            int
	referenceHints       [references]int
	hasFineVectors       bool
	copiesBlocks         bool // allow_intrabc

	tileCount, tileSizeBytes int
}

func (f *frame) readHeader() {
	f.refuse(f.flag()) // show_existing_frame
	kind, isShown := f.bits(2), f.flag()
	f.refuse(kind == switchFrame)
	f.refuse(kind == keyFrame && !isShown)
	if !isShown {
		f.flag() // showable_frame
	}
	f.isIntra = kind != interFrame
	f.isResilient = kind == keyFrame || f.flag()
	freezesProbabilities := f.flag() // disable_cdf_update
	isScreen := f.flag()             // allow_screen_content_tools
	hasIntegerVectors := isScreen && f.flag()
	f.refuse(f.flag()) // frame_size_override_flag
	f.orderHint = f.bits(f.orderHintBits)
	if !f.isIntra && !f.isResilient {
		f.bits(3) // primary_ref_frame
	}

	refreshed := allBuffers
	if kind != keyFrame {
		refreshed = f.bits(8)
	}
	if f.isResilient && kind != keyFrame {
		for i := range f.orderHints {
			f.orderHints[i] = f.bits(f.orderHintBits)
		}
	}
	if f.isIntra {
		f.optional(32) // the size at which to show it
		f.copiesBlocks = isScreen && f.flag()
	} else {
		f.readReferences(hasIntegerVectors)
	}
	if !freezesProbabilities {
		f.flag() // disable_frame_end_update_cdf
	}
	f.readTileLayout()
	if isLossless := f.readQuantizers(); !isLossless {
		if !f.copiesBlocks {
			f.readFilters()
		}
		f.flag() // tx_mode_select
	}
	f.readPrediction()

	for i := range f.orderHints {
		if refreshed>>i&1 == 1 {
			f.orderHints[i] = f.orderHint
		}
	}
}

func (f *frame) readReferences(hasIntegerVectors bool) {
	f.refuse(f.flag()) // frame_refs_short_signaling
	for i := range f.referenceHints {
		f.referenceHints[i] = f.orderHints[f.bits(3)]
	}
	f.optional(32) // the size at which to show it
	f.hasFineVectors = !hasIntegerVectors && f.flag()
	if !f.flag() { // is_filter_switchable
		f.bits(2)
	}
	f.flag() // is_motion_mode_switchable
	if f.projectedVectors && !f.isResilient {
		f.flag() // use_ref_frame_mvs
	}
}

// doublings is how often a size must be doubled to reach a target.
func doublings(size, target int) (n int) {
	for size<<n < target {
		n++
	}
	return n
}

// divideUp divides by a power of two.
func divideUp(value, shift int) int { return (value + 1<<shift - 1) >> shift }

func (f *frame) readTileLayout() {
	const widest, largest, mostTiles = 4096, 4096 * 2304, 64 // pixels of a tile, and tiles along a side
	across, down := divideUp(f.width, f.superblock), divideUp(f.height, f.superblock)
	split := func(superblocks, least int) (log, tiles int) {
		for log = least; log < doublings(1, min(superblocks, mostTiles)) && f.flag(); {
			log++
		}
		each := divideUp(superblocks, log)
		return log, (superblocks + each - 1) / each
	}
	f.refuse(!f.flag()) // uniform_tile_spacing_flag
	leastColumns := doublings(widest>>f.superblock, across)
	leastTiles := max(leastColumns, doublings(largest>>(2*f.superblock), across*down))
	columnsLog, columns := split(across, leastColumns)
	rowsLog, rows := split(down, max(0, leastTiles-columnsLog))
	f.tileCount = columns * rows
	if columnsLog+rowsLog > 0 {
		f.bits(columnsLog + rowsLog) // context_update_tile_id
		f.tileSizeBytes = f.bits(2) + 1
	}
}

func (f *frame) readQuantizers() (isLossless bool) {
	base := f.bits(8)
	offsets := 0
	for range 3 { // luma's DC, and chroma's DC and AC
		offsets |= f.optional(7)
	}
	f.optional(8)             // quantizer matrices
	f.refuse(f.flag())        // segmentation_enabled
	if base > 0 && f.flag() { // delta_q_present
		f.bits(2)
		if !f.copiesBlocks {
			f.optional(3) // the same for the loop filter
		}
	}
	return base == 0 && offsets == 0
}

// readFilters passes over the settings of the loop filter, CDEF and restoration.
func (f *frame) readFilters() {
	if f.bits(12) != 0 { // luma's levels
		f.bits(12) // chroma's
	}
	f.bits(3) // loop_filter_sharpness
	if hasDeltas := f.flag(); hasDeltas && f.flag() {
		const referencesAndModes = 8 + 2
		for range referencesAndModes {
			f.optional(7)
		}
	}
	if f.cdef {
		f.bits(2) // cdef_damping_minus_3
		for range 1 << f.bits(2) {
			f.bits(12) // the strengths in luma and chroma
		}
	}
	if !f.restoration {
		return
	}
	luma, chroma := f.bits(2), f.bits(4) // lr_type
	if luma+chroma == 0 {
		return
	}
	if f.flag() && f.superblock == 6 { // lr_unit_shift
		f.flag()
	}
	if chroma > 0 {
		f.flag() // lr_uv_shift
	}
}

func (f *frame) readPrediction() {
	if f.isIntra {
		f.flag() // reduced_tx_set
		return
	}
	if f.flag() && f.allowsSkipMode() { // reference_select
		f.flag()
	}
	if f.warpedMotion && !f.isResilient {
		f.flag() // allow_warped_motion
	}
	f.flag() // reduced_tx_set
	for range references {
		f.readGlobalMotion()
	}
}

// allowsSkipMode reports whether the frame refers to an earlier one, and to a later or a second earlier one.
func (f *frame) allowsSkipMode() bool {
	half := 1 << (f.orderHintBits - 1)
	var earlier int // the distance of one, or 0
	var hasOther bool
	for _, hint := range f.referenceHints {
		switch distance := (hint-f.orderHint+half)&(2*half-1) - half; {
		case distance == 0:
		case distance < 0 && earlier == 0:
			earlier = distance
		case distance != earlier:
			hasOther = true
		}
	}
	return earlier < 0 && hasOther
}

func (f *frame) readGlobalMotion() {
	if !f.flag() { // is_global
		return
	}
	parameters, size := 6, 12
	if f.flag() { // is_rot_zoom
		parameters = 4
	} else if f.flag() { // is_translation
		parameters, size = 2, 8
		if f.hasFineVectors {
			size = 9
		}
	}
	for range parameters {
		f.skipSubexponential(2<<size + 1)
	}
}

// skipSubexponential passes over the code for one of so many symbols. Its length does not depend on the value that it is relative to.
func (f *frame) skipSubexponential(symbols int) {
	for step, passed := 0, 0; ; step++ {
		size := max(3, step+2)
		if left := symbols - passed; left <= 3<<size { // ns(left)
			width := bits.Len(uint(left))
			if f.bits(width-1) >= 1<<width-left {
				f.flag()
			}
			return
		}
		if !f.flag() {
			f.bits(size)
			return
		}
		passed += 1 << size
	}
}
