package node

import (
	"maps"
	"slices"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/api"
)

// machine is this node as its certificate names it.
func (n *node) machine() ledger.Machine { return ledger.Machine{ID: n.Self, Join: n.net.Join()} }

// describeMachines tells a recovery which machine the node means by each id, and which it knows to be removed.
func (n *node) describeMachines(r *api.Remains) {
	r.Joins = map[string]string{}
	maps.Copy(r.Joins, n.decisions.Joins())
	maps.Copy(r.Joins, n.ledger.Joins())
	if own := n.machine().Join; own != "" {
		r.Joins[n.Self.String()] = own
	}
	onDisk := ledger.MachinesRevokedBy(n.decisions.Revocations(), n.decisions.Joins())
	for _, m := range slices.Concat(onDisk, n.ledger.RevokedMachines()) {
		id := m.ID.String()
		r.RevokedMachines = append(r.RevokedMachines, api.Machine{ID: id, Join: m.Join})
		if r.Joins[id] == "" || r.Joins[id] == m.Join {
			r.Revoked = append(r.Revoked, id)
		}
	}
}
