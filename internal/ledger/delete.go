package ledger

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger/merge"
	"github.com/wick-cluster/wick/internal/media"
)

// A revision can have millions of records, which are too many to remove in one entry. So a deletion has two
// phases. The first drops the revision's plan and writes a deletion marker under its id. The marker hides
// the records at once, and keeps the id from being given to other media. Later commands then erase the
// hidden records, a few thousand at a time.

// eraseStep is the most records that one command erases. It is part of the replicated rules.
const eraseStep = 2048

// Deletion deletes a revision other than the current one, or a whole title. The revision need
// not be known, since a lost ledger may have left copies of it.
type Deletion struct {
	ID    media.TitleID `cbor:"1,keyasint"`
	Whole bool          `cbor:"2,keyasint,omitempty"`
	// Removed has the kinds of track that an operator had removed from a whole title. The plan that lists those
	// goes, so the ledger notes this much for an undeletion.
	Removed media.Kinds `cbor:"3,keyasint,omitempty"`
	// From and Until are a whole title's dates, which the deletion lifts. They are noted in the same way.
	From  media.Date `cbor:"4,keyasint,omitempty"`
	Until media.Date `cbor:"5,keyasint,omitempty"`
}

// note is what an undeletion must ask about, or the zero value.
func (d Deletion) note() media.FileID {
	return media.FileID{Removed: d.Removed, From: d.From, Until: d.Until}
}

func (d Deletion) hasNote() bool { return d.note() != media.FileID{} }

func (d *catalogTxn) deleteTitles(deletions []Deletion, result *Result) error {
	if len(deletions) > 0 {
		d.erasing = maps.Clone(d.erasing)
	}
	for _, deletion := range deletions {
		err := d.forTitle(deletion.ID, func() error { return d.deleteTitle(deletion, result) })
		if err != nil {
			return err
		}
	}
	for _, id := range slices.Sorted(maps.Keys(d.newTombstones)) {
		if err := errors.Join(d.addTombstones(id, d.newTombstones[id]...), d.addRestrictedFiles(id, d.deletedFiles[id])); err != nil {
			return err
		}
	}
	return nil
}

func (d *catalogTxn) deleteTitle(deletion Deletion, result *Result) error {
	id := deletion.ID
	if err := checkID(id); err != nil {
		return refuse(id, err)
	}
	l, err := listingOf(d, id)
	if err != nil {
		return err
	}
	current, listed, err := storedTitleOf(d, id.At(l.Revision))
	switch {
	case err != nil:
		return err
	case !deletion.Whole && listed && id.Revision() >= l.Revision:
		return refuse(id.Base(), fmt.Errorf("revision %d has not been replaced: delete the whole title instead", id.Revision()))
	case !deletion.Whole:
		if id.Revision() > l.Revision {
			l.Revision = id.Revision()
			d.writeListing(id, l)
		}
		return d.deleteRevisionAndTracks(id)
	case listed && d.yieldsAlone(l.Decided.Last()):
		result.lose(id)
		return nil
	case !listed && d.unseen(l.Decided.Last()): // a later deletion got there first
		return nil
	case listed:
		if deletion.hasNote() {
			d.deletedFiles[id.Base()] = append(d.deletedFiles[id.Base()], deletion.note())
		}
		isHeld := l.Availability.Held != ""
		wasEverHeld := isHeld || l.Decided.Held != 0
		if wasEverHeld && d.version >= member.Version10 { // the deletion lifts the hold too
			d.deletedFiles[id.Base()] = append(d.deletedFiles[id.Base()], media.FileID{Staged: isHeld, Settled: !isHeld})
		}
		d.unrank(id.At(l.Revision), current.popularity)
		plan, _ := parsePlan(current.shape, 0) // it has been parsed before
		l.HadSource = plan.Source != nil
		if l.HadSource {
			err = d.noteWhereabouts(id)
		}
	}
	l.Decided = l.Decided.deletedAt(d.applied)
	l.Availability = media.Availability{Withdrawn: true, Protection: l.Availability.Protection}
	l.Warm, l.WarmPrepared = false, false
	d.writeListing(id, l)
	for revision := l.Revision; revision >= 1 && err == nil; revision-- { // a revision may lend tracks to later ones
		err = d.deleteRevisionAndTracks(id.At(revision))
	}
	return err
}

// deleteRevisionAndTracks deletes a revision, and the tracks that only it lists.
func (d *catalogTxn) deleteRevisionAndTracks(id media.TitleID) error {
	revision, err := d.removeRevision(id)
	if revision == nil {
		return err
	}
	uses, err := d.usesOf(id)
	if err != nil {
		return err
	}
	names := slices.DeleteFunc(revision.Names(), func(name media.TitleID) bool { return uses[name] > 0 })
	// The counts leave out that a revision from release 0.4 lists its own tracks. Version 7 overlooked that.
	mayHaveBorrowed := slices.ContainsFunc(names, func(name media.TitleID) bool { return !name.Hashed() && name != id })
	if mayHaveBorrowed && d.version != member.Version7 {
		names, err = unlisted(d, names)
		if err != nil {
			return err
		}
	}
	d.newTombstones[id.Base()] = append(d.newTombstones[id.Base()], merge.Tombstone{Content: revision.Content(), ID: id, Tracks: names})
	d.deletedFiles[id.Base()] = append(d.deletedFiles[id.Base()], revision.Plan.FileIDs()...)
	return d.deleteUnlistedTracks(names)
}

