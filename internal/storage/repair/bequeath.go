package repair

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/internal/storage/copies/client"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

// mayBequeath reports whether a drain may move the copies of a lost track. Its name must say what its bytes are. A
// title that is not back at all is likely to be imported soon, and its copies then move with their records.
func (s *Service) mayBequeath(name media.TitleID) bool {
	_, titleIsBack, _ := s.cfg.Ledger.Newest(name.Base()) // a failed read counts as no
	return titleIsBack && name.Hashed()
}

// bequeathLost moves the copies of lost revisions to other nodes, while this one is being drained.
func (s *Service) bequeathLost(ctx context.Context) {
	for rest := s.cfg.Poll; sleep.UntilTick(ctx, rest); {
		rest = s.cfg.Poll
		if !s.mustBequeath() {
			continue
		}
		if err := s.bequeathAll(ctx); err != nil && ctx.Err() == nil {
			s.log.Warn("could not move the copies of lost revisions yet", "error", err)
		}
		signal(s.wake) // a survey notes which are gone
		rest *= retryShare
	}
}

func (s *Service) mustBequeath() bool {
	view := s.clusterView.Load()
	return view != nil && !view.restoring && s.cfg.Copies.Draining(s.cfg.Self) && s.cfg.Ledger.Bequeaths(s.cfg.Self)
}

func (s *Service) bequeathAll(ctx context.Context) (trouble error) {
	for c, err := range s.cfg.Store.All() {
		if ctx.Err() != nil || !s.mustBequeath() {
			break
		}
		name := c.Key.Title
		if err == nil && s.cfg.Copies.Provenance.IsUnproven(name) && s.cfg.Ledger.HasLost(name) && s.mayBequeath(name) {
			err = s.bequeath(ctx, c)
		}
		if errors.Is(err, client.ErrNoRoom) {
			return err
		}
		trouble = cmp.Or(trouble, err)
	}
	return trouble
}

func (s *Service) bequeath(ctx context.Context, c disk.Copy) error {
	heirs, err := s.cfg.Copies.Bequeath(ctx, c)
	if errors.Is(err, disk.ErrCorrupt) {
		if _, own := s.cfg.Store.Get(c); errors.Is(own, disk.ErrCorrupt) { // it is of no use to anyone
			return s.cfg.Copies.DropBequeathed(c)
		}
	}
	if err != nil {
		return err
	}
	// Until the ledger shows what the heirs hold, nothing would stop their removal.
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	for slices.ContainsFunc(heirs, func(id member.ID) bool { return s.cfg.Ledger.AwaitedTitles(id) == "" }) {
		if !sleep.For(ctx, entryGap) {
			return ctx.Err()
		}
	}
	return s.cfg.Copies.DropBequeathed(c)
}
