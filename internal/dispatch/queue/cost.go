package queue

import (
	"cmp"
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/inbox"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/media"
)

// The scheduler must predict how long an encode will take, to choose how many slots it gets. The encoder gives a
// list price, which is the time on one reference slot. The prediction is that price times two factors, one for the
// title and one for the worker. Both are learnt from results, but the title's only as far as the encoder is unsure
// of its price. A title that has had no result yet takes the usual factor of its build's titles.

const (
	// keepUp is how long a part may take while a viewer plays it. It has room to
	// spare, since a cost that was measured on many slots comes out low.
	keepUp = media.SegmentLength * 3 / 5
	// A start that is running out of time aims no lower than leastEncode, or it would only make others late too.
	leastEncode = 600 * time.Millisecond
	// Starts divide a cluster of up to smallCluster slots between them, or half of a larger one.
	smallCluster = 64
)

// track is the renditions of a title that are dear or cheap together. With no title, it stands for all of a build's.
type track struct {
	build string
	title media.TitleID
	kind  media.Kind
	// Most of what a copy takes is overhead, which says nothing of the title's encodes.
	copied bool
}

func trackOf(plan *media.Plan, key media.Key) track {
	return track{plan.BuildFor(key.Rendition), key.Title.Base(), key.Rendition.Kind(), plan.Track(key.Rendition).Copied}
}

func (t track) usual() track { return track{build: t.build, kind: t.kind, copied: t.copied} }

// factor is what has been learnt of a track's price. Each job points to its own, since it is read many times.
type factor struct {
	learnt float64 // 0 until there has been a result
	usual  *factor
}

func (f *factor) value() float64 { return cmp.Or(f.learnt, f.usual.learnt, 1) }

func (q *Queue) factorOf(t track) *factor {
	f := q.factors[t]
	if f == nil {
		f = new(factor)
		q.factors[t] = f
		f.usual = q.factorOf(t.usual())
	}
	return f
}

// costOf is that of each part of a segment, with the lead-in spread over them unless an encoder is about to reach it.
func (q *Queue) costOf(key media.Key, f inbox.Facts) encode.Cost {
	cost := f.Cost
	if cost.LeadIn > 0 && q.runs.at(key).worker == nil && q.jobs[key.At(key.Index-1)] == nil {
		cost.Price += cost.LeadIn / time.Duration(f.Plan.Parts(key))
	}
	return cost
}

// price is what a job takes of one reference slot.
func (q *Queue) price(j *job) time.Duration {
	return scale(j.cost.Price*time.Duration(j.parts), j.factor.value())
}

// segmentPrice is what a viewer takes for each segment. About one in ten is decoded from a keyframe
// again, after a seek, a switch or a move to another worker.
func (q *Queue) segmentPrice(key media.Key, f inbox.Facts) time.Duration {
	return scale(f.Cost.Price*time.Duration(f.Plan.Parts(key))+f.Cost.LeadIn/10, q.factorOf(trackOf(f.Plan, key)).value())
}

// encodeTime is how long a worker should take for one of a job's parts.
func (q *Queue) encodeTime(j *job, w *worker, width int) time.Duration {
	return scale(j.cost.Time(width), j.factor.value()*w.factor)
}

// learn takes the time that an encode took, over its list price.
func (q *Queue) learn(now time.Time, j *job, w *worker, overList float64) {
	if !(overList > 0) || j.cost.Price <= 0 {
		return
	}
	q.learnPlanError(j, w, overList)
	seen := overList * float64(j.plan.Price(j.key.Rendition, j.plan.Part(j.key, 0))) / float64(j.cost.Price) / w.factor
	surprise, factor := seen/j.factor.value(), j.cost.Sure+(1-j.cost.Sure)*seen
	first := factor != 1 && j.factor.learnt == 0
	if factor != 1 {
		j.factor.learnt = blend(j.factor.learnt, factor, 0.25)
		j.factor.usual.learnt = blend(j.factor.usual.learnt, factor, 1.0/16)
	}
	if !first { // one stall must not mark a worker as slow
		w.factor *= 1 + (min(max(surprise, 0.5), 2)-1)/16
	} else if next := q.jobs[j.key.At(j.key.Index+1)]; next != nil { // it was leased while the price was only a guess
		for _, l := range next.leases {
			if width := q.widthOf(now, l); width != l.width {
				q.setTerms(now, l, width)
			}
		}
	}
}

// learnPlanError notes how far the price in a title's plan was from the time that an encode of video took.
func (q *Queue) learnPlanError(j *job, w *worker, overList float64) {
	t := trackOf(j.plan, j.key)
	if t.kind == media.Video && !t.copied {
		q.overPlan = blend(q.overPlan, overList/w.factor, 1.0/16)
	}
}

// ReferenceSlots is the work that the slots in service get through in a second, at the prices in the titles' plans.
// Until a segment of video has been encoded, it takes those prices to be right.
func (q *Queue) ReferenceSlots() float64 { return q.admission.Load.Slots / cmp.Or(q.overPlan, 1) }

// blend moves an average, which is 0 until it has a value, towards a new one.
func blend(average, value, weight float64) float64 {
	return value + (cmp.Or(average, value)-value)*(1-weight)
}

// width is how many slots each of a job's parts gets: the fewest that make it in time. Width wastes slot
// time, so beyond that, a start gets only its share of the cluster, and other work only slots that are spare.
func (q *Queue) width(now time.Time, j *job, w *worker) int {
	if j.want.priority.Background() || j.cost.Serial >= 1 {
		return 1
	}
	slowness, margin := j.factor.value()*w.factor, 2-j.cost.Sure
	fewest := func(within time.Duration) (width int) {
		for width = 1; width < media.MaxWidth && scale(j.cost.Time(width), slowness) > within; {
			width++
		}
		return width
	}
	least, share := fewest(keepUp), q.spare()/2
	if j.cost.Memory > 0 && q.admission.Quiet() { // its decoder's threads are fixed once it has begun
		share = max(share, q.idleSlots()/2)
	}
	if j.want.priority == media.Start {
		least = fewest(scale(max(j.want.by.Sub(now)-q.policy.StartTime, leastEncode), 1/margin))
		rivals := q.admission.Expected()
		if j.want.urgency == warmStart {
			rivals = 0
		}
		for _, count := range q.startsByUrgency[max(mayBeUrgent, j.want.urgency):] {
			rivals += count
		}
		share = max(q.slots/2, min(q.slots, smallCluster)) / max(1, rivals)
	}
	if j.want.urgency == notUrgent {
		return least
	}
	return max(least, min(fewest(scale(q.policy.StartTime, 1/margin)), share/j.parts))
}

// widthAlone is the width of a job's parts when one worker makes them all.
func (q *Queue) widthAlone(now time.Time, j *job, w *worker) int {
	return max(1, min(q.width(now, j, w), w.report.Slots/j.parts))
}

func (q *Queue) widthOf(now time.Time, l *lease) int {
	if l.shared && l.job.helper != nil {
		return min(q.width(now, l.job, l.worker), l.worker.report.Slots)
	}
	return q.widthAlone(now, l.job, l.worker)
}

func scale(d time.Duration, factor float64) time.Duration { return time.Duration(float64(d) * factor) }
