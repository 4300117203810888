//go:build libav

package decode

import (
	"slices"

	"github.com/wick-cluster/wick/internal/engine/demux"
	"github.com/wick-cluster/wick/internal/engine/libav"
)

// Interlaced HEVC and JPEG 2000 code each field as a picture of half the height, and FFmpeg's decoders
// leave them so. The decoder weaves each two into one interlaced picture, as other decoders give them, so
// nothing after it need know. A field whose partner is missing is dropped.

// splitFields gives the second field of the next packet a packet of its own, since a decoder would pass over it.
func (r *Decoder) splitFields() error {
	if !r.p.Fields.Paired() {
		return nil
	}
	at := demux.SecondField(r.queue[0].Data())
	if at < 0 {
		return nil
	}
	second, err := r.queue[0].Split(at)
	if err == nil {
		r.queue = slices.Insert(r.queue, 1, second)
	}
	return err
}

// weave takes what the decoder gave, and returns a whole picture, or nil if it has none yet.
func (r *Decoder) weave(s *Picture) (*Picture, error) {
	coding := r.p.Fields
	marked, top := s.Fields()
	markedAsField := coding.Marked() && marked
	isField := coding.Paired() || markedAsField
	if !isField {
		r.dropField()
		return s, nil
	}
	first := r.field
	if first == nil || !r.completes(first, s) {
		r.dropField()
		if coding.Paired() || top == coding.TopFirst() {
			r.field = s
		} else {
			s.Free()
		}
		return nil, nil
	}
	defer s.Free()
	defer r.dropField()
	whole, err := libav.Weave(first.Frame, s.Frame, coding.TopFirst())
	if err != nil {
		return nil, err
	}
	return &Picture{whole, first.At}, nil
}

// completes reports whether two fields are those of one picture.
func (r *Decoder) completes(first, second *Picture) bool {
	if first.Geometry() != second.Geometry() {
		return false
	}
	if r.p.Fields.Paired() {
		return second.At == first.At
	}
	_, top := second.Fields()
	return top != r.p.Fields.TopFirst() && second.At-first.At < 2*r.p.Step
}

func (r *Decoder) dropField() {
	if r.field != nil {
		r.field.Free()
		r.field = nil
	}
}
