package admin

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/ledger"
)

// After a recovery the disks know of deletions and revisions that the ledger does not. Each node
// passes its own on by itself, but the recovery must not end before that.

const (
	rememberPath = "/v1/remember"
	// recallTimeout is how long a member that is down holds up the end of a recovery.
	recallTimeout = 10 * time.Second
)

func (h *Handler) serveRecallToPeers() {
	peer.HandleCall(h.Net, rememberPath, func(ctx context.Context, _ member.ID, _ struct{}) (ledger.Restrictions, error) {
		return h.remember(ctx)
	})
}

// ownNote is empty if the node has none.
func (h *Handler) ownNote() ledger.Restrictions {
	return *cmp.Or(h.Notes.Restrictions(), new(ledger.Restrictions))
}

// latestAfter gives the latest note of the same log among the nodes that answer, since one that was down holds
// what was decided otherwise since. A majority made each such decision, and a majority is up to take a note in.
// A note names no deleted title, so each node passes its deletions on before it gives its note.
func (h *Handler) latestAfter(ctx context.Context, note *ledger.Restrictions) *ledger.Restrictions {
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	var calls sync.WaitGroup
	var mu sync.Mutex
	for _, m := range h.Consensus.Members() {
		calls.Go(func() {
			other := new(ledger.Restrictions)
			if m.ID == h.Self || h.Net.Call(ctx, m.ID, rememberPath, struct{}{}, other) != nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			if note.Precedes(other) {
				note = other
			}
		})
	}
	calls.Wait()
	return note
}

// remember gives the node's note of restrictions.
func (h *Handler) remember(ctx context.Context) (note ledger.Restrictions, _ error) {
	if err := h.current(ctx); err != nil {
		return note, err
	}
	return h.ownNote(), h.RememberDeletions(context.WithoutCancel(ctx)) // the next call finds it done
}

// recall is current, for a change that may end a recovery. It gives the latest notes of restrictions.
func (h *Handler) recall(ctx context.Context) (notes []*ledger.Restrictions, _ error) {
	if err := h.current(ctx); err != nil {
		return nil, err
	} else if !h.awaitsRestore() {
		return nil, h.takeInOwnNote(ctx)
	}
	var calls errgroup.Group
	var mu sync.Mutex
	for _, m := range h.Consensus.Members() {
		calls.Go(func() error {
			note, err := h.recallFrom(ctx, m.ID)
			mu.Lock()
			defer mu.Unlock()
			notes = ledger.Latest(notes, &note)
			return err
		})
	}
	if err := errors.Join(calls.Wait(), ctx.Err()); err != nil {
		return nil, refusal(http.StatusServiceUnavailable, "the nodes have yet to say what their disks know of the lost ledger: %v", err)
	}
	return notes, h.current(ctx)
}

func (h *Handler) recallFrom(ctx context.Context, node member.ID) (note ledger.Restrictions, err error) {
	if node == h.Self {
		return h.remember(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, recallTimeout)
	defer cancel()
	if err = h.Net.Call(ctx, node, rememberPath, struct{}{}, &note); !h.Coordinator.View().Up.Has(node) {
		return note, nil // it is down, or follows another history
	}
	return note, err
}
