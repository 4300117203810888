package backup

import (
	"context"
	"errors"
	"slices"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// Archive is where the cluster evicts segments to.
type Archive interface {
	// Folders lists those of all the cluster's histories, in the present location.
	Folders(context.Context) ([]string, error)
	List(ctx context.Context, folder ledger.Archive, wanted func(media.Key) bool, visit func(ledger.Object) bool) error
	// Adopt copies a segment from any listed folder into the cluster's own. It reports false if no folder has it.
	Adopt(ctx context.Context, key media.Key, record ledger.Record) (found bool, _ error)
}

// Evicted ends a restore with what lies in the archive. Of another cluster's backup, it copies and records the objects.
//
// Otherwise it records the segments that a ledger of this cluster saved and evicted, and that neither the backup nor
// the cluster knows of. Only saved segments go to the archive, and an object's name has its hash.
func (r *Restore) Evicted(ctx context.Context, archive Archive) (found int, _ error) {
	before := r.Result.Segments
	if !r.Trusted {
		err := r.clone(ctx, archive)
		return r.Result.Segments - before, err
	}
	err := r.searchAll(ctx, archive, r.backup.Archives())
	return r.Result.Segments - before, err
}

// FindEvicted does the same for a cluster that has no backup.
func (c Cluster) FindEvicted(ctx context.Context, archive Archive) error {
	return (&Restore{into: c}).searchAll(ctx, archive, nil)
}

// searchAll goes through the cluster's own folders: those that the backup lists, or the ledger, or the bucket.
func (r *Restore) searchAll(ctx context.Context, archive Archive, inBackup []ledger.Archive) error {
	var folders []string
	searched := r.into.Ledger.CatalogVersion()
	own, err := archive.Folders(ctx)
	// A segment that the backup records on disks may have been evicted since. Repair looks for it in listed folders only.
	for _, folder := range own {
		err = errors.Join(err, r.borrow(ledger.Archive{Folder: folder}))
	}
	for _, a := range append(inBackup, r.into.Ledger.Archives()...) {
		if a.Cleared != ledger.Borrowed {
			folders = append(folders, a.Folder)
		}
	}
	for _, folder := range slices.Compact(slices.Sorted(slices.Values(append(folders, own...)))) {
		err = errors.Join(err, r.search(ctx, archive, ledger.Archive{Folder: folder}))
	}
	if err != nil {
		searched = 0
	}
	if err != nil || r.sawLostTitle { // repair goes on from here
		_, noteErr := r.into.Commit(ledger.Command{Settings: []ledger.Setting{ledger.ArchiveSearched(searched)}})
		err = errors.Join(err, noteErr)
	} else if r.searchBefore != nil {
		_, err = r.into.Commit(ledger.Command{Settings: []ledger.Setting{*r.searchBefore}})
	}
	return err
}

func (r *Restore) search(ctx context.Context, archive Archive, folder ledger.Archive) error {
	return r.adopt(func(visit func(ledger.Adoption) bool) (err error) {
		listErr := archive.List(ctx, folder, r.lacks, func(o ledger.Object) bool {
			var title *media.Title
			title, _, err = r.into.Ledger.Title(o.Key.Title)
			if title == nil || !o.Fits(title) {
				return err == nil
			}
			return visit(o.Adoption)
		})
		return errors.Join(err, listErr)
	})
}

// lacks counts a failed read as no.
func (r *Restore) lacks(key media.Key) bool {
	if _, has, err := r.into.Ledger.Record(key); has || err != nil {
		return false
	}
	_, known, _ := r.into.Ledger.Title(key.Title)
	if !known && !r.into.Ledger.Deleted(key.Title) {
		r.sawLostTitle = true
	}
	return known
}
