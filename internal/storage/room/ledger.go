package room

import (
	"cmp"
	"slices"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// workingRoom is what one node needs to go on committing: the log's next file, and a table of the ledger.
const workingRoom = 4 << 20

// Space is the file system that holds a node's log and ledger. Its Total is zero if it is unknown.
type Space struct {
	_                   struct{} `cbor:",toarray"`
	Volume, Free, Total uint64
}

// growth is how much each of so many ledgers on the file system may add. The rest is for the changes that free room.
func (s Space) growth(sharers int) uint64 {
	n, reserve := uint64(max(1, sharers)), Disk{Total: s.Total}.reserve()
	kept := min(max(reserve/2, n*workingRoom), reserve*3/4) // so that small changes fit on a disk that only copies have filled
	return above(s.Free, kept) / n
}

// Growth is how many bytes every ledger may add, so that a majority of the members can still commit afterwards.
// The zero value restricts nothing.
type Growth struct {
	Bytes uint64    `cbor:"1,keyasint,omitempty"`
	Node  member.ID `cbor:"2,keyasint,omitempty"` // the fullest of that majority
}

// AssessGrowth takes the nodes that are up, and the number of members.
func AssessGrowth(nodes []Node, members int) Growth {
	sharers, leastFree := map[uint64]int{}, map[uint64]uint64{}
	for _, n := range nodes {
		if volume := n.Ledger.Volume; volume != 0 && n.Ledger.Total > 0 {
			if sharers[volume] == 0 || n.Ledger.Free < leastFree[volume] {
				leastFree[volume] = n.Ledger.Free
			}
			sharers[volume]++
		}
	}
	needed := min(members/2+1, len(nodes))
	var known []Growth
	for _, n := range nodes {
		if free, shared := leastFree[n.Ledger.Volume]; shared { // its nodes measure it at different times
			n.Ledger.Free = free
		}
		if n.Ledger.Total == 0 {
			needed--
		} else {
			known = append(known, Growth{n.Ledger.growth(sharers[n.Ledger.Volume]), n.ID})
		}
	}
	if needed <= 0 {
		return Growth{}
	}
	slices.SortStableFunc(known, func(a, b Growth) int { return cmp.Compare(b.Bytes, a.Bytes) })
	return known[needed-1]
}
