package demand

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/fading"
	"github.com/wick-cluster/wick/internal/dispatch/playhead"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

const (
	// RefuseAfter is how long a request is held before it is refused, if it is to be.
	RefuseAfter = wire.AnswerWithin
	// encodeGrace is how much longer a start is held whose encode is under way, and may yet end in time.
	encodeGrace = wire.SlightHoldUp / 2
	// outageAfter is the time without a sign of a majority that makes an outage. It outlasts a failover.
	outageAfter = 1500 * time.Millisecond
	// slowestMajority is how long a coordinator that is still heard may go unconfirmed. It outlasts the pauses of a bare majority.
	slowestMajority = 5*time.Second + outageAfter
	// TickEvery is how often the owner of a Table calls Tick.
	TickEvery = wire.DemandEvery / 2
	// restateEvery is how often a wait is restated. Messages are lost only with their connection.
	restateEvery = time.Second
	// lastCallAfter is when the coordinator is asked how a job stands, in time for a refusal.
	lastCallAfter = RefuseAfter - 3*TickEvery
	// freshTicket is the age up to which a ticket's viewer may not have begun yet. It covers a wait in line.
	freshTicket = 4 * time.Second
	// usualBuffer is what a player that doesn't say is taken to have, so that it never passes for one about to stall.
	usualBuffer = 5 * media.SegmentLength
)

// Table holds the requests of one origin that wait for the coordinator. It is a pure state machine:
// its owner gives it events with the time, one at a time, and it calls back to send and to wake.
type Table struct {
	// send reports false if there is no coordinator. What matters is restated later.
	send func(d *wire.Demand, hurry bool) bool

	self    member.ID
	members int

	born, beat time.Time
	served     fading.Map[media.Key, int] // requests that have not been continued
	playheads  playhead.Table
	waits      map[media.Key][]*wait
	pending    wire.Demand
	epoch      member.Epoch // the highest heard from
	view       *wire.View   // its last
	heard      time.Time    // when that one last spoke
	confirmed  time.Time    // when a majority last followed a coordinator that hears this node
	polls      []poll       // oldest first
	succeeded  time.Time    // when the last coordinator followed another
	hits       []hit        // oldest first
	pauses     pauses
	door
}

// wait is the requests that need the same of one segment.
type wait struct {
	ask     wire.Ask
	viewer  wire.ViewerID // of that ask
	due     time.Time
	stated  time.Time
	waiters []*Waiter
	// unheard says that the first ask had no coordinator to go to, so a restatement stands for it.
	unheard bool
	// watchesLog says that none of its requests needs an answer from the coordinator.
	watchesLog bool

	// The coordinator's last word, and when it came.
	told    time.Time
	heldUp  time.Time // when the segment's job last was
	failure error     // which may pass

	unrecorded  *ledger.Record // the segment as it will be recorded, if it waits for its commit
	madeLocally bool           // this node has begun to make it
}

// restatedEvery is longer for a viewer who has time. On a busy cluster most of those wait for each segment.
func (w *wait) restatedEvery(now time.Time) time.Duration {
	hasTime := w.viewer != 0 && w.due.Sub(now) > media.SegmentLength
	if hasTime || w.watchesLog {
		return lastCallAfter
	}
	return restateEvery
}

// Waiter is one request that waits.
type Waiter struct {
	Starts   bool // it begins playback, as far as this node can tell
	declared bool // its player says so, and not after a stall
	follows  bool // a viewer may be playing on to its segment
	leaps    bool // as in Surroundings
	skips    bool // its player would not ask again
	probes   bool // it wants only the headers
	viewer   wire.ViewerID
	wait     *wait
	arrived  time.Time
	joined   time.Time // later, if it was in line for its address's allowance or looked for a copy
	wake     func(Outcome, error)

	// These are for unsaved bytes. A request gets none unless makeLocally is set, which leads to Table.Made.
	makeLocally   func()
	made          Outcome
	came          time.Time // as arrived, but without the time at the door
	mayHavePlayed bool      // its ticket is old enough for it to have had such bytes before
}

