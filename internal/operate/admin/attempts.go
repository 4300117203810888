package admin

import (
	"context"
	"crypto/rand"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/api"
)

// An import, a PUT and a PATCH judge their titles before they send a command. A repeat that ran beside its first
// attempt could find a title that was changed after that attempt's commit, and report a failure for a change that was
// made. So before its first command an attempt enters itself in the ledger, and a repeat gets 503 while it runs.
//
// An attempt whose node is dead, silent or behind holds nobody up. The Once of each command still makes it count once.

const (
	attemptPath = "/v10/attempt/running"
	// attemptAnswerLimit is how long a node gets to say that it runs an attempt.
	attemptAnswerLimit = time.Second
)

var errUnderWay = refusal(http.StatusServiceUnavailable, "an earlier request with this %s is still under way: repeat this one to get its answer", api.IdempotencyHeader)

// attempt is one run of a keyed request.
type attempt struct {
	id   string // begins with its node's
	turn int    // how many attempts have entered before it

	hasEntered atomic.Bool
}

func runsAlone(operation *api.Operation) bool {
	return operation == api.ImportCatalog.Operation || operation == api.PutTitle.Operation || operation == api.PatchTitle.Operation
}

// beginAttempt fails while an earlier attempt runs. Otherwise this node's ledger has any answer that one has kept.
func (h *Handler) beginAttempt(ctx context.Context, k *keyedRequest) (end func(), _ error) {
	own, last := &attempt{id: h.Self.String() + "-" + rand.Text()}, ""
	for ; ; own.turn++ {
		earlier, found, err := h.Ledger.ResultOf(k.derive("attempt", own.turn))
		if err != nil {
			return nil, err
		}
		if !found {
			break
		}
		last = string(earlier.Answer)
	}
	if last != "" {
		if h.isRunning(ctx, last) {
			return nil, errUnderWay
		}
		if err := h.current(ctx); err != nil {
			return nil, err
		}
	}
	k.attempt = own
	h.attempts.Store(own.id, true)
	return func() { h.attempts.Delete(own.id) }, nil
}

// enterAttempt must succeed before a request sends a command. Of two attempts that began together, one fails here.
func (d *decider) enterAttempt(ctx context.Context, k *keyedRequest) error {
	own := k.attempt
	if own == nil || own.hasEntered.Load() {
		return nil
	}
	first, err := d.Commit.Commit(ctx, ledger.Command{Once: k.derive("attempt", own.turn), Answer: []byte(own.id)})
	if err != nil {
		return err
	}
	if string(first.Answer) != own.id {
		return errUnderWay
	}
	own.hasEntered.Store(true)
	return nil
}

func (h *Handler) isRunning(ctx context.Context, id string) (isRunning bool) {
	name, _, _ := strings.Cut(id, "-")
	node, _ := member.ParseID(name) // a node wrote it
	if node == h.Self {
		_, isRunning = h.attempts.Load(id)
		return isRunning
	}
	ctx, cancel := context.WithTimeout(ctx, attemptAnswerLimit)
	defer cancel()
	return h.Net.Call(ctx, node, attemptPath, id, &isRunning) == nil && isRunning
}

func (h *Handler) serveAttemptsToPeers() {
	peer.HandleCall(h.Net, attemptPath, func(ctx context.Context, _ member.ID, id string) (bool, error) {
		_, isRunning := h.attempts.Load(id)
		return isRunning && h.current(ctx) == nil, nil
	})
}
