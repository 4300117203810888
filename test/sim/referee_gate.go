package sim

import (
	"bytes"
	"slices"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/share"
	"github.com/wick-cluster/wick/internal/dispatch/gate"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// gateWatch is the referee's notes on one gate, taken from what goes in and what comes out.
type gateWatch struct {
	fence    member.Epoch
	newest   [share.Max]int // the latest lease of each share that it has heard from, by the referee's order
	granted  map[grantID]bool
	extended []media.Key
	oneSlot  map[media.Key]bool // leases whose parts were to be made one after the other
	begun    map[media.Key]bool // held leases whose first part has run
}

type grantID struct {
	key   media.Key
	lease share.Lease
}

func newGateWatch() gateWatch {
	return gateWatch{granted: map[grantID]bool{}, begun: map[media.Key]bool{}, oneSlot: map[media.Key]bool{}}
}

// ordered watches a gate obey. Orders from a deposed epoch, an ended lease or another share must leave its
// leases as they were.
func (r *referee) ordered(p *process, orders wire.Orders, obey func()) {
	watch, g := &p.worker.watch, p.worker.Gate
	if !r.mustReject(p, orders) {
		for _, grant := range orders.Grants {
			watch.granted[grantID{grant.Key, orders.Authority().Lease}] = true
			watch.oneSlot[grant.Key] = watch.oneSlot[grant.Key] || grant.OneSlot
			if !grant.TakesOver { // or else it is the same attempt
				r.noteGrant(grant.Key)
			}
		}
		r.extended(watch, orders)
		obey()
		return
	}
	before := g.Held(p.Time())
	obey()
	if !slices.Equal(before, g.Held(p.Time())) {
		r.world.fail(fenced, "%v obeyed %+v, when it knew of epoch %d", p.id, orders.Authority(), watch.fence)
	}
}

// extended notes what a gate is granted by extensions, or by their adoption.
func (r *referee) extended(watch *gateWatch, orders wire.Orders) {
	stats := &r.world.stats
	for _, e := range orders.Extensions {
		stats.Extensions++
		for key := e.Span.First; key != e.Span.Next(); key.Index++ {
			watch.granted[grantID{key, orders.Authority().Lease}] = true
			watch.extended = append(watch.extended, key)
		}
	}
	for _, grant := range orders.Grants {
		if grant.TakesOver {
			stats.TakeOvers++
		}
	}
	if orders.AdoptsRuns {
		stats.AdoptedRuns++
		for _, key := range watch.extended {
			watch.granted[grantID{key, orders.Authority().Lease}] = true
		}
	}
}

// paced runs after each change of pace, so that taking slots before others give them up counts too.
func (r *referee) paced(p *process, pace gate.Pace) {
	used := 0
	for _, t := range p.worker.tasks {
		if !t.waiting {
			used += t.Width
		}
	}
	if used > p.slots || pace.Width < 0 || pace.Width > media.MaxWidth {
		r.world.fail(withinSlots, "%v uses %d of %d slots, %d of them for %v", p.id, used, p.slots, pace.Width, pace.Key)
	}
	if pace.Part == 0 {
		p.worker.watch.begun[pace.Key] = true
	}
}

// scheduled runs once a gate's paces are all set.
func (r *referee) scheduled(p *process, e *gate.Effects) {
	w, watch := r.world, &p.worker.watch
	for _, result := range e.Results {
		id := grantID{result.Claim.Key, result.GrantedBy()}
		if !watch.granted[id] {
			w.fail(fenced, "%v claims %v under lease %x, which never granted it", p.id, id.key, id.lease)
		}
		r.claimed[id] = true
	}
	priorities := map[media.Key]media.Priority{}
	var waiting, background *media.Key
	for _, held := range p.worker.Gate.Held(p.Time()) {
		priorities[held.Key] = held.Terms.Priority
		if held.Terms.Priority <= media.Lookahead && !watch.begun[held.Key] {
			waiting = new(held.Key)
		}
	}
	for key := range watch.begun {
		_, held := priorities[key]
		if !held && !slices.Contains(watch.extended, key) { // an extension is not listed until it is taken over
			delete(watch.begun, key)
			delete(watch.oneSlot, key)
		}
	}
	for _, t := range p.worker.tasks {
		// A part that is made for another node is not listed as held, and is always a viewer's.
		switch forViewer := priorities[t.Key] <= media.Lookahead; {
		case t.Width > 0 && t.Priority.Background() == forViewer:
			w.fail(playbackWins, "%v runs %v, a %v lease, as %v", p.id, t.Key, priorities[t.Key], t.Priority)
		case t.Width > 0 && !forViewer && !t.waiting:
			background = &t.Key
		case watch.oneSlot[t.Key] && p.hasTask(t.Key, t.Part-1): // it waits for that part, and not for a slot
		case t.Width == 0 && forViewer:
			waiting = &t.Key
		}
	}
	if waiting != nil && background != nil {
		w.fail(playbackWins, "%v runs %v while %v waits", p.id, *background, *waiting)
	}
}

// hasTask reports whether a part has been begun on this node, and is not done.
func (p *process) hasTask(key media.Key, part int) bool {
	for _, t := range p.worker.tasks {
		if t.Key == key && t.Part == part {
			return true
		}
	}
	return false
}

func (r *referee) joined(p *process, s gate.Save) {
	for part := range s.Plan.Parts(s.Key) {
		if len(s.Parts) != s.Plan.Parts(s.Key) || !bytes.HasPrefix(s.Parts[part], partBytes(s.Key, part)) {
			r.world.fail(wholeSegment, "%v saves %v as %q", p.id, s.Key, s.Parts)
		}
	}
}
