package queue

import (
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/admission"
	"github.com/wick-cluster/wick/internal/dispatch/inbox"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// Starts go before all other work, so something must bound them. Admission bounds new viewers. A viewer opens
// a title or plays on before it seeks, which a crawler does not, so each of those earns the title one start.
// All others draw on one allowance.
const (
	// The allowance grows by the share of the slots that is not booked, within these bounds, up to allowedBurst of them all.
	leastAllowed, mostAllowed = 0.05, 1.0 / 3
	allowedBurst              = time.Second
	// A request that continues is due after slack, unless its viewer's buffer is known.
	slack = 2 * time.Second
	// briefAbsence is how long a silent node's slots still count against refusing a viewer.
	briefAbsence = 4 * time.Second
)

// earner is those who earn starts together: a title's viewers who have tickets, or those who have none.
// So a crawler spends nothing that the former have earned, and a new coordinator need not know each of them.
type earner struct {
	title    media.TitleID
	ticketed bool
}

func earnerOf(a *inbox.Ask) earner { return earner{a.Key.Title.Base(), a.Viewer != 0} }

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
	continues, patience := a.Start == wire.Continues, q.patience(a)
	if a.Start == wire.Unsure {
		// It may be a seek that landed on a stream, so the guess is made only while it is harmless.
		inRung, awaited := q.admission.Awaits(a.Key)
		harmlessWait := slack
		if a.Need == wire.Segment && !a.Follows { // its origin will refuse it if it is held up
			harmlessWait = wire.SlightHoldUp
		}
		gatesHaveBacklog := q.large() && q.admission.Load.Saturated // which Wait does not count
		continues = awaited && q.admission.Wait() < harmlessWait && !gatesHaveBacklog
		if inRung {
			patience = max(patience, slack)
		}
	}
	came, admitted := q.firstRequest(now, a, continues)
	if !admitted {
		came = a.At
	}
	if continues && !admitted {
		q.earned.Put(now, earnerOf(a), struct{}{})
		w.due = w.due.Add(patience)
		w.buffered = sureBuffer(a) >= oneSlotBuffer
		if a.Plan.Track(a.Key.Rendition).Copied { // it takes no time, and a player that waits for it steps down to an encode
			w.due = now.Add(-soon)
		}
		// A viewer who has paused seems to hold nothing, but does not hurry.
		nearlyDry := a.Start == wire.Continues && a.Due < slack
		hurries := a.Viewer == 0 || a.Eager
		if nearlyDry && hurries {
			w.haste = allowed
		}
		// A rebuild may be a seek's that landed on a stream, and that was promised in a second.
		if a.Need == wire.Rebuild {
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
	return w, admitted || a.Viewer != 0
}

// firstRequest reports whether an ask is the first of a viewer who was admitted just now, and when that viewer came.
func (q *Queue) firstRequest(now time.Time, a *inbox.Ask, continues bool) (came time.Time, ok bool) {
	warm := a.Need == wire.Nothing
	switch {
	case a.Viewer != 0:
		return q.admission.Begins(now, a.Viewer, a.Key, warm)
	case continues && a.Need != wire.Segment: // with an unsaved one, a new viewer may resume just behind another
		return came, false
	default:
		return q.admission.Admitted(now, a.From, a.Key, a.Requests, continues, warm)
	}
}

// vouch reports whether a start that was not admitted goes first. The top third of the allowance buys width, dearly.
// The last third is kept from those who may only have moved here, as thousands do when nodes are lost.
// A viewer with a ticket may overdraw it, so a crawler that has used it up delays no seek.
func (q *Queue) vouch(now time.Time, a *inbox.Ask, w *want) bool {
	if j := q.jobs[a.Key]; j != nil && j.want.live(now) && j.want.priority == media.Start { // it is paid for
		w.haste = j.want.haste
		return true
	}
	if _, earned := q.earned.Get(now, earnerOf(a)); earned {
		q.earned.Delete(earnerOf(a))
		return true
	}
	price := q.segmentPrice(a.Key, a.Facts)
	switch w.haste = allowed; {
	case q.spare() > 0:
	case q.allowance > q.allowed()*2/3:
		q.allowance -= media.MaxWidth * price
	case q.allowance > q.allowed()/3, q.allowance > 0 && w.newcomer, q.allowance > -q.allowed() && w.newcomer && a.Viewer != 0:
		q.allowance, w.haste = q.allowance-price, none
	case w.newcomer && a.Viewer == 0:
		w.due = w.due.Add(q.crawlerDelay())
		return false
	default:
		return false
	}
	return true
}

// crawlerDelay is how much later a start is due that may be a crawler's. It may as well be a viewer's, so on a
// quiet cluster it gives way only as far as requests wait. Otherwise it waits for every viewer who has little left.
func (q *Queue) crawlerDelay() time.Duration {
	if q.admission.Quiet() {
		return min(soon, max(0, 2*q.admission.Wait()-slack))
	}
	return soon
}

// spare is how far viewers' work is from taking half of the slots. Until it does, nobody need be sparing.
func (q *Queue) spare() int {
	return q.slots/2 - q.load[media.Start] - q.load[media.Playback] - media.MaxWidth*len(q.waiting[media.Start])
}

func (q *Queue) allowed() time.Duration { return allowedBurst * time.Duration(q.slots) }

func (q *Queue) refill(elapsed time.Duration) {
	share := min(max(q.admission.Unbooked(), leastAllowed), mostAllowed)
	q.allowance = min(q.allowed(), q.allowance+scale(elapsed, share*float64(q.slots)))
}

// arrive passes a new viewer on to admission, with its title's own prices.
func (q *Queue) arrive(now time.Time, a inbox.Arrival) {
	arrival := &admission.Arrival{Arrival: a.Arrival, Origin: a.From, At: a.At}
	for r, s := range a.Openings {
		arrival.Prices[r] = q.segmentPrice(s.Key, s.Facts)
	}
	arrival.LitePrice = scale(arrival.Prices[0], a.LiteShare)
	q.admission.Arrive(now, arrival)
	q.earned.Put(now, earner{a.Title.Base(), a.Viewer != 0}, struct{}{})
	q.earned.Put(now, earner{title: a.Title.Base()}, struct{}{}) // its client may drop the ticket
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

// steer answers a player that asks which rungs it may use.
func (q *Queue) steer(now time.Time, p inbox.Poll) {
	answers := q.answers(p.From)
	answers.Caps = append(answers.Caps, q.admission.Steer(now, p.Cap))
}

// reviewAdmission tells admission how the slots stand, and has it judge afresh what new viewers may have.
func (q *Queue) reviewAdmission(now time.Time) {
	load := &q.admission.Load
	asked := q.load[media.Start] + q.load[media.Playback] + q.queued[media.Start] + q.queued[media.Playback] + q.queued[media.Lookahead]
	load.Saturated = asked > q.slots*5/4
	load.LargestHost, load.WidestNode, load.Absent = 0, 0, 0
	if unheard := len(q.hosts) - len(q.workers); unheard > 0 && now.Sub(q.born) < briefAbsence {
		load.Absent = load.Slots * float64(unheard) / float64(len(q.workers))
	}
	byHost := map[string]float64{}
	for _, w := range q.workers {
		load.WidestNode = max(load.WidestNode, w.counted)
		silence := now.Sub(w.heard)
		brieflySilent := silence >= suspectAfter && silence < briefAbsence
		mayBeStarting := !w.usable && now.Sub(q.born) < briefAbsence
		if brieflySilent || mayBeStarting {
			load.Absent += float64(w.report.Slots) / w.factor
		}
		worth := w.worth
		if host := q.hosts[w.id]; host != "" {
			byHost[host] += w.worth
			worth = byHost[host]
		}
		load.LargestHost = max(load.LargestHost, worth)
	}
	q.admission.Review(now)
}
