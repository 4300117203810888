package admin

import (
	"context"
	"errors"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
)

// After a recovery the disks know of deletions and revisions that the ledger does not. Each node
// passes its own on by itself, but the recovery must not end before that.

const (
	rememberPath = "/v1/remember"
	// recallTimeout is how long a member that is down holds up the end of a recovery.
	recallTimeout = 10 * time.Second
)

func (h *Handler) serveRecallToPeers() {
	peer.HandleCall(h.Net, rememberPath, func(ctx context.Context, _ member.ID, _ struct{}) (struct{}, error) {
		return struct{}{}, h.remember(ctx)
	})
}

func (h *Handler) remember(ctx context.Context) error {
	if err := h.current(ctx); err != nil {
		return err
	}
	return h.RememberDeletions(context.WithoutCancel(ctx)) // the next call finds it done
}

// recall is current, for a change that may end a recovery.
func (h *Handler) recall(ctx context.Context) error {
	if err := h.current(ctx); err != nil || !h.awaitsRestore() {
		return err
	}
	var calls errgroup.Group
	for _, m := range h.Consensus.Members() {
		calls.Go(func() error { return h.recallFrom(ctx, m.ID) })
	}
	if err := errors.Join(calls.Wait(), ctx.Err()); err != nil {
		return refusal(http.StatusServiceUnavailable, "the nodes have yet to say what their disks know of the lost ledger: %v", err)
	}
	return h.current(ctx)
}

func (h *Handler) recallFrom(ctx context.Context, node member.ID) error {
	if node == h.Self {
		return h.remember(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, recallTimeout)
	defer cancel()
	err := h.Net.Call(ctx, node, rememberPath, struct{}{}, nil)
	if !h.Coordinator.View().Up.Has(node) {
		return nil // it is down, or follows another history
	}
	return err
}
