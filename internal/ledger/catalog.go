package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger/merge"
	"github.com/wick-cluster/wick/internal/media"
)

// listing is what a catalogue id's revisions share. Most titles have the first one, which is not stored.
type listing struct {
	Revision     int                `cbor:"1,keyasint"` // the newest; if that is deleted, the whole title is
	Availability media.Availability `cbor:"2,keyasint"`
	// The rest is kept from version 3.
	Decided   Decisions `cbor:"3,keyasint,omitzero"`
	HadSource bool      `cbor:"4,keyasint,omitempty"` // the title is deleted, and was no stand-in
	// Warm says that an operator has asked for the title to be wholly saved, so each new revision is pinned.
	Warm bool `cbor:"7,keyasint,omitempty"`
	// WarmPrepared says the same of its prepared ladders.
	WarmPrepared bool `cbor:"8,keyasint,omitempty"`
	// Release 0.4 wrote these too.
	Asked  unread `cbor:"5,keyasint,omitzero"`
	Quotes unread `cbor:"6,keyasint,omitzero"`
}

// unread stands for a field that must be allowed, and is dropped.
type unread struct{}

func (*unread) UnmarshalCBOR([]byte) error { return nil }

var firstListing = listing{Revision: 1}

// reader is the store, or a catalogTxn over it.
type reader interface {
	get(key []byte) (value []byte, ok bool, err error)
}

func listingOf(db reader, id media.TitleID) (listing, error) {
	l, stored, err := lookup(db, idKey(spaceListing, id.Base()), func(value []byte) (l listing, err error) {
		err = decode(value, &l)
		return l, err
	})
	if !stored {
		l = firstListing
	}
	return l, err
}

func storedTitleOf(db reader, id media.TitleID) (storedTitle, bool, error) {
	return lookup(db, idKey(spaceTitle, id), parseTitle)
}

// refusal is a rule's answer, unlike an error of the store, which stops the node.
type refusal struct {
	error
	title media.TitleID
}

func refuse(id media.TitleID, why error) error {
	return refusal{fmt.Errorf("title %.80q: %w", id, why), id.Base()}
}

// catalogTxn collects one entry's changes of the catalogue, so that they are made all together or not at
// all. A read through it sees its own earlier writes.
type catalogTxn struct {
	*txn
	written  map[string][]byte           // nil for a key that was removed
	coverage map[media.TitleID]*coverage // nil for a title that was deleted
	added    map[media.TitleID]bool      // revisions
	uses     map[media.TitleID]trackUses // by the catalogue's id
	// newTombstones waits for the last deletion, since all of a title's tombstones are stored as one value.
	newTombstones map[media.TitleID][]merge.Tombstone
	deletedFiles  map[media.TitleID][]media.FileID // and so are its files

	stored   reader
	since    member.LogIndex
	defaults bool
	requires Requirement
	// skipped has the titles that the entry leaves alone, and refused those that a rule has refused in this catalogTxn.
	skipped, refused map[media.TitleID]bool
	lenient          bool // a refusal is noted, and the rules go on with the next title
}

func (d *catalogTxn) get(key []byte) ([]byte, bool, error) {
	if value, ok := d.written[string(key)]; ok {
		return value, value != nil, nil
	}
	return d.stored.get(key)
}

// set takes over the value.
func (d *catalogTxn) set(key, value []byte) {
	d.written[string(key)] = value
	d.batch.set(key, value)
}

func (d *catalogTxn) remove(key []byte) {
	d.written[string(key)] = nil
	d.batch.remove(key)
}

// changeCatalog applies an entry's changes of the catalogue. It must run before anything else writes to the
// batch, because a refusal throws the batch away.
func (t *txn) changeCatalog(e *entry, result *Result) error {
	if !e.changesCatalog() {
		return nil
	}
	skipped, err := t.overtakenTitles(e)
	if err != nil {
		return err
	}
	if e.failsRequirement(skipped) {
		lost := slices.Sorted(maps.Keys(skipped))
		*result = Result{Refused: refuse(lost[0], ErrOvertaken).Error(), Overtaken: true, Lost: lost}
		return nil
	}
	d, err := t.attempt(e, skipped, result)
	for err == nil && len(d.refused) > 0 { // their rules may have written half of a change, so begin again without them
		maps.Copy(skipped, d.refused)
		*result, t.batch = Result{}, t.ledger.newBatch(importSize(e))
		d, err = t.attempt(e, skipped, result)
	}
	if refused, ok := errors.AsType[refusal](err); ok {
		return t.refuseEntry(refused, result)
	}
	if err != nil {
		return err
	}
	*t = *d.txn
	for id, c := range d.coverage {
		t.ledger.coverage.set(id, c)
	}
	result.Skipped = slices.Sorted(maps.Keys(skipped))
	t.catalogVersion++
	t.change.Catalog = true
	return nil
}

