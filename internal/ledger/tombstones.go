package ledger

import (
	"slices"

	"github.com/wick-cluster/wick/internal/ledger/merge"
	"github.com/wick-cluster/wick/internal/media"
)

// A deleted revision leaves two kinds of trace, for two readers:
//
//   - Deletion markers, under its id and its tracks' names, tell this ledger's nodes what to refuse and erase.
//   - A tombstone tells other ledgers of the deletion in a merge. It names the revision by its content,
//     because another ledger may have given the same id to a different film.

func storedTombstones(db reader, id media.TitleID) ([]merge.Tombstone, error) {
	stones, _, err := lookup(db, idKey(spaceTombstones, id.Base()), decodeAs[[]merge.Tombstone])
	return stones, err
}

// HasTombstone reports whether a revision with this content was deleted.
func (l *Ledger) HasTombstone(content media.TitleID) (bool, error) {
	stones, err := storedTombstones(l.db, content)
	return merge.Title{Tombstones: stones}.HasTombstone(content), err
}

// tombstonesOf also gives one, with no content, for each revision that an earlier release deleted.
func tombstonesOf(db reader, id media.TitleID, l listing) ([]merge.Tombstone, error) {
	stones, err := storedTombstones(db, id)
	for number := 1; number <= l.Revision && err == nil; number++ {
		revision := id.At(number)
		var deleted bool
		deleted, err = isDeleted(db, revision)
		if deleted && !slices.ContainsFunc(stones, func(s merge.Tombstone) bool { return s.ID == revision }) {
			stones = append(stones, merge.Tombstone{ID: revision})
		}
	}
	return merge.JoinTombstones(stones), err
}

func (d *catalogTxn) addTombstones(id media.TitleID, added ...merge.Tombstone) error {
	stones, err := storedTombstones(d, id)
	if err != nil {
		return err
	}
	d.set(idKey(spaceTombstones, id.Base()), must(encoding.Marshal(merge.JoinTombstones(stones, added...))))
	d.change.Titles = append(d.change.Titles, id)
	return nil
}

// markUnknownDeleted marks the id of a revision that only another ledger had, unless it is a living one's.
func (d *catalogTxn) markUnknownDeleted(id media.TitleID) error {
	if err := checkID(id); err != nil {
		return refuse(id, err)
	}
	_, living, err := storedTitleOf(d, id)
	if !living && err == nil {
		_, err = d.removeRevision(id)
	}
	return err
}
