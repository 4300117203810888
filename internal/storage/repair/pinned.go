package repair

import (
	"bytes"
	"context"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/sleep"
)

// mendPinned makes the lost copies of the titles that an operator is warming. A survey would come to them too, but
// after the loss of every disk that may take days.
func (s *Service) mendPinned(ctx context.Context) {
	var restored uint64
	whole := map[string]bool{} // the pins that have left this node nothing to do
	for rest := s.cfg.Poll; sleep.UntilTick(ctx, rest); {
		view, before := s.clusterView.Load(), rest
		rest = s.cfg.Poll
		if latest := s.soundness.restored.Load(); latest != restored {
			restored = latest
			clear(whole)
		}
		if view == nil || !s.mayOweCopies(view) {
			clear(whole)
			continue
		}
		pins := s.cfg.Ledger.SettingsUnder(ledger.WarmPrefix, ledger.WarmPreparedPrefix)
		pins = slices.DeleteFunc(pins, func(pin ledger.Setting) bool { return whole[pin.Name+string(pin.Value)] })
		if len(pins) == 0 {
			continue
		}
		slices.SortStableFunc(pins, func(a, b ledger.Setting) int { return bytes.Compare(a.Value, b.Value) })
		r := s.newRound(view)
		working, stop := context.WithTimeout(ctx, s.restAfter(0)) // for newer pins, and a newer view; the encodes go on
		r.run(ctx, working, func() {
			for _, pin := range pins {
				if working.Err() == nil && r.submitLost(working, pin) {
					whole[pin.Name+string(pin.Value)] = true
				}
			}
		})
		stop()
		if r.tasks.Load() > 0 && r.mended.Load() == 0 {
			rest = s.backOff(before)
		}
	}
}

// mayOweCopies reports whether any lost copy may fall to this node.
func (s *Service) mayOweCopies(view *clusterView) bool {
	if view.keeper() == view.self {
		if absent, largest := s.absentCopies(view); absent > largest {
			return true
		}
	}
	return s.soundThrough() == 0
}

// submitLost reports whether it found nothing to do for a pin's title.
func (r *round) submitLost(ctx context.Context, pin ledger.Setting) (isWhole bool) {
	_, id, _ := strings.Cut(pin.Name, "/")
	revision, known, err := r.cfg.Ledger.Newest(media.TitleID(id))
	if !known {
		return err == nil
	}
	records, err := r.recordsOf(revision)
	isWhole = err == nil
	for _, c := range records {
		isHere := slices.Contains(c.record.Holders, r.view.self) && r.sizeHere(c.Copy) == c.record.Size
		isWanted := !c.Key.Rendition.IsPrepared() || strings.HasPrefix(pin.Name, ledger.WarmPreparedPrefix)
		if action := r.view.judge(c.Key, c.record.Holders, false).action; isWanted && !isHere && action != nothing {
			isWhole = false
			r.submit(ctx, task{Copy: c.Copy, duty: duty{action: action}}) // the survey does the counting
		}
	}
	return isWhole
}
