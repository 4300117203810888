package queue

import (
	"slices"
	"time"
)

// A job leans towards the zone of the origin that wants it. It is only a lean, so that a zone with more than its
// share of viewers borrows the slots of the others.

const (
	// nearShare is the share of its slots by which a worker in the origin's zone may be fuller, and still be chosen.
	nearShare = 0.25
	// nearTime is how much later it may finish a start.
	nearTime = 25 * time.Millisecond
	// neighbours is how many such workers a shortlist should have, and neighbourSearch how many are looked at for that.
	neighbours      = 2
	neighbourSearch = 256
)

// isNear reports whether a worker is in the zone of a job's origin.
func (q *Queue) isNear(j *job, w *worker) bool {
	zone := q.zones[j.want.origin]
	if zone == "" {
		return false
	}
	if w.guest() {
		return w.report.Zone == zone
	}
	return q.zones[w.id] == zone
}

// addNeighbours adds workers of the origin's zone to a full shortlist that has too few. Those of one zone tend to
// start together, and so to follow each other in the queue's list.
func (q *Queue) addNeighbours(j *job, avoid, list []*worker) []*worker {
	if len(list) < candidates || q.zones[j.want.origin] == "" {
		return list
	}
	found, looked, tier := 0, 0, j.want.tier()
	for _, w := range list {
		if q.isNear(j, w) {
			found++
		}
	}
	for at := range q.open[tier].from(q.cursor%len(q.workers), len(q.workers), false) {
		if found >= neighbours || looked == neighbourSearch {
			break
		}
		looked++
		if w := q.workers[at]; q.isNear(j, w) && q.room(w, tier) > 0 && j.fits(w, avoid) && !slices.Contains(list, w) {
			list, found = append(list, w), found+1
		}
	}
	return list
}
