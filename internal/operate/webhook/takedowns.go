package webhook

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/contain"
)

// A takedown is told only once it holds on every node, since a cache that is purged any sooner could fill again from
// a node that is cut off. That can take a whole read lease, so the wait runs beside the courier's other work.

// takedownPatience is how long other events wait for a takedown. It is ample if every node is well, so takedowns
// then go first.
const takedownPatience = time.Second

// pendingTakedowns has the subjects whose takedown some node may still lack.
type pendingTakedowns struct {
	await func(context.Context) error

	// A wait covers only what was decided before it began. One runs at a time.
	covered, later map[subject]bool
	outcome        chan error // nil unless a wait is under way
}

// set says whether a subject's new fact is a takedown.
func (p *pendingTakedowns) set(s subject, isTakedown bool) {
	delete(p.covered, s)
	delete(p.later, s)
	if !isTakedown {
		return
	}
	if p.later == nil {
		p.later = map[subject]bool{}
	}
	p.later[s] = true
}

func (p *pendingTakedowns) has(s subject) bool { return p.covered[s] || p.later[s] }

// takeConfirmed gives the subjects whose takedown now holds. It begins a wait if one is needed, which ends with ctx.
func (p *pendingTakedowns) takeConfirmed(ctx context.Context) ([]subject, error) {
	if p.outcome == nil && len(p.later) > 0 {
		p.begin(ctx)
	} else if len(p.outcome) == 0 {
		return nil, nil
	}
	select {
	case err := <-p.outcome:
		if err != nil {
			return nil, err
		}
		confirmed := slices.Collect(maps.Keys(p.covered))
		p.covered, p.outcome = nil, nil
		return confirmed, nil
	case <-time.After(takedownPatience):
		return nil, nil
	}
}

func (p *pendingTakedowns) begin(ctx context.Context) {
	outcome := make(chan error, 1)
	p.covered, p.later, p.outcome = p.later, nil, outcome
	go func() { outcome <- contain.Run(func() error { return p.await(ctx) }) }()
}
