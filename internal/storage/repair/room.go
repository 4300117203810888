package repair

import (
	"context"
	"time"

	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/internal/storage/copies"
)

// mustMakeRoom reports whether evictions or sweeps can't wait for the next survey. Before the first
// walk has ended, a node that evicts can't tell.
func (s *Service) mustMakeRoom() bool {
	view := s.clusterView.Load()
	if view == nil || view.restoring {
		return false
	}
	if view.short || s.mustEvict() {
		return true
	}
	return !s.walked.Load() && s.cfg.Archive.Writable()
}

// makeRoom evicts and sweeps for as long as the disk is crowded. It walks the disk by itself, since a
// survey goes at the pace of its repairs, and begins again whenever a node comes or goes.
func (s *Service) makeRoom(ctx context.Context) {
	var again <-chan time.Time
	for retry := s.cfg.Poll; sleep.For(ctx, s.cfg.Poll); { // which lets this node's replica apply the evictions
		select {
		case <-s.toMakeRoom:
			retry = s.cfg.Poll
		case <-again:
		case <-ctx.Done():
			return
		}
		s.awaitTurn(ctx)
		view := s.clusterView.Load()
		again = time.After(s.cfg.Poll)
		if view == nil || !s.mustMakeRoom() {
			continue
		}
		v := s.newSurveyor(view)
		v.run(ctx, ctx, func() { v.findRoom(ctx) })
		v.report(ctx)
		if v.evicted.Load() > 0 {
			retry = s.cfg.Poll
		} else {
			retry = min(2*retry, restPolls*s.cfg.Poll/4)
			again = time.After(max(retry, s.cfg.Poll*time.Duration(v.cost()/retryLookups)))
		}
	}
}

// findRoom hands the sweep what it may delete, and evicts if that is too little.
func (v *surveyor) findRoom(ctx context.Context) {
	began, idlest, evicts := time.Now(), v.cfg.Archive.Idlest(maxStrays), v.mustEvict()
	v.walk(ctx, func(c found) {
		isStray := c.verdict == copies.Surplus || c.verdict == copies.Unsaved || c.verdict == copies.Pruned
		switch {
		case c.verdict == copies.Owed && evicts:
			idlest.Offer(c.Copy, c.record.Size, v.view.partner(c.record.Holders))
		case isStray && len(v.strays) < maxStrays:
			v.strays = append(v.strays, stray{c.Copy, c.verdict})
		}
	})
	v.handToSweep()
	if evicts && ctx.Err() == nil {
		v.evictIdlest(ctx, idlest, time.Since(began))
	}
}
