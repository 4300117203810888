// Package owners finds the titles that a file belongs to, or belonged to, by its place and by its content.
//
// A folder's listing makes up an id from each file's path. Without this lookup, a film that was withdrawn would
// play again under a new id as soon as its folder was renamed.
package owners

import (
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

	doubles doubles
}

// NewIndex reads nothing yet.
func NewIndex(l *ledger.Ledger) *Index { return &Index{ledger: l} }

// Of gives the titles that have or had a file's place or its content, in order of id.
func (x *Index) Of(file media.FileID) (found []Owner, _ error) {
	ids, err := x.candidates(file)
	if err != nil {
		return nil, err
	}
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		files, err := x.ledger.FilesOf(id)
		if err != nil {
			return nil, err
		}
		owner := Owner{files}
		if owner.Had(file.Matches) {
			found = append(found, owner)
		}
	}
	return found, nil
}

func (x *Index) candidates(file media.FileID) ([]media.TitleID, error) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if err := x.catchUp(); err != nil {
		return nil, err
	}
	return slices.Concat(x.titles[file.Place], x.titles[file.Samples]), nil
}

func (x *Index) catchUp() (err error) {
	ids, version, known := x.ledger.ChangedSince(x.version)
	if x.titles == nil || !known {
		x.titles, x.shared = map[uint64][]media.TitleID{}, map[uint64]bool{}
		ids, err = x.ledger.TitlesWithFiles()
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
	return err
}