// newcomer reports whether a request is known to begin playback, and so may be refused.
func (waiter *Waiter) newcomer() bool { return waiter.Starts && (waiter.declared || !waiter.follows) }

// NewTable returns a table with nothing in it.
func NewTable(now time.Time, send func(d *wire.Demand, hurry bool) bool) *Table {
	return &Table{send: send, born: now, waits: map[media.Key][]*wait{}, view: &wire.View{}}
}

// Seen takes a warm hit, so that the coordinator can count the viewer and encode ahead.
// It says whether the request began playback, as far as this node can tell.
func (t *Table) Seen(now time.Time, r Request, s Surroundings) (starts bool) {
	request := t.follow(now, r, s)
	t.serve(now, r.Key)
	t.lost -= t.lost / lostMemory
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
	request := t.follow(now, r, s)
	request.Ask.Need = wire.Segment
	waiter := t.join(now, request, r, s.Follows, wake)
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
	if !p.Background() {
		t.lost = min(1, t.lost+1.0/lostMemory)
	}
	return t.join(now, wire.Request{Viewer: r.Viewer, Ask: ask}, r, s.Follows, func(o Outcome, err error) {
		if err == nil && o.Record.Digest != failed.Digest {
			err = fmt.Errorf("rebuild %s: the coordinator has the hash %s, and this node %s", r.Key, o.Record.Digest, failed.Digest)
		}
		wake(o, err)
	})
}

func (t *Table) serve(now time.Time, key media.Key) {
	count, _ := t.served.Get(now, key)
	t.served.Put(now, key, count+1)
}

// follow classifies a request, as far as this node can. The player's own word holds.
func (t *Table) follow(now time.Time, r Request, s Surroundings) wire.Request {
	request := wire.Request{Viewer: r.Viewer, Ask: wire.Ask{Key: r.Key, Ahead: s.Ahead}, In: s.In}
	ask := &request.Ask
	switch hint := r.Hint; {
	case hint.Probe:
		return wire.Request{Ask: wire.Ask{Key: r.Key, Start: wire.Probes}}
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
		t.vouchToSuccessor(now, r, s, &request)
	} else if !request.Stated {
		ask.Start, ask.Due = t.guess(now, r.Key)
	}
	return request
}

// guess classifies a request that has no ticket: it continues if it follows a segment that was served here.
func (t *Table) guess(now time.Time, key media.Key) (wire.Start, time.Duration) {
	before := key.At(key.Index - 1)
	if count, _ := t.served.Get(now, before); count > 0 {
		t.served.Put(now, before, count-1)
		return wire.Continues, usualBuffer
	}
	if t.expects(now, key) {
		return wire.Starts, 0
	}
	return wire.Unsure, 0
}

// timeLostAtTheDoor is how much sooner a new viewer's first request must be answered, since its start is timed from
// its multivariant playlist. One who stood long in line would be left no time at all, and had better be served late.
func timeLostAtTheDoor(r Request) time.Duration {
	lost := r.Arrived.Sub(r.Admitted) - encodeGrace
	if lost < 0 || lost > wire.SlightHoldUp {
		return 0
	}
	return lost
}

// join adds a request to a wait. The coordinator hears at once of a new or more pressing one.
func (t *Table) join(now time.Time, request wire.Request, r Request, follows bool, wake func(Outcome, error)) *Waiter {
	request.WatchesLog = t.view.Large && request.Viewer != 0 && request.Ask.Need == wire.Segment && follows && !r.Hint.Startup
	t.tell(request)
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
		w.unheard = !t.post(hurry) || t.UnconfirmedFor(now) >= outageAfter
	case ask.Start == wire.Probes:
	case w.ask.Start == wire.Probes, w.due.Sub(due) > time.Second, starts && !w.ask.MayStart():
		w.ask, w.viewer, w.due = ask, request.Viewer, due
		t.post(hurry)
	case len(w.waiters) == 1: // a second request shows that the first is not only a download's
		t.post(hurry)
	}
	justServed, _ := t.served.Get(now, r.Key.At(r.Key.Index-1))
	declared := r.Hint.Startup && !r.Hint.Starved && justServed == 0
	waiter := &Waiter{Starts: starts, declared: declared, follows: follows, skips: r.Hint.Skips, probes: r.Hint.Probe, viewer: request.Viewer, wait: w, arrived: r.Arrived.Add(-timeLostAtTheDoor(r)), joined: now, wake: wake}
	waiter.came, waiter.mayHavePlayed = r.Arrived, r.Viewer != 0 && r.Arrived.Sub(r.Admitted) >= UnsavedAfter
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

