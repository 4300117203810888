//go:build libav

package demux

import (
	"bytes"
	"encoding/binary"
	"regexp"
	"slices"
	"strconv"

	"github.com/wick-cluster/wick/internal/engine/libav"
)

// The kinds of NAL unit in H.264 that matter here.
const (
	avcSlice = 1
	avcIDR   = 5
	avcSPS   = 7
	avcPPS   = 8
)

func avcKind(unit []byte) byte {
	if len(unit) == 0 {
		return 0
	}
	return unit[0] & 0x1f
}

// AVC is what a scan learns of a stream of H.264, to tell whether its pictures can be served as they are.
type AVC struct {
	SPS, PPS [][]byte // each different one, up to two
	// Progressive, Monochrome and StatesMatrix are of its first SPS.
	Progressive, Monochrome, StatesMatrix bool
	MostSlices                            int // in any one picture
	// Irregular says that some packet is damaged, hidden by an edit list, untimed, or not exactly one picture.
	Irregular bool
	// x264Builds has each different build of x264 that a keyframe names, up to two.
	x264Builds [][]byte
}

// noteAVC reads a packet of H.264, and reports whether it is an IDR picture. An index can't tell that: containers
// also call the first picture of an open GOP a keyframe. The size is that of the packet's Slices.
func (t *Track) noteAVC(in *libav.Input, p *libav.Packet) (isIDR bool, size int32) {
	avc := &t.AVC
	if t.Opening == nil && p.Key {
		onlyFrames, _ := in.SyntaxElement(p, "frame_mbs_only_flag")
		avc.Progressive = onlyFrames == 1
		chroma, statesChroma := in.SyntaxElement(p, "chroma_format_idc")
		avc.Monochrome = statesChroma && chroma == 0
		matrix, _ := in.SyntaxElement(p, "matrix_coefficients")
		avc.StatesMatrix = matrix != 0 && matrix != 2
		avc.noteSets(setsOfHeader(t.Extradata))
	}
	units := unitsOf(p.Data())
	avc.noteSets(units)
	avc.noteSets(setsOfHeader(p.NewHeader()))
	pictures, sliceCount := 0, 0
	for _, unit := range units {
		if !isAVCSlice(unit) {
			if p.Key {
				avc.noteX264(unit)
			}
			continue
		}
		const lengthBytes = 4
		size += lengthBytes + int32(len(withoutPadding(unit)))
		sliceCount++
		const startsPicture = 0x80 // first_mb_in_slice is 0
		if len(unit) > 1 && unit[1]&startsPicture != 0 {
			pictures++
		}
		isIDR = isIDR || avcKind(unit) == avcIDR
	}
	if pictures != 1 || p.Hidden || in.Flaws() > 0 || p.PTS == libav.Never {
		avc.Irregular = true
	}
	avc.MostSlices = max(avc.MostSlices, sliceCount)
	return isIDR, size
}

var x264Signature = regexp.MustCompile(`x264 - core (\d{1,4})`)

func (avc *AVC) noteX264(unit []byte) {
	if found := x264Signature.FindSubmatch(unit); found != nil {
		avc.x264Builds = addSet(avc.x264Builds, found[1])
	}
}

// OldX264 is the build of x264 that made the whole stream, if that build departs from the standard, and otherwise 0.
func (avc *AVC) OldX264() int {
	const firstSound = 151
	if len(avc.x264Builds) != 1 || len(avc.SPS) != 1 {
		return 0
	}
	build, _ := strconv.Atoi(string(avc.x264Builds[0])) // it is a few digits
	if build >= firstSound {
		return 0
	}
	return build
}

func isAVCSlice(unit []byte) bool { return avcKind(unit) == avcSlice || avcKind(unit) == avcIDR }

func (avc *AVC) noteSets(units [][]byte) {
	for _, unit := range units {
		switch avcKind(unit) {
		case avcSPS:
			avc.SPS = addSet(avc.SPS, unit)
		case avcPPS:
			avc.PPS = addSet(avc.PPS, unit)
		}
	}
}

func addSet(sets [][]byte, set []byte) [][]byte {
	set = withoutPadding(set)
	if len(sets) == 2 || slices.ContainsFunc(sets, func(known []byte) bool { return bytes.Equal(known, set) }) {
		return sets
	}
	return append(sets, bytes.Clone(set))
}

