package queue

import (
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// A job ranks by a want, which is a priority and a deadline. A segment may be wanted for three reasons at once: a
// viewer waits for it, a viewer will soon ask for it, or prewarm or repair would like it. The job keeps one want
// for each reason, and ranks by the most urgent that is still live. Viewers' wants lapse unless they are renewed,
// so a job sinks or ends by itself when its viewer has gone.

// guess is the deadline of work that no viewer is known to need. It comes after all that one does.
const speculative = 10 * time.Minute

// urgency says how much right a job has to extra slots, so that it ends sooner than its deadline requires. A start
// shares the extra slots only with starts that have at least as much.
type urgency uint8

const (
	notUrgent   urgency = iota
	mayBeUrgent         // a start from an unknown client, or playback that is about to stall
	coldStart           // a start that was admitted or earned
	warmStart           // a start that rebuilds a saved segment, and so was promised in a third of the time
)

// want is how badly a segment is needed. The zero value has lapsed.
type want struct {
	priority  media.Priority
	due       time.Time
	until     time.Time // when it lapses; never, in the background
	origin    member.ID
	viewer    wire.ViewerID // if it has a ticket
	turn      time.Time     // of a request for video: the soonest that its viewer could play it. See allowance.go.
	by        time.Time     // if set, its viewer has nothing to watch, and must have it by then
	urgency   urgency
	buffered  bool // its viewer holds enough to wait for a slower encode
	spread    bool // it is made beside the segment before, on slots that would be idle
	inLanes   bool // its client fetches many segments at once
	extraLane bool // and has bookedLanes open already
	seeks     bool // it is a start, but not its viewer's first
	unproven  bool // its client may be a crawler
	unbooked  bool // it is a start for which admission has no room
	newcomer  bool // its viewer can't be one who is watching
}

func (w *want) tier() media.Priority { return wire.Tier(w.priority) }

func (w *want) live(now time.Time) bool { return w.priority.Background() || now.Before(w.until) }

// believed reports whether a viewer needs the segment now, unlike a guess or a download's hundredth request.
func (w *want) believed(now time.Time) bool {
	return !w.priority.Background() && w.due.Sub(now) <= soon
}

// raiseUrgency is for a start that a fault has held up. On the fewest slots, it would have no time left for another.
func (w *want) raiseUrgency() { w.urgency = max(w.urgency, mayBeUrgent) }

// merge gives the want that satisfies both. It ranks as the more urgent one, and lasts as long as either.
func (w want) merge(now time.Time, other want) want {
	if !w.live(now) {
		return other
	}
	dueSooner := other.priority == w.priority && other.due.Before(w.due)
	if other.priority < w.priority || dueSooner {
		w, other = other, w
	}
	w.urgency, w.newcomer = max(w.urgency, other.urgency), w.newcomer || other.newcomer
	if !other.turn.IsZero() {
		w.turn = minTime(w.turn, other.turn)
	}
	if other.until.After(w.until) {
		w.until = other.until
	}
	return w
}

// needs are the reasons to make a segment. Its job ranks by the first that is live, and ends with the last.
type needs struct {
	request, ahead, background want
	// requested is since when somebody has waited for the segment.
	requested time.Time
	// behind, if set, is when a player would reach the segment, which is one of many that it asked for at once.
	behind time.Time
	alone  bool // only one request has come, which had no ticket and did not say that it starts playback
}

func (n *needs) first(now time.Time) want {
	switch {
	case !n.request.live(now) && n.ahead.live(now):
		return n.ahead
	case !n.request.live(now):
		return n.background
	case n.alone && !n.behind.IsZero():
		w := n.request
		w.priority, w.due, w.by, w.urgency, w.newcomer = media.Playback, n.behind, time.Time{}, notUrgent, false
		return w
	case n.request.waitsItsTurn(now) && n.ahead.live(now): // a CDN may hide another viewer behind this request
		w := n.request
		w.due = minTime(w.due, n.ahead.due)
		return w
	}
	return n.request
}

// rank moves a job up or down to match its most urgent want, and removes it if none is live. A lease that is under
// way gets new terms, so this never starts a second encode.
func (q *Queue) rank(now time.Time, j *job) {
	old, w := j.want, j.first(now)
	switch {
	case !w.live(now):
		if !j.claimed {
			q.remove(j)
		}
		return
	case !old.due.IsZero() && w.priority == old.priority && w.urgency == old.urgency && old.due.Sub(w.due).Abs() < time.Second:
		w.due = old.due
		j.want = w
		return
	}
	q.dequeue(j)
	j.want, j.asked = w, now
	if w.priority == media.Start {
		q.hurry = q.hurry || j.claimed
		q.probe = q.probe || len(q.proposed) == 0
	}
	q.recount(j)
	isNew := old.due.IsZero()
	if isNew && q.awaitExtensionClaim(j) {
		return
	}
	if isNew && q.takeOver(now, j) {
		return
	}
	q.enqueue(j)
	for _, l := range j.leases {
		width := q.widthOf(now, l)
		if w.priority.Awaited() && w.believed(now) { // a segment that was hurried stays so once it is asked for
			width = max(width, l.width)
		}
		q.setTerms(now, l, width)
	}
	if j.helper != nil && w.priority != media.Start {
		q.release(j.helper)
	}
}

// lineUp gives requests for three or more consecutive segments deadlines that are a segment's length apart, in
// whatever order and at whichever origins they came. So a download that asks for a hundred segments at once ranks
// like one viewer with a long buffer. Without a ticket, its first requests show as a download's only once their
// neighbours have come. Those that were known for lanes when they came keep their turns: each later request for an
// earlier segment would put them off again.
func (q *Queue) lineUp(now time.Time, j *job) {
	awaited := func(of *job, step int) *job {
		if j := q.jobs[of.key.At(of.key.Index+uint32(step))]; j != nil && j.request.live(now) {
			return j
		}
		return nil
	}
	for steps := 0; j != nil; j, steps = awaited(j, 1), steps+1 {
		was := j.want.due
		if before := awaited(j, -1); before != nil && awaited(j, -2) != nil && !j.request.inLanes {
			j.behind = minTime(before.want.due.Add(media.SegmentLength), now.Add(speculative))
		}
		q.rank(now, j)
		if steps >= 2 && j.want.due.Equal(was) {
			return
		}
	}
}
