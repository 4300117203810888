package admission

import (
	"cmp"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// A forecast of seconds is often wrong. So a viewer who can wait goes in only when the starts before it are
// nearly done, and whatever slows them, even the coordinator itself, shows as a line that moves more slowly.
// One who may start warm has no time for that, and goes by the forecast.
const (
	// keptBusy is the backlog of starts that leaves no slot idle while the next viewer fetches its playlists.
	keptBusy = 400 * time.Millisecond
	// waysOfNotice bounds how much earlier the line moves when viewers take long to ask. See journal/busy-hosts.md.
	waysOfNotice = 12
	// mostDone bounds the work that running starts are taken to have done, since a wrong guess makes a viewer late.
	mostDone = 125 * time.Millisecond
	// Nobody waits in line for longer than these, by whether it can wait.
	warmPatience, coldPatience = 250 * time.Millisecond, 2 * time.Second
	// startSlots is what a start takes when slots are short: one for each part.
	startSlots = 2
	// ExpectFor is how long an admitted viewer may take to ask for its first segment.
	ExpectFor = time.Second
)

// Patience is the longest that a viewer waits for its verdict.
func Patience(waits bool) time.Duration {
	if waits {
		return coldPatience
	}
	return warmPatience
}

type inLine struct {
	*Arrival
	rungs int
}

func (c *Controller) queueUp(now time.Time, a *Arrival, rungs int) {
	switch {
	case c.costOf(now, a).opening[rungs-1] == 0:
		c.give(now, a, wire.Verdict{Rungs: rungs})
	case a.Waits:
		c.lines[1] = join(c.lines[1], inLine{a, rungs})
	default:
		c.lines[0] = join(c.lines[0], inLine{a, rungs})
	}
}

// startWait is how long a start would wait if its viewer went in now. It crosses the queue twice.
func (c *Controller) startWait() time.Duration {
	return c.spread(c.Load.Starting+c.expected.weigh(c.expected.openings)) + 2*c.Load.Lag
}

func (c *Controller) moveLines(now time.Time) {
	for i := range c.lines {
		for ; len(c.lines[i]) > 0; c.lines[i] = c.lines[i][1:] {
			v, ok := c.first(now, c.lines[i][0])
			if !ok {
				break
			}
			c.give(now, c.lines[i][0].Arrival, v)
		}
		c.lines[i] = c.refuseOvertaken(now, c.lines[i])
	}
}

// first judges the viewer at the head of a line, or reports that it had better wait.
func (c *Controller) first(now time.Time, a inLine) (v wire.Verdict, ok bool) {
	opening, wait, waited := c.costOf(now, a.Arrival).opening, c.startWait(), now.Sub(a.At)
	if wait > keptBusy/2 && waited < gatherFor { // it may be the first of many
		return v, false
	}
	if c.awaitsSample(now, a) {
		return v, false
	}
	// Those before it in line have been booked since it was judged.
	afresh := c.judge(now, a.Arrival)
	if afresh.Rungs == 0 {
		return afresh, waited >= Patience(a.Waits)
	}
	a.rungs = min(a.rungs, afresh.Rungs)
	noBacklog := wait <= keptBusy && waited < warmPatience
	waiting := len(c.lines[0]) + len(c.lines[1])
	if noBacklog && waiting == 1 && c.isIdle() {
		return wire.Verdict{Rungs: c.carried(now, a)}, true
	}
	// A viewer's way here is not seen, and is taken to be as long as its way on to the segment.
	way := c.expected.way
	width := min(cmp.Or(c.Load.WidestNode, media.MaxWidth), media.MaxWidth)
	// Running starts look like a backlog until they end. Their slots would then idle while the next viewers are on their way.
	running := min(c.spread(c.Load.Running), waysOfNotice*way)
	// fits reports whether so many first segments of a ladder would be made in time.
	fits := func(rungs, viewers int) bool {
		price, wait := opening[rungs-1], wait
		if rungs == a.leastRungs() && viewers == 1 { // it would be turned away for work that is half done
			wait -= min(running/2, mostDone)
		}
		return way+waited+max(wait, way)+c.spread(time.Duration(viewers)*price)+media.TimeAt(price/2, width) <= wire.AnswerWithin
	}
	// The work of a few dear starts says nothing of the slots that they leave idle, on which this one would begin at once.
	atOnce := func(rungs int) bool {
		return a.Waits && c.Load.Idle > startSlots*c.expected.count && 2*(way+c.Load.Lag)+waited+opening[rungs-1]/startSlots <= wire.AnswerWithin
	}
	// Each gets the ladder with which all who wait would fit. With no backlog, even one that alone takes too long goes in.
	shorteningHelps := fits(a.leastRungs(), 0) || atOnce(a.leastRungs())
	v.Rungs = a.rungs
	for v.Rungs > a.leastRungs() && shorteningHelps && !fits(v.Rungs, waiting) {
		v.Rungs--
	}
	quiet, last := wait-running <= keptBusy+opening[v.Rungs-1]/2, waited >= Patience(a.Waits)
	gainsNothingByWaiting := quiet || last || !a.Waits
	inTime := gainsNothingByWaiting && fits(v.Rungs, 1)
	if atOnce(v.Rungs) || inTime || noBacklog {
		return v, true
	}
	return wire.Verdict{Refusal: wire.NoSlots}, last
}

// isIdle reports whether no start is under way, and most slots are free.
func (c *Controller) isIdle() bool { return c.Quiet() && c.Load.Starting == 0 && c.expected.count == 0 }

// carried shortens a lone viewer's ladder to the rungs that these machines can make at the pace of play. Its first
// segment may then take longer than a start should, and be refused once. That costs a moment, and a short ladder
// would last to the end of the title.
func (c *Controller) carried(now time.Time, a inLine) (rungs int) {
	// A viewer has two segments under way at a time, each on one node. A quarter is kept for decoding from a keyframe.
	const atOnce, within = 2, media.SegmentLength * 3 / 4
	for rungs = a.rungs; rungs > a.leastRungs(); rungs-- {
		price := scale(a.Prices[rungs-1], a.Unsaved[rungs-1])
		took := price
		if width := min(cmp.Or(c.Load.WidestNode, startSlots*media.MaxWidth)/startSlots, media.MaxWidth); width > 0 {
			took = media.TimeAt(price/startSlots, width)
		}
		keepsPace := c.spread(price) <= within && took <= atOnce*within
		if keepsPace || c.Load.Slots < 1 {
			break
		}
	}
	if rungs < a.rungs {
		c.tooCostly = c.tooCostly.plus(now, time.Minute)
	}
	return rungs
}

// credit is each origin's share of the starts that may go in unasked before the next view.
func (c *Controller) credit(origins int) time.Duration {
	free := keptBusy - c.startWait()
	if free <= 0 || len(c.lines[0])+len(c.lines[1]) > 0 {
		return 0
	}
	return max(1, time.Duration(float64(free)*c.Load.Slots/float64(max(1, origins))))
}

// expected is the viewers who were admitted just now. Each holds slot time until it asks for a segment.
type expected struct {
	all            []*reservation // oldest first
	byTitle        map[media.TitleID][]*reservation
	unseen         map[media.TitleID]int // counts those who have yet to ask
	count          int                   // of those who hold any
	openings, adds time.Duration
	// used is the share of them that lately did ask, so that a crawler of playlists holds next to nothing.
	used float64
	// way is the time that those who waited in line lately took to ask. Origins are in no hurry to tell of the others.
	way time.Duration
}

type reservation struct {
	title         media.TitleID
	origin        member.ID
	came, given   time.Time
	opening, adds time.Duration
	asked, waits  bool
	// The segments that were taken for its viewer's first, at its own origin and at another. A balancer may send the viewer
	// to any node, but a request there may as well be somebody else's.
	here, elsewhere media.Key
}

func (e *expected) weigh(work time.Duration) time.Duration {
	return time.Duration(e.used * float64(work))
}

func (e *expected) add(r *reservation) {
	e.all, e.byTitle[r.title] = append(e.all, r), append(e.byTitle[r.title], r)
	e.hold(r, 1)
}

func (e *expected) hold(r *reservation, sign int) {
	e.unseen[r.title] += sign
	if e.unseen[r.title] == 0 {
		delete(e.unseen, r.title)
	}
	if r.opening > 0 {
		e.count += sign
	}
	e.openings, e.adds = e.openings+time.Duration(sign)*r.opening, e.adds+time.Duration(sign)*r.adds
}

func (e *expected) end(r *reservation, used float64) {
	e.hold(r, -1)
	e.used += (used - e.used) / 32
}

// expire ends the old reservations, and tells unused of those whose viewers never asked.
func (e *expected) expire(now time.Time, unused func(time.Time, media.TitleID)) {
	for ; len(e.all) > 0 && now.Sub(e.all[0].given) > ExpectFor; e.all = e.all[1:] {
		r := e.all[0]
		if !r.asked {
			r.asked = true // too late, if it does
			e.end(r, 0)
			unused(now, r.title)
		}
		e.byTitle[r.title] = e.byTitle[r.title][1:]
		if len(e.byTitle[r.title]) == 0 {
			delete(e.byTitle, r.title)
		}
	}
}

// Expected counts the admitted viewers who have yet to ask for a first segment that may be cold.
func (c *Controller) Expected() int { return c.expected.count }

// MostArrivalsBegin reports whether those who were lately admitted have mostly asked for a segment. If not, an admission
// is too little to make a start of a request that seems to play on.
func (c *Controller) MostArrivalsBegin() bool { return c.expected.used > 0.5 }

// Admitted takes some requests for a segment that have no ticket. It reports whether one is that of a viewer who
// was admitted just now, and when that viewer came. Requests that seem to continue count only at the viewer's own
// origin. A warm one needs nothing, so it only frees the slot time: the viewer's true request may yet come.
func (c *Controller) Admitted(now time.Time, origin member.ID, key media.Key, requests int, continues, warm bool) (came time.Time, ok bool) {
	for _, r := range c.expected.byTitle[key.Title.Base()] {
		place, free := &r.elsewhere, !continues && r.here.Title == ""
		if r.origin == origin {
			place, free = &r.here, true
		}
		freedAlready := warm && r.asked
		if requests > 0 && free && place.Title == "" && !freedAlready {
			requests--
			if !warm {
				*place = key
			}
			if !r.asked {
				c.begin(now, key, warm)
				c.expected.hear(now, r)
			}
		}
		matches := r.here == key || r.elsewhere == key
		if matches && !ok {
			came, ok = r.came, true
		}
	}
	return came, ok
}

func (e *expected) hear(now time.Time, r *reservation) {
	r.asked = true
	if r.waits {
		e.way += (min(now.Sub(r.given), ExpectFor/2) - e.way) / 8
	}
	e.end(r, 1)
}
