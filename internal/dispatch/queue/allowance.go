package queue

// A viewer gets what it plays, and the rest waits. Admission booked each viewer for the pace of play, so that is all
// the urgent work that it may cause. Whatever it asks for beyond that gets the slots that would be idle.
//
// A player that asks for one segment after another needs no limit here, since its deadlines grow with its buffer.
// There are two ways to seem to need more, and each has its rule:
//   - Requests that are open at once can only be played in turn. So each is due a segment's length after the one
//     before, and a download in lanes gets them in the order in which it asked.
//   - A jump looks like an empty buffer. A ticket pays for a few a minute, and any more wait for a segment's length.
//
// Without a ticket, the open requests that lie close together in one track count as one viewer's.

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/inbox"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

const (
	// A ticket earns a seek in each seekEvery, and can save up seekBurst of them.
	seekEvery = 10 * time.Second
	seekBurst = 6
	// laneGap is the furthest that a request lies from the nearest other lane of its client.
	// Without a ticket, one beyond ticketlessGap must also follow an earlier request. Otherwise a viewer who seeks to
	// there would wait behind a whole download.
	laneGap, ticketlessGap = 8, 2
	// laneRest is the longest that a lane takes to ask again, once it has been answered.
	laneRest = 250 * time.Millisecond
	// bookedLanes is how many open requests of a client without a ticket may each book a viewer. They come in any
	// order, so a download of a hundred at once would otherwise book out the cluster before they show as one run.
	bookedLanes = 5
	// mostLanes bounds the open requests that are looked at, and so the cost of one more.
	mostLanes = 128
)

// allowance is what one ticket has lately asked for.
type allowance struct {
	open      []media.Key // some may have been answered since
	paidUntil time.Time   // when it will have earned all the seeks that it has made
}

// lanes describes the other open requests of a request's client.
type lanes struct {
	count    int
	lastTurn time.Time
	earlier  bool   // one of them lies before it
	nearest  uint32 // the distance to any of them, in segments
}

func (l *lanes) add(other *job, of media.Key) {
	distance := max(of.Index, other.key.Index) - min(of.Index, other.key.Index)
	if l.count == 0 || distance < l.nearest {
		l.nearest = distance
	}
	l.earlier = l.earlier || other.key.Index < of.Index
	l.count, l.lastTurn = l.count+1, maxTime(l.lastTurn, other.request.turn)
}

// fetchAhead reports whether the request is one more of a client that fetches several at once, and so no seek.
func (l *lanes) fetchAhead(hasTicket, isLedTo bool) bool {
	switch {
	case l.count == 0, l.nearest > laneGap:
		return false
	case !l.earlier && l.nearest == 1 && l.count <= 2: // a start may be overtaken by the requests for its next segments
		return false
	case !hasTicket && l.nearest > ticketlessGap: // one lane may have run ahead of the others, which wait their turns
		return isLedTo
	case l.count > 1:
		return true
	case hasTicket: // a single other request may be one whose player has hung up, unseen behind a CDN
		return l.nearest == 1
	}
	return isLedTo
}

// nextTurn is when the client could begin to play one more segment. Idle slots may have served earlier requests long
// before their turns. That is not held against it, or it would starve once the cluster is busy. And a player
// that fetches just one segment ahead, as Shaka does, is put off by only 2 s: it gives a request up after 10 s.
func (l *lanes) nextTurn(now time.Time) time.Time {
	latest := now.Add(time.Duration(min(l.count+2, 2*l.count-1)) * media.SegmentLength)
	latest = maxTime(latest, now.Add(media.SegmentLength*3/2))
	return maxTime(now, minTime(latest, l.lastTurn.Add(media.SegmentLength)))
}

// awaited is the job of a segment that a viewer waits for, or nil.
func (q *Queue) awaited(now time.Time, key media.Key) *job {
	if j := q.jobs[key]; j != nil && len(j.waiters) > 0 && j.request.live(now) && !j.request.turn.IsZero() {
		return j
	}
	return nil
}

// lanesOf finds the other requests for video that an ask's client has open.
func (q *Queue) lanesOf(now time.Time, a *inbox.Ask) (l lanes) {
	if a.Viewer == 0 {
		joinsAnother := !a.Again && q.awaited(now, a.Key) != nil
		if joinsAnother || a.Requests > 1 { // a download asks for each segment once, so this is somebody else
			return l
		}
		return q.ticketlessLanes(now, a.Key)
	}
	own, known := q.allowances.Get(now, a.Viewer)
	if !known {
		return l
	}
	own.open = slices.DeleteFunc(own.open, func(key media.Key) bool {
		other := q.awaited(now, key)
		if other != nil && key.Index != a.Key.Index { // or else it is a retry, perhaps in another rung
			l.add(other, a.Key)
		}
		return other == nil
	})
	return l
}

