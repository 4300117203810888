package merger

import (
	"context"
	"slices"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/merge"
	"github.com/wick-cluster/wick/internal/ledger/readlease"
	"github.com/wick-cluster/wick/internal/operate/admin/roster"
	"github.com/wick-cluster/wick/internal/recovery/backup"
)

// A backup or a disk whose decisions the ledger lacks also says how long a node that is cut off may still serve.
// That is noted before the merge. So a source that the ledger has been through needs no note: whatever came after
// it had either the same lease, or had outwaited it.

// leasesUntold says that the ledger has merged a disk of an earlier release, which keeps no record of leases.
const leasesUntold = "lost-read-leases/untold"

// NoteLostLeases has takedowns outwait the leases of a source that is about to be merged.
func (m *Merger) NoteLostLeases(ctx context.Context, leases *readlease.Record, source merge.Source) error {
	return m.note(ctx, func() (ledger.Command, bool) {
		if leases == nil {
			_, isNoted := m.Ledger.Setting(leasesUntold)
			return ledger.Command{Settings: []ledger.Setting{ledger.Switch(leasesUntold, true)}}, !isNoted
		}
		return readlease.NoteLost(m.Ledger, m.Consensus.History(), *leases, m.membersSince(source))
	})
}

// membersSince lists the members, and the nodes that an operator has removed without the source's knowledge.
func (m *Merger) membersSince(source merge.Source) (ids []member.ID) {
	for _, node := range m.Consensus.Members() {
		ids = append(ids, node.ID)
	}
	for _, id := range roster.Removed(m.Ledger) {
		_, wasMember := m.Ledger.Setting(ledger.RemovedPrefix + id.String())
		if wasMember && source.Credentials[ledger.Revoke(id).Name] == nil && !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// LacksLeasesOf reports whether a backup is from a part of the log whose leases the ledger may not know.
func (m *Merger) LacksLeasesOf(restore *backup.Restore) bool {
	if restore.Unstamped || !m.Ledger.Follows(restore.Source.Heads...) {
		return true
	}
	_, untold := m.Ledger.Setting(leasesUntold)
	return untold && slices.ContainsFunc(restore.Source.Heads, func(head merge.Stamp) bool {
		reached, _ := m.Ledger.Reached(head) // a failed read counts as no
		return reached < head.Index
	})
}

// RestoreReadLease takes over a backup's longer lease, unless the ledger has a length of its own.
func (m *Merger) RestoreReadLease(ctx context.Context, backup *ledger.Ledger) error {
	restored := readlease.Length{Current: readlease.LengthIn(backup).Current}
	setting := restored.Setting()
	if restored.Current <= readlease.DefaultLength {
		return nil
	}
	_, err := m.Submit(ctx, func(cmd *ledger.Command) error {
		m.Ledger.RestOn(cmd, setting.Name)
		if _, isSet := m.Ledger.Setting(setting.Name); !isSet {
			cmd.Settings = append(cmd.Settings, setting)
		}
		return nil
	})
	return err
}
