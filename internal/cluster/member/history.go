package member

import (
	"fmt"
	"math/rand/v2"
)

// History identifies one line of the replicated log. A founding draws a new one, and so does a
// recovery that accepts a loss. Indexes and epochs mean nothing across histories.
//
// A recovery draws an even number and a founding an odd one. So a node that takes up a history
// learns in the same step whether it lacks something.
type History uint64

// Unnamed is the history of every cluster that release 0.1 founded, and of an empty folder.
const Unnamed History = 0

// NewHistory draws a history.
func NewHistory(recovered bool) History {
	if recovered {
		return History(rand.Uint64()&^1 | 2)
	}
	return History(rand.Uint64() | 1)
}

// Recovered reports whether the history began with a loss.
func (h History) Recovered() bool { return h != 0 && h%2 == 0 }

// GivingUpNodes marks a recovery's history as one that gave up nodes which are none of its members.
// Such a history is a multiple of four.
func (h History) GivingUpNodes() History { return h&^3 | 4 }

// GaveUpNodes reports whether nodes that the history knows nothing of may have run on when it began.
func (h History) GaveUpNodes() bool { return h != 0 && h%4 == 0 }

func (h History) String() string { return fmt.Sprintf("%016x", uint64(h)) }
