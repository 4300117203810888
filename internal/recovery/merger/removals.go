package merger

import (
	"context"
	"maps"
	"slices"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/merge"
)

// nameRemovals has each of a source's removals name its machine. It ends an id outright only if no member has that,
// since the cluster may have given it out again. ledger/machines.go says what follows for a member.
func (m *Merger) nameRemovals(incoming merge.Credentials, joins ledger.Joins) {
	var members member.Set
	for _, node := range m.Consensus.Members() {
		members.Add(node.ID)
	}
	for _, removed := range ledger.MachinesRevokedBy(slices.Sorted(maps.Keys(incoming)), joins) {
		ofMachine, ofID := removed.Revocation().Name, ledger.Revoke(removed.ID).Name
		if incoming[ofMachine] == nil {
			incoming[ofMachine] = incoming[ofID]
		}
		if members.Has(removed.ID) {
			delete(incoming, ofID)
		} else if incoming[ofID] == nil {
			incoming[ofID] = incoming[ofMachine]
		}
	}
}

// RecallJoins tells a ledger that has lost some joins which machines have those ids.
func (m *Merger) RecallJoins(ctx context.Context, joins ledger.Joins) error {
	return m.note(ctx, func() (cmd ledger.Command, isNews bool) {
		for name, join := range joins {
			if id, err := member.ParseID(name); err == nil {
				cmd.Settings = append(cmd.Settings, m.Ledger.RecallJoin(ledger.Machine{ID: id, Join: join})...)
			}
		}
		return cmd, len(cmd.Settings) > 0
	})
}
