package node

import (
	"context"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/readlease"
	"github.com/wick-cluster/wick/internal/operate/admin"
	"github.com/wick-cluster/wick/internal/serve/origin"
	"github.com/wick-cluster/wick/internal/sleep"
)

// A node answers viewers and tokens only while it holds a read lease, and its ledger has taken in what its
// disk had noted. Viewers also get nothing in a history that the cluster has left, or that waits for its backup.

// notePoll is how often a request that waits looks whether the ledger has taken in the disk's note.
const notePoll = 5 * time.Millisecond

func (n *node) holdReadLease() {
	credentials := append([]string{admin.AuthoritiesSetting}, ledger.CredentialPrefixes...)
	n.readLease = readlease.New(readlease.Config{Self: n.Self, Consensus: n.consensus, Ledger: n.ledger, Commit: n.commit.Commit, Credentials: credentials}, n.net)
	n.spawn(n.readLease.Run)
}

// mayAnswer reports whether the ledger has every takedown that has returned, by the given time at the latest.
func (n *node) mayAnswer(ctx context.Context, until time.Time) bool {
	for n.lacksNote() {
		if time.Now().After(until) || !sleep.For(ctx, notePoll) {
			return false
		}
	}
	return n.readLease.Await(ctx, until) && !n.consensus.Superseded()
}

// mayAnswerViewers is an origin.Present.
func (n *node) mayAnswerViewers(ctx context.Context, until time.Time) error {
	if n.consensus.Superseded() {
		return origin.ErrSuperseded
	}
	if !n.mayAnswer(ctx, until) {
		if leader, _ := n.consensus.Leader(); leader == member.None {
			return origin.ErrNoMajority
		}
		return origin.ErrCatchingUp
	}
	if n.awaitsRestore() {
		return origin.ErrAwaitsRestore
	}
	return nil
}

func (n *node) awaitsRestore() bool { return n.ledger.AwaitsRestore(n.consensus.History()) }

// lacksNote reports whether the ledger has yet to merge the takedowns that the disk had when the node started.
// A recovery serves nothing anyway, and may have to remove a member before it can merge.
func (n *node) lacksNote() bool {
	return n.decisions.Unmerged(n.ledger) && (n.ledger.Has(member.Version5) || !n.awaitsRestore())
}