// attempt runs an entry's rules on a copy of the transaction.
func (t *txn) attempt(e *entry, skipped map[media.TitleID]bool, result *Result) (*catalogTxn, error) {
	stored, err := newSweep(t.ledger.db)
	if err != nil {
		return nil, err
	}
	d := &catalogTxn{
		txn: new(*t), written: make(map[string][]byte, len(e.Titles)), coverage: make(map[media.TitleID]*coverage, len(e.Titles)),
		added: make(map[media.TitleID]bool, len(e.Titles)), stored: stored, since: e.Since, defaults: e.Defaults, requires: e.Requires,
		uses: map[media.TitleID]trackUses{}, newTombstones: map[media.TitleID][]merge.Tombstone{}, deletedFiles: map[media.TitleID][]media.FileID{},
		skipped: skipped, refused: map[media.TitleID]bool{}, lenient: e.afterSeal(),
	}
	err = d.run(e, result)
	return d, cmp.Or(stored.close(), err)
}

func (t *txn) refuseEntry(refused refusal, result *Result) error {
	if errors.Is(refused.error, ErrNewerFormat) {
		return refused.error
	}
	*result, t.batch = Result{Refused: refused.Error()}, t.ledger.newBatch(0)
	if errors.Is(refused.error, ErrOvertaken) {
		result.lose(refused.title)
	}
	return nil
}

// forTitle runs a rule that changes one title, unless the entry leaves that title alone.
func (d *catalogTxn) forTitle(id media.TitleID, rule func() error) error {
	if d.skipped[id.Base()] || d.refused[id.Base()] {
		return nil
	}
	err := rule()
	refused, ok := errors.AsType[refusal](err)
	if ok && d.lenient && !errors.Is(refused.error, ErrNewerFormat) {
		d.refused[id.Base()] = true
		return nil
	}
	return err
}

func (d *catalogTxn) run(e *entry, result *Result) (err error) {
	if err := d.importTitles(e, result); err != nil {
		return err
	}
	for _, edit := range e.Edits {
		if err := d.forTitle(edit.ID, func() error { return d.edit(edit, result) }); err != nil {
			return err
		}
	}
	result.Relocated, err = d.relocateAll(e.Relocate)
	if err != nil {
		return err
	}
	if err := d.deleteTitles(e.Delete, result); err != nil {
		return err
	}
	if err := d.deleteOrphanTracks(e.Orphans); err != nil {
		return err
	}
	return d.merge(e.Merge, result)
}

// writeTitle stores a revision. If it is the current one, the caller ranks it.
func (d *catalogTxn) writeTitle(id media.TitleID, t *storedTitle) {
	delete(d.uses, id.Base())
	d.set(idKey(spaceTitle, id), appendTitle(make([]byte, 0, 24+len(t.name)+len(t.shape)), t))
	d.change.Titles = append(d.change.Titles, id)
}

// writeListing changes what is read of every revision.
func (d *catalogTxn) writeListing(id media.TitleID, l listing) {
	d.set(idKey(spaceListing, id.Base()), must(encoding.Marshal(l)))
	d.endDispute(id, l.Decided)
	for revision := 1; revision <= l.Revision; revision++ {
		d.change.Titles = append(d.change.Titles, id.At(revision))
	}
}

// rank and unrank keep the order of popularity and the totals, which have only current revisions.
func (d *catalogTxn) rank(id media.TitleID, popularity float64) {
	d.key = appendRankKey(d.key[:0], popularity, id)
	d.batch.set(d.key, nil)
	d.popularity += popularity
	d.titles++
}

func (d *catalogTxn) unrank(id media.TitleID, popularity float64) {
	d.key = appendRankKey(d.key[:0], popularity, id)
	d.batch.remove(d.key)
	d.popularity = max(0, d.popularity-popularity)
	d.titles--
}
