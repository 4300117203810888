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

// hastyPolls replaces SweepAfter on a node that is running out of room, or is being emptied.
const hastyPolls = 2

// stray is a copy that may be deleted, and the reason.
type stray struct {
	disk.Copy
	verdict copies.Verdict
}

// sweep deletes the losers of a hedge, the work of a deposed lease, and what was moved away.
// The wait only spares honest claims a retry. Safety comes from the void, as copies.Custody
// explains, and holds however long a worker is paused.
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
			if len(strays) >= maxStrays || len(needed) > 0 || s.inHaste() {
				signal(s.wake)
				signal(s.toMakeRoom)
			}
		case <-ctx.Done():
			return
		}
	}
}

func (s *Service) inHaste() bool {
	pic := s.picture.Load()
	return pic != nil && (pic.short || pic.draining.Has(pic.self)) || s.excess() > 0
}

// sweepAway returns the copies that must stay, since their holders or the archive did not show theirs.
func (s *Service) sweepAway(ctx context.Context, strays []stray) (needed []disk.Copy, err error) {
	names := make([]disk.Copy, len(strays))
	for i, c := range strays {
		names[i] = c.Copy
	}
	void, began := s.cfg.Copies.Condemn(names), time.Now()
	defer s.cfg.Copies.Condemn(nil)
	hasty := hastyPolls * max(s.cfg.Poll, time.Duration(len(s.cfg.Net.Members()))*entryGap) // which outlasts a batch of moves
	for time.Since(began) < s.cfg.SweepAfter && (!s.inHaste() || time.Since(began) < hasty) {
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
		if needed = append(needed, kept...); ctx.Err() != nil {
			break
		}
		if err := s.deleteAll(spare); err != nil {
			return needed, err
		}
	}
	return needed, s.cfg.Store.Compact()
}

func (s *Service) deleteAll(strays []stray) error {
	surplus := 0
	defer func() {
		if surplus > 0 {
			s.log.Info("deleted surplus copies, whose holders or archive have theirs", "copies", surplus)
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
			if c.verdict == copies.Surplus {
				surplus++
			} else {
				s.log.Info("deleted a copy that was never saved", "copy", c.String())
			}
		}
	}
	return nil
}
