//go:build libav

package demux

import (
	"bytes"

	"github.com/wick-cluster/wick/internal/encode"
)

// ErrDolbyOnly refuses Dolby Vision profile 5, and its like in other codecs.
var ErrDolbyOnly = encode.Fault("it is Dolby Vision with no base layer, whose colours FFmpeg can't decode")

// Layered reports whether the first picture of H.264 or HEVC has a second layer, which FFmpeg passes over.
func (t *Track) Layered() bool {
	const sliceExtension, firstNonSlice = 20, 32
	for _, unit := range unitsOf(t.Opening) {
		switch {
		case len(unit) < 2:
		case t.Codec == "h264" && unit[0]&0x1f == sliceExtension:
			return true
		case t.Codec == "hevc" && unit[0]>>1 < firstNonSlice && (unit[0]&1 != 0 || unit[1]>>3 != 0):
			return true
		}
	}
	return false
}

// unitsOf splits a packet into NAL units, which each follow either four bytes of length or a start code.
func unitsOf(packet []byte) (units [][]byte) {
	rest := packet
	for len(rest) > 4 && number(rest[:4]) <= int64(len(rest)-4) {
		size := number(rest[:4])
		units = append(units, rest[4:][:size])
		rest = rest[4+size:]
	}
	if len(rest) > 0 {
		return bytes.Split(packet, []byte{0, 0, 1})[1:]
	}
	return units
}

// SecondField finds where the second picture in a packet of JPEG 2000 begins, or gives -1. No marker
// can occur within coded data, so the search can't be misled.
func SecondField(packet []byte) int {
	const fileHeader, codestream = "\x00\x00\x00\x0cjP  \r\n\x87\n", "\xff\x4f\xff\x51"
	first := bytes.Index(packet, []byte(codestream))
	if first < 0 {
		return -1
	}
	after := first + len(codestream)
	second := bytes.Index(packet[after:], []byte(codestream))
	if second < 0 {
		return -1
	}
	if header := bytes.LastIndex(packet[after:after+second], []byte(fileHeader)); header >= 0 {
		return after + header
	}
	return after + second
}
