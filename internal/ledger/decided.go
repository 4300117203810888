package ledger

import (
	"bytes"
	"errors"
	"slices"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger/merge"
	"github.com/wick-cluster/wick/internal/media"
)

// A change may reach the log long after its client asked for it: an import probes for hours, and a partition can hold
// any request up. So each title keeps, for each of its values, the index of the entry that last decided it.
// A command says by its Since how far its client had seen, and writes no value that was decided after that.

// Decisions says at which index of the log each of a title's values was last decided, or zero.
type Decisions struct {
	Media      member.LogIndex `cbor:"1,keyasint,omitempty"` // which source it has and where, or that it is deleted
	Name       member.LogIndex `cbor:"2,keyasint,omitempty"`
	Popularity member.LogIndex `cbor:"3,keyasint,omitempty"`
	Withdrawn  member.LogIndex `cbor:"4,keyasint,omitempty"`
	From       member.LogIndex `cbor:"5,keyasint,omitempty"`
	Until      member.LogIndex `cbor:"6,keyasint,omitempty"`
	Protection member.LogIndex `cbor:"7,keyasint,omitempty"`
	Held       member.LogIndex `cbor:"8,keyasint,omitempty"`
}

// Last is the latest of them.
func (d Decisions) Last() member.LogIndex {
	return max(d.Media, d.Name, d.Popularity, d.Withdrawn, d.From, d.Until, d.Protection, d.Held)
}

// deletedAt is what a deletion leaves, so that no late change of the old title reaches the next one under its id.
// Protection outlasts it, so that a title does not come back in clear because its import gave no keys.
func (d Decisions) deletedAt(index member.LogIndex) Decisions {
	return Decisions{
		Media: index, Name: index, Popularity: index, Withdrawn: index, From: index, Until: index,
		Protection: d.Protection, Held: indexIf(d.Held != 0, index),
	}
}

// Yield takes out of an edit the values whose decisions are unseen. It reports whether that loses
// anything, which it does not where the title has the edit's value already.
func (e *Edit) Yield(title *media.Title, last Decisions, unseen func(member.LogIndex) bool) (lost bool) {
	losses := [...]bool{
		yield(&e.Name, title.Name, unseen(last.Name)),
		yield(&e.Popularity, title.Popularity, unseen(last.Popularity)),
		yield(&e.Withdrawn, title.Withdrawn, unseen(last.Withdrawn)),
		yield(&e.From, title.From, unseen(last.From)),
		yield(&e.Until, title.Until, unseen(last.Until)),
		yield(&e.Protection, title.Protection, unseen(last.Protection)),
		yield(&e.Held, title.Held, unseen(last.Held)),
	}
	return slices.Contains(losses[:], true)
}

func yield[T comparable](given **T, present T, unseen bool) (lost bool) {
	if *given == nil || !unseen {
		return false
	}
	lost = **given != present
	*given = nil
	return lost
}

// note records that an edit's values were decided at an index.
func (d *Decisions) note(e *Edit, index member.LogIndex) {
	noteValue(&d.Name, e.Name, index)
	noteValue(&d.Popularity, e.Popularity, index)
	noteValue(&d.Withdrawn, e.Withdrawn, index)
	noteValue(&d.From, e.From, index)
	noteValue(&d.Until, e.Until, index)
	noteValue(&d.Protection, e.Protection, index)
	noteValue(&d.Held, e.Held, index)
}

func noteValue[T any](last *member.LogIndex, given *T, index member.LogIndex) {
	if given != nil {
		*last = index
	}
}

// unseen reports whether an earlier entry decided something after the place that the command names.
func (d *catalogTxn) unseen(decided member.LogIndex) bool {
	return d.since != 0 && decided > d.since && decided != d.applied
}

// lose notes that a title keeps what a later decision gave it.
func (r *Result) lose(id media.TitleID) {
	r.Overtaken = true
	r.Lost = append(r.Lost, id.Base())
}

