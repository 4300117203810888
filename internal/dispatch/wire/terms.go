package wire

import (
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/wick-cluster/wick/internal/codec"
	"github.com/wick-cluster/wick/internal/media"
)

// Terms say how a lease ranks against the others on its node.
type Terms struct {
	Priority media.Priority
	Due      time.Duration // from now
	Width    int           // slots for each part
}

// WarmLead is how much sooner a start is promised if its segment is saved, even when that must be made again.
const WarmLead = 2 * time.Second

// Tier is the rank of a priority: work goes by tier, and within one by its deadline. Playback and
// lookahead share a tier, since the viewer whom either serves may be the one with less buffer.
func Tier(p media.Priority) media.Priority {
	if p == media.Lookahead {
		return media.Playback
	}
	return p
}

// Class is the name under which work is counted. Starts count as playback.
type Class uint8

// The classes.
const (
	Playback Class = iota
	Lookahead
	Prewarm
	Restore
)

// Classes lists every class.
var Classes = [...]Class{Playback, Lookahead, Prewarm, Restore}

// ClassOf is the class of work of a priority.
func ClassOf(p media.Priority) Class {
	return [...]Class{Playback, Playback, Lookahead, Restore, Prewarm, Prewarm}[p]
}

func (c Class) String() string { return [...]string{"playback", "lookahead", "prewarm", "restore"}[c] }

// ByClass is a count for each class.
type ByClass [len(Classes)]int

// sentTerms is version 1's form of Terms, which has no class for restores. They go as lookahead
// that is due after all other, so that any node runs them before prewarm and on tight disks.
// Pinned work goes as prewarm that is due before all other.
type sentTerms struct {
	_     struct{} `cbor:",toarray"`
	Class Class
	Start bool
	Due   time.Duration
	Width int
}

const (
	restoreDue = 48 * time.Hour
	pinnedDue  = -100 * 365 * 24 * time.Hour
)

// MarshalCBOR implements cbor.Marshaler.
func (t Terms) MarshalCBOR() ([]byte, error) {
	sent := sentTerms{Class: ClassOf(t.Priority), Start: t.Priority == media.Start, Due: t.Due, Width: t.Width}
	switch t.Priority {
	case media.Restore:
		sent.Class, sent.Due = Lookahead, restoreDue
	case media.Pinned:
		sent.Due = pinnedDue
	default:
	}
	return cbor.Marshal(sent)
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (t *Terms) UnmarshalCBOR(data []byte) error {
	var sent sentTerms
	err := codec.Unmarshal(data, &sent)
	*t = Terms{Priority: media.Prewarm, Due: sent.Due, Width: sent.Width}
	switch {
	case sent.Start:
		t.Priority = media.Start
	case sent.Class == Playback:
		t.Priority = media.Playback
	case sent.Class == Lookahead && sent.Due > restoreDue/2:
		t.Priority, t.Due = media.Restore, 0
	case sent.Class == Lookahead:
		t.Priority = media.Lookahead
	case sent.Due == pinnedDue:
		t.Priority, t.Due = media.Pinned, 0
	}
	return err
}
