package ledger

import (
	"slices"

	"github.com/wick-cluster/wick/internal/ledger/merge"
	"github.com/wick-cluster/wick/internal/media"
)

// A deleted revision leaves two things for ever. The marks on its id and on its tracks' names tell this
// ledger's nodes what to refuse and erase. Its tombstone names its content, and is what other ledgers
// hear: they may have given the same id to another film.

func storedTombstones(db reader, id media.TitleID) ([]merge.Tombstone, error) {
	stones, _, err := lookup(db, idKey(spaceTombstones, id.Base()), decodeAs[[]merge.Tombstone])
	return stones, err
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
	return merge.Title{Tombstones: stones}.Join(merge.Title{}, nil).Tombstones, err // in a join's order
}

// TombstoneOf gives the tombstone that a revision's deletion leaves.
func TombstoneOf(revision *media.Title) merge.Tombstone {
	return merge.Tombstone{Content: revision.Content(), ID: revision.ID, Tracks: revision.Names()}
}

func (d *draft) addTombstone(stone merge.Tombstone) error {
	stones, err := storedTombstones(d, stone.ID)
	if err != nil || slices.ContainsFunc(stones, stone.Equal) {
		return err
	}
	d.set(idKey(spaceTombstones, stone.ID.Base()), must(encoding.Marshal(append(stones, stone))))
	d.change.Titles = append(d.change.Titles, stone.ID)
	return nil
}

// buryUnknown marks a revision that only another ledger had, unless its id is a living one's, and its tracks.
func (d *draft) buryUnknown(stone merge.Tombstone) error {
	if err := checkID(stone.ID); err != nil {
		return refuse(stone.ID, err)
	}
	_, living, err := storedTitleOf(d, stone.ID)
	if !living && err == nil {
		err = d.bury(stone.ID)
	}
	if err != nil {
		return err
	}
	own := slices.DeleteFunc(slices.Clone(stone.Tracks), func(name media.TitleID) bool { return name.Base() != stone.ID.Base() })
	return d.buryStrays(own)
}