func (t *Table) remove(waiter *Waiter) (found bool) {
	w := waiter.wait
	at := slices.Index(w.waiters, waiter)
	if at >= 0 {
		w.waiters = slices.Delete(w.waiters, at, at+1)
		t.prune(w.ask.Key)
	}
	return at >= 0
}

func (t *Table) prune(key media.Key) {
	if t.waits[key] = slices.DeleteFunc(t.waits[key], func(w *wait) bool { return len(w.waiters) == 0 }); len(t.waits[key]) == 0 {
		delete(t.waits, key)
	}
}

// lastCall is when the coordinator is asked how a request's job stands, in time for its deadline.
func (waiter *Waiter) lastCall() time.Time { return waiter.arrived.Add(lastCallAfter) }

// refusal is the rule for a request at its deadline. A newcomer is refused whatever the cause, but a sound encode is not
// held against a player that would skip it. Others wait for a slow majority, and for room on the disks. They are refused
// once no coordinator is left or the majority is too slow to count, or if no node can make their segment.
// A newcomer that is rightly held past the promised time is like a viewer who is watching.
func (t *Table) refusal(now time.Time, waiter *Waiter) error {
	w, late := waiter.wait, now.Sub(waiter.arrived)-RefuseAfter
	told := !w.told.Before(waiter.lastCall())
	unwatched, unconfirmed := waiter.newcomer() || waiter.probes, t.UnconfirmedFor(now)
	switch {
	case late < 0:
		return nil
	case unconfirmed >= outageAfter && unwatched, t.majorityIsGone(now):
		return ErrNoMajority
	case told && w.failure != nil:
		return w.failure
	case late >= wire.SlightHoldUp && (waiter.skips || waiter.joined.After(waiter.lastCall())):
		return nil
	case unwatched && t.view.Room.Refusal != "":
		return fmt.Errorf("%w: %s", ErrNoWorker, t.view.Room.Refusal)
	case waiter.newcomer() && (!told || w.heldUp.Sub(waiter.arrived) > wire.SlightHoldUp):
		return ErrHeldUp
	case waiter.newcomer() && late >= encodeGrace && !waiter.skips:
		return ErrEncoding
	}
	return nil
}

// Tick refuses the requests that have waited too long, restates the others, and sends what could wait.
func (t *Table) Tick(now time.Time) { t.restate(now, false) }

// Reconnected has the next Tick restate every wait, since its ask or its answer may have been lost.
func (t *Table) Reconnected() {
	for _, waits := range t.waits {
		for _, w := range waits {
			w.stated = time.Time{}
		}
	}
}

func (t *Table) restate(now time.Time, newEpoch bool) {
	t.pauses.noteTick(now)
	var refused []*Waiter
	hurry := newEpoch
	for _, key := range slices.SortedFunc(maps.Keys(t.waits), media.Key.Compare) {
		for _, w := range slices.Clone(t.waits[key]) {
			askHowItStands := t.relieve(now, w)
			if len(w.waiters) == 0 {
				continue
			}
			lastCall := false
			for _, waiter := range w.waiters {
				if t.refusal(now, waiter) != nil {
					refused = append(refused, waiter)
				}
				lastCall = lastCall || w.stated.Before(waiter.lastCall()) && !now.Before(waiter.lastCall())
			}
			if newEpoch || lastCall || askHowItStands || w.failure != nil || now.Sub(w.stated) >= w.restatedEvery(now) {
				ask := w.ask
				ask.Again, ask.Due = true, max(0, w.due.Sub(now))
				t.tell(w.restatement(now, ask))
				w.stated = now
				if lastCall && ask.MayStart() {
					hurry = true
				}
			}
		}
	}
	t.tickDoor(now, newEpoch)
	t.expirePolls(now)
	if newEpoch || now.Sub(t.beat) > wire.DemandEvery-TickEvery/2 {
		t.beat, t.pending.Sent = now, max(1, now.Sub(t.born))
	}
	if t.pending.Sent > 0 || len(t.pending.Asks)+len(t.pending.Requests)+len(t.pending.Arrivals) > 0 {
		t.flush(hurry)
	}
	for _, waiter := range refused {
		t.remove(waiter) // the coordinator is not told, so the job goes on and a retry finds it
		waiter.wake(Outcome{Start: waiter.Starts}, t.refusal(now, waiter))
	}
}

