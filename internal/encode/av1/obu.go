// Package av1 describes wick's own streams of AV1 to players, and finds the tiles in them.
//
// Common Encryption covers only a frame's tiles. They follow a header that has no length field, and whose syntax
// depends on earlier frames, so all of it has to be read. No source's AV1 is ever served, so features that wick's
// encoder does not use are refused. Comments name the syntax elements of the AV1 specification, section 5.
package av1

import (
	"encoding/binary"
	"errors"
)

var (
	errTruncated   = errors.New("an OBU is cut short")
	errUnsupported = errors.New("an OBU uses a feature of AV1 that wick does not write")
)

// The types of OBU that matter here.
const (
	typeSequenceHeader    = 1
	typeTemporalDelimiter = 2
	typeFrameHeader       = 3
	typeMetadata          = 5
	typeFrame             = 6
)

const hasSize = 1 << 1 // in an OBU's first byte

// obu is one open bitstream unit.
type obu struct {
	kind           int
	whole, payload []byte
}

// cut takes the first OBU from some data. It must state its size, and belong to no layer.
func cut(data []byte) (o obu, rest []byte, _ error) {
	if len(data) == 0 {
		return o, nil, errTruncated
	}
	const typeBits = 0xf << 3
	if data[0]&^typeBits != hasSize {
		return o, nil, errUnsupported
	}
	size, n := binary.Uvarint(data[1:]) // which is LEB128
	if n <= 0 || size > uint64(len(data)-1-n) {
		return o, nil, errTruncated
	}
	end := 1 + n + int(size)
	return obu{int(data[0] >> 3), data[:end], data[1+n : end]}, data[end:], nil
}

// Sample is a temporal unit as MP4 stores it, which is without its delimiter.
func Sample(unit []byte) []byte {
	if first, rest, err := cut(unit); err == nil && first.kind == typeTemporalDelimiter {
		return rest
	}
	return unit
}

// bitReader gives only zeros after its first error, so a caller checks once, at the end.
type bitReader struct {
	data []byte
	at   int // in bits
	err  error
}

func (r *bitReader) flag() bool {
	if r.err == nil && r.at == 8*len(r.data) {
		r.err = errTruncated
	}
	if r.err != nil {
		return false
	}
	r.at++
	return r.data[(r.at-1)/8]>>(-r.at&7)&1 == 1
}

// bits reads f(n).
func (r *bitReader) bits(n int) (value int) {
	for range n {
		value <<= 1
		if r.flag() {
			value |= 1
		}
	}
	return value
}

// optional reads a flag, and then n bits if that is set.
func (r *bitReader) optional(n int) int {
	if !r.flag() {
		return 0
	}
	return r.bits(n)
}

func (r *bitReader) refuse(feature bool) {
	if feature && r.err == nil {
		r.err = errUnsupported
	}
}

func (r *bitReader) align() { r.bits(-r.at & 7) }
