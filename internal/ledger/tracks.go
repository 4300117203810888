package ledger

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/wick-cluster/wick/internal/media"
)

// The ledger stores revisions, and a revision lists tracks. Records, copies and archived objects go by a track's
// name, and several revisions of one title may list the same track. A name has its title's id in it, so whatever
// needs to be known of a track is found among that title's living revisions, and there is no index or count to keep.
//
// A name is marked as deleted when the last revision that lists it is. The marks tell this ledger's nodes what to
// refuse and erase. Other ledgers hear only the revision's tombstone.

var errErasing = errors.New("one of its tracks was deleted a moment ago: try again")

// eachLiving visits a title's revisions from the newest back, until visit returns false.
func eachLiving(db reader, id media.TitleID, visit func(*media.Title) bool) error {
	listed, err := listingOf(db, id)
	if err != nil {
		return err
	}
	for number := listed.Revision; number >= 1; number-- {
		stored, living, err := storedTitleOf(db, id.At(number))
		if err != nil {
			return err
		}
		if !living {
			continue
		}
		revision, err := stored.title(id.At(number), listed)
		if err != nil || !visit(revision) {
			return err
		}
	}
	return nil
}

func trackNamed(revision *media.Title, name media.TitleID) *media.Track {
	tracks := revision.Plan.Tracks()
	for i := range tracks {
		if revision.NameOf(&tracks[i]) == name {
			return &tracks[i]
		}
	}
	return nil
}

// unlisted keeps those of one title's names that no living revision lists.
func unlisted(db reader, names []media.TitleID) ([]media.TitleID, error) {
	if len(names) == 0 {
		return nil, nil
	}
	left := slices.Clone(names)
	err := eachLiving(db, names[0], func(revision *media.Title) bool {
		listed := revision.Names()
		left = slices.DeleteFunc(left, func(name media.TitleID) bool { return slices.Contains(listed, name) })
		return len(left) > 0
	})
	return left, err
}

// addTracks makes a new revision's tracks ready for records. Call it before the revision is written.
//
// An import salts a name that was deleted, but a merge may bring a living revision that lists one. The same name
// has the same bytes, so the track lives again.
func (d *catalogTxn) addTracks(revision *media.Title) error {
	names, err := unlisted(d, revision.Names())
	if err != nil {
		return err
	}
	stones, err := storedTombstones(d, revision.ID)
	if err != nil {
		return err
	}
	for _, name := range names {
		if d.deleted(name) {
			return refuse(revision.ID, errErasing)
		}
		if err := d.revive(name); err != nil {
			return err
		}
		d.coverage[name] = newCoverage(revision, name)
		if len(stones) > 0 { // a merged deletion may have left the track's records, so they must be read
			d.coverage[name] = nil
		}
	}
	d.added[revision.ID] = true
	return nil
}

func (d *catalogTxn) revive(name media.TitleID) error {
	if !name.Hashed() || d.deletions == 0 {
		return nil
	}
	deleted, err := isDeleted(d, name)
	if deleted {
		d.remove(idKey(spaceDeleted, name))
	}
	return err
}

// deleteUnlistedTracks marks those of one title's names that no living revision lists. They count as part of the last deletion.
func (d *catalogTxn) deleteUnlistedTracks(names []media.TitleID) error {
	names, err := d.buriable(names)
	for _, name := range names {
		d.markDeleted(name)
	}
	return err
}

// deleteUnknownTracks is deleteUnlistedTracks for names that no revision of this ledger had. They count as a deletion of their own.
func (d *catalogTxn) deleteUnknownTracks(names []media.TitleID) error {
	names, err := d.buriable(names)
	if len(names) > 0 {
		d.deletions++
	}
	for _, name := range names {
		d.markDeleted(name)
	}
	return err
}

func (d *catalogTxn) buriable(names []media.TitleID) (buriable []media.TitleID, _ error) {
	for _, name := range names {
		uses, usesErr := d.usesOf(name)
		_, isRevision, titleErr := storedTitleOf(d, name)
		deleted, err := isDeleted(d, name)
		if err := errors.Join(usesErr, titleErr, err); err != nil {
			return nil, err
		}
		if uses[name] == 0 && !isRevision && !deleted {
			buriable = append(buriable, name)
		}
	}
	return buriable, nil
}

// markDeleted hides the records under an id or a name, and has them and their copies erased.
func (d *catalogTxn) markDeleted(id media.TitleID) {
	d.set(idKey(spaceDeleted, id), appendNumbers(nil, d.deletions))
	d.batch.set([]byte{spaceCounts}, d.encodeCounts())
	d.batch.set(idKey(spaceErasing, id), nil)
	d.erasing[id], d.coverage[id] = struct{}{}, nil
	d.change.Deleted = true
}

// deleteOrphanTracks marks the tracks that only a lost ledger knew, of titles that an operator has deleted whole.
func (d *catalogTxn) deleteOrphanTracks(names []media.TitleID) error {
	if len(names) > 0 {
		d.erasing = maps.Clone(d.erasing)
	}
	for _, name := range names {
		titleState, err := titleStateOf(d, name.Base())
		if err == nil && titleState.Ended {
			err = d.deleteUnknownTracks([]media.TitleID{name})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// EachDeletedTrack visits every hashed name that is marked as deleted, with the value that its deletion gave Deletions.
func (l *Ledger) EachDeletedTrack(visit func(name media.TitleID, serial uint64)) error {
	return l.eachDeletionMarker(func(id media.TitleID, serial uint64) {
		if id.Hashed() {
			visit(id, serial)
		}
	})
}

func (l *Ledger) eachDeletionMarker(visit func(id media.TitleID, serial uint64)) error {
	err := each(l.db, []byte{spaceDeleted}, []byte{spaceDeleted + 1}, func(key, value []byte) (bool, error) {
		f := fields{rest: value}
		visit(media.TitleID(key[1:]), f.number())
		return true, f.err
	})
	if err != nil {
		return fmt.Errorf("list deleted titles: %w", err)
	}
	return nil
}

// checkFiles makes sure that each track's file is there, and that its name is one of this title's.
func checkFiles(id media.TitleID, plan *media.Plan) error {
	for _, track := range plan.Listed {
		if int(track.File) > len(plan.Files) || len(track.ID) > maxIDLength {
			return errors.New("one of its tracks has no file, or too long a name")
		}
		if track.ID != "" && track.ID.Base() != id.Base() {
			return errors.New("one of its tracks has another title's name")
		}
	}
	return nil
}
