package playhead

import "github.com/wick-cluster/wick/internal/dispatch/wire"

// Class is what a request for a segment is. Two promises hang on it: a start gets its segment or a refusal within 3 s,
// and a viewer who is playing is never refused for load. They exclude each other, so a request that could be either waits.
type Class uint8

// The classes.
const (
	Playing Class = iota // it continues what its viewer has fetched
	Unknown              // it may be that, or a start that landed just after a saved segment
	Seek                 // no saved segment leads to it, though its viewer may have been playing unsaved ones
	Start                // its viewer has nothing to watch
	Probe                // nobody will watch it
)

// Evidence is all that is known of a request. An origin gathers what it can, and the coordinator adds what only it sees.
type Evidence struct {
	// Trail is what the viewer's earlier requests suggest. A CDN or a balancer may have hidden some, so a jump proves nothing.
	Trail wire.Start
	// Declared says that the player calls it a start, or that it repeats a start that was refused.
	Declared bool
	// Admitted says that it is the first request of a viewer who was let in just now.
	Admitted bool
	// InLanes says that its client has several others open nearby, as a download does.
	InLanes bool
	// Follows says that a viewer may have had the segment before: that is saved in some rung, or is waited for.
	Follows bool
	// OldTicket says that its viewer has had the time to play a segment.
	OldTicket bool
}

// Classify says what a request is.
func Classify(e Evidence) Class {
	switch {
	case e.Trail == wire.Probes:
		return Probe
	case e.Admitted:
		return Start
	case e.Trail == wire.Continues:
		return Playing
	case e.Declared:
		return Start
	case e.InLanes:
		return Playing
	case e.Follows:
		return Unknown
	case e.OldTicket:
		return Seek
	}
	return Start
}

// Begins reports whether the request is known to begin playback.
func (c Class) Begins() bool { return c == Seek || c == Start }

// MayBegin reports whether the request is timed and hurried like a start.
func (c Class) MayBegin() bool { return c == Unknown || c.Begins() }
