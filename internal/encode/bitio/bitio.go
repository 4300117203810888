// Package bitio writes the headers of video codecs, whose fields are packed with the highest bit first.
package bitio

import "math/bits"

// Writer gathers bits. The zero value is empty.
type Writer struct {
	data []byte
	free int // bits of the last byte
}

// Bits writes the lowest n bits of each value.
func (w *Writer) Bits(n int, values ...int) {
	for _, value := range values {
		for i := n - 1; i >= 0; i-- {
			if w.free == 0 {
				w.data, w.free = append(w.data, 0), 8
			}
			w.free--
			w.data[len(w.data)-1] |= byte(value>>i&1) << w.free
		}
	}
}

// Flags writes one bit for each.
func (w *Writer) Flags(flags ...bool) {
	for _, set := range flags {
		if set {
			w.Bits(1, 1)
		} else {
			w.Bits(1, 0)
		}
	}
}

// Golomb writes each value as an unsigned Exp-Golomb code.
func (w *Writer) Golomb(values ...int) {
	for _, value := range values {
		w.Bits(2*bits.Len(uint(value+1))-1, value+1)
	}
}

// Finish writes the bit that ends a header in both H.264 and AV1, and gives the bytes.
func (w *Writer) Finish() []byte {
	w.Bits(1, 1)
	return w.data
}
