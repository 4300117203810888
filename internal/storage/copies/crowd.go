package copies

import (
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

// At a premiere, every node asks the same two holders for the same segment at once. The holders spread that load
// over a tree. Each sends the segment to the first fanOut nodes that ask within a crowdWindow, and refers later
// ones to those, fanOut to each. Below minReferred bytes, a referral costs more than sending the segment.
// Each zone has a tree of its own, so that only its first askers fetch from another zone.

const (
	fanOut      = 4
	crowdWindow = 2 * time.Second
	minReferred = 64 << 10
	maxCrowds   = 256
)

// crowds remembers who has lately asked this node for which segments.
type crowds struct {
	mu sync.Mutex
	of *simplelru.LRU[crowdKey, *crowd]
}

type crowdKey struct {
	disk.Copy
	zone string // of the askers
}

type crowd struct {
	askers []member.ID // in order
	since  time.Time
}

func newCrowds() *crowds {
	of, _ := simplelru.NewLRU[crowdKey, *crowd](maxCrowds, nil) // the size is valid
	return &crowds{of: of}
}

// refer places a node in the tree of those that want a segment, and returns its parent there,
// or None if that is this node.
func (cs *crowds) refer(name crowdKey, size int, asker member.ID) member.ID {
	if size < minReferred {
		return member.None
	}
	cs.mu.Lock()
	defer cs.mu.Unlock()
	c, ok := cs.of.Get(name)
	if !ok || time.Since(c.since) > crowdWindow {
		c = &crowd{since: time.Now()}
		cs.of.Add(name, c)
	}
	if slices.Contains(c.askers, asker) {
		return member.None
	}
	place := len(c.askers)
	c.askers = append(c.askers, asker)
	if place < fanOut {
		return member.None
	}
	return c.askers[place/fanOut-1]
}
