package ledger

import (
	"github.com/wick-cluster/wick/internal/media"
)

// A source with no digest may get a successor: a file that gives all of the revision's saved segments too.
// Two rules keep a revision to one cut, whichever way a claim and a successor cross in the log. A claim
// that comes after is refused for its cut. One that came before, and was not compared, spoils the tally.

// Tally says how many of a revision's segments are saved.
type Tally struct {
	_     struct{} `cbor:",toarray"`
	ID    media.TitleID
	Saved uint32
}

// holds reports whether an entry's conditions are met.
func (l *Ledger) holds(e *entry) (bool, error) {
	if e.old != nil {
		if met, err := l.holdsOld(e.old); !met || err != nil {
			return false, err
		}
	}
	for _, tally := range e.IfSaved {
		saved, err := l.coverageOf(tally.ID)
		if saved == nil || saved.count() != tally.Saved {
			return false, err
		}
	}
	return l.state.Load().meets(e.If), nil
}

func (c *coverage) count() (n uint32) {
	for _, r := range c.runs {
		n += r.end - r.first
	}
	return n
}

// superseded reports whether a claim was made from a source that has had a successor since.
func (t *txn) superseded(c *plainClaim) (bool, error) {
	if c.Cut == 0 {
		return false, nil
	}
	title, known, err := t.ledger.readTitle(c.Key.Title)
	return known && !title.Plan.Takes(c.Cut), err
}
