package ledger

import (
	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

// What a ledger takes from a disk's note is no decision of its own: it quotes one from another log. A restore
// must order a backup against that decision. Taken for a new one, it would outlast the release that followed it.
// Left out because the ledger had the same value, it would give way to the release that came before it.

// Place is an index in the log that has a stretch of this name.
type Place struct {
	Stretch string          `cbor:"1,keyasint"`
	Index   member.LogIndex `cbor:"2,keyasint"`
}

// Quote says that another log decided a value. The zero one says nothing.
type Quote[T comparable] struct {
	Place Place `cbor:"1,keyasint"`
	Value T     `cbor:"2,keyasint"`
	// Own is the value that the ledger had before, and Decided is when. It fills them in itself.
	Own     T               `cbor:"3,keyasint,omitzero"`
	Decided member.LogIndex `cbor:"4,keyasint,omitempty"`
}

// Quotes has those of a title's restrictions. Each lasts until its value is decided again.
type Quotes struct {
	Withdrawn Quote[bool]       `cbor:"1,keyasint,omitzero"`
	From      Quote[media.Date] `cbor:"2,keyasint,omitzero"`
	Until     Quote[media.Date] `cbor:"3,keyasint,omitzero"`
}

// after gives the quotes once an edit is made of a title that had these values and decisions.
func (q Quotes) after(e *Edit, own media.Availability, at Decisions) Quotes {
	return Quotes{
		q.Withdrawn.after(e.Withdrawn, e.Quotes.Withdrawn, own.Withdrawn, at.Withdrawn),
		q.From.after(e.From, e.Quotes.From, own.From, at.From),
		q.Until.after(e.Until, e.Quotes.Until, own.Until, at.Until),
	}
}

func (q Quote[T]) after(edited *T, next Quote[T], own T, at member.LogIndex) Quote[T] {
	if edited == nil {
		return q
	} else if next.Place == (Place{}) {
		return Quote[T]{}
	}
	// An earlier quote counts as the ledger's own, unless this one is seen to follow it.
	if next.Own, next.Decided = own, at; q.holds(own) && q.Place.Stretch == next.Place.Stretch && q.Place.Index <= next.Place.Index {
		next.Own, next.Decided = q.Own, q.Decided
	}
	return next
}

// holds is false also if the title's deletion has ended the restriction.
func (q Quote[T]) holds(value T) bool { return q.Place != Place{} && value != *new(T) }

// Quote adds to an edit the decisions of the note that the ledger has not been through. Noted is what counts of the
// note's values, and next is what the title will have. It reports whether it added any.
func (n Lateness) Quote(e *Edit, noted, next media.Availability) bool {
	at := n.note.Decided[e.ID]
	e.Quotes = Quotes{
		quote(n, &e.Withdrawn, noted.Withdrawn, next.Withdrawn, at.Withdrawn),
		quote(n, &e.From, noted.From, next.From, at.From),
		quote(n, &e.Until, noted.Until, next.Until, at.Until),
	}
	return e.Quotes != Quotes{}
}

func quote[T comparable](n Lateness, edited **T, noted, next T, at member.LogIndex) (q Quote[T]) {
	if none := *new(T); noted == none || next == none || at <= n.shared {
		return q
	}
	for name, through := range n.note.Trail { // the earliest stretch that reaches the decision
		if through >= at && (q.Place.Stretch == "" || through < n.note.Trail[q.Place.Stretch]) {
			q, *edited = Quote[T]{Place: Place{name, at}, Value: noted}, &next
		}
	}
	return q
}

// Unquoted splits a title's restrictions in two, for a comparison with a backup that has these decisions.
// Own and at are what the ledger has decided itself. Quoted is the rest, less what the backup has been through.
func (k Kinship) Unquoted(s *Standing, now media.Availability, backupAt Decisions) (own media.Availability, at Decisions, quoted media.Availability) {
	if own, at = now, s.Decided; !k.Seen {
		quoted.Withdrawn = s.Quotes.Withdrawn.split(k, &own.Withdrawn, &at.Withdrawn, backupAt.Withdrawn)
		quoted.From = s.Quotes.From.split(k, &own.From, &at.From, backupAt.From)
		quoted.Until = s.Quotes.Until.split(k, &own.Until, &at.Until, backupAt.Until)
	}
	return own, at, quoted
}

func (q Quote[T]) split(k Kinship, value *T, at *member.LogIndex, backupAt member.LogIndex) (stands T) {
	if !q.holds(*value) {
		return stands
	}
	*value, *at = q.Own, q.Decided
	// An import is decided before it reaches the log, so to have passed its index is not enough.
	if k.theirs[q.Place.Stretch] >= q.Place.Index && backupAt > q.Place.Index {
		return stands
	}
	return q.Value
}
