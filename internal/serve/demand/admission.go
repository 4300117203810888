package demand

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/admission"
	"github.com/wick-cluster/wick/internal/dispatch/fading"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// This is the origin's side of admission, which decides whether a new viewer may begin. The rules are in
// dispatch/admission, at the coordinator. But a round trip for every viewer would slow every start, so the origin
// admits a viewer itself in two cases: nearly all of the title is saved, or the price of its first segment fits in
// the credit that came with the last View.
//
// Any other viewer is pending until the coordinator's verdict comes. If none comes in time, as in a failover, the
// origin decides from the last View (decideAlone). Either way, each viewer's wake is called exactly once.

const (
	// mayRisk is for how many different titles an origin admits viewers without a verdict, within RefuseAfter. A
	// failover is short, so more than that is a flood.
	mayRisk = 10
	// lostMemory is the number of requests over which admissions.lost is averaged.
	lostMemory = 64
	// warmWithin is how long a new viewer of a partly saved title is held, since it may begin at a saved segment. With
	// a tick's delay, it leaves a quarter of the promised second.
	warmWithin = time.Second - 3*TickEvery
)

// admissions is the part of a Table that admits new viewers.
type admissions struct {
	spent          time.Duration // of the last view's credit
	arrivals       uint64
	pendingViewers []*pendingViewer                     // oldest first
	admitted       fading.Map[media.TitleID, time.Time] // until a request begins the title, which a new coordinator could not tell
	opened         fading.Map[media.TitleID, time.Time] // when a viewer was last let in
	risked         []media.TitleID
	riskedAt       time.Time
	// lost is the share of saved segments that lately had to be made again. To a new viewer, those are unsaved.
	// Prepared segments don't count: they have more copies, and no new viewer gets a ladder that has lost one.
	lost float64
}

// pendingViewer is a viewer who waits for a verdict.
type pendingViewer struct {
	wire.Arrival
	at    time.Time
	asked time.Time // of the present coordinator
	wake  func(wire.Verdict)
	again func(now time.Time) // decides on the viewer afresh
	// forRoom says that the viewer waits for room on the disks, since the view may trail their recovery.
	forRoom bool
}

// Admit calls wake with the verdict on a new viewer, now or later. It asks the coordinator unless the viewer is
// due the whole ladder, and adds next to nothing or has a first segment whose price this node's credit covers.
func (t *Table) Admit(now time.Time, title *media.Title, a wire.Arrival, wake func(wire.Verdict)) {
	if a.Had > 0 {
		_, a.Playing = t.playheads.LastAsked(now, a.Viewer, title.Key(title.Plan.RungFor(0), 0))
	}
	t.admit(now, now, title, a, wake)
}

func (t *Table) admit(now, came time.Time, title *media.Title, a wire.Arrival, wake func(wire.Verdict)) {
	v, top := t.view, title.Plan.RungFor(admission.Whole-1)
	if a.Cold && cannotBeRead(title, v.Unreadable) {
		// The cluster goes on trying the source, so that a viewer who comes back finds the opening made.
		for _, track := range title.Plan.Tracks() {
			if !track.Standby {
				t.pending.Asks = append(t.pending.Asks, wire.Ask{Key: title.Key(track.Rendition, 0), Need: wire.Segment, Start: wire.Probes})
			}
		}
		wake(wire.Verdict{Refusal: wire.NoSource})
		return
	}
	original := a
	again := func(now time.Time) {
		t.admit(now, came, title, original, markDelayed(wake))
	}
	saved := a.Unsaved == wire.Unsaved{}
	for r, unsaved := range a.Unsaved {
		if !v.Room.Closed { // a lost segment takes no more room than it did
			a.Unsaved[r] = unsaved + (1-unsaved)*t.lost
		}
	}
	switch price := title.Plan.Price(top, title.Plan.Segment(0)); {
	case v.Room.Closed && !saved:
		t.pendingViewers = append(t.pendingViewers, &pendingViewer{Arrival: a, at: came, asked: now, wake: wake, again: again, forRoom: true})
	case admission.Slight(&a):
		t.letIn(now, a, wake)
	case !t.slotsAreShort() && t.hasCredit(price) && !a.HasSource: // the source is offered before slots are short
		t.spent += price
		t.letIn(now, a, wake)
	default:
		t.arrivals++
		k := &pendingViewer{Arrival: a, at: came, asked: came, wake: wake, again: again}
		k.Number = t.arrivals
		t.pending.Arrivals = append(t.pending.Arrivals, k.Arrival)
		t.flush(true)
		outage := t.inOutage(now)
		mayDecideAlone := !k.Cold || t.mayBeFailover(now)
		if outage && mayDecideAlone && t.decideAlone(now, k) {
			return
		}
		t.pendingViewers = append(t.pendingViewers, k)
	}
}

