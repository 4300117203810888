package queue

import (
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// guess is the deadline of work that no viewer is known to need. It comes after all that one does.
const guess = 10 * time.Minute

// haste is a claim to slots for being quicker than the deadline. A start shares them only with those whose claim is as good.
type haste uint8

const (
	none    haste = iota
	allowed       // nobody vouches for its viewer
	vouched
	warm // it was promised in a third of the time
)

// want is how badly a segment is needed. The zero value has lapsed.
type want struct {
	priority media.Priority
	due      time.Time
	until    time.Time // when it lapses; never, in the background
	origin   member.ID
	viewer   wire.ViewerID // of lookahead, if it has a ticket
	by       time.Time     // if set, its viewer has nothing to watch, and must have it by then
	haste    haste
	buffered bool // its viewer holds enough to wait for a slower encode
	spread   bool // it is made beside the segment before, on slots that would be idle
	newcomer bool // its viewer can't be one who is watching
}

func (w *want) tier() media.Priority { return wire.Tier(w.priority) }

func (w *want) live(now time.Time) bool { return w.priority.Background() || now.Before(w.until) }

// believed reports whether a viewer needs the segment now, unlike a guess or a download's hundredth request.
func (w *want) believed(now time.Time) bool {
	return !w.priority.Background() && w.due.Sub(now) <= soon
}

// hasten is for a start that a fault has held up. On the fewest slots, it would have no time left for another.
func (w *want) hasten() { w.haste = max(w.haste, allowed) }

// and is the want that satisfies both.
func (w want) and(now time.Time, other want) want {
	if !w.live(now) {
		return other
	}
	if other.priority < w.priority || other.priority == w.priority && other.due.Before(w.due) {
		w, other = other, w
	}
	if w.haste, w.newcomer = max(w.haste, other.haste), w.newcomer || other.newcomer; other.until.After(w.until) {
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
	alone  bool // only one request has come, and it did not say that it starts playback
}

func (n *needs) first(now time.Time) want {
	switch {
	case !n.request.live(now) && n.ahead.live(now):
		return n.ahead
	case !n.request.live(now):
		return n.background
	case n.alone && !n.behind.IsZero():
		return want{priority: media.Playback, due: n.behind, until: n.request.until, origin: n.request.origin}
	}
	return n.request
}

// rank brings a job in line with its needs, up or down. It never starts a second encode.
func (q *Queue) rank(now time.Time, j *job) {
	old, w := j.want, j.first(now)
	switch {
	case !w.live(now):
		if !j.claimed {
			q.remove(j)
		}
		return
	case !old.due.IsZero() && w.priority == old.priority && w.haste == old.haste && old.due.Sub(w.due).Abs() < time.Second:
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
	if old.due.IsZero() && q.takeOver(now, j) {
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

// lineUp ranks a run of requests for consecutive segments in the order of play, in whatever order and at
// whichever origins they came. A download thus counts as one viewer with a long buffer.
func (q *Queue) lineUp(now time.Time, j *job) {
	awaited := func(of *job, step int) *job {
		if j := q.jobs[of.key.At(of.key.Index+uint32(step))]; j != nil && j.request.live(now) {
			return j
		}
		return nil
	}
	for steps := 0; j != nil; j, steps = awaited(j, 1), steps+1 {
		was := j.want.due
		if before := awaited(j, -1); before != nil && awaited(j, -2) != nil {
			j.behind = minTime(before.want.due.Add(media.SegmentLength), now.Add(guess))
		}
		if q.rank(now, j); steps >= 2 && j.want.due.Equal(was) {
			return
		}
	}
}
