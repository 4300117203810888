package coordinator

// An origin's demand takes reads of the ledger, and comes on the same connection as that node's heartbeats and its
// acknowledgements of the log. If the connection's goroutine did those reads, a flood of demand would delay every
// commit, and make a majority that is well seem to have gone. So a few other goroutines read the demand.

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
)

const (
	// maxUnread is how many messages may wait for one reader. Beyond that, their connections wait too.
	maxUnread = 8192
	// shedAfter is the wait from which a message's restatements are dropped. Their origin will repeat them.
	shedAfter = 500 * time.Millisecond
)

// unreadDemand is an origin's message that waits for its reader.
type unreadDemand struct {
	from    member.ID
	arrived time.Time
	demand  *wire.Demand
}

// demandReaders has a queue for each reader. An origin always has the same one, which keeps its messages in order.
type demandReaders []chan unreadDemand

// newDemandReaders leaves half of the cores to consensus and the scheduler.
func newDemandReaders() demandReaders {
	readers := make(demandReaders, max(1, runtime.GOMAXPROCS(0)/2))
	for i := range readers {
		readers[i] = make(chan unreadDemand, maxUnread)
	}
	return readers
}

func (r demandReaders) add(ctx context.Context, m unreadDemand) {
	select {
	case r[int(m.from)%len(r)] <- m:
	case <-ctx.Done():
	}
}

// run calls read with each message, until ctx ends.
func (r demandReaders) run(ctx context.Context, read func(unreadDemand)) {
	var wg sync.WaitGroup
	for _, queue := range r {
		wg.Go(func() {
			for {
				select {
				case m := <-queue:
					if time.Since(m.arrived) >= shedAfter {
						dropRestatements(m.demand)
					}
					read(m)
				case <-ctx.Done():
					return
				}
			}
		})
	}
	wg.Wait()
}

func dropRestatements(d *wire.Demand) {
	d.Asks = slices.DeleteFunc(d.Asks, func(a wire.Ask) bool { return a.Again })
	d.Requests = slices.DeleteFunc(d.Requests, func(r wire.Request) bool { return r.Ask.Again })
}
