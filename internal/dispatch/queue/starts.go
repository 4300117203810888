package queue

import (
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/admission"
	"github.com/wick-cluster/wick/internal/dispatch/inbox"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// Requests name no viewer, so whether one is a start is a guess. A wrong guess costs only speed: a request
// that seems to continue is still due within the promised time, and starts go first only as far as
// something bounds them. Admission bounds new viewers. A viewer opens a title or plays on before it seeks,
// which a crawler does not, so each of those earns the title one start. All others draw on one allowance.
const (
	// The allowance grows by allowedShare of the slots, up to allowedBurst of them all.
	allowedShare = 1.0 / 3
	allowedBurst = time.Second
	// A request that continues is due after slack, unless its player says that it has less.
	slack = 2 * time.Second
)

// classify says how badly a request needs its segment, and whether its viewer can be counted on to play on.
func (q *Queue) classify(now time.Time, a *inbox.Ask) (w want, playsOn bool) {
	w = want{priority: media.Playback, origin: a.From, due: a.At, until: now.Add(waitedFor)}
	if a.Start == wire.Probes {
		w.due = now.Add(guess)
		return w, false
	}
	if a.Key.Rendition.Kind() != media.Video {
		// It comes with a picture, is far cheaper, and must not wait for it.
		if w.due = now.Add(-soon); a.Start != wire.Continues {
			w.priority, w.newcomer = media.Start, !a.Follows
		}
		return w, true
	}
	continues, patience := a.Start == wire.Continues, min(a.Due, slack)
	if a.Start == wire.Unsure {
		// It may be a seek that landed on a stream, so the guess is made only while it is harmless.
		inRung, awaited := q.admission.Awaits(a.Key)
		if continues = awaited && q.admission.Wait() < slack; inRung {
			patience = slack
		}
	}
	came, admitted := a.At, false
	if !continues || a.Need == wire.Segment { // a new viewer may resume just behind another
		if at, ok := q.admission.Admitted(now, a.From, a.Key, a.Requests, continues, a.Need == wire.Nothing); ok {
			came, admitted = at, true
		}
	}
	if continues && !admitted {
		q.earned.Put(now, a.Key.Title.Base(), struct{}{})
		// A rebuild may be a seek's that landed on a stream, and that was promised in a second.
		if w.due = w.due.Add(patience); a.Start == wire.Continues && a.Due < slack || a.Need == wire.Rebuild {
			w.haste = allowed
		}
		return w, true
	}
	w.by, w.haste, w.newcomer = came.Add(wire.AnswerWithin), vouched, admitted || a.Start == wire.Starts || !a.Follows
	if a.Need != wire.Nothing && (admitted || q.vouch(now, a, &w)) {
		w.priority = media.Start
		if a.Again && w.newcomer { // it was asked of another coordinator, or lost on its way, so less time is left than it seems
			w.hasten()
		}
	}
	if a.Need == wire.Rebuild && w.priority == media.Start {
		w.due, w.by, w.haste = w.due.Add(-wire.WarmLead), w.by.Add(-wire.WarmLead), warm
	}
	return w, admitted
}

// vouch reports whether a start that was not admitted goes first. The top third of the allowance buys width, dearly.
// The last third is kept from those who may only have moved here, as thousands do when nodes are lost.
func (q *Queue) vouch(now time.Time, a *inbox.Ask, w *want) bool {
	if j := q.jobs[a.Key]; j != nil && j.want.live(now) && j.want.priority == media.Start { // it is paid for
		w.haste = j.want.haste
		return true
	}
	if _, earned := q.earned.Get(now, a.Key.Title.Base()); earned {
		q.earned.Delete(a.Key.Title.Base())
		return true
	}
	price := q.segmentPrice(a.Key, a.Facts)
	switch w.haste = allowed; {
	case q.spare() > 0:
	case q.allowance > q.allowed()*2/3:
		q.allowance -= media.MaxWidth * price
	case q.allowance > q.allowed()/3, q.allowance > 0 && w.newcomer:
		q.allowance, w.haste = q.allowance-price, none
	case w.newcomer: // a flood of them takes every other turn
		w.due = w.due.Add(max(0, 2*q.admission.Wait()-slack))
		return false
	default:
		return false
	}
	return true
}

// spare is how far viewers' work is from taking half of the slots. Until it does, nobody need be sparing.
func (q *Queue) spare() int {
	return q.slots/2 - q.load[media.Start] - q.load[media.Playback] - media.MaxWidth*len(q.waiting[media.Start])
}

func (q *Queue) allowed() time.Duration { return allowedBurst * time.Duration(q.slots) }

func (q *Queue) refill(elapsed time.Duration) {
	q.allowance = min(q.allowed(), q.allowance+scale(elapsed, allowedShare*float64(q.slots)))
}

// arrive passes a new viewer on to admission, with its title's own prices.
func (q *Queue) arrive(now time.Time, a inbox.Arrival) {
	arrival := &admission.Arrival{Arrival: a.Arrival, Origin: a.From, At: a.At}
	for r, s := range a.Openings {
		arrival.Prices[r] = q.segmentPrice(s.Key, s.Facts)
	}
	q.admission.Arrive(now, arrival)
	q.earned.Put(now, a.Title.Base(), struct{}{})
}

// admit passes on admission's verdicts.
func (q *Queue) admit(now time.Time) {
	if q.admission.Load.Idle = q.slots - q.load[media.Start]; len(q.waiting[media.Start]) > 0 {
		q.admission.Load.Idle = 0
	}
	for _, d := range q.admission.Decide(now) {
		if d.Verdict.Rungs > 0 {
			q.effects.Admitted = append(q.effects.Admitted, admission.Viewer{Title: d.Title, Rungs: d.Verdict.Rungs})
		}
		if d.Verdict.Number != 0 {
			answers := q.answers(d.Origin)
			answers.Verdicts = append(answers.Verdicts, d.Verdict)
		}
	}
}