// withoutPadding takes off the zeros that may precede the next start code. No unit ends in one.
func withoutPadding(unit []byte) []byte { return bytes.TrimRight(unit, "\x00") }

// setsOfHeader lists the parameter sets in a container's header, which is an avcC box or has start codes.
func setsOfHeader(header []byte) (sets [][]byte) {
	const fixedFields = 5
	if len(header) <= fixedFields || header[0] != 1 {
		return unitsOf(header)
	}
	rest := header[fixedFields:]
	for _, countMask := range []byte{0x1f, 0xff} { // the SPSs, then the PPSs
		if len(rest) == 0 {
			break
		}
		count := rest[0] & countMask
		rest = rest[1:]
		for range count {
			if len(rest) < 2 || number(rest[:2]) > int64(len(rest)-2) {
				return sets
			}
			end := 2 + number(rest[:2])
			sets = append(sets, rest[2:end])
			rest = rest[end:]
		}
	}
	return sets
}

// Slices copies the coded picture in a packet of H.264, as units that each follow four bytes of length. It leaves
// out parameter sets, captions and padding.
func Slices(packet []byte) (picture []byte, isIDR bool) {
	picture = make([]byte, 0, len(packet))
	for _, unit := range unitsOf(packet) {
		if isAVCSlice(unit) {
			unit = withoutPadding(unit)
			picture = binary.BigEndian.AppendUint32(picture, uint32(len(unit)))
			picture = append(picture, unit...)
			isIDR = avcKind(unit) == avcIDR
		}
	}
	return picture, isIDR
}

// Disposable reports whether a decoder that never gets a packet gives the same for all others.
func Disposable(codec string, packet []byte) bool {
	if !Unreferenced(codec, packet) {
		return false
	}
	return codec != "mpeg2video" || !loadsMatrix(packet)
}

// loadsMatrix reports whether a picture of MPEG-2 has a quantizer matrix, which holds for later pictures too.
func loadsMatrix(packet []byte) bool {
	const extension, ofMatrix = "\x00\x00\x01\xb5", 3
	for found := true; found; {
		_, packet, found = bytes.Cut(packet, []byte(extension))
		if len(packet) > 0 && packet[0]>>4 == ofMatrix {
			return true
		}
	}
	return false
}

// Unreferenced reports whether no picture is predicted from a packet's.
func Unreferenced(codec string, packet []byte) bool {
	switch codec {
	case "h264":
		return disposableUnits(packet, avcRole)
	case "hevc":
		return disposableUnits(packet, hevcRole)
	case "mpeg2video":
		const pictureStart, bidirectional = "\x00\x00\x01\x00", 3
		header, startsWithPicture := bytes.CutPrefix(packet, []byte(pictureStart))
		return startsWithPicture && len(header) > 1 && header[1]>>3&7 == bidirectional
	}
	return false
}

// role is what a NAL unit means to later pictures.
type role int

const (
	aside        role = iota // such as a delimiter or a caption
	unreferenced             // a slice of a picture to which no other refers
	needed
)

func disposableUnits(packet []byte, roleOf func(header byte) role) bool {
	strongest := aside
	for _, unit := range unitsOf(packet) {
		if len(unit) > 0 {
			strongest = max(strongest, roleOf(unit[0]))
		}
	}
	return strongest == unreferenced
}

func avcRole(header byte) role {
	const referenceBits = 0x60
	switch {
	case header&referenceBits != 0:
		return needed
	case header == avcSlice:
		return unreferenced
	}
	return aside
}

// hevcRole goes by what a picture's own temporal layer needs. If a higher layer refers to it, the decoder says
// that it lacks a picture, and the decoder then decodes them all.
func hevcRole(header byte) role {
	const lastOrdinarySlice, lastParameterSet, endOfSequence, endOfStream = 14, 34, 36, 37
	kind := header >> 1
	switch {
	case kind <= lastOrdinarySlice && kind%2 == 0:
		return unreferenced
	case kind <= lastParameterSet, kind == endOfSequence, kind == endOfStream:
		return needed
	}
	return aside
}