// ErrOvertaken refuses media for a title whose media was decided later.
var ErrOvertaken = errors.New("it was deleted or imported again after this import began, and that later decision stands")

// Unmet is the Result.Refused of a command whose conditions do not hold.
const Unmet = "a setting that the command rests on has changed"

func (s *state) meets(conditions []Setting) bool {
	return !slices.ContainsFunc(conditions, func(c Setting) bool { return !bytes.Equal(s.settings.get(c.Name), c.Value) })
}

// TitleState is all that an import needs to know of one id of the catalogue.
type TitleState struct {
	Current *media.Title // nil if the id was never used, or is deleted
	// Next is the id under which new media would be imported. It is the catalogue's own only if that was never used.
	Next         media.TitleID
	HadSource    bool // it is deleted, and was no stand-in
	Decided      Decisions
	Warm         bool // an operator has asked for it to be wholly saved
	WarmPrepared bool // or for its prepared ladders to be
	// Deleted says that only an undeletion may give it media. Another cluster's backup leaves a title so with no tombstone.
	Deleted bool
	// Ended says that an operator deleted the whole title in this ledger. Tombstones that were merged never prove that.
	Ended bool
	// Missing says that it has no revision, though nobody deleted it. See merge.Title.Missing.
	Missing bool
	// Availability is the title's, or what it will have once it is imported.
	Availability media.Availability
}

// TitleStates looks ids up, past the cache of titles. That is quickest if they are in order. A change that
// is applied meanwhile may show in part, but a title that is not deleted never looks so.
func (l *Ledger) TitleStates(ids []media.TitleID) (_ []TitleState, err error) {
	db, err := newSweep(l.db)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, db.close()) }()
	titleStates := make([]TitleState, len(ids))
	for i, id := range ids {
		titleStates[i], err = titleStateOf(db, id)
		if err != nil {
			return nil, err
		}
	}
	return titleStates, nil
}

// TitleState is Standings for one title.
func (l *Ledger) TitleState(id media.TitleID) (TitleState, error) {
	return titleStateOf(l.db, id.Base())
}

func titleStateOf(db reader, id media.TitleID) (s TitleState, err error) {
	listed, err := listingOf(db, id)
	if err != nil {
		return s, err
	}
	s = TitleState{Next: id.At(listed.Revision + 1), HadSource: listed.HadSource, Decided: listed.Decided, Availability: listed.Availability}
	s.Warm, s.WarmPrepared = listed.Warm, listed.WarmPrepared
	stored, used, err := storedTitleOf(db, id.At(listed.Revision))
	if !used && err == nil && listed != firstListing {
		s.Availability, err = afterUndeletion(db, id)
	}
	if used {
		s.Current, err = stored.title(id.At(listed.Revision), listed)
	} else if err == nil && listed.Revision == 1 {
		used, err = isDeleted(db, id.Base())
		if !used {
			s.Next = id.Base()
		}
	}
	if s.Current == nil && listed.Decided.Media != 0 && err == nil {
		var merged mergedTitle
		merged, _, err = lookup(db, idKey(spaceMerged, id.Base()), decodeAs[mergedTitle])
		s.Ended = merged.At.Media != listed.Decided.Media
	}
	if s.Current == nil && listed != firstListing && err == nil {
		var title *titleView
		title, err = readTitle(db, nil, id.Base())
		s.Missing, s.Deleted = title.Missing(), title.Access.Has(merge.Deleted)
	}
	for deleted := true; deleted && err == nil; { // a merge may have brought the tombstone of a later revision
		deleted, err = isDeleted(db, s.Next)
		if deleted {
			s.Next = id.At(s.Next.Revision() + 1)
		}
	}
	if s.Current == nil && s.Next != id.Base() && !s.Missing { // early releases left only tombstones
		s.Deleted = true
	}
	return s, err
}
