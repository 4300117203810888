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

func (h History) String() string { return fmt.Sprintf("%016x", uint64(h)) }