// markDelayed has a verdict say that its viewer has lost time of which the coordinator knows nothing.
func markDelayed(wake func(wire.Verdict)) func(wire.Verdict) {
	return func(v wire.Verdict) {
		v.Delayed = true
		wake(v)
	}
}

// hasCredit reports whether this node may admit a viewer of some price without asking.
func (t *Table) hasCredit(price time.Duration) bool {
	fits := t.view.Unbooked == nil || t.spent+price <= *t.view.Unbooked
	return fits && t.spent < t.view.Credit
}

// Opens takes a viewer's request for the playlist of a rung. The key is that of its first segment.
func (t *Table) Opens(now time.Time, r Request, s Surroundings) {
	if s.In > 0 {
		opens := wire.Request{Viewer: r.Viewer, Ask: wire.Ask{Key: r.Key, Start: wire.Probes}, In: s.In}
		t.playheads.Opens(now, &opens)
		t.tell(opens)
	}
}

func (t *Table) slotsAreShort() bool { return t.view.Full || t.view.BitrateCap != nil }

// cannotBeRead reports whether the source of a title's video keeps viewers waiting. One silent file of subtitles,
// or one dub, is no reason to turn every viewer away.
func cannotBeRead(title *media.Title, unreadable []media.TitleID) bool {
	if len(unreadable) == 0 {
		return false
	}
	return slices.ContainsFunc(title.Plan.Ladder(), func(rung media.Track) bool { return slices.Contains(unreadable, title.NameOf(&rung)) })
}

// letIn gives a viewer the whole ladder, and tells the coordinator.
func (t *Table) letIn(now time.Time, a wire.Arrival, wake func(wire.Verdict)) {
	t.noteAdmission(now, &a)
	a.Number = 0
	t.pending.Arrivals = append(t.pending.Arrivals, a)
	if a.Cold { // its first request, at any origin, should not overtake this
		t.flush(false)
	} else {
		t.post(false)
	}
	wake(wire.Verdict{Rungs: admission.Whole})
}

func (t *Table) hearVerdicts(now time.Time, verdicts []wire.Verdict) {
	for _, v := range verdicts {
		if at := slices.IndexFunc(t.pendingViewers, func(k *pendingViewer) bool { return k.Number == v.Number }); at >= 0 {
			k := t.pendingViewers[at]
			hasTime := now.Sub(k.at) < VerdictWithin(k.Waits) && !k.outOfTime(now)
			if v.Refusal == wire.NoRoom && hasTime { // the coordinator's word may trail the disks' recovery too
				k.forRoom = true
				continue
			}
			t.pendingViewers = slices.Delete(t.pendingViewers, at, at+1)
			k.wake(v)
			if v.Rungs > 0 {
				t.noteAdmission(now, &k.Arrival)
			}
		}
	}
}

// expects reports whether a request for a title's video is the first since a viewer was admitted to it just now.
func (t *Table) expects(now time.Time, key media.Key) bool {
	at, ok := t.admitted.Get(now, key.Title.Base())
	ok = ok && key.Rendition.Kind() == media.Video
	if ok {
		t.admitted.Delete(key.Title.Base())
	}
	return ok && now.Sub(at) <= admission.ExpectFor
}

// MayRebuildLocally reports whether a start's origin should make a lost segment itself. That goes before all other
// work, so it is left to the coordinator once many segments are out of reach.
func (t *Table) MayRebuildLocally() bool { return t.lost < admission.SlightShare }

