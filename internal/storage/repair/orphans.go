package repair

import (
	"context"
	"fmt"
	"slices"

	"github.com/wick-cluster/wick/internal/bucket"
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
	return s.markOrphans(ctx, s.cfg.Copies.Provenance.Stored(func(id media.TitleID) bool { return deleted[id] }))
}

// reportArchivedOrphans does the same for a folder of the archive that is in use. Ledgers that went back to
// snapshots keep their folder, and have forgotten some of its tracks.
func (s *Service) reportArchivedOrphans(ctx context.Context, folder ledger.Archive, titles []media.TitleID) error {
	if len(titles) == 0 {
		return nil
	}
	stored, err := s.cfg.Archive.Tracks(ctx, folder, titles)
	if err != nil {
		return err
	}
	return s.markOrphans(ctx, stored)
}

func (s *Service) markOrphans(ctx context.Context, stored []media.TitleID) error {
	l := s.cfg.Ledger
	isOrphan := func(name media.TitleID) bool {
		if l.Deleted(name) {
			return false
		}
		state, err := l.TitleState(name)
		return err == nil && state.Ended
	}
	orphans := slices.DeleteFunc(stored, func(name media.TitleID) bool { return !isOrphan(name) })
	for some := range slices.Chunk(orphans, batchSize) {
		marked := func() bool { return !slices.ContainsFunc(some, isOrphan) }
		if err := s.apply(ctx, ledger.Command{Orphans: some}, marked); err != nil {
			return err
		}
	}
	return nil
}

// FindLost names the nodes and the archive's folders that have tracks of a title which only a lost ledger knew.
// No deletion of single revisions reaches those, since a backup may yet put them on air.
func (s *Service) FindLost(ctx context.Context, title media.TitleID) (places []string, _ error) {
	nodes, err := s.cfg.Copies.HoldersOfLost(ctx, title)
	if err != nil {
		return nil, err
	}
	for _, node := range nodes {
		places = append(places, node.String())
	}
	for _, folder := range s.cfg.Ledger.Archives() {
		if folder.Cleared == ledger.Borrowed && !s.mayTakeOver(folder) {
			continue
		}
		holds, err := s.cfg.Archive.Holds(ctx, folder, title, s.cfg.Ledger.HasLost)
		wasRetired := bucket.IsGone(err) && !s.cfg.Archive.Owns(folder.Folder)
		if err != nil && !wasRetired {
			return nil, fmt.Errorf("list %s: %w", folder.Folder, err)
		}
		if holds {
			places = append(places, folder.Folder)
		}
	}
	return places, nil
}
