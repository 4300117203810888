package repair

import (
	"context"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/sleep"
)

// watch keeps the view of the cluster current. It calls for a survey when that changes or a read meets
// damage, and for room when the disk becomes crowded.
func (s *Service) watch(ctx context.Context) {
	downSince := map[member.ID]time.Time{}
	damaged, crowded := 0, false
	for ok := true; ok; ok = sleep.UntilTick(ctx, s.cfg.Poll) {
		view := s.look(downSince)
		changed := !view.equal(s.clusterView.Load())
		if changed {
			s.clusterView.Store(view)
		}
		wasDamaged, wasCrowded := damaged, crowded
		damaged = s.cfg.Copies.DamageCount()
		if changed || damaged > wasDamaged {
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
func (s *Service) look(downSince map[member.ID]time.Time) *clusterView {
	up := s.cfg.Demand.UpNodes()
	if !up.Has(s.cfg.Self) || !s.cfg.Copies.Ready() {
		clear(downSince)
		return nil
	}
	view := &clusterView{self: s.cfg.Self, members: s.cfg.Net.Members()}
	if restorer := s.cfg.Ledger.Restorer(); restorer != member.None {
		view.restoring = up.Has(restorer)
	}
	outlook := s.cfg.Copies.Room()
	view.sick = outlook.NoCopies
	if s.cfg.Ledger.Has(member.Version7) { // older nodes would choose another keeper
		view.noArchive = outlook.NoArchive
	}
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
			delete(downSince, m.ID)
			continue
		}
		if downSince[m.ID].IsZero() {
			downSince[m.ID] = time.Now()
		}
		if time.Since(downSince[m.ID]) < s.cfg.Grace && !view.draining.Has(m.ID) {
			view.away.Add(m.ID)
		}
	}
	if !view.up.Has(s.cfg.Self) {
		return nil
	}
	return view
}
