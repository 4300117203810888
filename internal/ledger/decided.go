package ledger

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

// An import is decided when it begins, and may reach the log hours later. So from version 3 each title
// keeps the place in the log at which each of its values was last decided, and a command that was
// decided before that leaves the value alone. The outcome is that of the decisions in their own order.

// Decisions says at which index of the log each of a title's values was last decided, or zero.
type Decisions struct {
	Media      member.LogIndex `cbor:"1,keyasint,omitempty"` // which source it has and where, or that it is deleted
	Name       member.LogIndex `cbor:"2,keyasint,omitempty"`
	Popularity member.LogIndex `cbor:"3,keyasint,omitempty"`
	Withdrawn  member.LogIndex `cbor:"4,keyasint,omitempty"`
	From       member.LogIndex `cbor:"5,keyasint,omitempty"`
	Until      member.LogIndex `cbor:"6,keyasint,omitempty"`
}

// Decide takes out of an edit, which was decided at an index, the values that were decided later, and notes the rest.
func (d *Decisions) Decide(e *Edit, at member.LogIndex) {
	decide(&e.Name, &d.Name, at)
	decide(&e.Popularity, &d.Popularity, at)
	decide(&e.Withdrawn, &d.Withdrawn, at)
	decide(&e.From, &d.From, at)
	decide(&e.Until, &d.Until, at)
}

func decide[T any](value **T, last *member.LogIndex, at member.LogIndex) {
	if *last > at {
		*value = nil
	} else if *value != nil {
		*last = at
	}
}

// Has reports whether any was made at an index.
func (d *Decisions) Has(at member.LogIndex) bool {
	return slices.Contains([]member.LogIndex{d.Media, d.Name, d.Popularity, d.Withdrawn, d.From, d.Until}, at)
}

// values has the order of Edit.gives.
func (d *Decisions) values() [5]*member.LogIndex {
	return [...]*member.LogIndex{&d.Name, &d.Popularity, &d.Withdrawn, &d.From, &d.Until}
}

// asked places each decision where it was asked for. An import goes by this, or it would yield to an edit
// from before its beginning that a cut held up. Backups and notes go by where a decision took effect.
func (l listing) asked() Decisions {
	order := l.Decided
	for i, at := range order.values() {
		*at = cmp.Or(*l.Asked.values()[i], *at)
	}
	return order
}

// decide is Decisions.Decide for a listing.
func (d *draft) decide(l *listing, e *Edit) {
	order := l.Decided
	if e.Media != "" {
		order = l.asked()
	}
	order.Decide(e, d.decided)
	for i, given := range e.gives() {
		switch at, asked := l.Decided.values()[i], l.Asked.values()[i]; {
		case !given:
		case d.since != 0:
			*at, *asked = d.decided, d.since+1
		case *at > d.decided: // the import replaces the value of an edit that was held up
			*at, *asked = d.applied, d.decided
		default:
			*at, *asked = d.decided, 0
		}
	}
}

// ahead is the availability of a title that has no current revision. What was decided before its
// deletion has gone with it, and the rest waits for the next import.
func (l listing) ahead() (a media.Availability) {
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

// ErrOvertaken refuses media for a title whose media was decided later.
var ErrOvertaken = errors.New("it was deleted or imported again after this import began, and that later decision stands")

// Unmet is the Result.Refused of a command whose conditions do not hold.
const Unmet = "a setting that the command rests on has changed"

func (s *state) meets(conditions []Setting) bool {
	return !slices.ContainsFunc(conditions, func(c Setting) bool { return !bytes.Equal(s.settings[c.Name], c.Value) })
}

// overtaken reports whether a decision since the entry was worked out bears on its deletions. An entry can lie in a
// socket for as long as a link is down, while its sender's client decides otherwise elsewhere.
func (l *Ledger) overtaken(e *entry) (bool, error) {
	if e.Since == 0 {
		return false, nil
	}
	for _, deletion := range e.Delete {
		if listed, err := listingOf(l.db, deletion.ID); deletion.Whole && listed.Decided.Media > e.Since || err != nil {
			return true, err
		}
	}
	return false, nil
}

// Standing is all that an import needs to know of one id of the catalogue.
type Standing struct {
	Current *media.Title // nil if the id was never used, or is deleted
	// Next is the id under which new media would be imported. It is the catalogue's own only if that was never used.
	Next      media.TitleID
	HadSource bool // it is deleted, and was no stand-in
	Decided   Decisions
	Asked     Decisions // the same, each placed where it was asked for
	Quotes    Quotes
	// Availability is the title's, or what it will have once it is imported.
	Availability media.Availability

	spent []Spent
}

// Standings looks ids up, past the cache of titles. That is quickest if they are in order. A change that
// is applied meanwhile may show in part, but a title that is not deleted never looks so.
func (l *Ledger) Standings(ids []media.TitleID) (_ []Standing, err error) {
	db, err := newSweep(l.db)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, db.close()) }()
	standings := make([]Standing, len(ids))
	for i, id := range ids {
		if standings[i], err = standingOf(db, id); err != nil {
			return nil, err
		}
	}
	return standings, nil
}

func standingOf(db reader, id media.TitleID) (s Standing, err error) {
	listed, err := listingOf(db, id)
	if err != nil {
		return s, err
	}
	s = Standing{Next: id.At(listed.Revision + 1), HadSource: listed.HadSource, Decided: listed.Decided, Asked: listed.asked(), Quotes: listed.Quotes, Availability: listed.Availability}
	if s.spent, err = spentOf(db, id); err != nil {
		return s, err
	}
	stored, used, err := storedTitleOf(db, id.At(listed.Revision))
	if used {
		s.Current, err = stored.title(id.At(listed.Revision), listed)
	} else if err == nil && listed.Revision == 1 {
		if used, err = isDeleted(db, id.Base()); !used {
			s.Next = id.Base()
		}
	}
	return s, err
}
