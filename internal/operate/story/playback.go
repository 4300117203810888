package story

import (
	"time"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/accesslog"
)

// playbacks estimates when players that don't state their buffer need each segment. A long wait alone says
// nothing, since the scheduler leaves a segment for later if its viewer has enough to play.
//
// It has, by viewer, the moment at which the title's first segment would have played.
type playbacks map[string]time.Time

// overdue takes a viewer's requests in order, and gives the time by which each came too late if the viewer never paused.
func (p playbacks) overdue(r accesslog.Entry) time.Duration {
	isServedSegment := r.Start != "" && r.Reason == "" && !r.Left
	if !isServedSegment {
		return 0
	}
	offset := time.Duration(keyOf(r).Index) * media.SegmentLength
	origin, known := p[nameIn(r)]
	if r.Begins {
		p[nameIn(r)] = endOf(r).Add(-offset)
		return 0
	}
	overdue := endOf(r).Sub(origin.Add(offset))
	if !known || overdue <= 0 {
		return 0
	}
	p[nameIn(r)] = origin.Add(overdue) // it stalled or paused, and all the rest plays later
	return min(overdue, r.Took())
}
