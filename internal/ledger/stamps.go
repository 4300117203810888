package ledger

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger/merge"
)

// A ledger stores a bare index with each of its own decisions. Its list of terms says which term ID
// an index belongs to, and so turns it into a stamp that other ledgers can compare.

// terms has the last stamp of each term in which the ledger decided anything, oldest first.
type terms []merge.Stamp

func termsOf(db store) (list terms, err error) {
	err = each(db, []byte{spaceTrail}, []byte{spaceTrail + 1}, func(_, value []byte) (bool, error) {
		f := fields{rest: value}
		last := member.LogIndex(f.number())
		list = append(list, merge.Stamp{TermID: termIDOf(f.rest), Index: last})
		return true, f.err
	})
	return list, err
}

// termIDOf names a term after its first nonce.
func termIDOf(nonce []byte) merge.TermID {
	var name [8]byte
	copy(name[:], nonce)
	return merge.TermID(binary.BigEndian.Uint64(name[:]))
}

func (list terms) head() merge.Stamp {
	if len(list) == 0 {
		return merge.Stamp{}
	}
	return list[len(list)-1]
}

// stamp places an index of the ledger's own log.
func (list terms) stamp(index member.LogIndex) merge.Stamp {
	if index == 0 || len(list) == 0 {
		return merge.Stamp{}
	}
	term := sort.Search(len(list)-1, func(i int) bool { return list[i].Index >= index })
	return merge.Stamp{TermID: list[term].TermID, Index: index}
}

// Head is the stamp of the last decision that the ledger has applied.
func (l *Ledger) Head() (merge.Stamp, error) {
	list, err := termsOf(l.db)
	return list.head(), err
}

// Reached gives the index up to which this log is the one that a stamp was made in. It is zero for
// a stamp of another log.
func (l *Ledger) Reached(s merge.Stamp) (member.LogIndex, error) {
	list, err := termsOf(l.db)
	return list.reached(s), err
}

func (list terms) reached(s merge.Stamp) member.LogIndex {
	term := slices.IndexFunc(list, func(last merge.Stamp) bool { return last.TermID == s.TermID })
	if term < 0 {
		return 0
	}
	return min(s.Index, list[term].Index)
}

// linkKey stores a link. One that starts in the ledger's own log has a bare index, and no term ID.
func linkKey(link merge.Link) []byte {
	return appendNumbers([]byte{spaceLink}, uint64(link.From.TermID), uint64(link.From.Index), uint64(link.After.TermID), uint64(link.After.Index))
}

// trailOf links the ledger's own terms, and adds the links that merges have brought.
func (l *Ledger) trailOf(list terms) (trail merge.Trail, err error) {
	trail = append(list.links(), oldLinks(l, list)...)
	err = each(l.db, []byte{spaceLink}, []byte{spaceLink + 1}, func(key, _ []byte) (bool, error) {
		f := fields{rest: key[1:]}
		link := merge.Link{From: f.stamp(), After: f.stamp()}
		if link.From.TermID == 0 {
			link.From = list.stamp(link.From.Index)
		}
		trail = append(trail, link)
		return true, f.err
	})
	return trail, err
}

// links says that each term came after the one before.
func (list terms) links() (trail merge.Trail) {
	for i := 1; i < len(list); i++ {
		trail = append(trail, merge.Link{From: merge.Stamp{TermID: list[i].TermID}, After: list[i-1]})
	}
	return trail
}

func (f *fields) stamp() merge.Stamp {
	return merge.Stamp{TermID: merge.TermID(f.number()), Index: member.LogIndex(f.number())}
}

// Follows reports whether the ledger has been through some points, in its own log or by a merge.
// A failed read counts as no.
func (l *Ledger) Follows(stamps ...merge.Stamp) bool {
	list, err := termsOf(l.db)
	if err != nil {
		return false
	}
	trail, err := l.trailOf(list)
	return err == nil && merge.NewOrder(trail).Past(list.head()).CoversAll(stamps)
}
