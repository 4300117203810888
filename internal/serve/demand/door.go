package demand

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/admission"
	"github.com/wick-cluster/wick/internal/dispatch/fading"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

const (
	// mayRisk is how many titles an origin lets viewers start in one deadline's time, when no verdict comes.
	// More than that don't come by chance in a failover.
	mayRisk = 10
	// lostMemory is the number of requests over which the share of segments that are out of reach is averaged.
	lostMemory = 64
	// warmWithin is how long a viewer whose opening is saved is held. With a tick's delay, it leaves a quarter of the promised second.
	warmWithin = time.Second - 3*TickEvery
)

// door is the origin's side of admission.
type door struct {
	spent    time.Duration // of the last view's credit
	arrivals uint64
	knocking []*knock                             // oldest first
	admitted fading.Map[media.TitleID, time.Time] // until a request begins the title, which a new coordinator could not tell
	risked   []media.TitleID
	riskedAt time.Time
	// lost is the share of saved segments that lately had to be made again. To a new viewer, those are unsaved.
	lost float64
}

// knock is a viewer who waits for a verdict.
type knock struct {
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
	again := func(now time.Time) { t.admit(now, came, title, original, wake) }
	saved := a.Unsaved == wire.Unsaved{}
	for r, unsaved := range a.Unsaved {
		if !v.Room.Closed { // a lost segment takes no more room than it did
			a.Unsaved[r] = unsaved + (1-unsaved)*t.lost
		}
	}
	switch price := title.Plan.Price(top, title.Plan.Segment(0)); {
	case v.Room.Closed && !saved:
		t.knocking = append(t.knocking, &knock{Arrival: a, at: came, asked: now, wake: wake, again: again, forRoom: true})
	case admission.Slight(&a):
		t.letIn(now, a, wake)
	case !t.slotsAreShort() && t.hasCredit(price) && !a.HasSource: // the source is offered before slots are short
		t.spent += price
		t.letIn(now, a, wake)
	default:
		t.arrivals++
		k := &knock{Arrival: a, at: came, asked: came, wake: wake, again: again}
		k.Number = t.arrivals
		t.pending.Arrivals = append(t.pending.Arrivals, k.Arrival)
		t.flush(true)
		if inVain := t.UnconfirmedFor(now) >= outageAfter && (!k.Cold || t.mayBeFailover(now)); !inVain || !t.presume(now, k) {
			t.knocking = append(t.knocking, k)
		}
	}
}

// hasCredit reports whether this node may admit a viewer of some price without asking.
func (t *Table) hasCredit(price time.Duration) bool {
	fits := t.view.Unbooked == nil || t.spent+price <= *t.view.Unbooked
	return fits && t.spent < t.view.Credit
}

// Opens takes a viewer's request for the playlist of a rung. The key is that of its first segment.
func (t *Table) Opens(r Request, s Surroundings) {
	if s.In > 0 {
		t.tell(wire.Request{Viewer: r.Viewer, Ask: wire.Ask{Key: r.Key, Start: wire.Probes}, In: s.In})
	}
}

func (t *Table) slotsAreShort() bool { return t.view.Full || t.view.Ration != nil }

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
	t.admitted.Put(now, a.Title.Base(), now)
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
		if at := slices.IndexFunc(t.knocking, func(k *knock) bool { return k.Number == v.Number }); at >= 0 {
			k := t.knocking[at]
			hasTime := now.Sub(k.at) < VerdictWithin(k.Waits) && !k.outOfTime(now)
			if v.Refusal == wire.NoRoom && hasTime { // the coordinator's word may trail the disks' recovery too
				k.forRoom = true
				continue
			}
			t.knocking = slices.Delete(t.knocking, at, at+1)
			if k.wake(v); v.Rungs > 0 {
				t.admitted.Put(now, k.Title.Base(), now)
			}
		}
	}
}

