package node

import (
	"context"
	"reflect"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/admin/roster"
	"github.com/wick-cluster/wick/internal/storage/provenance"
)

// No command takes a removed node out of the cluster files. So each node notes the removals beside its
// copies, and a cluster that has lost every ledger does not count those nodes.

const removalsRetry = 250 * time.Millisecond

// keepRemovalsNoted keeps the note up to date until ctx ends.
func (n *node) keepRemovalsNoted(ctx context.Context) {
	changed := make(chan struct{}, 1)
	n.ledger.Watch(func(c ledger.Change) {
		if c.Settings || c.Boots || c.Restored { // a removal ends with a setting, and a new member starts
			select {
			case changed <- struct{}{}:
			default:
			}
		}
	})
	for {
		var retry <-chan time.Time
		if !n.noted.Load() || n.noteRemovals() != nil { // the disk reports its own faults
			retry = time.After(removalsRetry)
		}
		select {
		case <-changed:
		case <-retry:
		case <-ctx.Done():
			return
		}
	}
}

// noteRemovals writes nothing in a cluster that has never removed a node.
func (n *node) noteRemovals() error {
	was, now := n.removals.Load(), new(provenance.Removals)
	// A member is marked before it is removed, and a recovered cluster may give an id out again.
	members := n.consensus.Members()
	now.Removed = slices.DeleteFunc(slices.Concat(was.Removed, roster.Removed(n.ledger)), func(id member.ID) bool {
		return slices.ContainsFunc(members, func(m member.Member) bool { return m.ID == id })
	})
	if now.Removed = slices.Compact(slices.Sorted(slices.Values(now.Removed))); len(now.Removed) > 0 {
		now.Members = members
	}
	if reflect.DeepEqual(was, now) {
		return nil
	}
	if err := n.copies.Provenance.NoteRemovals(now); err != nil {
		return err
	}
	n.removals.Store(now)
	return nil
}
