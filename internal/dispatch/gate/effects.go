package gate

import (
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// TaskID names the encode of one part, or the saving of one segment. It is never reused.
type TaskID uint64

// Effects are what the caller must do, in the order of the fields. Take them after every event.
type Effects struct {
	Cancel   []TaskID
	Paces    []Pace // those that give up slots come first
	Delivers []Deliver
	Collects []Collect
	Aheads   []Ahead
	Saves    []Save
	Results  []wire.Result // for the coordinator
	Report   bool          // the coordinator should hear at once what is held
	Hurry    bool          // a start waits for one of the results
	Wake     time.Duration // if set, call Tick after this long
	Started  int           // segments whose encode began
}

// Pace starts a task, or changes its width or priority. The answer is Encoded or Failed.
type Pace struct {
	Task     TaskID
	Key      media.Key
	Plan     *media.Plan
	Part     int
	Width    int // 0 suspends it
	Priority media.Priority
}

// Deliver sends a part to the node that holds its lease, which gives it to Arrived.
type Deliver struct {
	To     member.ID
	Key    media.Key
	Output []byte
	// ToBeCollected says that To is the start's origin, which keeps the part for a node that can't be called.
	ToBeCollected bool
}

// Collect waits at a start's origin for the part that a helper leaves there, and gives it to Arrived.
type Collect struct {
	From member.ID
	Key  media.Key
}

// Ahead sends a part of a start to its origin, which will get the second copy.
type Ahead struct {
	Deliver
	Part int
}

// Save joins a segment's parts and stores two copies. The answer is Saved or Failed.
type Save struct {
	Task     TaskID
	Key      media.Key
	Plan     *media.Plan
	Parts    [][]byte
	Origin   member.ID
	Priority media.Priority
	Helped   bool // another node made one of the parts
	// Local says that the bytes are only for this node's viewers, so they are not stored and need no answer.
	Local bool
}

// Effects returns what the events since the last call ask for.
func (g *Gate) Effects() Effects {
	effects := g.effects
	g.effects = Effects{}
	return effects
}
