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

	diskPatience = time.Second
	diskRetry    = 250 * time.Millisecond
	diskRest     = 4 // times as long as the last write took, so that an import of many dates costs little
)

// KeepDecisions keeps the node's file and its ledger in step until ctx ends.
func (h *Handler) KeepDecisions(ctx context.Context) {
	changed := make(chan struct{}, 1)
	h.Ledger.Watch(func(c ledger.Change) {
		if c.Catalog || c.Settings || c.Restored {
			select {
			case changed <- struct{}{}:
			default:
			}
		}
	})
	defer func() { _ = h.Decisions.Update(h.Ledger) }() // a stop must not lose the last change
	for {
		began := time.Now()
		err := h.Decisions.Update(h.Ledger) // the disk reports its own faults
		rest := min(diskRest*time.Since(began), time.Second)
		if errors.Is(err, decisions.ErrUnmerged) || h.Decisions.Unmerged(h.Ledger) {
			if err = h.mergeOwnDisk(ctx); err == nil {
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
func (h *Handler) awaitOwnDisk() error {
	if !h.Decisions.Unmerged(h.Ledger) {
		return nil
	}
	return h.mergeOwnDisk(h.Life)
}

// writeOwnDisk puts a takedown in this node's file before it returns, unless the disk is failing.
// The other nodes write theirs at the same time, and nobody waits for them.
func (h *Handler) writeOwnDisk() {
	written := make(chan struct{})
	go func() {
		defer close(written)
		_ = h.Decisions.Update(h.Ledger) // KeepDecisions tries again
	}()
	select {
	case <-written:
	case <-time.After(diskPatience):
	}
}

// mergeOwnDisk returns nil once the ledger has all of this node's file.
func (h *Handler) mergeOwnDisk(ctx context.Context) error {
	for {
		if err := h.current(ctx); err != nil {
			return err
		}
		err := h.Decisions.MergeInto(h.Ledger, func(source merge.Source, old bool) error {
			source.Awaited = h.awaitsRestore()
			return h.mergeFile(ctx, merging{Source: source, unrecorded: old})
		})
		if errors.Is(err, errLookAgain) {
			continue
		}
		if err != nil && ctx.Err() == nil {
			h.Log.Warn("could not merge the takedowns and revocations that this disk remembers yet", "error", err)
		}
		return err
	}
}

func (h *Handler) mergeFile(ctx context.Context, file merging) error {
	catalog := h.Ledger.CatalogVersion()
	plan, err := backup.Compare(h.Ledger, file.Source)
	if err != nil {
		return err
	}
	if plan.Large() {
		giveBack, err := h.takeDiskTurn(ctx)
		if err != nil {
			return err
		}
		defer giveBack()
		if h.Ledger.CatalogVersion() != catalog { // a whole turn may have passed during the comparison
			if plan, err = backup.Compare(h.Ledger, file.Source); err != nil {
				return err
			}
		}
	}
	var result api.RestoreResult
	if err := h.merge(ctx, file, plan, &result); err != nil {
		return err
	}
	if plan.ChangesTitles() || result.Revoked != nil || result.NewToken || result.NewKeys {
		h.Log.Warn("merged what this disk remembers and the ledger lacked", "restricted", result.Restricted, "deleted", plan.Tombstones,
			"revoked", result.Revoked, "new_token", result.NewToken, "new_keys", result.NewKeys)
	}
	return nil
}

func (h *Handler) serveDiskToPeers() {
	peer.HandleCall(h.Net, mergeDiskPath, func(_ context.Context, _ member.ID, _ struct{}) (struct{}, error) {
		return struct{}{}, h.awaitOwnDisk()
	})
}

// mergeDisks is current, for a change that may end a recovery.
func (h *Handler) mergeDisks(ctx context.Context) error {
	if err := h.current(ctx); err != nil {
		return err
	}
	var calls errgroup.Group
	calls.Go(h.awaitOwnDisk)
	for _, m := range h.Consensus.Members() {
		if m.ID != h.Self && h.awaitsRestore() {
			calls.Go(func() error { return h.mergeDiskOf(ctx, m.ID) })
		}
	}
	if err := calls.Wait(); err != nil {
		return refusal(http.StatusServiceUnavailable, "the nodes have yet to say what their disks know of the lost ledger: %v", err)
	}
	return h.current(ctx)
}

func (h *Handler) mergeDiskOf(ctx context.Context, node member.ID) error {
	ctx, cancel := context.WithTimeout(ctx, mergeDiskTimeout)
	defer cancel()
	err := h.Net.Call(ctx, node, mergeDiskPath, struct{}{}, new(struct{}))
	if !h.Coordinator.View().Up.Has(node) {
		return nil // it is down, or follows another history
	}
	return err
}
