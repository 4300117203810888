package decisions

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/codec"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/merge"
	"github.com/wick-cluster/wick/internal/media"
)

// Releases up to 0.4 kept these notes in the file's place. Each is a SHA-256 and then the CBOR that it covers.
const (
	oldDeleted    = "deleted.1"    // the deleted revisions
	oldOwn        = "own.1"        // whether those are known to be this cluster's
	oldRestricted = "restricted.1" // what was withdrawn, dated and revoked
	historyNote   = "history.1"    // package provenance's, which says in which history the folder was last used
)

// unplaced is the index of the head of a list of deleted revisions.
const unplaced = 1

// readOld gives nothing for a note that is missing or damaged.
func readOld(store Store, name string) ([]byte, error) {
	data, err := store.ReadNote(name)
	var sum media.Digest
	body := data[copy(sum[:], data):]
	if media.Sum(body) != sum {
		return nil, err
	}
	return body, nil
}

// readOldNotes gives them as a frame, which has no head if there are none.
func readOldNotes(store Store) (frame, error) {
	restricted, restrictedErr := readOld(store, oldRestricted)
	list, err := readOld(store, oldDeleted)
	if err := errors.Join(restrictedErr, err); err != nil {
		return frame{}, err
	}
	state, _ := ledger.ConvertOldNote(restricted)
	var deleted []media.TitleID
	if codec.Unmarshal(list, &deleted) != nil || len(deleted) == 0 {
		return newFrame(state, 0), nil
	}
	for _, id := range deleted {
		state.Titles = append(state.Titles, merge.Title{ID: id.Base(), Tombstones: []merge.Tombstone{{ID: id}}})
	}
	state.Heads = append(state.Heads, headOfList(list))
	return newFrame(state, 0), nil
}

// headOfList stamps a list of deleted revisions. It has no place in any log, so it counts as a log of its own.
func headOfList(list []byte) merge.Stamp {
	sum := media.Sum(list)
	return merge.Stamp{TermID: merge.TermID(binary.BigEndian.Uint64(sum[:])), Index: unplaced}
}

// passOldDeletions drops the head of the old list if the ledger has all its deletions, as after an ordinary upgrade.
// No ledger has been through that head, so the old notes would otherwise be merged into the ledger that wrote
// them. A cluster takes no merge until it is upgraded, and the node would not become ready for that.
func (f *File) passOldDeletions(l *ledger.Ledger) {
	if !f.hasOld {
		return
	}
	list, _ := readOld(f.store, oldDeleted) // if that fails, the head stays
	var deleted []media.TitleID
	if codec.Unmarshal(list, &deleted) != nil {
		return
	}
	if !slices.ContainsFunc(deleted, func(id media.TitleID) bool { return !l.Deleted(id) }) {
		head := headOfList(list)
		f.summary.Heads = slices.DeleteFunc(slices.Clone(f.summary.Heads), func(other merge.Stamp) bool { return other == head })
	}
}

// ownsOldDeletions reports whether they are known to be this cluster's. A node refuses a folder that names another
// cluster, but releases up to 0.3 wrote no name. The folder must then have been last used in the node's own history.
func ownsOldDeletions(store Store, history member.History) (own bool) {
	if list, _ := readOld(store, oldDeleted); len(list) <= 1 { // there are none
		return true
	}
	if noted, _ := readOld(store, oldOwn); codec.Unmarshal(noted, &own) == nil {
		return own
	}
	var used struct {
		History member.History `cbor:"1,keyasint"`
	}
	note, _ := readOld(store, historyNote)
	own = codec.Unmarshal(note, &used) == nil && used.History == history && history != 0 // which all clusters of 0.1 share

	body, _ := cbor.Marshal(own)
	sum := media.Sum(body)
	_ = store.WriteNote(oldOwn, append(sum[:], body...)) // the folder is about to be used, perhaps in another history
	return own
}

func removeOldNotes(store Store) error {
	if err := errors.Join(store.RemoveNote(oldDeleted), store.RemoveNote(oldRestricted)); err != nil {
		return err
	}
	return store.RemoveNote(oldOwn)
}
