package admin

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
)

// After a recovery the disks know of deletions and revisions that the ledger does not. Each node
// passes its own on by itself, but nothing may be imported or restored before that.

const (
	rememberPath = "/v1/remember"
	// recallTimeout is how long a member that is down holds up the first import after a recovery.
	recallTimeout = 10 * time.Second
)

type recalled struct {
	mu      sync.Mutex
	history member.History
}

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

// recall is current, for a change that gives out ids.
func (h *Handler) recall(ctx context.Context) error {
	if err := h.current(ctx); err != nil {
		return err
	}
	h.recalled.mu.Lock()
	defer h.recalled.mu.Unlock()
	history := h.Consensus.History()
	if !history.Recovered() || h.recalled.history == history {
		return nil
	}
	var calls errgroup.Group
	for _, m := range h.Consensus.Members() {
		calls.Go(func() error { return h.recallFrom(ctx, m.ID) })
	}
	if err := errors.Join(calls.Wait(), ctx.Err()); err != nil {
		return refusal(http.StatusServiceUnavailable, "the nodes have yet to say what their disks know of the lost ledger: %v", err)
	}
	h.recalled.history = history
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
