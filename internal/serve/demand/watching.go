package demand

// This file decides who is watching when there may be no coordinator to ask. A viewer whose node has died, or whom a
// balancer sends to another node each time, can look just like a start or a seek. The watcher is owed unsaved bytes, and
// the start is not. So:
//
//   - What the player says holds, and then what this node has served it, or the cluster has saved for it (saves.go).
//   - Otherwise a new ticket is no watcher's, and an old one is.
//   - A request that is no watcher's by these rules, but may continue playback, is not refused either. It waits.
//
// journal/who-is-watching.md shows that nothing can tell the remaining cases apart.

import (
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/playhead"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// slowestStart is how long a player may take to ask for its first segment, when stalled nodes hold its playlists.
const slowestStart = 30 * time.Second

// history is what a node knows of a request's viewer, apart from its class.
type history struct {
	isEmpty   bool      // its player says that it has nothing to play, and has not stalled
	hasPlayed bool      // its player says so, or this node or the coordinator has seen its ticket play
	admitted  time.Time // when its ticket was issued. Without a ticket, when this node last let anybody open the title.
	savedBack int       // see Surroundings
	leftTrace bool      // that segment was saved after its ticket was issued
}

// serving counts the replies with a segment that no request has continued yet.
type serving struct {
	count int
	last  time.Duration // since the table was born
}

func (t *Table) historyOf(now time.Time, r Request, s Surroundings) history {
	h := history{isEmpty: r.Hint.DeclaresStart(), admitted: r.Admitted, savedBack: s.nearestSaved(), leftTrace: s.SavedSinceAdmission}
	_, hadVideo := t.viewers.Get(now, r.Viewer)
	isPastItsStart := hadVideo && now.Sub(r.Admitted) >= UnsavedAfter // or else this may be the start's audio
	_, follows := t.servedSegmentBefore(now, r)
	continues := follows && r.Viewer != 0
	h.hasPlayed = r.Hint.Starved || isPastItsStart || continues
	if r.Viewer == 0 {
		h.admitted, _ = t.opened.Get(now, r.Key.Title.Base())
	}
	return h
}

func (t *Table) noteAdmission(now time.Time, a *wire.Arrival) {
	t.admitted.Put(now, a.Title.Base(), now)
	t.opened.Put(now, a.Title.Base(), now)
}

func (t *Table) serve(now time.Time, viewer wire.ViewerID, key media.Key) {
	v := visitOf(viewer, key)
	before, _ := t.served.Get(now, v)
	t.served.Put(now, v, serving{before.count + 1, now.Sub(t.born)})
	if viewer != 0 && key.Rendition.Kind() == media.Video {
		t.viewers.Put(now, viewer, struct{}{})
	}
}

// servedSegmentBefore reports whether this node has given a request's viewer the segment before, and how long ago.
func (t *Table) servedSegmentBefore(now time.Time, r Request) (ago time.Duration, served bool) {
	s, _ := t.served.Get(now, visitOf(r.Viewer, r.Key.At(r.Key.Index-1)))
	return now.Sub(t.born) - s.last, s.count > 0
}

// isDeclared reports whether a viewer's own word or past shows that a request is a start, whatever others are playing.
func (t *Table) isDeclared(now time.Time, r Request) bool {
	_, wasRefused := t.refused.Get(now, visitOf(r.Viewer, r.Key))
	_, continues := t.servedSegmentBefore(now, r)
	saysSo, triesAgain := r.Hint.DeclaresStart() && !t.mayBeFilling(now, r), wasRefused && !continues
	return saysSo || triesAgain
}

// hasStalled reports whether a player's buffer has run dry. It says so only once, and its retries look like seeks.
func (t *Table) hasStalled(now time.Time, r Request) bool {
	v := visitOf(r.Viewer, r.Key)
	_, isRetry := t.playedTo.Get(now, v)
	isPlaying := isRetry || r.Hint.Starved || r.Hint.Buffer > 0
	if r.Viewer != 0 && isPlaying {
		t.playedTo.Put(now, v, struct{}{})
	}
	ranDryMeanwhile := isRetry && r.Hint.DeclaresStart()
	return r.Hint.Starved || ranDryMeanwhile
}

// mayBeFilling reports whether the segment before a request's may still be on its way to the viewer's buffer. Until it
// is there, a player that fetches ahead says what one that seeks does.
func (t *Table) mayBeFilling(now time.Time, r Request) bool {
	ago, served := t.servedSegmentBefore(now, r)
	return r.Viewer != 0 && served && ago < media.SegmentLength
}

// hearPlaying takes the coordinator's word that some requests continue what their tickets have fetched at any node.
func (t *Table) hearPlaying(requests []wire.Continuation) {
	for _, r := range requests {
		for _, w := range t.waits[r.Key] {
			for _, waiter := range w.waiters {
				waiter.hasPlayed = waiter.hasPlayed || waiter.viewer == r.Viewer
			}
		}
	}
}

// isWatching reports whether a request comes from a viewer who has something to watch, as far as this node can tell.
func (t *Table) isWatching(now time.Time, waiter *Waiter) bool {
	switch class := waiter.class(); {
	case class == playhead.Playing:
		return true
	case class == playhead.Probe, waiter.evidence.Declared, waiter.isEmpty:
		return false
	case waiter.hasPlayed, waiter.leftTrace && t.mayHavePlayedUnsaved(now, waiter):
		return true
	case waiter.came.Sub(waiter.admitted) < freshTicket:
		return false
	case t.hasNoRoom(): // that may last for hours, but leaves a coordinator, which tells of the starts that were refused
		return class != playhead.Start
	case t.mayHavePlayedUnsaved(now, waiter): // a start that the outage has held up comes back with an older ticket
		return t.precededOutage(waiter.admitted, freshTicket)
	default:
		return waiter.viewer != 0 && t.precededOutage(waiter.admitted, slowestStart)
	}
}

// mayHavePlayedUnsaved reports whether a viewer can have come from a saved segment since the last commit, at a segment
// a second. This node's ledger may lack the very last.
func (t *Table) mayHavePlayedUnsaved(now time.Time, waiter *Waiter) bool {
	return waiter.savedBack > 0 && time.Duration(waiter.savedBack-2)*time.Second <= t.UnconfirmedFor(now)
}
