package ledger

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

// listing is what a catalogue id's revisions share. Most titles have the first one, which is not stored.
type listing struct {
	Revision     int                `cbor:"1,keyasint"` // the newest; if that is deleted, the whole title is
	Availability media.Availability `cbor:"2,keyasint"`
	// The rest is kept from version 3.
	Decided   Decisions `cbor:"3,keyasint,omitzero"`
	HadSource bool      `cbor:"4,keyasint,omitempty"` // the title is deleted, and was no stand-in
	// Asked has, from version 4, the places of the values that were asked for before they were decided.
	Asked Decisions `cbor:"5,keyasint,omitzero"`
	// Quotes is kept from version 4.
	Quotes Quotes `cbor:"6,keyasint,omitzero"`
}

var firstListing = listing{Revision: 1}

// reader is the store, or a draft over it.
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
type refusal struct{ error }

func refuse(id media.TitleID, why error) error {
	return refusal{fmt.Errorf("title %.80q: %w", id, why)}
}

// draft is an entry's change of the catalogue, which is made whole or not at all. Its rules read
// what they wrote earlier.
type draft struct {
	*txn
	written  map[string][]byte           // nil for a key that was removed
	coverage map[media.TitleID]*coverage // nil for a title that was deleted
	stored   reader
	decided  member.LogIndex
	since    member.LogIndex
}

func (d *draft) get(key []byte) ([]byte, bool, error) {
	if value, ok := d.written[string(key)]; ok {
		return value, value != nil, nil
	}
	return d.stored.get(key)
}

// set takes over the value.
func (d *draft) set(key, value []byte) {
	d.written[string(key)] = value
	d.batch.set(key, value)
}

func (d *draft) remove(key []byte) {
	d.written[string(key)] = nil
	d.batch.remove(key)
}

// changeCatalog must be the first to write to the batch, which a refusal throws away.
func (t *txn) changeCatalog(e *entry, result *Result) error {
	if !e.changesCatalog() {
		return nil
	}
	stored, err := newSweep(t.ledger.db)
	if err != nil {
		return err
	}
	trial := *t
	d := &draft{
		txn: &trial, written: make(map[string][]byte, len(e.Titles)), coverage: make(map[media.TitleID]*coverage, len(e.Titles)),
		stored: stored, decided: cmp.Or(e.Decided, t.applied), since: e.Since,
	}
	err = d.run(e, result)
	if err := stored.close(); err != nil {
		return err
	}
	if refused, ok := errors.AsType[refusal](err); ok && !errors.Is(refused.error, ErrNewerFormat) {
		*result, t.batch = Result{Refused: refused.Error()}, t.ledger.newBatch(0)
		return nil
	} else if ok {
		return refused.error
	} else if err != nil {
		return err
	}
	*t = trial
	for id, c := range d.coverage {
		t.ledger.coverage.set(id, c)
	}
	t.catalogVersion++
	t.change.Catalog = true
	return nil
}

func (d *draft) run(e *entry, result *Result) (err error) {
	if err := d.importTitles(e, result); err != nil {
		return err
	}
	for i := range e.Edits {
		if err := d.edit(&e.Edits[i], result); err != nil {
			return err
		}
	}
	if result.Relocated, err = judge(e.Relocate, func(r *Relocation) (Verdict, error) { return d.relocate(r, e.Decided) }); err != nil {
		return err
	}
	return d.deleteTitles(e.Delete)
}

// writeTitle stores a revision. If it is the current one, the caller ranks it.
func (d *draft) writeTitle(id media.TitleID, t *storedTitle) {
	d.set(idKey(spaceTitle, id), appendTitle(make([]byte, 0, 24+len(t.name)+len(t.shape)), t))
	d.change.Titles = append(d.change.Titles, id)
}

// writeListing changes what is read of every revision.
func (d *draft) writeListing(id media.TitleID, l listing) {
	d.set(idKey(spaceListing, id.Base()), must(encoding.Marshal(l)))
	for revision := 1; revision <= l.Revision; revision++ {
		d.change.Titles = append(d.change.Titles, id.At(revision))
	}
}

// rank and unrank keep the order of popularity and the totals, which have only current revisions.
func (d *draft) rank(id media.TitleID, popularity float64) {
	d.key = appendRankKey(d.key[:0], popularity, id)
	d.batch.set(d.key, nil)
	d.popularity += popularity
	d.titles++
}

func (d *draft) unrank(id media.TitleID, popularity float64) {
	d.key = appendRankKey(d.key[:0], popularity, id)
	d.batch.remove(d.key)
	d.popularity = max(0, d.popularity-popularity)
	d.titles--
}