// expects reports whether a request for a title's picture is the first since a viewer was admitted to it just now.
func (t *Table) expects(now time.Time, key media.Key) bool {
	at, ok := t.admitted.Get(now, key.Title.Base())
	if ok = ok && key.Rendition.Kind() == media.Video; ok {
		t.admitted.Delete(key.Title.Base())
	}
	return ok && now.Sub(at) <= admission.ExpectFor
}

// MayRemake reports whether a start's origin should make a lost segment itself. That goes before all other
// work, so it is left to the coordinator once many segments are out of reach.
func (t *Table) MayRemake() bool { return t.lost < admission.SlightShare }

// hasLine reports whether viewers wait in line, so that a verdict which takes long is not lost.
func (t *Table) hasLine() bool { return t.view.Epoch != 0 && t.view.Credit == 0 }

// VerdictWithin is how long a viewer waits for a verdict that may be lost.
func VerdictWithin(inLine bool) time.Duration { return admission.Patience(inLine) + TickEvery }

// tickDoor ends the waits that have lasted too long, and tells a new coordinator of the others.
func (t *Table) tickDoor(now time.Time, newEpoch bool) {
	knocking := t.knocking
	t.knocking = nil
	for _, k := range knocking {
		forRoom := k.forRoom
		if newEpoch && !forRoom {
			k.asked = now
		}
		switch over := now.Sub(k.asked) >= VerdictWithin(k.Waits && (forRoom || t.hasLine())) || k.outOfTime(now); {
		case forRoom && !t.view.Room.Closed:
			k.again(now)
		case forRoom && over:
			k.wake(wire.Verdict{Refusal: wire.NoRoom})
		case over && t.presume(now, k):
		default:
			if t.knocking = append(t.knocking, k); newEpoch && !forRoom {
				t.pending.Arrivals = append(t.pending.Arrivals, k.Arrival)
			}
		}
	}
}

func (k *knock) outOfTime(now time.Time) bool {
	return now.Sub(k.at) >= VerdictWithin(true) || !k.Cold && now.Sub(k.at) >= warmWithin
}

// mayBeFailover reports whether this node has listened in vain for less than a whole deadline.
func (t *Table) mayBeFailover(now time.Time) bool {
	return min(t.UnconfirmedFor(now), now.Sub(t.born)) < RefuseAfter
}

// presume goes by the last view when no verdict comes. Unless that showed a line or a full cluster, the
// coordinator is probably failing over, and the few who come meanwhile can't do much harm.
// Any other viewer waits for the next coordinator while it has time, and presume reports false.
func (t *Table) presume(now time.Time, k *knock) (answered bool) {
	if now.Sub(t.riskedAt) >= RefuseAfter {
		t.risked, t.riskedAt = t.risked[:0], now
	}
	if len(t.risked) < mayRisk && t.mayBeFailover(now) && !slices.Contains(t.risked, k.Title) {
		t.risked = append(t.risked, k.Title)
	}
	outage, passedOver := t.UnconfirmedFor(now) >= outageAfter, t.confirmed.Sub(k.asked) > admission.Patience(false)
	few := !t.view.Full && slices.Contains(t.risked, k.Title)
	switch {
	case outage && !k.Cold, // without a majority nothing is encoded, so a viewer can only play what is saved
		few && !t.hasLine():
		t.letIn(now, k.Arrival, k.wake)
	case passedOver && !outage:
		k.wake(wire.Verdict{Refusal: wire.NoSlots})
	case t.mayBeFailover(now) && !k.outOfTime(now):
		return false
	case !outage && t.heard.Sub(k.asked) > admission.Patience(false): // the coordinator is there, and too busy
		k.wake(wire.Verdict{Refusal: wire.NoSlots})
	case few && !k.Cold: // its first segment waits in no line
		t.letIn(now, k.Arrival, k.wake)
	default:
		k.wake(wire.Verdict{Refusal: wire.NoVerdict})
	}
	return true
}
