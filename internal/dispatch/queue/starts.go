package queue

import (
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/admission"
	"github.com/wick-cluster/wick/internal/dispatch/inbox"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// A start is a request from a viewer who has nothing to watch: it has just opened a title, or has sought. Starts go
// before all other work. So their number must be bounded, or a crawler that fetches random segments would starve
// every viewer. A request ranks as a start only if one of these holds:
//   - It is the first request of a viewer whom admission has just let in.
//   - Its title has earned a start. A viewer opens a title or plays on before it seeks, and a crawler does neither,
//     so each of those earns one.
//   - The cluster is idle, or the allowance covers its price. That is a token bucket which unbooked slots fill.
//
// Any other ranks as ordinary playback.

const (
	// The allowance grows by the share of the slots that is not booked, within these bounds, up to allowedBurst of them all.
	leastAllowed, mostAllowed = 0.05, 1.0 / 3
	allowedBurst              = time.Second
	// guessedSlots stands for those of a member that has not reported yet.
	guessedSlots = 16
	// A request that continues is due after slack, unless its viewer's buffer is known.
	slack = 2 * time.Second
	// briefAbsence is how long a silent node's slots still count against refusing a viewer.
	briefAbsence = 4 * time.Second
)

// earner is a group of viewers who earn starts together: those of one title who have tickets, or those who have
// none. So a crawler can't spend what viewers with tickets have earned, and a new coordinator need not know each
// viewer.
type earner struct {
	title    media.TitleID
	ticketed bool
}

func earnerOf(a *inbox.Ask) earner { return earner{a.Key.Title.Base(), a.Viewer != 0} }

// asStart completes the want of a request whose viewer has had nothing to watch since it came.
func (q *Queue) asStart(now time.Time, a *inbox.Ask, w want, came time.Time, admitted bool) want {
	w.by, w.urgency = came.Add(wire.AnswerWithin), coldStart
	goesFirst := a.Need != wire.Nothing
	if goesFirst && !admitted {
		goesFirst = q.payForStart(now, a, &w)
	}
	if goesFirst {
		w.priority = media.Start
		if a.Again && w.newcomer { // it was asked of another coordinator, or lost on its way, so less time is left than it seems
			w.raiseUrgency()
			w.due, w.by = w.due.Add(-wire.SlightHoldUp), w.by.Add(-wire.SlightHoldUp)
		}
	}
	if a.Need == wire.Rebuild && w.priority == media.Start {
		w.due, w.by, w.urgency = w.due.Add(-wire.WarmLead), w.by.Add(-wire.WarmLead), warmStart
	}
	return w
}

// payForStart reports whether a request that was not admitted may rank as a start, and takes its price from the allowance
// if need be. It sets the want's urgency, and may put off its deadline.
//
// While the allowance is over two thirds full, a start gets extra slots and pays for them. The last third is kept
// for requests that are surely starts. Others may only have moved to a new origin, as thousands do when nodes are
// lost. A ticket has paid for its seek already (allowance.go), so a crawler that has used this up delays none.
func (q *Queue) payForStart(now time.Time, a *inbox.Ask, w *want) bool {
	if j := q.jobs[a.Key]; j != nil && j.want.live(now) && j.want.priority == media.Start { // it is paid for
		w.urgency = j.want.urgency
		return true
	}
	if _, earned := q.earned.Get(now, earnerOf(a)); earned {
		q.earned.Delete(earnerOf(a))
		return true
	}
	price := q.segmentPrice(a.Key, a.Facts)
	w.urgency = mayBeUrgent
	allowed := q.allowed(now)
	jumps := a.Need == wire.Segment && now.Sub(q.born) > wire.LongestRest // a new coordinator may take any viewer for a start
	switch left := allowed - q.spent; {
	case q.spare() > 0:
	case left > allowed*2/3:
		q.spent += media.MaxWidth * price
	case left > allowed/3, left > 0 && w.newcomer, a.Viewer != 0 && w.newcomer, a.Viewer != 0 && jumps:
		q.spent, w.urgency = q.spent+price, notUrgent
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

// allowed is the whole allowance. A request is ranked only once, so this counts the slots that may be in service a
// moment later: those of workers with a fault, and a modest guess for a new coordinator's unheard voters.
func (q *Queue) allowed(now time.Time) time.Duration {
	slots := q.present
	if now.Sub(q.born) < suspectAfter {
		unheard := max(0, q.ownMembers/2+1-len(q.workers))
		slots += min(unheard*guessedSlots, smallCluster)
	}
	return allowedBurst * time.Duration(slots)
}

// refill pays back what starts have spent. The queue counts that, and not what is left, so that slots which
// return from an outage bring their share of the allowance with them. That is just when many starts come at once.
func (q *Queue) refill(now time.Time, elapsed time.Duration) {
	share := min(max(q.admission.Unbooked(), leastAllowed), mostAllowed)
	q.spent = min(q.spent, 2*q.allowed(now)) // the slots that are left owe nothing for those that have gone
	q.spent = max(0, q.spent-scale(elapsed, share*float64(q.slots)))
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
	q.admission.Load.LogIsFull = q.logIsFull(now)
	q.admission.Load.Running = scale(q.encoding, float64(q.slots)/float64(max(1, q.slots, q.load[media.Start])))
	q.admission.Load.Idle = q.slots - q.load[media.Start]
	if len(q.waiting[media.Start]) > 0 {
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
	next := q.admission.Steer(now, p.Cap)
	next.Throughput = q.throughputOf(now, p.Viewer)
	answers.Caps = append(answers.Caps, next)
}

// reviewAdmission tells admission how the slots stand, and has it judge afresh what new viewers may have.
func (q *Queue) reviewAdmission(now time.Time) {
	load := &q.admission.Load
	asked := q.load[media.Start] + q.load[media.Playback] + q.queued[media.Start] + q.queued[media.Playback] + q.queued[media.Lookahead]
	load.Saturated = asked-q.optional > q.slots*5/4
	load.LargestHost, load.WidestNode, load.Absent = 0, 0, 0
	if unheard := q.ownMembers - len(q.workers); unheard > 0 && now.Sub(q.born) < briefAbsence {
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
