package queue

// A busy cluster's viewers change rungs often, by themselves or because they are steered. The segment that was
// ordered ahead in the old rung is then of no use. But its decoder is, since all rungs decode the same frames.

import (
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/inbox"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// followSwitch takes back what was ordered for a viewer in a rung that it has just left.
func (q *Queue) followSwitch(now time.Time, a *inbox.Ask) {
	isRequest := a.Plan != nil && a.In == 0
	if !isRequest || a.Viewer == 0 || q.runs.reaching(a.Key.At(a.Key.Index+1)) != nil {
		return
	}
	for key := range a.Plan.InEachRung(a.Key) {
		j := q.jobs[key]
		switch {
		case key == a.Key:
		case j == nil && q.large():
			q.abandonExtension(key, a.Viewer)
		case j != nil && j.ahead.viewer == a.Viewer && !j.request.live(now):
			j.ahead = want{}
			q.rank(now, j)
			q.handOverRun(key, a)
		}
	}
}

func (q *Queue) abandonExtension(key media.Key, viewer wire.ViewerID) {
	r := q.extendedTo(key)
	if r != nil && r.viewer == viewer && !r.awaited {
		o := q.orders(r.worker)
		o.Releases = append(o.Releases, wire.Release{Key: key, Serial: q.serial})
		q.runs.end(r)
	}
}

// handOverRun lets the run that still stands before an abandoned segment go on in the rung that is now asked for.
func (q *Queue) handOverRun(abandoned media.Key, a *inbox.Ask) {
	r := q.runs.reaching(abandoned)
	if r == nil || q.jobs[abandoned] != nil || a.Need != wire.Segment || q.runs.reaching(a.Key) != nil {
		return
	}
	q.runs.unfile(r)
	r.next, r.plan, r.terms.width = a.Key, nil, 0
	q.runs.file(r)
}
