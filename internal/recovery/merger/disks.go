package merger

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/commit"
	"github.com/wick-cluster/wick/internal/ledger/merge"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/recovery/backup"
	"github.com/wick-cluster/wick/internal/recovery/decisions"
	"github.com/wick-cluster/wick/internal/sleep"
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

// ErrDisksUnheard means that a member which is up has not merged its file yet.
var ErrDisksUnheard = errors.New("the nodes have yet to say what their disks know of the lost ledger")

// keepDecisions keeps the node's file and its ledger in step until ctx ends.
func (m *Merger) keepDecisions(ctx context.Context) {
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
			err = m.MergeOwnDisk(ctx)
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

// awaitOwnDisk is MergeOwnDisk for a request. It spares a disk that has been merged, and which may hang. It goes
// on if the request gives up, so that the next finds it done.
func (m *Merger) awaitOwnDisk() error {
	if !m.Decisions.Unmerged(m.Ledger) {
		return nil
	}
	return m.MergeOwnDisk(m.Life)
}

// MergeOwnDisk returns nil once the ledger has all of this node's file.
func (m *Merger) MergeOwnDisk(ctx context.Context) error { return m.mergeDisk(ctx, m.Decisions) }

func (m *Merger) mergeDisk(ctx context.Context, file *decisions.File) error {
	for {
		if err := m.Current(ctx); err != nil {
			return err
		}
		err := file.MergeInto(m.Ledger, func(source merge.Source, old bool) error {
			source.Awaited = m.Ledger.AwaitsBackup(m.Consensus.History())
			if err := m.inheritDoubts(ctx, file.Doubts()); err != nil {
				return err
			}
			if err := m.NoteLostLeases(ctx, file.Leases(), source); err != nil {
				return err
			}
			if err := m.AddSuccessions(ctx, parseSuccessions(file.Successions())); err != nil {
				return err
			}
			if file == m.Decisions && !source.Foreign {
				if err := m.recallOwnJoin(ctx); err != nil {
					return err
				}
			}
			before := file.Precedes(m.Consensus.History())
			incoming := Incoming{Source: source, Unrecorded: old, BeforeRecovery: before, Stale: before && !source.Awaited, Joins: file.Joins()}
			if leases := file.Leases(); leases != nil {
				incoming.Reopened = leases.Reopened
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

// recallOwnJoin is for a node whose certificate does not name its join. Another node's disk can't say which
// machine has the id, since it may remember an earlier one.
func (m *Merger) recallOwnJoin(ctx context.Context) error {
	self := m.Self.String()
	return m.RecallJoins(ctx, ledger.Joins{self: m.Decisions.Joins()[self]})
}

func (m *Merger) mergeFile(ctx context.Context, file Incoming) error {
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
	if err := m.Merge(commit.Urgent(ctx), file, plan, &result); err != nil {
		return err
	}
	if plan.ChangesTitles() || result.Revoked != nil || result.LostTokens != nil || result.NewToken || result.NewKeys {
		m.Log.Warn("merged what this disk remembers and the ledger lacked", "restricted", result.Restricted, "deleted", plan.Tombstones,
			"revoked", result.Revoked, "lost_tokens", result.LostTokens, "new_token", result.NewToken, "new_keys", result.NewKeys)
	}
	return nil
}

// ServeDiskToPeers lets the other nodes have this one read, merge and write its file.
func (m *Merger) ServeDiskToPeers() {
	peer.HandleCall(m.Net, readDiskPath, m.readOwnDisk)
	peer.HandleCall(m.Net, readLeftOutDiskPath, func(_ context.Context, _ member.ID, part diskRange) ([]byte, error) {
		return m.Decisions.ReadAt(int(part.Offset), int(part.Size))
	})
	peer.HandleCall(m.Net, mergeDiskPath, func(_ context.Context, _ member.ID, _ struct{}) (struct{}, error) {
		return struct{}{}, m.awaitOwnDisk()
	})
	peer.HandleCall(m.Net, WriteDiskPath, func(ctx context.Context, _ member.ID, _ struct{}) (struct{}, error) {
		return struct{}{}, m.writeOwnDisk(ctx)
	})
}

// MergeDisks is Current, for a change that may end a recovery.
func (m *Merger) MergeDisks(ctx context.Context) error {
	if err := m.Current(ctx); err != nil {
		return err
	}
	var calls errgroup.Group
	calls.Go(m.awaitOwnDisk)
	for _, node := range m.Consensus.Members() {
		if node.ID != m.Self && m.Ledger.AwaitsRestore(m.Consensus.History()) {
			calls.Go(func() error { return m.mergeDiskOf(ctx, node.ID) })
		}
	}
	if err := calls.Wait(); err != nil {
		return fmt.Errorf("%w: %w", ErrDisksUnheard, err)
	}
	return m.Current(ctx)
}

func (m *Merger) mergeDiskOf(ctx context.Context, node member.ID) error {
	ctx, cancel := context.WithTimeout(ctx, mergeDiskTimeout)
	defer cancel()
	err := m.CallPeer(ctx, node, mergeDiskPath, struct{}{}, new(struct{}))
	if !m.Up().Has(node) {
		return nil // it is down, or follows another history
	}
	return err
}
