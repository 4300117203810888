package repair

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/bucket"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/internal/storage/archive"
)

// A bucket may store an upload at any time after its sender gave up, so no listing is the last. The keeper
// therefore goes on looking for deleted titles in the cluster's folders. That takes one request for 1,000 titles.

const (
	// It rests for so many polls, and so many times as long as the last search took.
	latePolls = 120
	lateShare = 100

	lateSetting = "archive-late"
)

func (s *Service) eraseLateUploads(ctx context.Context) {
	var took time.Duration
	for sleep.For(ctx, max(latePolls*s.cfg.Poll, lateShare*took)) {
		began := time.Now()
		for _, folder := range s.cfg.Ledger.Archives() {
			if err := s.eraseLateUploadsIn(ctx, folder); err != nil && ctx.Err() == nil {
				s.log.Warn("could not look for late uploads of deleted titles", "folder", folder.Folder, "error", err)
			}
		}
		took = time.Since(began)
	}
}

func (s *Service) eraseLateUploadsIn(ctx context.Context, folder ledger.Archive) error {
	view := s.clusterView.Load()
	isKeeper := view != nil && view.keeper() == view.self
	wasErased := folder.Cleared != ledger.Borrowed && folder.Cleared > 0
	if !isKeeper || !wasErased {
		return nil
	}
	names, err := s.cfg.Archive.Names(ctx, folder)
	if bucket.IsGone(err) { // an earlier location's
		return nil
	}
	if !slices.ContainsFunc(names, s.cfg.Ledger.Deleted) {
		return err
	}
	// A deleted track can be added again. A commit of its own shows that this node's ledger would know.
	if err := s.set(ctx, ledger.Setting{Name: lateSetting, Value: []byte(rand.Text())}); err != nil {
		return err
	}
	var erasures []archive.Erasure
	for _, name := range names {
		if s.cfg.Ledger.Deleted(name) {
			erasures = append(erasures, archive.Erasure{ID: name})
		}
	}
	if left := s.cfg.Archive.Erase(ctx, folder, erasures); left.Reason != "" {
		return errors.New(left.Reason)
	}
	return err
}
