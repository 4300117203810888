// Package fmp4 writes fragmented MP4 with one track of H.264 or AV1 and at most one AAC track.
//
// Saved segments are identified by their hash, so the layout written here must never change.
package fmp4

import "encoding/binary"

// writer appends boxes to a buffer.
type writer struct{ buf []byte }

// box writes a box whose contents are whatever body writes.
func (w *writer) box(kind string, body func()) {
	start := len(w.buf)
	w.u32(0)
	w.text(kind)
	body()
	w.patch(start, len(w.buf)-start)
}

// full writes a box that opens with version 0 and flags.
func (w *writer) full(kind string, flags uint32, body func()) {
	w.box(kind, func() {
		w.u32(flags)
		body()
	})
}

// words writes a full box that holds only 32-bit fields.
func (w *writer) words(kind string, flags uint32, fields ...uint32) {
	w.full(kind, flags, func() { w.u32(fields...) })
}

func (w *writer) patch(at, value int) { binary.BigEndian.PutUint32(w.buf[at:], uint32(value)) }
func (w *writer) bytes(b ...byte)     { w.buf = append(w.buf, b...) }
func (w *writer) text(s string)       { w.buf = append(w.buf, s...) }
func (w *writer) zeros(n int)         { w.buf = append(w.buf, make([]byte, n)...) }

func (w *writer) u16(values ...uint16) {
	for _, v := range values {
		w.buf = binary.BigEndian.AppendUint16(w.buf, v)
	}
}

func (w *writer) u32(values ...uint32) {
	for _, v := range values {
		w.buf = binary.BigEndian.AppendUint32(w.buf, v)
	}
}
