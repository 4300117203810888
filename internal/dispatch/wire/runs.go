package wire

import (
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

// ExtendedFor is how long a worker tries to make the segments of an Extension.
const ExtendedFor = 3 * media.SegmentLength

// Span is some consecutive segments of one track.
type Span struct {
	_     struct{} `cbor:",toarray"`
	First media.Key
	Count uint32
}

// Next is the segment after the last.
func (s Span) Next() media.Key { return s.First.At(s.First.Index + s.Count) }

// Extension leases a worker the next segments of a run, as lookahead. It is neither acknowledged nor released.
type Extension struct {
	_       struct{} `cbor:",toarray"`
	Span    Span
	Plan    *media.Plan   // nil stands for that of the segment before
	Due     time.Duration // of the first segment, from now
	Width   int
	OneSlot bool
	Origin  member.ID
}

// Run is segments that an earlier coordinator gave a worker by extensions.
type Run struct {
	_     struct{} `cbor:",toarray"`
	Span  Span
	Price time.Duration // of each, by the list
}
