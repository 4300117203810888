package queue

// A deputy's queue outlives elections. Each new coordinator renews the table of shares under its epoch, and the queue
// takes that epoch only from a table which still has its lease. Until then, workers and the ledger reject what it says.

import (
	"time"

	"github.com/wick-cluster/wick/internal/cluster/share"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/ledger"
)

// hurryPerShare, times the shares, is the least time between one queue's commits. They all write to the same log.
const hurryPerShare = time.Millisecond

// TooOldForShares is the fault of a worker of cluster version 9.
const TooOldForShares = "it runs an older release, which can't work in a cluster that has shares: upgrade it"

// Authority is what the queue's messages carry now.
func (q *Queue) Authority() share.Authority { return q.authority }

// Follow takes the table of shares that this node's ledger has.
func (q *Queue) Follow(table *share.Table) {
	if table == q.table {
		return
	}
	q.table, q.shares = table, table.Count()
	q.countOwnMembers()
	if table != nil && table.Shares[q.authority.Share].Lease == q.authority.Lease {
		q.authority.Epoch = max(q.authority.Epoch, table.Epoch)
	}
}

func (q *Queue) countOwnMembers() {
	q.ownMembers = 0
	for id := range q.hosts {
		if q.table.OfWorker(id) == q.authority.Share {
			q.ownMembers++
		}
	}
}

// awaitsOwnSlots reports whether a deputy's own slots are still finishing another share's work. They may be all that it has.
func (q *Queue) awaitsOwnSlots() bool { return q.shares > 1 && q.byID[q.self] == nil }

// Load describes the share to the coordinator.
func (q *Queue) Load(now time.Time) wire.Load {
	load := wire.Load{Authority: q.authority, Informed: q.workersHeard(now), Fleet: q.fleet(now), Leases: q.leases, Movable: map[int]int{}}
	for _, w := range q.workers {
		if w.up(now) && w.report.FollowsShares && q.table.OfWorker(w.id) != q.authority.Share {
			load.Moving = true
		}
		if !w.report.FollowsShares {
			load.Unmovable += w.counted
		} else if w.counted > 0 && w.id != q.self {
			load.Movable[share.SliceOfWorker(w.id)] += w.counted
		}
	}
	return load
}

// NeedsLedger reports whether Committed needs this node's ledger to have applied the batch. A deputy's trails the leader's.
func (b *Batch) NeedsLedger(result *ledger.Result) bool {
	for i, verdict := range result.Claims {
		if b.pending[0][i].job != nil && recordOf(&b.Command.Claims[i], verdict) == nil {
			return true
		}
	}
	return len(result.Moves) > 0
}

// recordOf is what the ledger has made of a claim, or nil if only the ledger can tell. Of two receipts both must have been good.
func recordOf(c *ledger.Claim, verdict ledger.Verdict) *ledger.Record {
	if verdict != ledger.Accepted || len(c.Receipts) != 2 {
		return nil
	}
	return new(c.Record())
}
