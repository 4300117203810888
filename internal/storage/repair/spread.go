package repair

import (
	"context"
	"time"

	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/internal/storage/copies"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

// spreadFresh parts the copies that a viewer's save has left on one host, or in one zone, and gives a prepared
// segment its extra copies. A survey would too, but on a large disk the next one is hours away.
func (s *Service) spreadFresh(ctx context.Context) {
	fresh := map[disk.Copy]time.Time{}
	for rest := s.cfg.Poll; sleep.UntilTick(ctx, rest); {
		for arrivals := s.cfg.Copies.Fresh(); len(arrivals) > 0 && len(fresh) < copies.MaxFresh; {
			fresh[<-arrivals] = time.Now()
		}
		view := s.clusterView.Load()
		if view == nil {
			continue
		}
		tasks, before := s.toSpread(view, fresh), rest
		rest = s.cfg.Poll
		if len(tasks) == 0 {
			continue
		}
		r := s.newRound(view)
		r.run(ctx, ctx, func() {
			for _, t := range tasks {
				r.submit(ctx, t)
			}
		})
		if r.mended.Load() == 0 {
			rest = s.backOff(before)
		}
	}
}

// toSpread also forgets the copies that are where they should be or must stay for now, or that no record has come to name.
func (s *Service) toSpread(view *clusterView, fresh map[disk.Copy]time.Time) (tasks []task) {
	for c, stored := range fresh {
		record, mine, _ := s.cfg.Copies.Owes(c) // a survey reports a ledger that can't be read
		d := view.judge(c.Key, record.Holders, true)
		if isUnfinished := d.action == spread || d.action == topUp; mine && isUnfinished {
			tasks = append(tasks, task{Copy: c, duty: d})
		} else if mine || time.Since(stored) > s.cfg.SweepAfter {
			delete(fresh, c)
			if mine && view.leavesZone(view.partner(record.Holders)) { // no other zone can take it now
				s.savedInOneZone.Add(1)
			}
		}
	}
	return tasks
}
