package standin

import (
	"bytes"
	"encoding/binary"
	"math/bits"
)

// bitWriter builds the payload of one H.264 NAL unit.
type bitWriter struct {
	bytes   []byte
	pending uint64 // the low count bits are not yet in bytes
	count   uint
}

// u writes value in width bits, at most 32.
func (w *bitWriter) u(width uint, value uint32) {
	w.pending = w.pending<<width | uint64(value)
	w.count += width
	if w.count >= 32 {
		w.count -= 32
		w.bytes = binary.BigEndian.AppendUint32(w.bytes, uint32(w.pending>>w.count))
	}
}

// ue writes an unsigned Exp-Golomb code, for a value below 65,535.
func (w *bitWriter) ue(value int) { w.u(2*uint(bits.Len(uint(value+1)))-1, uint32(value+1)) }

// repeat writes a code of at most six bits so many times.
func (w *bitWriter) repeat(width uint, code uint32, times int) {
	five := code * (1 | 1<<width | 1<<(2*width) | 1<<(3*width) | 1<<(4*width))
	for ; times >= 5; times -= 5 {
		w.u(5*width, five)
	}
	for range times {
		w.u(width, code)
	}
}

// appendUnit ends the payload, appends it to b as a NAL unit, and empties the writer.
func (w *bitWriter) appendUnit(b []byte, header byte) []byte {
	w.u(1, 1)
	w.u(-w.count%8, 0)
	for ; w.count > 0; w.count -= 8 {
		w.bytes = append(w.bytes, byte(w.pending>>(w.count-8)))
	}
	b = appendEscaped(append(b, header), w.bytes)
	w.bytes = w.bytes[:0]
	return b
}

// appendEscaped inserts the bytes that keep a payload from looking like a start code.
func appendEscaped(b, payload []byte) []byte {
	for {
		at := bytes.Index(payload, []byte{0, 0})
		if at < 0 || at+2 == len(payload) {
			return append(b, payload...)
		}
		b, payload = append(b, payload[:at+2]...), payload[at+2:]
		if payload[0] <= 3 {
			b = append(b, 3)
		}
	}
}
