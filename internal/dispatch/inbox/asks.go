package inbox

import (
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// Ask is all that one origin has said of one segment since the queue last heard.
type Ask struct {
	wire.Ask
	Facts
	Next     Facts // stands for the segments in Ahead
	From     member.ID
	At       time.Time // when the first of them came
	Requests int       // that are new
	// Sure is that of a wire.Nearing.
	Sure bool
	// Follows says that the segment before is saved in some rung, as it is for every viewer who is watching.
	Follows bool
	// In, if set, says only that a viewer will reach this unsaved segment after so many saved ones.
	In int
	// Neared is by how many segments it has come nearer while this ask waited.
	Neared int
	// Unread says that it has no facts.
	Unread bool
	// WatchesLog and Waited are those of a wire.Request.
	WatchesLog bool
	Waited     time.Duration
	// Left says only that the origin's viewers have stopped waiting.
	Left bool
	// Viewer, if set, is whose ticket the request had.
	Viewer wire.ViewerID
	// Buffer is how long the viewer seems able to play without the segment.
	Buffer time.Duration
	// Eager says that the viewer fetches faster than it plays.
	Eager bool
	// Skipped and Faster are those of a playhead.Estimate.
	Skipped bool
	Faster  float64
	// SavedShare is how much of the video is saved, from the first unsaved segment ahead as far as wire.Horizon.
	SavedShare float64
	// Stock, if it was read, is the rungs that are saved ahead of the viewer.
	Stock *media.RungSet

	gone bool
}

// entry is the key under which asks are merged, and results replace each other.
type entry struct {
	from          member.ID
	key           media.Key
	need          wire.Need
	nearing, left bool
}

func (a *Ask) entry() entry { return entry{a.From, a.Key, a.Need, a.In > 0, a.Left} }

// The lines in which asks wait. Each is served only when those before it are empty.
const (
	starting = iota
	waiting
	hint
)

func (a *Ask) line() int {
	switch starts := a.Start == wire.Starts || a.Start == wire.Unsure; {
	case a.Left:
		return starting
	case a.In > 0, a.Need == wire.RebuildLater, a.Start == wire.Probes, a.Need == wire.Nothing && !starts:
		return hint
	case a.Need != wire.Nothing && starts:
		return starting
	}
	return waiting
}

// pressing reports whether an ask should not wait for the queue's next tick.
func (a *Ask) pressing() bool {
	if a.line() == waiting {
		return !a.WatchesLog
	}
	return a.line() == starting
}

// putAsk puts an ask in line. If the same origin's ask for that segment is still there, the two are merged into one
// that is as old as the older and as urgent as the more urgent. An origin's leaving and its asking cancel each
// other.
func (in *Inbox) putAsk(a *Ask) {
	if a.Unread { // to merge it would cost as much as to hear it
		in.lines[hint] = append(in.lines[hint], a)
		return
	}
	if a.Left {
		for _, need := range [...]wire.Need{wire.Segment, wire.Rebuild, wire.RebuildLater} {
			in.drop(entry{from: a.From, key: a.Key, need: need})
		}
	} else if a.Need != wire.Nothing {
		in.drop(entry{from: a.From, key: a.Key, left: true})
	}
	held := in.asks[a.entry()]
	if held == nil {
		in.asks[a.entry()] = a
		in.lines[a.line()] = append(in.lines[a.line()], a)
		return
	}
	a.At = held.At
	a.Requests += held.Requests
	a.Again = a.Again && held.Again
	if a.In == 0 { // or else the newer is nearer, and has fetched what lies between
		a.Buffer = min(a.Buffer, held.Buffer)
	}
	a.WatchesLog, a.Waited = a.WatchesLog && held.WatchesLog, max(a.Waited, held.Waited)
	a.Neared = held.Neared + max(0, held.In-a.In)
	a.Sure = a.Sure || held.Sure || a.In < held.In
	switch was := held.line(); {
	case a.line() < was:
		in.lines[a.line()] = append(in.lines[a.line()], held)
	case a.line() > was, held.Start == wire.Starts:
		a.Start, a.Due, a.Viewer = held.Start, held.Due, held.Viewer
	default:
		a.Due = min(a.Due, held.Due)
	}
	*held = *a
}

func (in *Inbox) drop(e entry) {
	if a := in.asks[e]; a != nil {
		a.gone = true
		delete(in.asks, e)
	}
}
