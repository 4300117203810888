package repair

import (
	"context"
	"time"

	"github.com/wick-cluster/wick/internal/copies"
)

// minScrubCharge is what a small file counts for, since opening it costs more than reading it.
const minScrubCharge = 40 << 10

// scrub reads every copy back, over and over, to find rot that no viewer does.
func (s *Service) scrub(ctx context.Context) {
	for s.scrubOnce(ctx) {
		if !sleep(ctx, restPolls*s.cfg.Poll) {
			return
		}
	}
}

// scrubOnce reports whether ctx outlasted the pass.
func (s *Service) scrubOnce(ctx context.Context) bool {
	var owed time.Duration
	for c, err := range s.cfg.Store.All() {
		if err != nil {
			continue // the survey reports it
		}
		// Damage is remembered only once the ledger is current, and while there is room.
		for !s.cfg.Copies.Ready() || s.cfg.Copies.DamageCount() >= copies.MaxDamaged {
			if !sleep(ctx, s.cfg.Poll) {
				return false
			}
		}
		// A bad file is charged nothing, so that a disk that has rotted all over is found out fast.
		if size, err := s.cfg.Copies.Check(ctx, c); err == nil {
			s.scrubbed.Add(float64(size))
			owed += time.Duration(max(size, minScrubCharge)) * time.Second / time.Duration(s.cfg.ScrubRate)
		}
		if owed >= s.cfg.Poll {
			sleep(ctx, owed)
			owed = 0
		}
		if ctx.Err() != nil {
			return false
		}
	}
	return true
}
