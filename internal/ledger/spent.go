package ledger

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/wick-cluster/wick/internal/media"
)

// A revision's URLs may be cached for a year, so its id must never get other media, even when the
// ledger that knew of it is lost. The nodes' disks remember which plan each id had, and tell the
// next ledger. An import then gives such an id only to that plan.

// Spent says that a lost ledger gave a revision's id to a plan.
type Spent struct {
	_    struct{} `cbor:",toarray"`
	ID   media.TitleID
	Plan string // its PlanDigest, or anything else if that is not known
}

// PlanDigest leaves out where the source lies, and what is learnt of it after the import.
func PlanDigest(p media.Plan) string {
	if p.Source != nil {
		p.Source = &media.Source{Fingerprint: p.Source.Fingerprint, Recipe: p.Source.Recipe}
	}
	return fmt.Sprintf("%.12x", [32]byte(media.Sum(must(cbor.Marshal(p)))))
}

func parseSpent(value []byte) (spent []Spent, err error) {
	err = decode(value, &spent)
	return spent, err
}

func spentOf(db reader, id media.TitleID) ([]Spent, error) {
	spent, _, err := lookup(db, idKey(spaceSpent, id.Base()), parseSpent)
	return spent, err
}

func (t *txn) spend(news []Spent) error {
	lists := map[media.TitleID][]Spent{} // the store does not show what this entry writes
	for _, s := range news {
		if checkID(s.ID) != nil {
			continue
		}
		list, read := lists[s.ID.Base()]
		if !read {
			var err error
			if list, err = spentOf(t.ledger.db, s.ID); err != nil {
				return err
			}
		}
		if !slices.Contains(list, s) {
			list = append(list, s)
			lists[s.ID.Base()] = list
			t.batch.set(idKey(spaceSpent, s.ID.Base()), must(encoding.Marshal(list)))
		}
	}
	return nil
}

// LackedSpent keeps those of which the ledger knows nothing that would keep their ids from other media.
func (l *Ledger) LackedSpent(all []Spent) (lacked []Spent, err error) {
	for _, s := range all {
		_, present, titleErr := storedTitleOf(l.db, s.ID)
		spent, err := spentOf(l.db, s.ID)
		if err := errors.Join(titleErr, err); err != nil {
			return nil, err
		}
		if !present && !l.Deleted(s.ID) && !slices.Contains(spent, s) && checkID(s.ID) == nil {
			lacked = append(lacked, s)
		}
	}
	return lacked, nil
}

// AllSpent lists what the ledger has been told of lost ones.
func (l *Ledger) AllSpent() (all []Spent, err error) {
	err = each(l.db, []byte{spaceSpent}, []byte{spaceSpent + 1}, func(_, value []byte) (bool, error) {
		spent, err := parseSpent(value)
		all = append(all, spent...)
		return true, err
	})
	return all, err
}

// Outlived reports whether a lost ledger knew the title, so that it may have copies.
func (s *Standing) Outlived() bool { return len(s.spent) > 0 }

// IDFor is Next, unless lost ledgers gave that out. It is then the id that the plan had there, or one after them all.
func (s *Standing) IDFor(plan *media.Plan) media.TitleID {
	if len(s.spent) == 0 || s.Next.Revision() == 0 {
		return s.Next
	}
	digest, own, free := PlanDigest(*plan), 0, s.Next.Revision()
	for _, spent := range s.spent {
		if free = max(free, spent.ID.Revision()+1); spent.Plan == digest {
			own = max(own, spent.ID.Revision())
		}
	}
	if own >= s.Next.Revision() {
		return s.Next.At(own)
	}
	return s.Next.At(free)
}
