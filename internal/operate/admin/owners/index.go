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
	// oldDeletions has the DeletedTracks of the titles that have nothing else left.
	oldDeletions map[media.TitleID][]media.TitleID

	doubles doubles
}

// NewIndex reads nothing yet.
func NewIndex(l *ledger.Ledger) *Index { return &Index{ledger: l} }

// At gives the titles that have or had a file at a location, in order of id.
func (x *Index) At(location string) ([]Owner, error) { return x.find(media.PlaceID(location), nil) }

// Of gives the titles that have or had a probed master's location or its content, in order of id.
func (x *Index) Of(probed *media.Plan) ([]Owner, error) {
	return x.find(probed.Source.FileID(), probed)
}

func (x *Index) find(file media.FileID, probed *media.Plan) (found []Owner, _ error) {
	ids, err := x.candidates(file, probed)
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
		if owner.Had(file.Matches) || namedATrack(probed, id, files.DeletedTracks) {
			found = append(found, owner)
		}
	}
	return found, nil
}

func (x *Index) candidates(file media.FileID, probed *media.Plan) ([]media.TitleID, error) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if err := x.catchUp(); err != nil {
		return nil, err
	}
	ids := slices.Concat(x.titles[file.Place], x.titles[file.Samples])
	if probed == nil {
		return ids, nil
	}
	for id, names := range x.oldDeletions {
		if namedATrack(probed, id, names) {
			ids = append(ids, id)
		}
	}
	return ids, nil
}

// namedATrack recognises the master of a title that an earlier release deleted, since a track's name is a hash of its
// source. That works only if the probe has the encoder and the ladder that the title had.
func namedATrack(probed *media.Plan, id media.TitleID, names []media.TitleID) bool {
	if probed == nil {
		return false
	}
	as := media.Title{ID: id, Plan: *probed}
	return slices.Contains(names, as.NewName(&probed.Tracks()[0], ""))
}

func (x *Index) catchUp() (err error) {
	ids, version, known := x.ledger.ChangedSince(x.version)
	if x.titles == nil || !known {
		x.titles, x.shared, x.oldDeletions = map[uint64][]media.TitleID{}, map[uint64]bool{}, map[media.TitleID][]media.TitleID{}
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
	delete(x.oldDeletions, id)
	if len(files.Revisions) == 0 && len(files.DeletedTracks) > 0 {
		x.oldDeletions[id] = files.DeletedTracks
	}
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
