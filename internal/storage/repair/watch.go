package repair

import (
	"context"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/sleep"
)

// watch keeps the picture current. It calls for a survey when that changes or a read meets
// damage, and for room when the disk becomes crowded.
func (s *Service) watch(ctx context.Context) {
	downSince := map[member.ID]time.Time{}
	damaged, crowded := 0, false
	for ok := true; ok; ok = sleep.UntilTick(ctx, s.cfg.Poll) {
		pic := s.look(downSince)
		changed := !pic.equal(s.picture.Load())
		if changed {
			s.picture.Store(pic)
		}
		wasDamaged, wasCrowded := damaged, crowded
		if damaged = s.cfg.Copies.DamageCount(); changed || damaged > wasDamaged {
			signal(s.wake)
		}
		if crowded = s.mustMakeRoom(); crowded && !wasCrowded {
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
func (s *Service) look(downSince map[member.ID]time.Time) *picture {
	up := s.cfg.Demand.UpNodes()
	if !up.Has(s.cfg.Self) || !s.cfg.Copies.Ready() {
		clear(downSince)
		return nil
	}
	pic := &picture{self: s.cfg.Self, members: s.cfg.Net.Members()}
	if restorer := s.cfg.Ledger.Restorer(); restorer != member.None {
		pic.restoring = up.Has(restorer)
	}
	outlook := s.cfg.Copies.Room()
	pic.sick = outlook.NoCopies
	if pic.tight, pic.short = outlook.NoRepair, outlook.Short.Has(s.cfg.Self); pic.short {
		pic.roomy = outlook.Roomy
	}
	for _, m := range pic.members {
		if s.cfg.Copies.Draining(m.ID) {
			pic.draining.Add(m.ID)
		}
		if up.Has(m.ID) && !outlook.Stalled.Has(m.ID) {
			pic.up.Add(m.ID)
			delete(downSince, m.ID)
			continue
		}
		if downSince[m.ID].IsZero() {
			downSince[m.ID] = time.Now()
		}
		if time.Since(downSince[m.ID]) < s.cfg.Grace && !pic.draining.Has(m.ID) {
			pic.away.Add(m.ID)
		}
	}
	if !pic.up.Has(s.cfg.Self) {
		return nil
	}
	return pic
}
