package repair

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

// A pack that took longer than this to rewrite met a stall, which is no reason to rest for minutes.
const maxPurgeCharge = 200 * time.Millisecond

// eraseDeleted removes the copies of titles that an operator has deleted, and tells the ledger when
// the last is gone. No receipt binds such a copy, since it can never be recorded.
func (s *Service) eraseDeleted(ctx context.Context) {
	booted := make(chan struct{}, 1) // the ledger must hear what the disk knows before an import gives out an id
	s.cfg.Ledger.Watch(func(c ledger.Change) {
		if c.Deleted {
			signal(s.toErase)
		}
		if c.Boots {
			signal(booted)
		}
	})
	for found, boots := false, booted; ; {
		n := s.cfg.Ledger.Deletions()
		if s.cfg.Copies.Ready() {
			boots = nil
		}
		hasWork := found || n > s.cfg.Ledger.Cleared(s.cfg.Self)
		if s.cfg.Copies.Ready() && hasWork {
			if err := s.erase(ctx, n); err != nil && ctx.Err() == nil {
				s.log.Warn("could not erase the copies of deleted titles yet", "error", err)
			}
		}
		select {
		case <-s.toErase:
			found = true
			s.awaitTurn(ctx)
		case <-boots:
			found = false
		case <-time.After(10 * s.cfg.Poll):
			found = false
		case <-ctx.Done():
			return
		}
	}
}

func (s *Service) erase(ctx context.Context, deletions uint64) error {
	if err := s.reportOrphans(ctx); err != nil {
		return err
	}
	pacer, erased := newPacer(len(s.cfg.Net.Members())), 0
	s.cfg.Copies.AwaitWrites()
	failure := s.cfg.Store.Rediscover() // one bad folder or file is no reason to leave the rest
	for c, err := range s.cfg.Store.All() {
		if err == nil && s.cfg.Ledger.Deleted(c.Key.Title) {
			err = s.cfg.Store.Remove(c)
			s.cfg.Archive.Forget(c)
			erased++
		}
		failure = cmp.Or(failure, err)
		if !pacer.step(ctx) {
			return ctx.Err()
		}
	}
	if erased > 0 {
		s.log.Info("deleted the copies of deleted titles", "copies", erased)
	}
	err := s.purge(ctx, pacer)
	if readOnly := (disk.ReadOnlyError{}); errors.As(err, &readOnly) && !readOnly.MayBringBack(s.cfg.Ledger.Deleted) {
		err = nil
	}
	// The folder may have gone away during the walk.
	err = cmp.Or(failure, err, s.cfg.Store.Rediscover())
	if err != nil || deletions <= s.cfg.Ledger.Cleared(s.cfg.Self) {
		return err
	}
	if err := s.cfg.Archive.AwaitUploads(); err != nil {
		return err
	}
	return s.apply(ctx, ledger.NoteCleared(s.cfg.Self, deletions), func() bool { return s.cfg.Ledger.Cleared(s.cfg.Self) >= deletions })
}

func (s *Service) purge(ctx context.Context, pacer *pacer) error {
	return s.cfg.Store.Purge(func(took time.Duration) error {
		pacer.rest(ctx, min(took, maxPurgeCharge))
		return ctx.Err()
	})
}

// Emptied reports whether the disk has no byte of a copy, once the packs are rid of those that were swept.
func (s *Service) Emptied() bool {
	s.cfg.Copies.AwaitWrites()
	store := s.cfg.Store
	return store.Rediscover() == nil && store.Empty() && store.Purge(func(time.Duration) error { return nil }) == nil
}