// removeRevision drops a revision's plan and marks its id, unless that is done already. It gives the
// revision if it removed a living one.
//
// The tracks of a revision from release 0.4 or older have its id for their name, and can't be erased apart
// from each other. So it stays for as long as a newer one lists any of them.
func (d *catalogTxn) removeRevision(id media.TitleID) (removed *media.Title, _ error) {
	if deleted, err := isDeleted(d, id); deleted || err != nil {
		return nil, err
	}
	uses, err := d.usesOf(id)
	if uses[id] > 0 || err != nil {
		return nil, err
	}
	stored, living, err := storedTitleOf(d, id)
	if err != nil {
		return nil, err
	}
	if living {
		removed, _ = stored.title(id, firstListing) // it has been parsed before
		uses.count(removed, -1)
	}
	d.remove(idKey(spaceTitle, id))
	d.unpin(id)
	d.deletions++
	d.markDeleted(id)
	d.change.Titles = append(d.change.Titles, id)
	return removed, nil
}

func isDeleted(db reader, id media.TitleID) (bool, error) {
	_, deleted, err := db.get(idKey(spaceDeleted, id))
	return deleted, err
}

// erase removes some records of revisions that earlier entries deleted. Those entries wrote the
// recent records out, so the store has them all.
func (t *txn) erase(ids []media.TitleID) error {
	if len(ids) == 0 {
		return nil
	}
	left, finished := eraseStep, []media.TitleID{}
	for _, id := range slices.Compact(slices.Sorted(slices.Values(ids))) {
		if _, due := t.ledger.state.Load().erasing[id]; !due || left == 0 {
			continue
		}
		first, end := allOf(id)
		err := each(t.ledger.db, appendRecordKey(nil, first), appendRecordKey(nil, end), func(key, value []byte) (bool, error) {
			record, err := parseRecord(value)
			_, rendition, _, _ := splitRecordKey(key) // one that is corrupt goes all the same
			t.countHolders(rendition, record.Holders, -1)
			t.batch.remove(key)
			if !record.Facts.Pruned {
				t.records--
			}
			left--
			return left > 0, err
		})
		if err != nil {
			return err
		}
		if left > 0 {
			finished = append(finished, id)
		}
	}
	if len(finished) > 0 {
		t.erasing = maps.Clone(t.erasing)
	}
	for _, id := range finished {
		delete(t.erasing, id)
		t.batch.remove(idKey(spaceErasing, id))
	}
	return nil
}

// Deleted reports whether an operator is known to have deleted a revision, or the last one that listed a track. A failed read counts as no.
func (l *Ledger) Deleted(id media.TitleID) bool {
	if l.Deletions() == 0 {
		return false
	}
	deleted, _ := isDeleted(l.db, id)
	return deleted
}

// Deletions counts the revisions that were ever deleted.
func (l *Ledger) Deletions() uint64 { return l.state.Load().deletions }

const clearedPrefix = "cleared/"

// NoteCleared is the command by which a node says that its disk has no copy of any revision that
// was deleted when Deletions had the given value.
func NoteCleared(node member.ID, deletions uint64) Command {
	return Command{Settings: []Setting{{Name: clearedPrefix + node.String(), Value: appendNumbers(nil, deletions)}}}
}

// Cleared is the value that a node last gave to NoteCleared.
func (l *Ledger) Cleared(node member.ID) uint64 {
	value, _ := l.Setting(clearedPrefix + node.String())
	return (&fields{rest: value}).number()
}

// Erasing lists, in order, the deleted revisions whose records are not all erased yet.
func (l *Ledger) Erasing() []media.TitleID { return slices.Sorted(maps.Keys(l.state.Load().erasing)) }

func (l *Ledger) hidden(id media.TitleID) bool {
	_, erasing := l.state.Load().erasing[id]
	return erasing
}

// AllDeleted lists the deleted revisions in order of id.
func (l *Ledger) AllDeleted() (ids []media.TitleID, err error) {
	err = l.EachDeleted(func(id media.TitleID, _ uint64) { ids = append(ids, id) })
	return ids, err
}

// EachDeleted visits every deleted revision in order of id, with the value that its deletion gave Deletions.
func (l *Ledger) EachDeleted(visit func(id media.TitleID, serial uint64)) error {
	return l.eachDeletionMarker(func(id media.TitleID, serial uint64) {
		if !id.Hashed() {
			visit(id, serial)
		}
	})
}

var errDeleted = errors.New("it was deleted")
