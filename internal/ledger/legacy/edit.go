package legacy

import (
	"cmp"
	"errors"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

var (
	errNoTitle = errors.New("there is no such title")
	errCrossed = errors.New("its available_until is not after its available_from")
)

// values is what an edit can change.
type values struct {
	name       string
	popularity float64
	Availability
}

func (v values) with(e Edit) values {
	assign(&v.name, e.Name)
	assign(&v.popularity, e.Popularity)
	assign(&v.Withdrawn, e.Withdrawn)
	assign(&v.From, e.From)
	assign(&v.Until, e.Until)
	return v
}

func assign[T any](field, value *T) {
	if value != nil {
		*field = *value
	}
}

// split parts an edit that was decided at an index into the values that stand, and those that were decided again later.
func (e Edit) split(last Decisions, at member.LogIndex) (stands, lost Edit) {
	stands, lost = e, Edit{ID: e.ID, Ahead: e.Ahead}
	if last.Name > at {
		stands.Name, lost.Name = nil, e.Name
	}
	if last.Popularity > at {
		stands.Popularity, lost.Popularity = nil, e.Popularity
	}
	if last.Withdrawn > at {
		stands.Withdrawn, lost.Withdrawn = nil, e.Withdrawn
	}
	if last.From > at {
		stands.From, lost.From = nil, e.From
	}
	if last.Until > at {
		stands.Until, lost.Until = nil, e.Until
	}
	return stands, lost
}

func (e Edit) gives() [5]bool {
	return [...]bool{e.Name != nil, e.Popularity != nil, e.Withdrawn != nil, e.From != nil, e.Until != nil}
}

// indexes has the order of Edit.gives.
func (d *Decisions) indexes() [5]*member.LogIndex {
	return [...]*member.LogIndex{&d.Name, &d.Popularity, &d.Withdrawn, &d.From, &d.Until}
}

func (d *catalogTxn) edit(e Edit) error {
	before, err := d.read.listing(e.ID)
	if err != nil {
		return err
	}
	id := e.ID.At(before.Revision)
	stored, known, err := d.read.title(id)
	if err != nil {
		return err
	}
	if !known && !e.Ahead {
		return refuse(e.ID, errNoTitle)
	}
	listing := before
	if e.Media != "" && before.Decided.Media <= d.decided {
		if e.Media != id {
			return refuse(e.ID, errMeanwhile)
		}
		listing.Decided.Media = d.decided
	}
	old := values{stored.name, stored.popularity, before.Availability}
	if d.since != 0 {
		stands, lost := e.split(before.Decided, d.since)
		if old.with(stands) != old.with(e) {
			d.LostEdits = append(d.LostEdits, lost)
		}
		e = stands
	}
	e = d.decide(&listing, e)

	own := before.Availability
	if !known {
		own = before.Ahead()
	}
	listing.Quotes = Quotes{
		before.Quotes.Withdrawn.after(e.Withdrawn, e.Quotes.Withdrawn, own.Withdrawn, before.Decided.Withdrawn),
		before.Quotes.From.after(e.From, e.Quotes.From, own.From, before.Decided.From),
		before.Quotes.Until.after(e.Until, e.Quotes.Until, own.Until, before.Decided.Until),
	}

	edited := old.with(e)
	if err := checkPopularity(edited.popularity); err != nil {
		return refuse(e.ID, err)
	}
	datesChanged := edited.From != old.From || edited.Until != old.Until
	datesCross := edited.From != 0 && edited.Until != 0 && edited.Until <= edited.From
	if d.version >= member.Version4 && datesChanged && datesCross {
		return refuse(e.ID, errCrossed)
	}
	listing.Availability = edited.Availability
	if listing != before {
		d.writeListing(id, listing)
	}
	if listing.Availability != before.Availability {
		d.Availabilities++
	}
	if known {
		d.describe(id, stored, edited.name, edited.popularity, true)
	}
	return nil
}

// decide notes an edit's decisions in the listing, and gives the edit less the values that were decided later.
func (d *catalogTxn) decide(l *Listing, e Edit) Edit {
	last := l.Decided
	if e.Media != "" { // an import goes by where each value was asked for
		for i, at := range last.indexes() {
			*at = cmp.Or(*l.Asked.indexes()[i], *at)
		}
	}
	e, _ = e.split(last, d.decided)
	for i, given := range e.gives() {
		decided, asked := l.Decided.indexes()[i], l.Asked.indexes()[i]
		switch {
		case !given:
		case d.since != 0 && !d.prerelease:
			*decided, *asked = d.decided, d.since+1
		case *decided > d.decided: // the import replaces the value of an edit that was held up
			*decided, *asked = d.index, d.decided
		default:
			*decided, *asked = d.decided, 0
		}
	}
	return e
}

// Ahead is the availability of a title that has no current revision: what was decided after its deletion.
func (l Listing) Ahead() (a Availability) {
	if l.Decided.Withdrawn > l.Decided.Media {
		a.Withdrawn = l.Availability.Withdrawn
	}
	if l.Decided.From > l.Decided.Media {
		a.From = l.Availability.From
	}
	if l.Decided.Until > l.Decided.Media {
		a.Until = l.Availability.Until
	}
	return a
}

// after gives the quote once an edit is made of a value that was own, and was decided at an index.
func (q Quote[T]) after(edited *T, next Quote[T], own T, at member.LogIndex) Quote[T] {
	if edited == nil {
		return q
	}
	if next.Place == (Place{}) {
		return Quote[T]{}
	}
	next.Own, next.Decided = own, at
	var unset T
	holds := q.Place != Place{} && own != unset
	follows := q.Place.TermID == next.Place.TermID && q.Place.Index <= next.Place.Index
	if holds && follows {
		next.Own, next.Decided = q.Own, q.Decided
	}
	return next
}
