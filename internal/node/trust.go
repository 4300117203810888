package node

import (
	"context"
	"slices"
	"sync"

	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/admin"
	"github.com/wick-cluster/wick/internal/operate/admin/roster"
)

// lentTrust has the authorities that the operator has the node accept while it catches up.
type lentTrust struct {
	mu          sync.Mutex // also keeps an older trust from replacing a newer one
	authorities []peer.Authority
}

// followTrust has the network judge certificates by the ledger, now and after each change.
func (n *node) followTrust() {
	changed := n.watchLedger(func(c ledger.Change) bool { return c.Settings || c.Restored })
	n.net.JudgeGrants(func(grant string) bool { return admin.GrantHolds(n.ledger, grant) })
	n.applyTrust()
	n.spawn(func(ctx context.Context) {
		for {
			select {
			case <-changed:
				n.applyTrust()
			case <-ctx.Done():
				return
			}
		}
	})
}

func (n *node) applyTrust() {
	n.lent.mu.Lock()
	defer n.lent.mu.Unlock()
	trust := peer.Trust{Authorities: slices.Concat(admin.Authorities(n.ledger), n.lent.authorities)}
	for _, id := range roster.Removed(n.ledger) {
		trust.Removed.Add(id)
	}
	n.net.SetTrust(trust)
}

// lendTrust has the network accept further authorities, until end is called. Several loans may overlap.
func (n *node) lendTrust(authorities []peer.Authority) (end func()) {
	n.lent.mu.Lock()
	n.lent.authorities = append(n.lent.authorities, authorities...)
	n.lent.mu.Unlock()
	n.applyTrust()
	return func() {
		n.lent.mu.Lock()
		for _, authority := range authorities {
			i := slices.Index(n.lent.authorities, authority)
			n.lent.authorities = slices.Delete(n.lent.authorities, i, i+1)
		}
		n.lent.mu.Unlock()
		n.applyTrust()
	}
}
