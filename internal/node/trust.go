package node

import (
	"context"
	"fmt"
	"slices"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/admin"
	"github.com/wick-cluster/wick/internal/operate/admin/roster"
)

// The cluster file says whom the node trusts. The ledger and the disk only take trust away.

// followTrust has the network judge certificates by the ledger, now and after each change. What the disk has
// revoked counts at once, since a ledger that went back may wait long for a majority with which to merge it.
func (n *node) followTrust() {
	changed := n.watchLedger(func(c ledger.Change) bool { return c.Settings || c.Restored })
	onDisk := admin.AuthoritiesRevokedBy(n.decisions.Revocations())
	n.applyTrust(onDisk)
	n.spawn(func(ctx context.Context) {
		for {
			select {
			case <-changed:
				n.applyTrust(onDisk)
			case <-ctx.Done():
				return
			}
		}
	})
}

func (n *node) applyTrust(endedOnDisk []peer.Authority) {
	trust := peer.Trust{Ended: append(admin.RevokedAuthorities(n.ledger), endedOnDisk...), ReplacedJoins: n.ledger.ReplacedJoins()}
	for _, id := range roster.Removed(n.ledger) {
		trust.Removed.Add(id)
	}
	n.net.SetTrust(trust)
	n.mayBeRemoved.Store(len(roster.InDoubt(n.ledger, []member.Member{{ID: n.Self}})) > 0)
	if slices.Contains(trust.Ended, n.net.Authority()) {
		n.halt(fmt.Errorf(`"wick secret rotate" has ended the secret of this node's cluster file: copy the newest file over %s, and start it again`, n.ClusterPath))
	}
}
