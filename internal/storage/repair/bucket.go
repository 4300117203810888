package repair

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/internal/storage/archive"
)

// What could not be erased is tried again after so many polls, and so many times as long as the last try took.
const retryShare = 10

// erasure is how far this node has come with one folder of the archive.
type erasure struct {
	begun   uint64 // the deletions that a first pass has covered
	retryAt time.Time
}

// tendArchive keeps this node's folder listed in the ledger, and deleted titles out of every folder.
// No folder's trouble holds up another.
func (s *Service) tendArchive(ctx context.Context) {
	progress := map[string]erasure{}
	for rest := s.cfg.Poll; sleep.UntilTick(ctx, rest); {
		view := s.clusterView.Load()
		rest = s.cfg.Poll
		if view == nil {
			continue
		}
		err := s.listFolders(ctx)
		for _, a := range s.cfg.Ledger.Archives() {
			if e := progress[a.Folder]; view.keeper() == view.self {
				err = cmp.Or(s.eraseArchived(ctx, view, a, &e), err)
				progress[a.Folder] = e
			}
		}
		if err != nil && ctx.Err() == nil {
			s.log.Warn("could not bring the archive up to date yet", "error", err)
			rest *= retryShare
		}
	}
}

// listFolders takes over the folders from a backup that this cluster made in the node's location. It lists
// the node's own only once that has worked, so that a mistyped location leaves no trace.
func (s *Service) listFolders(ctx context.Context) error {
	for _, a := range s.cfg.Ledger.Archives() {
		if s.mayTakeOver(a) {
			return s.set(ctx, ledger.Archive{Folder: a.Folder}.Setting())
		}
	}
	if s.cfg.Archive.Unlisted() == nil || s.cfg.Archive.Try(ctx) != nil { // which reports the fault
		return nil
	}
	return s.listFolder(ctx, s.cfg.Archive.Folder())
}

func (s *Service) mayTakeOver(a ledger.Archive) bool {
	return a.Cleared == ledger.Borrowed && s.cfg.Archive.Owns(a.Folder)
}

func (s *Service) listFolder(ctx context.Context, folder string) error {
	listed := func() bool {
		return slices.ContainsFunc(s.cfg.Ledger.Archives(), func(a ledger.Archive) bool { return a.Folder == folder })
	}
	if listed() {
		return nil
	}
	return s.apply(ctx, ledger.Command{Settings: []ledger.Setting{ledger.Archive{Folder: folder}.Setting()}}, listed)
}

// eraseArchived goes over each deleted title twice: at once, and again when every node has said that
// it is clear of the title, and so uploads no more of it. It tells the ledger what it could not erase.
func (s *Service) eraseArchived(ctx context.Context, view *clusterView, a ledger.Archive, e *erasure) error {
	deletions := s.cfg.Ledger.Deletions()
	settled, done := deletions, a.Clean()
	for _, m := range view.members {
		settled = min(settled, s.cfg.Ledger.Cleared(m.ID))
	}
	if settled <= done {
		done = max(done, e.begun)
	}
	early := settled < deletions
	secondPassIsDue := a.Left.Early && !early
	backsOff := a.Left.Holds(deletions) && !secondPassIsDue && time.Now().Before(e.retryAt)
	if done >= deletions || backsOff {
		return nil
	}
	erasures, toSearch, err := s.erasuresSince(done, a.Folder)
	if err != nil {
		return err
	}
	began := time.Now()
	left := s.cfg.Archive.Erase(ctx, a, erasures)
	if left.Reason == "" {
		if err := s.reportArchivedOrphans(ctx, a, toSearch); err != nil {
			for _, id := range toSearch {
				left.Add(id, err)
			}
		}
	}
	if a.Folder == s.cfg.Archive.Folder() && left.Reason == "" {
		if err := s.listLostFolders(ctx); err != nil {
			for _, erased := range erasures {
				left.Add(erased.ID, fmt.Errorf("the folders from before any lost ledger can't be listed: %w", err))
			}
		}
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	left.Through, left.Clean, left.Asked = deletions, a.Clean(), a.Left.Asked
	if left.Reason != "" {
		left.Early = early
		e.retryAt = time.Now().Add(retryShare * max(s.cfg.Poll, time.Since(began)))
		if left.Reason != a.Left.Reason {
			s.log.Error("deleted titles are left in the archive", "folder", a.Folder, "objects", left.Objects, "reason", left.Reason)
		}
		return s.set(ctx, left.Setting(a.Folder))
	}
	left.Clean = max(left.Clean, settled)
	if a.Cleared != ledger.Borrowed {
		if err := s.set(ctx, ledger.Archive{Folder: a.Folder, Cleared: left.Clean}.Setting()); err != nil {
			return err
		}
	}
	err = s.set(ctx, left.Setting(a.Folder))
	if err == nil {
		e.begun = deletions
	}
	return err
}

// listLostFolders finds those of this cluster that only a lost ledger knew.
func (s *Service) listLostFolders(ctx context.Context) error {
	folders, err := s.cfg.Archive.Folders(ctx)
	for _, folder := range folders {
		err = cmp.Or(err, s.listFolder(ctx, folder))
	}
	return err
}

// erasuresSince lists what was deleted after so many deletions. A title that an operator has deleted whole
// takes with it the revisions that the ledger never knew, unless a backup that may know them is awaited.
// Where an --undelete could be putting new ones, the title is only to be searched for them.
func (s *Service) erasuresSince(done uint64, folder string) (erasures []archive.Erasure, toSearch []media.TitleID, err error) {
	var ids []media.TitleID
	places := map[uint64]int{} // in ids, by serial
	err = s.cfg.Ledger.EachDeleted(func(id media.TitleID, serial uint64) {
		if serial > done {
			places[serial], ids = len(ids), append(ids, id)
		}
	})
	if err != nil {
		return nil, nil, err
	}
	states, err := s.cfg.Ledger.TitleStates(ids)
	seen := map[media.TitleID]bool{}
	for i, state := range states {
		whole := state.Ended && !seen[ids[i].Base()] && !s.cfg.Ledger.AwaitsBackup(s.cfg.Copies.History())
		seen[ids[i].Base()] = true
		erasures = append(erasures, archive.Erasure{ID: ids[i], Later: whole && !s.cfg.Archive.InUse(folder)})
		if whole && s.cfg.Archive.InUse(folder) {
			toSearch = append(toSearch, ids[i])
		}
	}
	if err != nil {
		return nil, nil, err
	}
	err = s.cfg.Ledger.EachDeletedTrack(func(name media.TitleID, serial uint64) {
		if i, ok := places[serial]; ok {
			erasures[i].Tracks = append(erasures[i].Tracks, name)
		} else if serial > done { // only a lost ledger knew its revision
			erasures = append(erasures, archive.Erasure{ID: name})
		}
	})
	return erasures, toSearch, err
}
