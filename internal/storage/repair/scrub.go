package repair

import (
	"context"
	"errors"
	"time"

	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/internal/storage/copies"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

// minScrubCharge is what a small copy counts for, since finding it costs more than reading it.
const minScrubCharge = 160 << 10

// alarmedPace speeds up the rest of a pass that has met damage, since there is seldom only one.
const alarmedPace = 10

// scrub reads every copy back, over and over, to find rot that no viewer does.
func (s *Service) scrub(ctx context.Context) {
	for s.scrubOnce(ctx) {
		// A disk that begins to refuse writes may have lost its copies too.
		wasSound := s.cfg.Store.Health().Fault == ""
		for range restPolls {
			if wasSound && s.cfg.Store.Health().Fault != "" {
				break
			}
			if !sleep.UntilTick(ctx, s.cfg.Poll) {
				return
			}
		}
	}
}

// scrubOnce reports whether ctx outlasted the pass.
func (s *Service) scrubOnce(ctx context.Context) bool {
	var owed time.Duration
	rate := s.cfg.ScrubRate
	for c, err := range s.cfg.Store.All() {
		if err != nil {
			continue // the survey reports it
		}
		// Damage is remembered only once the ledger is current, and while there is room.
		for !s.cfg.Copies.Ready() || s.cfg.Copies.DamageCount() >= copies.MaxDamaged {
			if !sleep.For(ctx, s.cfg.Poll) {
				return false
			}
		}
		if size, err := s.cfg.Copies.Check(ctx, c); err == nil {
			s.scrubbed.Add(float64(size))
			owed += time.Duration(max(size, minScrubCharge)) * time.Second / time.Duration(rate)
		} else if errors.Is(err, disk.ErrCorrupt) {
			rate = alarmedPace * s.cfg.ScrubRate
		}
		if owed >= s.cfg.Poll {
			sleep.For(ctx, owed)
			owed = 0
		}
		if ctx.Err() != nil {
			return false
		}
	}
	return true
}
