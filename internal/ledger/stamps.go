package ledger

import (
	"encoding/binary"
	"slices"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger/merge"
)

// A ledger stores a bare index with each of its own decisions. Its list of terms says which stretch
// an index belongs to, and so turns it into a stamp that other ledgers can compare.

// terms has the last stamp of each term in which the ledger decided anything, oldest first.
type terms []merge.Stamp

func termsOf(db store) (list terms, err error) {
	err = each(db, []byte{spaceTrail}, []byte{spaceTrail + 1}, func(_, value []byte) (bool, error) {
		f := fields{rest: value}
		last := member.LogIndex(f.number())
		list = append(list, merge.Stamp{Stretch: stretchOf(f.rest), Index: last})
		return true, f.err
	})
	return list, err
}

// stretchOf names a term after its first nonce.
func stretchOf(nonce []byte) merge.Stretch {
	var name [8]byte
	copy(name[:], nonce)
	return merge.Stretch(binary.BigEndian.Uint64(name[:]))
}

func (list terms) head() merge.Stamp {
	if len(list) == 0 {
		return merge.Stamp{}
	}
	return list[len(list)-1]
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
	term := slices.IndexFunc(list, func(last merge.Stamp) bool { return last.Stretch == s.Stretch })
	if term < 0 {
		return 0, err
	}
	return min(s.Index, list[term].Index), err
}
