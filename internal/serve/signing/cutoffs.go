package signing

import (
	"cmp"

	"github.com/google/btree"

	"github.com/wick-cluster/wick/internal/ledger"
)

// Cutoffs has each revoked subject's latest cutoff. It never changes, and the zero value is empty.
type Cutoffs struct {
	bySubject *btree.BTreeG[revocation] // for a viewer's URL
	byCutoff  *btree.BTreeG[revocation] // for an edge, which gets the latest
}

// With adds the revocations among some settings, at a cost that hardly depends on how many there were before.
// Others may read c meanwhile, but not call With on it.
func (c Cutoffs) With(settings []ledger.Setting) Cutoffs {
	next := c
	for _, s := range settings {
		r, ok := readRevocation(s)
		if !ok || r.cutoff <= next.of(r.subject) {
			continue
		}
		if next == c {
			next = c.clone()
		}
		if earlier, had := next.bySubject.ReplaceOrInsert(r); had {
			next.byCutoff.Delete(earlier)
		}
		next.byCutoff.ReplaceOrInsert(r)
	}
	return next
}

func (c Cutoffs) clone() Cutoffs {
	if !c.isEmpty() {
		return Cutoffs{c.bySubject.Clone(), c.byCutoff.Clone()}
	}
	const degree = 16
	return Cutoffs{
		btree.NewG(degree, func(a, b revocation) bool { return a.subject < b.subject }),
		btree.NewG(degree, func(a, b revocation) bool {
			return cmp.Or(cmp.Compare(a.cutoff, b.cutoff), cmp.Compare(a.subject, b.subject)) < 0
		}),
	}
}

func (c Cutoffs) isEmpty() bool { return c.bySubject == nil }

func (c Cutoffs) of(subject SubjectID) int64 {
	if c.isEmpty() {
		return 0
	}
	r, _ := c.bySubject.Get(revocation{subject: subject})
	return r.cutoff
}

func (c Cutoffs) ends(t Terms) bool { return t.Subject != "" && t.Signed < c.of(t.Subject.ID()) }

// latest gives at most so many, and the latest cutoff that it left out. All that it gives are later than that one.
func (c Cutoffs) latest(most int) (_ map[SubjectID]int64, leftOut int64) {
	var list []revocation
	if !c.isEmpty() {
		c.byCutoff.Descend(func(r revocation) bool {
			if len(list) == most {
				leftOut = r.cutoff
				return false
			}
			list = append(list, r)
			return true
		})
	}
	latest := make(map[SubjectID]int64, len(list))
	for _, r := range list {
		if r.cutoff > leftOut {
			latest[r.subject] = r.cutoff
		}
	}
	return latest, leftOut
}
