package repair

import (
	"context"
	"sync/atomic"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/sleep"
)

// watch keeps the view of the cluster current. It calls for a survey when that changes, a restore ends, segments
// are pruned or a read meets damage, and for room when the disk becomes crowded.
func (s *Service) watch(ctx context.Context) {
	absent := newAbsences()
	damaged, crowded := 0, false
	// A restore can begin and end between two looks, and so change no view. Its records may name copies that are gone.
	var restoreBegan, pruned atomic.Bool
	s.cfg.Ledger.Watch(func(c ledger.Change) {
		if c.Settings && s.cfg.Ledger.Restorer() != member.None {
			restoreBegan.Store(true)
		}
		if c.Pruned {
			pruned.Store(true)
		}
	})
	for ok := true; ok; ok = sleep.UntilTick(ctx, s.cfg.Poll) {
		s.watchCommits()
		view := s.look(absent)
		changed := !view.equal(s.clusterView.Load())
		if changed {
			s.clusterView.Store(view)
		}
		wasDamaged, wasCrowded := damaged, crowded
		damaged = s.cfg.Copies.DamageCount()
		restored := s.cfg.Ledger.Restorer() == member.None && restoreBegan.Swap(false)
		mayDrop := !s.sweeping.Load() && pruned.Swap(false) // a survey hands nothing to a sweep that is busy
		if changed || restored || mayDrop || damaged > wasDamaged {
			signal(s.wake)
		}
		crowded = s.mustMakeRoom()
		if crowded && !wasCrowded {
			signal(s.toMakeRoom)
		}
	}
}

func signal(bell chan<- struct{}) {
	select {
	case bell <- struct{}{}:
	default:
	}
}

// look returns nil when this node is the one out of touch: time spent so says nothing about
// how long the others have been away.
func (s *Service) look(absent *absences) *clusterView {
	up := s.cfg.Demand.UpNodes()
	if !up.Has(s.cfg.Self) || !s.cfg.Copies.Ready() {
		*absent = *newAbsences()
		return nil
	}
	view := &clusterView{self: s.cfg.Self, members: s.cfg.Net.Members()}
	if restorer := s.cfg.Ledger.Restorer(); restorer != member.None {
		view.restoring = up.Has(restorer)
	}
	outlook := s.cfg.Copies.Room()
	view.sick = outlook.NoCopies
	view.noArchive = outlook.NoArchive
	view.hasArchive = s.cfg.Archive.Reach().IsWritten
	view.tight, view.short = outlook.NoRepair, outlook.Short.Has(s.cfg.Self)
	if view.short {
		view.roomy = outlook.Roomy
	}
	for _, m := range view.members {
		if s.cfg.Copies.Draining(m.ID) {
			view.draining.Add(m.ID)
		}
		if up.Has(m.ID) && !outlook.Stalled.Has(m.ID) {
			view.up.Add(m.ID)
		}
	}
	absent.update(view, s.cfg.Grace)
	if !view.up.Has(s.cfg.Self) {
		return nil
	}
	return view
}
