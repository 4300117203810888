package backup

import (
	"context"
	"errors"
	"time"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

const (
	// openEvery spaces the commands that open further titles. Each has every node look at its settings.
	openEvery = time.Second
	titlePage = 1000
)

// IsLarge reports whether the backup has so many records that titles are worth opening one by one.
func (r *Restore) IsLarge() bool { return r.backup.Records() > batch }

// RecordsByPopularity is Records for a recovered cluster that lacks nothing else. It opens each title once that has
// its records (ledger/restored.go). A repeat closes none again.
func (r *Restore) RecordsByPopularity(ctx context.Context, archive Archive) error {
	if err := r.prepareForRecords(); err != nil {
		return err
	}
	if err := r.lookBeforeSaves(ctx, archive); err != nil {
		return err
	}
	w := popularWalk{adopter: adopter{Restore: r}, done: map[media.TitleID]bool{}}
	if err := w.addRanked(); err != nil {
		return err
	}
	var addErr error
	err := r.backup.EachTitle(func(revision *media.Title) bool { // a title with no current revision has no rank
		addErr = w.addTitle(revision.ID.Base())
		return addErr == nil
	})
	return errors.Join(err, addErr, w.flush())
}

// lookBeforeSaves has each save first ask the archive for its segment, until Evicted has listed all of it.
func (r *Restore) lookBeforeSaves(ctx context.Context, archive Archive) error {
	own, _ := archive.Folders(ctx) // Evicted reports a bucket that fails, which keeps no cluster closed
	for _, folder := range own {
		if err := r.borrow(ledger.Archive{Folder: folder}); err != nil {
			return err
		}
	}
	if len(r.into.Ledger.Archives()) == 0 {
		return nil
	}
	before, _ := r.into.Ledger.ArchiveSearch()
	r.searchBefore = &before
	_, err := r.into.Commit(ledger.Command{Settings: []ledger.Setting{ledger.ArchiveSearched(0)}})
	return err
}

type popularWalk struct {
	adopter
	done   map[media.TitleID]bool
	closed int // the records that it has met since it last opened any title
	opened time.Time
}

func (w *popularWalk) addRanked() error {
	var last *media.Title
	for {
		page, err := w.into.Ledger.TitlesByPopularity(last, titlePage)
		if err != nil {
			return err
		} else if len(page) == 0 {
			return w.openThrough(last) // the archive may take long to list
		}
		for _, last = range page {
			err = w.addTitle(last.ID.Base())
			if err == nil && w.closed >= batch && time.Since(w.opened) >= openEvery {
				err = w.openThrough(last)
			}
			if err != nil {
				return err
			}
		}
	}
}

// addTitle sends nothing through the log that the ledger has already. After the loss of some ledgers, that is nearly all.
func (w *popularWalk) addTitle(id media.TitleID) error {
	if w.done[id] {
		return nil
	}
	w.done[id] = true
	present := map[media.Key]media.Digest{}
	err := w.into.Ledger.EachHashOf(id, func(key media.Key, record ledger.Record) bool {
		present[key] = record.Digest
		return true
	})
	if err != nil {
		return err
	}
	ofTitle := func(visit func(media.Key, ledger.Record) bool) error { return w.backup.EachHashOf(id, visit) }
	scanErr := w.eachOwnRecord(ofTitle, func(a ledger.Adoption) bool {
		w.closed++
		if digest, has := present[a.Key]; has && digest == a.Record.Digest {
			w.Result.Present++
			return true
		}
		err = w.add(a)
		return err == nil
	})
	return errors.Join(err, scanErr)
}

func (w *popularWalk) openThrough(last *media.Title) error {
	if err := w.flush(); err != nil || last == nil {
		return err
	}
	w.closed, w.opened = 0, time.Now()
	setting, isNews := w.into.Ledger.RestoredThrough(w.into.Origin.History, last)
	if !isNews {
		return nil
	}
	_, err := w.into.Commit(ledger.Command{Settings: []ledger.Setting{setting}})
	return err
}
