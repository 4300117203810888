package repair

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/sleep"
)

// A title that a recovery lost may be imported again. Its evicted segments must then get their records back before
// they are saved anew, perhaps with other bytes. The keeper lists each track that returns, and says in the ledger
// how far it has come. While it is behind the catalogue, each save first looks for its own segment.

// lookupPatience is how long a bucket may hold up a save.
const lookupPatience = time.Second

// archiveSearch is the keeper's part.
type archiveSearch struct {
	*Service
	// awaited has the archive's names that the ledger lacks. It holds while the ledger's setting is noted.
	awaited []media.TitleID
	noted   *ledger.Setting
}

func (s *Service) searchArchive(ctx context.Context) {
	search := archiveSearch{Service: s}
	for rest := s.cfg.Poll; sleep.UntilTick(ctx, rest); {
		began := time.Now()
		rest = s.cfg.Poll
		if !search.isDue() {
			continue
		}
		if err := search.catchUp(ctx); err != nil && ctx.Err() == nil {
			s.log.Warn("could not search the archive for lost titles yet", "error", err)
			rest = retryShare * max(rest, time.Since(began))
		}
	}
}

// isDue is true at least once, since ledgers that went back to snapshots don't know that they have lost anything.
func (s *archiveSearch) isDue() bool {
	view := s.clusterView.Load()
	if view == nil || view.keeper() != view.self || view.restoring || !s.cfg.Archive.Writable() {
		return false
	}
	if s.cfg.Ledger.AwaitsBackup(s.cfg.Copies.History()) {
		return false
	}
	return s.noted == nil || s.cfg.Ledger.ArchiveIsUnsearched()
}

func (s *archiveSearch) catchUp(ctx context.Context) (err error) {
	version := s.cfg.Ledger.CatalogVersion()
	stored, through := s.cfg.Ledger.ArchiveSearch()
	if stored.Value == nil {
		through = version
		defer func() {
			if err != nil { // the ledger does not say that a search is due
				s.noted = nil
			}
		}()
	}
	if s.noted == nil || !bytes.Equal(s.noted.Value, stored.Value) {
		s.noted = nil
		s.awaited, err = s.namesUnknownAt(ctx, through)
		if err != nil {
			return err
		}
		s.noted = &stored
	}
	var awaited []media.TitleID
	for _, name := range s.awaited {
		if s.cfg.Ledger.HasLost(name) {
			awaited = append(awaited, name)
		} else if err := s.recordTrack(ctx, name); err != nil {
			return err
		}
	}
	next := ledger.ArchiveSearched(version)
	if len(awaited) == 0 {
		next.Value = nil
	}
	if !bytes.Equal(next.Value, stored.Value) {
		hasMoved := func() bool {
			now, _ := s.cfg.Ledger.ArchiveSearch()
			return !bytes.Equal(now.Value, stored.Value)
		}
		if err := s.apply(ctx, ledger.Command{If: []ledger.Setting{stored}, Settings: []ledger.Setting{next}}, hasMoved); err != nil {
			return err
		}
	}
	s.awaited, s.noted = awaited, &next
	return nil
}

// namesUnknownAt lists the archive's names that the ledger may have lacked at a version of its catalogue. A ledger
// that went back to a snapshot may have had a title imported again before anybody looked. Its tracks are known by
// having objects in the archive, and no record of any.
func (s *archiveSearch) namesUnknownAt(ctx context.Context, version uint64) (names []media.TitleID, _ error) {
	for _, folder := range s.ownedFolders() {
		listed, err := s.cfg.Archive.Names(ctx, folder)
		if err != nil {
			return nil, err
		}
		names = append(names, listed...)
	}
	revisions, _, knowsChanges := s.cfg.Ledger.ChangedSince(version)
	changed := map[media.TitleID]bool{}
	for _, id := range revisions {
		changed[id.Base()] = true
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name media.TitleID) bool {
		isUnchanged := knowsChanges && !changed[name.Base()]
		return isUnchanged && !s.cfg.Ledger.HasLost(name) && s.cfg.Ledger.HasRecords(name)
	}), nil
}

func (s *Service) ownedFolders() []ledger.Archive {
	return slices.DeleteFunc(s.cfg.Ledger.Archives(), func(a ledger.Archive) bool { return !s.cfg.Archive.Owns(a.Folder) })
}

func (s *Service) recordTrack(ctx context.Context, name media.TitleID) error {
	if s.cfg.Ledger.Deleted(name) {
		return nil
	}
	s.cfg.Copies.AwaitRecorders(ctx)
	return s.recordListed(ctx, func(folder ledger.Archive, visit func(ledger.Object) bool) error {
		return s.cfg.Archive.ListTrack(ctx, folder, name, s.isUnsaved, visit)
	})
}

// recordIfEvicted runs before each save. A bucket that fails stops no viewer, so the save goes on regardless.
func (s *Service) recordIfEvicted(ctx context.Context, key media.Key) {
	_, fault := s.cfg.Archive.State() // earlier folders can be read before this node's own is listed
	if !s.cfg.Ledger.ArchiveIsUnsearched() || fault != "" || !s.isUnsaved(key) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, lookupPatience)
	defer cancel()
	_ = s.recordListed(ctx, func(folder ledger.Archive, visit func(ledger.Object) bool) error {
		return s.cfg.Archive.ListSegment(ctx, folder, key, visit)
	})
}

// isUnsaved counts a failed read as yes, since the ledger refuses a second record anyway.
func (s *Service) isUnsaved(key media.Key) bool {
	_, saved, _ := s.cfg.Ledger.Record(key)
	return !saved
}

// recordListed gives records to the objects that a listing finds in any of this cluster's folders.
func (s *Service) recordListed(ctx context.Context, list func(ledger.Archive, func(ledger.Object) bool) error) error {
	var folders errgroup.Group
	for _, folder := range s.ownedFolders() {
		folders.Go(func() (err error) {
			var found []ledger.Adoption
			listErr := list(folder, func(o ledger.Object) bool {
				var title *media.Title
				title, _, err = s.cfg.Ledger.Title(o.Key.Title)
				if title != nil && o.Fits(title) {
					found = append(found, o.Adoption)
				}
				return err == nil
			})
			for some := range slices.Chunk(found, batchSize) {
				if _, err := s.commit(ctx, ledger.Command{Adopt: some}); err != nil {
					return err
				}
			}
			return errors.Join(err, listErr)
		})
	}
	return folders.Wait()
}
