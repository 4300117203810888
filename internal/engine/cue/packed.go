package cue

import (
	"encoding/binary"
	"time"
)

// Packed is a track's cues in little memory, and in a form that is quick to search.
type Packed []byte

// Pack keeps the cues in their order.
func Pack(cues []Cue) (p Packed) {
	for _, c := range cues {
		for _, n := range []int64{int64(c.Start), int64(c.End - c.Start), int64(len(c.Settings)), int64(len(c.Payload))} {
			p = binary.AppendVarint(p, n)
		}
		p = append(append(p, c.Settings...), c.Payload...)
	}
	return p
}

// Segment gives what Segment does of the cues that were packed.
func (p Packed) Segment(w Window) []byte {
	var near []Cue
	for len(p) > 0 {
		var head [4]int64
		for i := range head {
			n, size := binary.Varint(p)
			head[i], p = n, p[max(0, size):]
		}
		start, end, settings, payload := time.Duration(head[0]), time.Duration(head[0]+head[1]), head[2], head[3]
		if min(settings, int64(len(p))-settings, int64(len(p))-settings-payload) < 0 || payload <= 0 {
			break // an encoder wrote it, so it may be anything
		}
		if start < w.To+time.Millisecond && end > w.From-time.Millisecond { // times are yet to be rounded
			near = append(near, Cue{start, end, string(p[:settings]), string(p[settings:][:payload])})
		}
		p = p[settings+payload:]
	}
	return Segment(near, w)
}
