package repair

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/sleep"
)

// deletionsNote says which ledger the disk's note of deletions was last compared with.
type deletionsNote struct {
	mu      sync.Mutex
	current bool
	history member.History
	count   uint64
}

// RememberDeletions keeps deletions on the disk as well as in the ledger, and gives each what only the
// other has. So a title stays deleted when every ledger is lost, and the backup is from before. It
// also tells the ledger which ids it has forgotten, by a recovery or a return to snapshots. The ledger must be current.
func (s *Service) RememberDeletions(ctx context.Context) error {
	n := &s.deletions
	n.mu.Lock()
	defer n.mu.Unlock()
	history := s.cfg.Copies.History()
	if n.current && n.history == history && n.count == s.cfg.Ledger.Deletions() {
		return nil
	}
	noted, own := s.cfg.Copies.Provenance.Deleted()
	if err := s.markDeleted(ctx, noted, own); err != nil {
		return fmt.Errorf("give the ledger the deletions that outlived it: %w", err)
	}
	if !n.current || n.history != history {
		if err := s.markSpent(ctx); err != nil {
			return fmt.Errorf("give the ledger the revisions that outlived it: %w", err)
		}
	}
	count := s.cfg.Ledger.Deletions()
	deleted, err := s.cfg.Ledger.AllDeleted()
	if err != nil {
		return err
	}
	if own { // whose marks the ledger's version may not all take yet
		deleted = slices.Compact(slices.Sorted(slices.Values(append(deleted, noted...))))
	}
	if err = s.cfg.Copies.Provenance.NoteDeleted(deleted); err != nil { // the ledger has what it needs, and other disks take the note
		s.log.Warn("could not note the deleted titles on this disk yet", "error", err)
	}
	n.current, n.history, n.count = err == nil, history, count
	return nil
}

func (s *Service) tryToRemember(ctx context.Context) {
	if !s.cfg.Copies.Ready() {
		return
	}
	if err := s.RememberDeletions(ctx); err != nil && ctx.Err() == nil {
		s.log.Warn("could not compare the ledger's deletions with this disk's yet", "error", err)
	}
}

// noteDeletions puts each deletion on the disk at once, though an earlier one may take hours to erase.
func (s *Service) noteDeletions(ctx context.Context) {
	deleted := make(chan struct{}, 1)
	s.cfg.Ledger.Watch(func(c ledger.Change) {
		if c.Deleted || c.Restored {
			signal(deleted)
		}
	})
	for {
		began := time.Now()
		s.tryToRemember(ctx)
		sleep.For(ctx, min(restFactor*time.Since(began), s.cfg.Poll)) // a large deletion comes in many steps
		select {
		case <-deleted:
		case <-ctx.Done():
			return
		}
	}
}

// markDeleted takes from a note that may be another cluster's only what a recovery can't do without.
func (s *Service) markDeleted(ctx context.Context, ids []media.TitleID, own bool) error {
	withdrawals, marks, err := s.cfg.Ledger.DoubtedDeletions(ids)
	if own {
		withdrawals = nil
		marks, err = s.cfg.Ledger.LackedDeletions(ids)
	}
	if err != nil {
		return err
	}
	if !own && !s.cfg.Ledger.AwaitsRestore(s.cfg.Copies.History()) {
		marks = nil
	}
	for some := range slices.Chunk(withdrawals, batchSize) {
		if _, err := s.commit(ctx, ledger.Command{Edits: some}); err != nil {
			return err
		}
		s.log.Warn("withdrew titles that this disk remembers as deleted", "titles", len(some), "first", some[0].ID)
	}
	for some := range slices.Chunk(marks, batchSize) {
		shows := func() bool {
			return !slices.ContainsFunc(some, func(d ledger.Deletion) bool { return !d.Whole && !s.cfg.Ledger.Deleted(d.ID) })
		}
		if err := s.apply(ctx, ledger.Command{Delete: some}, shows); err != nil {
			return err
		}
		s.log.Info("marked titles as deleted, as they were before the ledger was lost", "revisions", len(some))
	}
	return nil
}

func (s *Service) markSpent(ctx context.Context) error {
	for given := range slices.Chunk(s.cfg.Copies.Provenance.Given(), batchSize) {
		some, err := s.cfg.Ledger.LackedSpent(given)
		if len(some) > 0 {
			_, err = s.commit(ctx, ledger.Command{Spent: some})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
