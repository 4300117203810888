package queue

import (
	"time"

	"github.com/wick-cluster/wick/internal/media"
)

// Policy holds the trade-offs between a start's speed and the work that it costs.
type Policy struct {
	// StartTime is what the encode of a start should take. It gets the fewest slots that achieve it.
	StartTime time.Duration
	// Share lets a start's two parts run on two nodes, while the cluster has nodes to spare.
	Share bool
	// Lookahead is how many segments are made ahead of a request, up to wire.MaxLookahead.
	Lookahead int
	// Hedge gives a job that makes no progress to a second worker as well.
	Hedge bool
	// LargeFrom is the number of slots from which runs are leased by extensions. See extension.go.
	LargeFrom int
}

// DefaultPolicy is the policy that wick runs with.
func DefaultPolicy() Policy {
	return Policy{StartTime: 250 * time.Millisecond, Share: true, Lookahead: 1, Hedge: true, LargeFrom: 4000}
}

// Time.
const (
	// TickEvery is how often the caller should call Tick.
	TickEvery = 20 * time.Millisecond
	// turn is how often each worker is looked over, a job that none could take is offered again, and
	// claims are committed if nobody waits for them. Each commit costs every node a disk sync.
	turn = 100 * time.Millisecond
	// hurryPerNode, times the nodes, is the least time between commits when a start waits.
	hurryPerNode = 40 * time.Microsecond
	// waitedFor is how long a request counts unless it is restated.
	waitedFor = 3 * time.Second
	// soon is how far ahead a viewer's needs are believed: a wish lapses after it, and is only a guess beyond it.
	soon = 3 * media.SegmentLength
)

// Workers.
const (
	ackWithin     = 150 * time.Millisecond  // a worker answers orders, unless they were lost
	falterAfter   = 400 * time.Millisecond  // of silence, a worker has missed a report
	unreliableFor = 5 * time.Second         // outlasts the good spells of a node that half works
	suspectAfter  = 600 * time.Millisecond  // of silence, a worker gets no new lease
	expireAfter   = 1500 * time.Millisecond // of silence, it loses those that it has
	// overcommit is how many parts may wait on a worker, so that no slot idles for a round trip.
	// Round trips are longer in a large cluster, where messages wait to share packets.
	overcommit         = 2
	nodesPerOvercommit = 400
	// candidates is how many workers with room are compared for a job.
	candidates = 8
)

// Failures.
const (
	attempts    = 3                // at a job, and titles on which a worker may break down
	failedFor   = 30 * time.Second // a job that ran out of attempts is not tried again
	longestRest = 10 * time.Minute // of a title, and of a worker that makes wrong bytes
	maxListed   = 64               // titles that a view names
)