func (t *Table) flush(hurry bool) (sent bool) {
	d := t.pending
	t.pending = wire.Demand{}
	return t.send(&d, hurry)
}

// Hear takes a coordinator's message, and reports whether it is the newest coordinator's.
func (t *Table) Hear(now time.Time, m *wire.Answers) (current bool) {
	current = m.Epoch >= t.epoch
	for _, a := range m.Answers {
		// A record is true whoever read it. A failure is only a coordinator's opinion.
		if current || a.Failure == "" {
			t.resolve(now, m.Epoch, a)
		}
	}
	if !current {
		return false
	}
	if m.Epoch > t.epoch {
		t.greet(now)
	}
	t.heard = now
	for _, h := range m.HoldUps {
		for _, w := range t.waits[h.Key] {
			w.told, w.heldUp, w.failure = now, now.Add(-h.Ago), nil
		}
	}
	for _, key := range m.Follow {
		for _, w := range t.waits[key] {
			for _, waiter := range w.waiters {
				waiter.follows = true
			}
		}
	}
	if at := t.born.Add(m.Confirmed); m.Confirmed > 1 && at.After(t.confirmed) && !at.After(now) {
		t.confirmed = at
	}
	t.hearVerdicts(now, m.Verdicts)
	t.hearCaps(m.Caps)
	t.hearUnrecorded(m.Unrecorded)
	if m.Epoch > t.epoch {
		t.epoch, t.pending.Booked = m.Epoch, t.view.Booked
		t.restate(now, true)
	}
	if m.View != nil {
		t.view, t.spent = m.View, 0
	}
	return true
}

// UnconfirmedFor is the time since a majority last followed a coordinator that hears this node.
func (t *Table) UnconfirmedFor(now time.Time) time.Duration { return now.Sub(t.confirmed) }

// resolve wakes the requests that an answer satisfies.
func (t *Table) resolve(now time.Time, epoch member.Epoch, a wire.Answer) {
	var err error
	if a.Retry {
		err = fmt.Errorf("%w: %s", ErrNoWorker, a.Failure)
	} else if a.Failure != "" {
		err = &FailedError{a.Failure}
	}
	var woken []*Waiter
	lookedUp := err == nil && a.Timing == wire.Timing{}
	for _, w := range t.waits[a.Key] {
		switch {
		case a.Retry && w.ask.Need != wire.RebuildLater: // each request gives it until its own deadline to pass
			w.told, w.failure = now, err
		// A record that was merely looked up is no help to those who found its holders wanting.
		case w.ask.Need == wire.Segment || !lookedUp || !slices.Equal(a.Record.Holders, w.ask.Holders):
			woken, w.waiters = append(woken, w.waiters...), nil
		}
	}
	t.prune(a.Key)
	for _, waiter := range woken {
		if err == nil && waiter.wait.ask.Need != wire.RebuildLater && waiter.wait.ask.Start != wire.Probes {
			t.serve(now, a.Key)
		}
		warm := lookedUp && (a.Warm || a.Age > now.Sub(waiter.arrived) || waiter.wait.unheard && a.Record.Epoch < epoch)
		waiter.wake(Outcome{Record: a.Record, Warm: warm, Start: waiter.Starts, Timing: a.Timing}, err)
	}
}
