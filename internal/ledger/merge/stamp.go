package merge

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// Which of two decisions came later? Log indexes can't say: nodes that return from snapshots write
// other entries under the same ones. Clocks could, but one wrong clock would then lift a takedown.
//
// So a decision is stamped with its index and with the random name of the term that made it. A trail
// links each term to the one before, and to every backup or disk that was merged during it. One
// decision follows another only if the links lead from the first to the second. Every link is true
// in real time, so a missing link can leave two decisions unordered, but can never swap them.

// TermID names one term of one log. A term has one leader, so ledgers that share a term ID agree
// on it for as far as both have followed it.
type TermID uint64

// Stamp is a point in a log. The zero Stamp comes before all others.
type Stamp struct {
	_      struct{} `cbor:",toarray"`
	TermID TermID
	Index  member.LogIndex
}

// IsZero reports whether the stamp is of no decision.
func (s Stamp) IsZero() bool { return s == Stamp{} }

func (s Stamp) String() string { return fmt.Sprintf("%016x-%d", uint64(s.TermID), s.Index) }

// ParseStamp reads what String wrote.
func ParseStamp(text string) (Stamp, error) {
	name, number, _ := strings.Cut(text, "-")
	termID, termIDErr := strconv.ParseUint(name, 16, 64)
	index, indexErr := strconv.ParseUint(number, 10, 64)
	if termIDErr != nil || indexErr != nil {
		return Stamp{}, fmt.Errorf("%.60q is not a place in the log", text)
	}
	return Stamp{TermID: TermID(termID), Index: member.LogIndex(index)}, nil
}

// compareStamps keeps lists in a fixed order. It says nothing about time.
func compareStamps(a, b Stamp) int {
	return cmp.Or(cmp.Compare(a.TermID, b.TermID), cmp.Compare(a.Index, b.Index))
}

// Link says that the decisions of a term ID, from one of them onwards, came after another point.
type Link struct {
	_     struct{} `cbor:",toarray"`
	From  Stamp
	After Stamp
}

func compareLinks(a, b Link) int {
	return cmp.Or(compareStamps(a.From, b.From), compareStamps(a.After, b.After))
}

// Trail is a set of links.
type Trail []Link

// Union gives the links of both trails, sorted.
func (t Trail) Union(other Trail) Trail {
	all := slices.Concat(t, other)
	slices.SortFunc(all, compareLinks)
	return slices.Compact(all)
}

// Without gives the links that another trail lacks.
func (t Trail) Without(other Trail) Trail {
	known := make(map[Link]bool, len(other))
	for _, link := range other {
		known[link] = true
	}
	return slices.DeleteFunc(slices.Clone(t), func(link Link) bool { return known[link] })
}

// Clock is the past of some point: how far it had followed each term ID.
type Clock map[TermID]member.LogIndex

// Covers reports whether a stamp is that point, or came before it.
func (c Clock) Covers(s Stamp) bool { return s.Index <= c[s.TermID] }

// CoversAll is Covers for several stamps.
func (c Clock) CoversAll(stamps []Stamp) bool {
	return !slices.ContainsFunc(stamps, func(s Stamp) bool { return !c.Covers(s) })
}

// Order compares stamps by a trail. It is not safe for concurrent use.
type Order struct {
	links  map[TermID][]Link
	clocks map[Stamp]Clock // by the last link at or before a stamp, since all up to the next have one past
}

// cachedClocks bounds an Order's memory, since a clock has an entry for each earlier term.
const cachedClocks = 512

// NewOrder prepares a trail for comparisons.
func NewOrder(trail Trail) *Order {
	o := &Order{links: map[TermID][]Link{}, clocks: map[Stamp]Clock{}}
	for _, link := range trail {
		o.links[link.From.TermID] = append(o.links[link.From.TermID], link)
	}
	return o
}

// Past gives all that some stamps follow, and the stamps themselves.
func (o *Order) Past(stamps ...Stamp) Clock {
	past := Clock{}
	for pending := slices.Clone(stamps); len(pending) > 0; {
		next := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		if past.Covers(next) {
			continue
		}
		past[next.TermID] = next.Index
		for _, link := range o.links[next.TermID] {
			if link.From.Index <= next.Index {
				pending = append(pending, link.After)
			}
		}
	}
	return past
}

// Follows reports whether one decision is known to have been made after another.
func (o *Order) Follows(later, earlier Stamp) bool {
	if later.TermID == earlier.TermID {
		return later.Index > earlier.Index
	}
	if earlier.IsZero() {
		return true
	}
	key := Stamp{TermID: later.TermID, Index: 1}
	for _, link := range o.links[later.TermID] {
		if link.From.Index <= later.Index {
			key.Index = max(key.Index, link.From.Index)
		}
	}
	past, cached := o.clocks[key]
	if !cached {
		if len(o.clocks) == cachedClocks {
			clear(o.clocks)
		}
		past = o.Past(key)
		o.clocks[key] = past
	}
	return past.Covers(earlier)
}
