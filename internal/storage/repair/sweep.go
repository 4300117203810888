package repair

import (
	"context"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/internal/storage/copies"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

// A sweep deletes strays, which are copies that no record names. They are left by the losers of a hedge, by leases
// of a deposed coordinator, by moves to other nodes, and by pruning. But a copy also has no record while its claim is on the
// way to the log, and a paused worker may send that claim at any later time. So a sweep takes these steps:
//
//  1. It condemns the copies, and waits a while. The wait only spares honest claims a retry.
//  2. It commits a void, after which the ledger refuses this node's earlier receipts (copies.Custody).
//  3. It asks the recorded holders, if there are any, to read their own copies (surplus.go).
//  4. It deletes each copy that is still condemned, and that still no record names.

// earlyPolls replaces SweepAfter on a node that is running out of room, or is being emptied.
const earlyPolls = 2

// stray is a copy that may be deleted, and the reason.
type stray struct {
	disk.Copy
	verdict copies.Verdict
}

// sweep deletes the strays that surveys hand to it, until ctx ends.
func (s *Service) sweep(ctx context.Context) {
	for {
		select {
		case strays := <-s.toSweep:
			needed, err := s.sweepAway(ctx, strays)
			if err != nil && ctx.Err() == nil {
				s.log.Warn("the sweep of unrecorded copies failed, and will be tried again", "error", err)
			}
			s.reinstateEvicted(ctx, needed)
			s.sweeping.Store(false)
			if len(strays) >= maxStrays || len(needed) > 0 || s.sweepsEarly() {
				signal(s.wake)
				signal(s.toMakeRoom)
			}
		case <-ctx.Done():
			return
		}
	}
}

func (s *Service) sweepsEarly() bool {
	view := s.clusterView.Load()
	short := view != nil && view.short
	draining := view != nil && view.draining.Has(view.self)
	return short || draining || s.excess() > 0
}

// sweepAway returns the copies that must stay, since their holders or the archive did not show theirs.
func (s *Service) sweepAway(ctx context.Context, strays []stray) (needed []disk.Copy, err error) {
	names := make([]disk.Copy, len(strays))
	for i, c := range strays {
		names[i] = c.Copy
	}
	void, began := s.cfg.Copies.Condemn(names), time.Now()
	defer s.cfg.Copies.Condemn(nil)
	hasty := earlyPolls * max(s.cfg.Poll, time.Duration(len(s.cfg.Net.Members()))*entryGap) // which outlasts a batch of moves
	for time.Since(began) < s.cfg.SweepAfter {
		if s.sweepsEarly() && time.Since(began) >= hasty {
			break
		}
		if !sleep.For(ctx, s.cfg.Poll) {
			return nil, nil
		}
	}
	if !slices.ContainsFunc(strays, func(c stray) bool {
		_, verdict, _ := s.cfg.Copies.Judge(c.Copy) // Sweep looks again, and reports an error
		return verdict == c.verdict
	}) {
		return nil, nil
	}
	if voided := func() bool { return s.cfg.Ledger.Voided(s.cfg.Self) >= void.Through }; !voided() {
		if err := s.apply(ctx, ledger.Command{Voids: []ledger.Void{void}}, voided); err != nil {
			return nil, err
		}
	}
	// Anything may happen during a wait, so each batch is proved to be spare after the last one.
	for i, batch := range slices.Collect(slices.Chunk(strays, batchSize)) {
		if i > 0 && !sleep.For(ctx, s.cfg.Poll) {
			break
		}
		spare, kept := s.proveSpare(ctx, batch)
		needed = append(needed, kept...)
		if ctx.Err() != nil {
			break
		}
		if err := s.deleteAll(spare); err != nil {
			return needed, err
		}
	}
	isPruned := func(c stray) bool { return c.verdict == copies.Pruned }
	if len(strays) < maxStrays && slices.ContainsFunc(strays, isPruned) { // the operator wants the room, all of it
		return needed, s.purge(ctx, newPacer(len(s.cfg.Net.Members())))
	}
	return needed, s.cfg.Store.Compact()
}

func (s *Service) deleteAll(strays []stray) error {
	deleted := map[copies.Verdict]int{}
	defer func() {
		if surplus := deleted[copies.Surplus]; surplus > 0 {
			s.log.Info("deleted surplus copies, whose holders or archive have theirs", "copies", surplus)
		}
		if pruned := deleted[copies.Pruned]; pruned > 0 {
			s.log.Info("deleted the copies of pruned segments", "copies", pruned)
		}
	}()
	for _, c := range strays {
		swept, err := s.cfg.Copies.Sweep(c.Copy, c.verdict)
		if err != nil {
			return err
		}
		if swept {
			s.swept.Inc()
			s.cfg.Archive.Forget(c.Copy)
			deleted[c.verdict]++
			if c.verdict == copies.Unsaved {
				s.log.Info("deleted a copy that was never saved", "copy", c.String())
			}
		}
	}
	return nil
}
