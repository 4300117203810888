package node

import (
	"context"
	"fmt"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

const (
	// versionCheck is how soon the version rises after the last older node is removed.
	versionCheck = time.Second
	// tooOldPatience is how long a ledger from before the last release may stay at its version once a majority is up.
	// After a full stop it rises at once.
	tooOldPatience = 15 * time.Second
	// mergePatience is how long members may take to start, before a node that needs the version to rise goes on without them.
	mergePatience = 10 * time.Second
	// flushPatience keeps a disk that hangs from holding up a stop.
	flushPatience = time.Second
)

// keepVersionUp has the coordinator raise the cluster's version once every member reads a higher one.
func (n *node) keepVersionUp(ctx context.Context) {
	changed := n.watchLedger(func(c ledger.Change) bool { return c.Settings })
	var logged member.Version
	stored := n.ledger.Version()
	tooOldSince, unmergedSince := time.Now(), time.Now()
	for tick := time.Tick(versionCheck); ; {
		select {
		case <-changed:
		case <-tick:
		case <-ctx.Done():
			return
		}
		isCurrent, version := n.isCurrent(), n.ledger.Version()
		if version > stored && isCurrent {
			stored = version
			n.flushLedger()
		}
		if leader, _ := n.consensus.Leader(); leader == n.Self && version < member.Newest {
			n.raiseVersion(ctx, n.consensus.Members)
		}
		if version == member.Newest || !n.noted.Load() || !n.decisions.Unmerged(n.ledger) {
			unmergedSince = time.Now()
		} else if time.Since(unmergedSince) > mergePatience {
			n.raiseVersion(ctx, n.membersThatAMergeWaitsFor)
		}
		if !n.ledger.TooOld() || !n.noted.Load() {
			tooOldSince = time.Now()
		} else if time.Since(tooOldSince) > tooOldPatience {
			n.halt(fmt.Errorf(`the cluster has version %d and most of its nodes run an older program, but a rolling upgrade starts only from version %d: `+
				`stop every node, and then start them all with this program`, version, member.Previous))
			return
		}
		if version != logged && isCurrent { // a new or older ledger is about to rise
			logged = version
			n.Log.Info("cluster version", "cluster_version", version, "readable_version", member.Newest)
		}
	}
}

// flushLedger spares the next start the end of the log. That start may be a later release's, which would
// have to replay those entries by the rules of their version.
func (n *node) flushLedger() {
	flushed := make(chan error, 1)
	go func() {
		_, err := n.ledger.Flush()
		flushed <- err
	}()
	err := disk.ErrStalled
	select {
	case err = <-flushed:
	case <-time.After(flushPatience):
	}
	if err != nil {
		n.Log.Warn("could not flush the ledger, so the next start replays the log", "error", err)
	}
}

func (n *node) raiseVersion(ctx context.Context, awaited func() []member.Member) {
	attempt, cancel := context.WithTimeout(ctx, bootTimeout)
	defer cancel()
	err := n.consensus.Barrier(attempt)
	if err == nil {
		err = n.commit.Raise(attempt, awaited())
	}
	if err != nil && ctx.Err() == nil {
		n.Log.Warn("could not raise the cluster's version yet", "error", err)
	}
}

// membersThatAMergeWaitsFor needs a current ledger. One that went back to before an upgrade may not be able to
// express the takedowns on this node's disk, and the node serves nothing until it has them.
func (n *node) membersThatAMergeWaitsFor() []member.Member {
	members := n.consensus.Members()
	if !n.decisions.Unmerged(n.ledger) {
		return members
	}
	return n.ledger.WithoutDeadMinority(members, n.demand.Up)
}
