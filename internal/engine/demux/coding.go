//go:build libav

package demux

import (
	"bytes"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/engine/libav"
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
		case t.Codec == "hevc" && unit[0]>>1 < firstNonSlice:
			if layer := (unit[0]&1)<<5 | unit[1]>>3; layer != 0 {
				return true
			}
		}
	}
	return false
}

// maxEncodes bounds the encodes of one stream that are told apart.
const maxEncodes = 16

// Encode is a stretch of H.264 or HEVC that is described in a way of its own, as where clips were joined.
type Encode struct {
	At          time.Duration // its first keyframe
	description string
}

// noteEncode lists a keyframe that describes its pictures as none before it did. That is where they can become
// interlaced, stereoscopic or of another colour system.
func (t *Track) noteEncode(p *libav.Packet) {
	const (
		h264SEI, h264SPS           = 6, 7
		hevcSPS, hevcSEI, dolbyRPU = 33, 39, 62
		framePacking               = 45 // a type of SEI
	)
	isHEVC := t.Codec == "hevc"
	hasSEI := t.Codec == "h264" || isHEVC
	if !hasSEI || len(t.Encodes) == maxEncodes {
		return
	}
	sps, sei, header := byte(h264SPS), byte(h264SEI), 1
	if isHEVC {
		sps, sei, header = hevcSPS, hevcSEI, 2
	}
	description := string(t.heading.header)
	for _, unit := range unitsOf(p.Data()) {
		if len(unit) <= header {
			continue
		}
		kind := unit[0] & 0x1f
		if isHEVC {
			kind = unit[0] >> 1
		}
		switch {
		case kind == sps:
			description += string(unit)
		case kind == sei && unit[header] == framePacking:
			description += "3D"
		case kind == dolbyRPU:
			description += "Dolby Vision"
		}
	}
	if !slices.ContainsFunc(t.Encodes, func(e Encode) bool { return e.description == description }) {
		t.Encodes = append(t.Encodes, Encode{p.Time(), description})
	}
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

// listsPackage reports whether a file is one of the XML documents of an IMF package or a DCP.
func listsPackage(source Source) bool {
	head := make([]byte, min(4<<10, source.Size()))
	_, _ = source.ReadAt(head, 0) // the source's owner knows of a failure
	return slices.ContainsFunc([]string{"CompositionPlaylist", "AssetMap", "PackingList"}, func(root string) bool {
		return bytes.Contains(head, []byte(root))
	})
}