func (q *Queue) ticketlessLanes(now time.Time, key media.Key) (l lanes) {
	for _, step := range [...]int{-1, 1} {
		for index, gap := int(key.Index)+step, 0; index >= 0 && gap < laneGap && l.count < mostLanes; index, gap = index+step, gap+1 {
			if other := q.awaited(now, key.At(uint32(index))); other != nil && other.request.viewer == 0 {
				l.add(other, key)
				gap = -1
			}
		}
	}
	return l
}

// noteFreedLane is told of a job whose segment has been saved.
func (q *Queue) noteFreedLane(now time.Time, j *job) {
	if q.awaited(now, j.key) != nil && j.request.viewer == 0 && j.key.Rendition.Kind() == media.Video {
		q.freedLanes.Put(now, j.key, now)
	}
}

// takesFreedLane reports whether a request without a ticket comes as one just before it is answered. Each of n lanes may
// fetch every nth segment, so no saved segment leads to it. Taken for a seek, it would go first, and so would its lane's
// next, which lies further still from the others. That lane would then run ahead for good, at the cost of viewers.
func (q *Queue) takesFreedLane(now time.Time, a *inbox.Ask, l lanes) bool {
	if a.Viewer != 0 || l.count == 0 {
		return false
	}
	for gap := range min(laneGap, a.Key.Index) {
		before := a.Key.At(a.Key.Index - gap - 1)
		if answered, known := q.freedLanes.Get(now, before); known && now.Sub(answered) <= laneRest {
			return true
		}
	}
	return false
}

// allowanceOf finds or adds a ticket's allowance, and remembers it for a while longer.
func (q *Queue) allowanceOf(now time.Time, viewer wire.ViewerID) *allowance {
	own, known := q.allowances.Get(now, viewer)
	if !known {
		own = &allowance{}
	}
	q.allowances.Put(now, viewer, own)
	return own
}

// noteOpen adds a request that waits for a job to its ticket's lanes.
func (q *Queue) noteOpen(now time.Time, a *inbox.Ask) {
	if a.Viewer == 0 || a.Key.Rendition.Kind() != media.Video {
		return
	}
	own := q.allowanceOf(now, a.Viewer)
	if !slices.Contains(own.open, a.Key) {
		own.open = append(own.open[max(0, len(own.open)-mostLanes):], a.Key)
	}
}

// payForSeek reports whether a ticket has earned a seek, and takes it. What its viewer asked for before is void then.
func (q *Queue) payForSeek(now time.Time, a *inbox.Ask, l lanes) bool {
	if a.Viewer == 0 || a.Need == wire.Nothing {
		return true
	}
	own := q.allowanceOf(now, a.Viewer)
	if slices.Contains(own.open, a.Key) { // a retry
		return true
	}
	paidUntil := maxTime(now, own.paidUntil).Add(seekEvery)
	if paidUntil.Sub(now) > seekBurst*seekEvery {
		return false
	}
	own.paidUntil = paidUntil
	if l.nearest > laneGap { // or else it may be a lane that only looks like a seek
		own.open = nil
	}
	return true
}

// refundSeek gives a ticket back its last seek, since its viewer gave that up. One who drags the slider makes many,
// and waits for only the last.
func (q *Queue) refundSeek(now time.Time, w *want) {
	own, known := q.allowances.Get(now, w.viewer)
	if known && !w.by.IsZero() && !w.unbooked {
		own.paidUntil = own.paidUntil.Add(-seekEvery)
	}
}

// notBefore is the earliest deadline that a want may have. Its segment should be there when its turn comes.
func (w *want) notBefore() time.Time { return w.turn.Add(-media.SegmentLength) }

// waitsItsTurn reports whether a request is beyond its viewer's allowance, for now.
func (w *want) waitsItsTurn(now time.Time) bool { return w.notBefore().After(now) }

// takeTurn puts a want off until its turn.
func (w *want) takeTurn(now, turn time.Time) {
	w.turn = turn
	if w.waitsItsTurn(now) {
		w.due, w.urgency = maxTime(w.due, w.notBefore()), notUrgent
	}
}
