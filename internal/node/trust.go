package node

import (
	"context"

	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/admin"
	"github.com/wick-cluster/wick/internal/operate/admin/roster"
)

// followTrust has the network judge certificates by the ledger, now and after each change.
func (n *node) followTrust() {
	changed := n.watchLedger(func(c ledger.Change) bool { return c.Settings || c.Restored })
	n.net.JudgeGrants(func(grant string) bool { return admin.GrantHolds(n.ledger, grant) })
	n.net.SetTrust(n.trust())
	n.spawn(func(ctx context.Context) {
		for {
			select {
			case <-changed:
				n.net.SetTrust(n.trust())
			case <-ctx.Done():
				return
			}
		}
	})
}

func (n *node) trust() peer.Trust {
	trust := peer.Trust{Authorities: admin.Authorities(n.ledger)}
	for _, id := range roster.Removed(n.ledger) {
		trust.Removed.Add(id)
	}
	return trust
}