// hasLine reports whether viewers wait in line, so that a verdict which takes long is not lost.
func (t *Table) hasLine() bool { return t.view.Epoch != 0 && t.view.Credit == 0 }

// VerdictWithin is how long a viewer waits for a verdict that may be lost.
func VerdictWithin(inLine bool) time.Duration { return admission.Patience(inLine) + TickEvery }

// tickAdmissions decides on the viewers who have waited too long, and tells a new coordinator of the others.
func (t *Table) tickAdmissions(now time.Time, newEpoch bool) {
	pendingViewers := t.pendingViewers
	t.pendingViewers = nil
	for _, k := range pendingViewers {
		forRoom := k.forRoom
		if newEpoch && !forRoom {
			k.asked, k.wake = now, markDelayed(k.wake)
		}
		delayIsExplained := forRoom || t.hasLine()
		patience := VerdictWithin(k.Waits && delayIsExplained)
		over := now.Sub(k.asked) >= patience || k.outOfTime(now)
		switch {
		case forRoom && !t.view.Room.Closed:
			k.again(now)
		case forRoom && over:
			k.wake(wire.Verdict{Refusal: wire.NoRoom})
		case over && t.decideAlone(now, k):
		default:
			t.pendingViewers = append(t.pendingViewers, k)
			if newEpoch && !forRoom {
				t.pending.Arrivals = append(t.pending.Arrivals, k.Arrival)
			}
		}
	}
}

// outOfTime reports whether a viewer can be held no longer. One who returns with a ticket is taken for no new start,
// since it may be watching at another node, and only a coordinator can tell.
func (k *pendingViewer) outOfTime(now time.Time) bool {
	waited := now.Sub(k.at)
	warmStartIsLate := !k.Waits && k.Had == 0 && waited >= warmWithin
	return warmStartIsLate || waited >= VerdictWithin(true)
}

// mayBeFailover reports whether this node has listened in vain for less than a whole deadline.
func (t *Table) mayBeFailover(now time.Time) bool {
	return min(t.UnservedFor(now), now.Sub(t.born)) < RefuseAfter
}

// decideAlone decides on a viewer for whom no verdict has come. Unless the last view showed a line or a full cluster,
// the coordinator is probably failing over, and the few viewers who come meanwhile can't do much harm, so they are
// let in. Any other viewer waits for the next coordinator while it has time, and then the result is false.
func (t *Table) decideAlone(now time.Time, k *pendingViewer) (answered bool) {
	if k.Playing { // it has only reloaded, and any coordinator would leave it its ladder
		k.wake(wire.Verdict{Rungs: k.Had, Delayed: true})
		return true
	}
	if now.Sub(t.riskedAt) >= RefuseAfter {
		t.risked, t.riskedAt = t.risked[:0], now
	}
	if len(t.risked) < mayRisk && t.mayBeFailover(now) && !slices.Contains(t.risked, k.Title) {
		t.risked = append(t.risked, k.Title)
	}
	outage := t.inOutage(now)
	passedOver := t.startsServed().Sub(k.asked) > admission.Patience(false)
	few := !t.view.Full && slices.Contains(t.risked, k.Title)
	switch {
	case outage && !k.Cold, // without a majority nothing is encoded, so a viewer can only play what is saved
		few && !t.hasLine():
		t.letIn(now, k.Arrival, markDelayed(k.wake))
	case passedOver && !outage:
		k.wake(wire.Verdict{Refusal: wire.NoSlots})
	case t.mayBeFailover(now) && !k.outOfTime(now):
		return false
	case !outage && t.heard.Sub(k.asked) > admission.Patience(false): // the coordinator is there, and too busy
		k.wake(wire.Verdict{Refusal: wire.NoSlots})
	case few && !k.Waits: // the coordinator would not have it wait in line either
		t.letIn(now, k.Arrival, markDelayed(k.wake))
	default:
		k.wake(wire.Verdict{Refusal: wire.NoVerdict})
	}
	return true
}
