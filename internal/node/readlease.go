package node

import (
	"context"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/readlease"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/origin"
	"github.com/wick-cluster/wick/internal/sleep"
)

// A node answers viewers and checks tokens from its own ledger, which must not lack a takedown or a revocation that
// the operator was told is in force. So it answers only while all of these hold:
//   - It has a read lease. A takedown waits for every node that has one.
//   - Its ledger has merged the file of takedowns that its disk had at the start (recovery/decisions).
//   - The cluster has not gone on in another history.
//
// Viewers also get nothing while a recovered cluster waits for its backup.

// mergePoll is how often the requests that wait look whether the ledger has merged the disk's takedowns.
const mergePoll = 5 * time.Millisecond

func (n *node) holdReadLease() {
	n.readLease = readlease.New(readlease.Config{
		Self: n.Self, Consensus: n.consensus, Ledger: n.ledger, Commit: n.commit.Commit, Credentials: ledger.CredentialPrefixes(),
		BehindProxy: len(n.settings().TrustedProxies) > 0,
	}, n.net)
	n.hasTakedowns = sleep.NewPoller(mergePoll, func() bool { return !n.lacksTakedowns() })
	n.spawn(n.readLease.Run)
}

// mayAnswer reports whether the node may answer from its ledger. It waits for that until the given time.
func (n *node) mayAnswer(ctx context.Context, until time.Time) bool {
	return n.hasTakedowns.Await(ctx, until) && n.readLease.Await(ctx, until) && !n.consensus.Superseded()
}

// mayAnswerViewers is the origin's AwaitReadLease.
func (n *node) mayAnswerViewers(ctx context.Context, until time.Time) error {
	if n.consensus.Superseded() || n.mayBeRemoved.Load() {
		return origin.ErrSuperseded
	}
	if !n.mayAnswer(ctx, until) {
		if leader, _ := n.consensus.Leader(); leader == member.None {
			return origin.ErrNoMajority
		}
		return origin.ErrCatchingUp
	}
	if n.servesNothing() {
		return origin.ErrAwaitsRestore
	}
	return nil
}

func (n *node) awaitsRestore() bool { return n.ledger.AwaitsRestore(n.consensus.History()) }

func (n *node) servesNothing() bool { return n.ledger.ServesNothing(n.consensus.History()) }

func (n *node) awaitsRecords(id media.TitleID) bool {
	return n.ledger.AwaitsRecords(n.consensus.History(), id)
}

// lacksTakedowns reports whether the ledger has yet to merge the takedowns that the disk had when the node started.
func (n *node) lacksTakedowns() bool { return n.decisions.Unmerged(n.ledger) }
