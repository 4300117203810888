package demand

import (
	"fmt"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/playhead"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// This file takes viewers' requests for segments into a Table, and out again if they hang up. The scheduler treats
// a request that starts playback very differently from one that continues it, and most players don't say which it
// is. So each request is first classified, as far as one node can tell.

// Seen takes a warm hit, so that the coordinator can count the viewer and encode ahead.
// It says whether the request began playback, as far as this node can tell.
func (t *Table) Seen(now time.Time, r Request, s Surroundings) (starts bool) {
	request := t.follow(now, r, s, wire.Nothing)
	t.serve(now, r.Viewer, r.Key)
	if r.Viewer != 0 && r.Key.Rendition.Kind() == media.Video && t.slotsAreShort() { // it may reload at any node
		t.pending.Playing = append(t.pending.Playing, r.Viewer)
	}
	if !r.Key.Rendition.IsPrepared() {
		t.lost -= t.lost / lostMemory
	}
	// Behind a balancer most hits look like starts. But admission waits only for a ticket's first request.
	mayBeFirst := request.Ask.MayStart() && !r.underWay(now)
	if mayBeFirst || request.Ask.NearsUnsaved() || request.In > 0 {
		t.tell(request)
	}
	if request.Ask.Ahead&1 != 0 {
		t.keepHit(now, request)
		t.post(false)
	}
	return request.Ask.MayStart()
}

// underWay reports whether a request's ticket is too old for it to be the first.
func (r *Request) underWay(now time.Time) bool {
	return !r.Admitted.IsZero() && now.Sub(r.Admitted) >= freshTicket
}

// tell adds a request to the next message.
func (t *Table) tell(r wire.Request) {
	if r.Viewer != 0 {
		t.pending.Requests = append(t.pending.Requests, r)
		return
	}
	if r.In > 0 {
		unsaved := r.Ask.Key.At(r.Ask.Key.Index + 1 + uint32(r.In))
		t.pending.Nearing = append(t.pending.Nearing, wire.Nearing{Key: unsaved, In: r.In, Sure: r.Ask.Start != wire.Unsure})
	}
	if r.Ask.CallsForWork() {
		t.pending.Asks = append(t.pending.Asks, r.Ask)
	}
}

// Await calls wake once a segment that this node's ledger lacks is saved, or can't be.
func (t *Table) Await(now time.Time, r Request, s Surroundings, wake func(Outcome, error)) *Waiter {
	request := t.follow(now, r, s, wire.Segment)
	waiter := t.join(now, request, r, s, wake)
	waiter.leaps = s.Leaps
	return waiter
}

// Rebuild calls wake once a saved segment has other holders than those that failed, or fresh copies.
func (t *Table) Rebuild(now time.Time, r Request, s Surroundings, failed ledger.Record, p media.Priority, wake func(Outcome, error)) *Waiter {
	ask := wire.Ask{Key: r.Key, Need: wire.Rebuild, Holders: failed.Holders, Start: wire.Continues, Due: media.SegmentLength}
	switch {
	case p.Background():
		ask.Need = wire.RebuildLater
	case p == media.Start && r.Hint.Startup, p == media.Start && now.Sub(r.Admitted) < freshTicket:
		ask.Start, ask.Due = wire.Starts, 0
	case p == media.Start:
		ask.Start, ask.Due = wire.Unsure, 0
	}
	if !p.Background() && !r.Key.Rendition.IsPrepared() {
		t.lost = min(1, t.lost+1.0/lostMemory)
	}
	return t.join(now, wire.Request{Viewer: r.Viewer, Ask: ask}, r, s, func(o Outcome, err error) {
		if err == nil && o.Record.Digest != failed.Digest {
			err = fmt.Errorf("rebuild %s: the coordinator has the hash %s, and this node %s", r.Key, o.Record.Digest, failed.Digest)
		}
		wake(o, err)
	})
}

// follow classifies a request, as far as this node can. The player's own word holds.
func (t *Table) follow(now time.Time, r Request, s Surroundings, need wire.Need) wire.Request {
	request := wire.Request{Viewer: r.Viewer, Ask: wire.Ask{Key: r.Key, Need: need, Ahead: s.Ahead}, In: s.In}
	ask := &request.Ask
	switch hint := r.Hint; {
	case hint.Probe:
		return wire.Request{Ask: wire.Ask{Key: r.Key, Need: need, Start: wire.Probes}}
	case hint.HasDeadline && hint.Deadline > 0:
		ask.Start, ask.Due = wire.Continues, hint.Deadline
	case hint.Buffer > 0:
		ask.Start, ask.Due = wire.Continues, hint.Buffer
	case hint.Startup:
		ask.Start = wire.Starts
	}
	request.Stated = ask.Start != wire.Unsure
	if r.Viewer != 0 {
		// What looks like a start here may follow requests to other nodes, so the coordinator's own table goes first.
		if !request.Stated && now.Sub(r.Admitted) < freshTicket {
			ask.Start = wire.Starts
		}
		estimate := t.playheads.Follow(now, &request)
		ask.Start, ask.Due = estimate.Start, estimate.Buffer
		t.markUnderWay(now, r, s, &request)
	} else if !request.Stated {
		ask.Start, ask.Due = t.guess(now, r.Key)
	}
	return request
}

// guess classifies a request that has no ticket: it continues if it follows a segment that was served here.
func (t *Table) guess(now time.Time, key media.Key) (wire.Start, time.Duration) {
	before := visit{key: key.At(key.Index - 1)}
	if s, _ := t.served.Get(now, before); s.count > 0 {
		s.count--
		t.served.Put(now, before, s)
		return wire.Continues, usualBuffer
	}
	if t.expects(now, key) {
		return wire.Starts, 0
	}
	return wire.Unsure, 0
}

// timeLostInAdmission is how much sooner a new viewer's first request must be answered. Its start is timed from its
// multivariant playlist, so the wait for admission counts. A ticket's age shows that wait only if it is short, since a
// long one may be the player's own delay. The coordinator lets nobody out of its line who lacks the time to start. It
// knows nothing of a wait for room on the disks or through an election, so the ticket states that.
func (r *Request) timeLostInAdmission() time.Duration {
	if r.Delayed > 0 && r.Arrived.Sub(r.Admitted) < RefuseAfter && r.Key.Rendition.Kind() == media.Video {
		return max(0, r.Delayed-TickEvery)
	}
	lost := r.Arrived.Sub(r.Admitted) - encodeGrace
	if lost < 0 || lost > wire.SlightHoldUp {
		return 0
	}
	return lost
}

// join adds a request to a wait. The coordinator hears at once of a new or more pressing one.
func (t *Table) join(now time.Time, request wire.Request, r Request, s Surroundings, wake func(Outcome, error)) *Waiter {
	request.WatchesLog = t.view.Large && request.Viewer != 0 && request.Ask.Need == wire.Segment && s.Follows && !r.Hint.Startup
	t.tell(request)
	r.Hint.Starved = t.hasStalled(now, r)
	ask := request.Ask
	due, starts := now.Add(ask.Due), ask.MayStart()
	at := slices.IndexFunc(t.waits[ask.Key], func(w *wait) bool { return w.ask.Need == ask.Need && slices.Equal(w.ask.Holders, ask.Holders) })
	if at < 0 {
		at = len(t.waits[ask.Key])
		t.waits[ask.Key] = append(t.waits[ask.Key], &wait{ask: ask, viewer: request.Viewer, due: due, stated: now})
	}
	w := t.waits[ask.Key][at]
	// Behind a balancer nearly every request looks like a start, and few seeks land just after a saved segment.
	seemsToPlayOn := request.WatchesLog && r.underWay(now)
	hurry := starts && !seemsToPlayOn
	w.watchesLog = request.WatchesLog && !w.needsAnswer()
	switch {
	case len(w.waiters) == 0:
		w.unheard = !t.post(hurry) || t.inOutage(now)
	case ask.Start == wire.Probes:
	case w.ask.Start == wire.Probes, w.due.Sub(due) > time.Second, starts && !w.ask.MayStart():
		w.ask, w.viewer, w.due = ask, request.Viewer, due
		t.post(hurry)
	case len(w.waiters) == 1: // a second request shows that the first is not only a download's
		t.post(hurry)
	}
	waiter := &Waiter{
		evidence: playhead.Evidence{
			Trail: ask.Start, Declared: t.isDeclared(now, r),
			OldTicket: r.Viewer != 0 && r.Key.Index > 0 && r.Arrived.Sub(r.Admitted) >= UnsavedAfter,
		},
		skips: r.Hint.Skips, viewer: request.Viewer, wait: w, history: t.historyOf(now, r, s), arrived: r.Arrived, joined: now, wake: wake, came: r.Arrived,
	}
	if r.Hint.Probe { // a rebuild is asked for like any other
		waiter.evidence.Trail = wire.Probes
	}
	if starts {
		waiter.arrived = r.Arrived.Add(-r.timeLostInAdmission())
	}
	waiter.evidence.Follows = s.Follows || t.mayBeFilling(now, r) || t.mayHavePlayedOnFullDisks(now, r, waiter)
	w.waiters = append(w.waiters, waiter)
	return waiter
}

// Leave withdraws a request, unless it has been woken. The coordinator hears when the last one goes.
func (t *Table) Leave(waiter *Waiter) {
	key := waiter.wait.ask.Key
	if !t.remove(waiter) {
		return
	}
	last := t.waits[key] == nil
	if last {
		t.pending.Asks = slices.DeleteFunc(t.pending.Asks, func(a wire.Ask) bool { return a.Key == key })
		t.pending.Requests = slices.DeleteFunc(t.pending.Requests, func(r wire.Request) bool { return r.Ask.Key == key })
		t.pending.Left = append(t.pending.Left, key)
	}
	if waiter.viewer != 0 {
		t.HangUp(waiter.joined, Request{Key: key, Viewer: waiter.viewer})
	} else if last {
		t.flush(waiter.wait.ask.MayStart())
	}
}

// HangUp takes the end of a request with a ticket, before its viewer had the whole segment.
func (t *Table) HangUp(now time.Time, r Request) {
	end := wire.Request{Viewer: r.Viewer, Ask: wire.Ask{Key: r.Key}, HungUp: true}
	t.playheads.HangUp(now, &end)
	t.tell(end)
	t.flush(true) // so that the viewer's next request does not overtake it
}
