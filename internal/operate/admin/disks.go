package admin

import (
	"context"
	"errors"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/merge"
	"github.com/wick-cluster/wick/internal/operate/admin/backup"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/internal/storage/decisions"
)

// Takedowns and revocations outlive every ledger, because each node keeps them in a file beside its copies. A node
// merges its file into a ledger that lacks any of it, before it serves. A recovery ends only once every
// member that is up has done so.

const (
	mergeDiskPath = "/v5/merge-disk"
	// mergeDiskTimeout is how long a member that has just gone down holds up the end of a recovery.
	mergeDiskTimeout = 10 * time.Second

	diskRetry = 250 * time.Millisecond
	diskRest  = 4 // times as long as the last write took, so that an import of many dates costs little
)

// keepDecisions keeps the node's file and its ledger in step until ctx ends.
func (m *merger) keepDecisions(ctx context.Context) {
	changed := make(chan struct{}, 1)
	m.Ledger.Watch(func(c ledger.Change) {
		if c.Catalog || c.Settings || c.Restored {
			select {
			case changed <- struct{}{}:
			default:
			}
		}
	})
	defer func() { _ = m.Decisions.Update(m.Ledger) }() // a stop must not lose the last change
	for {
		began := time.Now()
		err := m.Decisions.Update(m.Ledger) // the disk reports its own faults
		rest := min(diskRest*time.Since(began), time.Second)
		if errors.Is(err, decisions.ErrUnmerged) || m.Decisions.Unmerged(m.Ledger) {
			err = m.mergeOwnDisk(ctx)
			if err == nil {
				continue
			}
		}
		var retry <-chan time.Time
		if err != nil {
			retry = time.After(diskRetry)
		}
		sleep.For(ctx, rest)
		select {
		case <-changed:
		case <-retry:
		case <-ctx.Done():
			return
		}
	}
}

// awaitOwnDisk is mergeOwnDisk for a request. It spares a disk that has been merged, and which may hang. It goes
// on if the request gives up, so that the next finds it done.
func (m *merger) awaitOwnDisk() error {
	if !m.Decisions.Unmerged(m.Ledger) {
		return nil
	}
	return m.mergeOwnDisk(m.Life)
}

// mergeOwnDisk returns nil once the ledger has all of this node's file.
func (m *merger) mergeOwnDisk(ctx context.Context) error { return m.mergeDisk(ctx, m.Decisions) }

func (m *merger) mergeDisk(ctx context.Context, file *decisions.File) error {
	for {
		if err := m.current(ctx); err != nil {
			return err
		}
		err := file.MergeInto(m.Ledger, func(source merge.Source, old bool) error {
			source.Awaited = m.awaitsRestore()
			if err := m.noteLostLeases(ctx, file.Leases(), source); err != nil {
				return err
			}
			if err := m.addSuccessions(ctx, parseSuccessions(file.Successions())); err != nil {
				return err
			}
			if file == m.Decisions && !source.Foreign {
				if err := m.recallOwnJoin(ctx); err != nil {
					return err
				}
			}
			before := file.Precedes(m.Consensus.History())
			incoming := merging{Source: source, unrecorded: old, beforeRecovery: before, stale: before && !source.Awaited, joins: file.Joins()}
			if leases := file.Leases(); leases != nil {
				incoming.reopened = leases.Reopened
			}
			return m.mergeFile(ctx, incoming)
		})
		if errors.Is(err, errLookAgain) {
			continue
		}
		if err != nil && ctx.Err() == nil {
			m.Log.Warn("could not merge the takedowns and revocations that this disk remembers yet", "error", err)
		}
		return err
	}
}

// recallOwnJoin tells a ledger that has lost this node's join which machine has the id. Another node's disk
// can't say that, since it may remember an earlier machine.
func (m *merger) recallOwnJoin(ctx context.Context) error {
	name := m.Decisions.Joins()[m.Self.String()]
	return m.note(ctx, func() (ledger.Command, bool) {
		isLost := name != "" && m.Ledger.Joins()[m.Self.String()] == ""
		return ledger.Command{Settings: []ledger.Setting{ledger.RecallJoin(m.Self, name)}}, isLost
	})
}

func (m *merger) mergeFile(ctx context.Context, file merging) error {
	catalog := m.Ledger.CatalogVersion()
	plan, err := backup.Compare(m.Ledger, file.Source)
	if err != nil {
		return err
	}
	if plan.Large() {
		giveBack, err := m.takeDiskTurn(ctx)
		if err != nil {
			return err
		}
		defer giveBack()
		if m.Ledger.CatalogVersion() != catalog { // a whole turn may have passed during the comparison
			plan, err = backup.Compare(m.Ledger, file.Source)
			if err != nil {
				return err
			}
		}
	}
	var result api.RestoreResult
	if err := m.merge(ctx, file, plan, &result); err != nil {
		return err
	}
	if plan.ChangesTitles() || result.Revoked != nil || result.LostTokens != nil || result.NewToken || result.NewKeys {
		m.Log.Warn("merged what this disk remembers and the ledger lacked", "restricted", result.Restricted, "deleted", plan.Tombstones,
			"revoked", result.Revoked, "lost_tokens", result.LostTokens, "new_token", result.NewToken, "new_keys", result.NewKeys)
	}
	return nil
}

func (m *merger) serveDiskToPeers() {
	peer.HandleCall(m.Net, readDiskPath, m.readOwnDisk)
	peer.HandleCall(m.Net, mergeDiskPath, func(_ context.Context, _ member.ID, _ struct{}) (struct{}, error) {
		return struct{}{}, m.awaitOwnDisk()
	})
	peer.HandleCall(m.Net, writeDiskPath, func(ctx context.Context, _ member.ID, _ struct{}) (struct{}, error) {
		return struct{}{}, m.writeOwnDisk(ctx)
	})
}

// mergeDisks is current, for a change that may end a recovery.
func (m *merger) mergeDisks(ctx context.Context) error {
	if err := m.current(ctx); err != nil {
		return err
	}
	var calls errgroup.Group
	calls.Go(m.awaitOwnDisk)
	for _, node := range m.Consensus.Members() {
		if node.ID != m.Self && m.awaitsRestore() {
			calls.Go(func() error { return m.mergeDiskOf(ctx, node.ID) })
		}
	}
	if err := calls.Wait(); err != nil {
		return refusal(http.StatusServiceUnavailable, "the nodes have yet to say what their disks know of the lost ledger: %v", err)
	}
	return m.current(ctx)
}

func (m *merger) mergeDiskOf(ctx context.Context, node member.ID) error {
	ctx, cancel := context.WithTimeout(ctx, mergeDiskTimeout)
	defer cancel()
	err := m.callPeer(ctx, node, mergeDiskPath, struct{}{}, new(struct{}))
	if !m.Coordinator.View().Up.Has(node) {
		return nil // it is down, or follows another history
	}
	return err
}
