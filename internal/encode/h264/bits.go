package h264

import "errors"

var (
	errTruncated = errors.New("a NAL unit ends within its header")
	errRange     = errors.New("a NAL unit has a value that is out of range")
)

// bitReader reads the payload of a NAL unit, and passes over its emulation prevention bytes.
// After its first error it gives only zeros, so a caller checks once, at the end.
type bitReader struct {
	unit    []byte
	next    int // the bytes of the unit that have been touched
	zeros   int // zero bytes in a row, up to the current one
	current byte
	left    int // unread bits of the current byte
	err     error
}

// newBitReader starts after the unit's header of one byte.
func newBitReader(unit []byte) bitReader { return bitReader{unit: unit, next: 1} }

func (r *bitReader) fail(err error) {
	if r.err == nil {
		r.err = err
	}
}

func (r *bitReader) loadByte() {
	if r.zeros >= 2 && r.next < len(r.unit) && r.unit[r.next] == 3 {
		r.next++
		r.zeros = 0
	}
	if r.next >= len(r.unit) {
		r.fail(errTruncated)
		return
	}
	r.current, r.left = r.unit[r.next], 8
	r.next++
	r.zeros++
	if r.current != 0 {
		r.zeros = 0
	}
}

func (r *bitReader) flag() bool {
	if r.left == 0 {
		r.loadByte()
	}
	if r.err != nil {
		return false
	}
	r.left--
	return r.current>>r.left&1 == 1
}

// bits reads u(n).
func (r *bitReader) bits(n int) (value int) {
	for range n {
		value <<= 1
		if r.flag() {
			value |= 1
		}
	}
	return value
}

// unsigned reads ue(v), an Exp-Golomb code.
func (r *bitReader) unsigned() int {
	length := 0
	for !r.flag() {
		length++
		if length > 32 {
			r.fail(errRange)
			return 0
		}
	}
	return 1<<length - 1 + r.bits(length)
}

// upTo reads a ue(v) that the standard bounds.
func (r *bitReader) upTo(limit int) int {
	value := r.unsigned()
	if value > limit {
		r.fail(errRange)
		return 0
	}
	return value
}

// signed reads se(v).
func (r *bitReader) signed() int {
	code := r.unsigned()
	if code%2 == 0 {
		return -code / 2
	}
	return (code + 1) / 2
}

// skipCodes passes over Exp-Golomb codes, signed or not.
func (r *bitReader) skipCodes(n int) {
	for range n {
		r.unsigned()
	}
}
