// Package owners finds the titles that a file belongs to, or belonged to, by its place and by its content.
//
// A folder's listing makes up an id from each file's path. Without this lookup, a film that was withdrawn would
// play again under a new id as soon as its folder was renamed.
package owners

import (
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// Index is kept in memory. It reads the whole catalogue at its first use, and after that only what has changed.
// It never forgets a title's hashes, so whatever it finds is checked against the ledger.
type Index struct {
	ledger *ledger.Ledger

	mu      sync.Mutex
	version uint64                     // of the catalogue
	titles  map[uint64][]media.TitleID // by the Place and by the Samples of each file; nil before the first use
	shared  map[uint64]bool            // the hashes that several titles have
	// guarded has the titles that may keep a film from viewers, so that one clip with many open titles costs nothing.
	guarded map[media.TitleID]bool
	left    map[uint64]bool // the places that an operator has ever confirmed a file to have left

	doubles doubles
}

// NewIndex reads nothing yet.
func NewIndex(l *ledger.Ledger) *Index { return &Index{ledger: l} }

// Of gives the titles that have or had a file's place or its content, in order of id.
func (x *Index) Of(file media.FileID) ([]Owner, error) {
	found, err := x.read(func() []media.TitleID { return slices.Concat(x.titles[file.Place], x.titles[file.Samples]) })
	return slices.DeleteFunc(found, func(o Owner) bool { return !o.Had(file.Matches) }), err
}

// Guarding gives at least the titles that keep a file with some samples from viewers in any way, in order of id.
func (x *Index) Guarding(samples uint64) ([]Owner, error) {
	return x.read(func() []media.TitleID {
		return slices.DeleteFunc(slices.Clone(x.titles[samples]), func(id media.TitleID) bool { return !x.guarded[id] })
	})
}

// Guarded is Guarding for all files.
func (x *Index) Guarded() ([]Owner, error) {
	return x.read(func() []media.TitleID { return slices.Collect(maps.Keys(x.guarded)) })
}

// NotesOfReturn is given files that have just been found. Any that was confirmed as gone must be missed again, or it
// could now be renamed and edited unnoticed.
func (x *Index) NotesOfReturn(found []media.FileID) (notes []ledger.Relocation, _ error) {
	byPlace := map[uint64]media.FileID{}
	titles, err := x.read(func() (ids []media.TitleID) {
		for _, file := range found {
			if x.left[file.Place] {
				byPlace[file.Place], ids = file, append(ids, x.titles[file.Place]...)
			}
		}
		return ids
	})
	for _, title := range titles {
		notes = append(notes, title.notesOfReturn(byPlace)...)
	}
	return notes, err
}

// read gives the titles that a function chooses from the index.
func (x *Index) read(choose func() []media.TitleID) (found []Owner, _ error) {
	x.mu.Lock()
	err := x.catchUp()
	ids := choose()
	x.mu.Unlock()
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		if err != nil {
			break
		}
		var owner Owner
		owner.TitleFiles, err = x.ledger.FilesOf(id)
		found = append(found, owner)
	}
	return found, err
}

func (x *Index) catchUp() (err error) {
	ids, version, known := x.ledger.ChangedSince(x.version)
	if x.titles == nil || !known {
		x.titles, x.shared, x.guarded = map[uint64][]media.TitleID{}, map[uint64]bool{}, map[media.TitleID]bool{}
		x.left = map[uint64]bool{}
		ids, err = x.ledger.TitlesWithFiles()
		err = errors.Join(err, x.ledger.EachDeleted(func(id media.TitleID, _ uint64) { ids = append(ids, id) }))
	}
	for i := range ids {
		ids[i] = ids[i].Base()
	}
	slices.Sort(ids)
	ids = slices.Compact(ids)
	for i := 0; i < len(ids) && err == nil; i++ {
		err = x.add(ids[i])
	}
	x.version = version
	if err != nil {
		x.titles = nil // so that the next use begins again
	}
	return err
}

func (x *Index) add(id media.TitleID) error {
	files, err := x.ledger.FilesOf(id)
	for _, file := range (Owner{files}).files() {
		if file.Gone {
			x.left[file.Place] = true
		}
		for _, hash := range []uint64{file.Place, file.Samples} {
			if hash == 0 || slices.Contains(x.titles[hash], id) {
				continue
			}
			x.titles[hash] = append(x.titles[hash], id)
			if len(x.titles[hash]) > 1 {
				x.shared[hash] = true
			}
		}
	}
	if err != nil {
		return err
	}
	isGuarded, err := x.isGuarded(files)
	delete(x.guarded, id)
	if isGuarded {
		x.guarded[id] = true
	}
	return err
}

func (x *Index) isGuarded(title ledger.TitleFiles) (bool, error) {
	switch {
	case len(title.Restricted) > 0, Owner{title}.HasRemovals():
		return true, nil
	case len(title.Revisions) > 0:
		return len(title.Whereabouts()) > 0 && title.Revisions[0].Availability != media.Availability{}, nil
	}
	// Of a title that was deleted before cluster version 7, the ledger has only the id.
	state, err := x.ledger.TitleState(title.ID)
	wasStandIn := state.Ended && !state.HadSource // a merged deletion does not say
	return state.Next != title.ID && !wasStandIn, err
}
