package av1

import (
	"fmt"
	"math/bits"
	"slices"

	"github.com/wick-cluster/wick/internal/encode/bitio"
)

// Sequence describes a stream of Main profile, in 8 bits and limited range.
//
// An init segment needs its header on nodes that have no encoder. So that is written here as SVT-AV1 writes it, and
// the engine checks each encode against it.
type Sequence struct {
	Width, Height               int
	Level                       Level
	Primaries, Transfer, Matrix int // as in ITU-T H.273
}

// Level is a seq_level_idx.
type Level int

// Number is the level's name times ten, such as 31 for 3.1.
func (l Level) Number() int { return 20 + int(l)/4*10 + int(l)%4 }

// LevelFor is the lowest level of the Main tier that holds a stream with so many pictures and bits a second.
func LevelFor(width, height int, rate float64, bitrate int) Level {
	for _, l := range []struct {
		level                          Level
		pixels, width, height, bitrate int
		shown                          float64 // pixels a second
	}{
		{0, 147_456, 2048, 1152, 1_500_000, 4_423_680},
		{1, 278_784, 2816, 1584, 3_000_000, 8_363_520},
		{4, 665_856, 4352, 2448, 6_000_000, 19_975_680},
		{5, 1_065_024, 5504, 3096, 10_000_000, 31_950_720},
		{8, 2_359_296, 6144, 3456, 12_000_000, 70_778_880},
		{9, 2_359_296, 6144, 3456, 20_000_000, 141_557_760},
		{12, 8_912_896, 8192, 4352, 30_000_000, 267_386_880},
		{13, 8_912_896, 8192, 4352, 40_000_000, 534_773_760},
	} {
		holdsPicture := width*height <= l.pixels && width <= l.width && height <= l.height
		if holdsPicture && float64(width*height)*rate <= l.shown && bitrate <= l.bitrate {
			return l.level
		}
	}
	return 14
}

// Codec is the stream's name by RFC 6381. The short form implies BT.709.
func (s Sequence) Codec() string {
	name := fmt.Sprintf("av01.0.%02dM.08", s.Level)
	if s.Primaries == 1 && s.Transfer == 1 && s.Matrix == 1 {
		return name
	}
	return fmt.Sprintf("%s.0.11%d.%02d.%02d.%02d.0", name, chromaAtLeft, s.Primaries, s.Transfer, s.Matrix)
}

const (
	chromaAtLeft = 1 // the chroma_sample_position of H.264's default
	// tieredLevel is the first level that states a tier.
	tieredLevel = 8
)

// Header is the sequence header's OBU, with which each keyframe's sample begins.
func (s Sequence) Header() []byte {
	var w bitio.Writer
	w.Bits(3, 0)                        // seq_profile
	w.Flags(false, false, false, false) // no still picture of either kind, no timing, no display delay
	w.Bits(5, 0)                        // one operating point,
	w.Bits(12, 0)                       // which has no layers
	w.Bits(5, int(s.Level))
	if s.Level >= tieredLevel {
		w.Flags(false)
	}
	widthBits, heightBits := bits.Len(uint(s.Width-1)), bits.Len(uint(s.Height-1))
	w.Bits(4, widthBits-1, heightBits-1)
	w.Bits(widthBits, s.Width-1)
	w.Bits(heightBits, s.Height-1)
	w.Flags(false, false)                 // frame_id_numbers_present_flag, use_128x128_superblock
	w.Flags(true, true, true, true, true) // filter intra, intra edge filter, inter-intra, masked compound, warped motion
	w.Flags(false, true, true, true)      // dual filter, order hints, distance weights, projected vectors
	w.Flags(true, true)                   // each frame chooses screen content tools and integer vectors
	w.Bits(3, 6)                          // order_hint_bits_minus_1
	w.Flags(false, true, true)            // superres, CDEF, restoration
	w.Flags(false, false, true)           // high_bitdepth, mono_chrome, color_description_present_flag
	w.Bits(8, s.Primaries, s.Transfer, s.Matrix)
	w.Flags(false) // color_range
	w.Bits(2, chromaAtLeft)
	w.Flags(false, false) // separate_uv_delta_q, film_grain_params_present
	payload := w.Finish()
	return append([]byte{typeSequenceHeader<<3 | hasSize, byte(len(payload))}, payload...)
}

// Configuration is the content of an av1C box.
func (s Sequence) Configuration() []byte {
	const markerAndVersion, subsampledBothWays = 0x81, 0x0c
	return slices.Concat([]byte{markerAndVersion, byte(s.Level), subsampledBothWays | chromaAtLeft, 0}, s.Header())
}

// tools is what a frame header's syntax takes from the sequence header.
type tools struct {
	width, height     int
	superblock        int // the logarithm of its side
	warpedMotion      bool
	projectedVectors  bool
	orderHintBits     int
	cdef, restoration bool
}

func readSequence(payload []byte) (t tools, _ error) {
	r := bitReader{data: payload}
	r.refuse(r.bits(3+4+5+12) != 0) // any profile but Main, stills, timing, a display delay, or layers
	if r.bits(5) >= tieredLevel {
		r.flag()
	}
	widthBits, heightBits := r.bits(4)+1, r.bits(4)+1
	t.width, t.height = r.bits(widthBits)+1, r.bits(heightBits)+1
	r.refuse(r.flag()) // frame_id_numbers_present_flag
	t.superblock = 6 + r.bits(1)
	r.bits(4) // tools that no frame header mentions
	t.warpedMotion = r.flag()
	r.flag()            // enable_dual_filter
	r.refuse(!r.flag()) // enable_order_hint
	r.flag()            // enable_jnt_comp
	t.projectedVectors = r.flag()
	r.refuse(r.bits(2) != 0b11) // seq_choose_screen_content_tools, seq_choose_integer_mv
	t.orderHintBits = r.bits(3) + 1
	r.refuse(r.flag()) // enable_superres
	t.cdef, t.restoration = r.flag(), r.flag()
	r.flag()                 // high_bitdepth
	r.refuse(r.flag())       // mono_chrome
	r.optional(3 * 8)        // the colour's description
	r.bits(3)                // color_range, chroma_sample_position
	r.refuse(r.bits(2) != 0) // separate_uv_delta_q, film_grain_params_present
	return t, r.err
}
