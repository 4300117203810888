package repair

import (
	"context"
	"slices"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// reportOrphans has the ledger mark the tracks that only a lost ledger knew, of the titles that were deleted
// since this disk was last cleared. Disks and the archive then erase them like any other.
func (s *Service) reportOrphans(ctx context.Context) error {
	l := s.cfg.Ledger
	cleared, deleted := l.Cleared(s.cfg.Self), map[media.TitleID]bool{}
	err := l.EachDeleted(func(id media.TitleID, serial uint64) {
		if serial > cleared {
			deleted[id.Base()] = true
		}
	})
	if err != nil {
		return err
	}
	isOrphan := func(name media.TitleID) bool {
		if l.Deleted(name) {
			return false
		}
		state, err := l.TitleState(name)
		return err == nil && state.Ended
	}
	stored := s.cfg.Copies.Provenance.Stored(func(id media.TitleID) bool { return deleted[id] })
	orphans := slices.DeleteFunc(stored, func(name media.TitleID) bool { return !isOrphan(name) })
	for some := range slices.Chunk(orphans, batchSize) {
		marked := func() bool { return !slices.ContainsFunc(some, isOrphan) }
		if err := s.apply(ctx, ledger.Command{Orphans: some}, marked); err != nil {
			return err
		}
	}
	return nil
}
