package admin

import (
	"context"
	"net/http"
	"time"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/readlease"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/sleep"
)

const reductionPoll = 2 * time.Second

// leaseHandler shows and sets the length of the read lease.
type leaseHandler struct {
	*decider
	takedowns *takedowns
}

func (h *leaseHandler) readLeaseLength(r *http.Request) (api.ReadLease, error) {
	if err := h.current(r.Context()); err != nil {
		return api.ReadLease{}, err
	}
	return api.ReadLease{Length: readlease.LengthIn(h.Ledger).Current.Seconds()}, nil
}

// setReadLeaseLength returns once no node holds a longer lease than the new length.
func (h *leaseHandler) setReadLeaseLength(r *http.Request, req api.ReadLease) (api.ReadLease, error) {
	if req.Length < readlease.MinLength.Seconds() || req.Length > readlease.MaxLength.Seconds() {
		return api.ReadLease{}, refusal(http.StatusBadRequest, "a read lease lasts from %v to %v", readlease.MinLength, readlease.MaxLength)
	}
	var next readlease.Length
	_, err := h.decide(r.Context(), func(cmd *ledger.Command) error {
		h.Ledger.RestOn(cmd, next.Setting().Name)
		next = readlease.LengthIn(h.Ledger).ChangedTo(time.Duration(req.Length * float64(time.Second)))
		cmd.Settings = append(cmd.Settings, next.Setting())
		return nil
	})
	if err != nil {
		return api.ReadLease{}, err
	}
	h.Log.Info("read lease changed", "seconds", req.Length)
	if next.Outstanding == 0 {
		_ = h.takedowns.merger.WriteDisks(r.Context()) // so that a recovery finds the length; each node keeps trying
		h.ReadLease.AwaitLongerLeases(r.Context())
		return req, nil
	}
	if err := h.finishReduction(r.Context(), next); err != nil {
		return api.ReadLease{}, err
	}
	return req, nil
}

// finishReduction takes the second step of a reduction, once no node holds a longer lease.
func (h *leaseHandler) finishReduction(ctx context.Context, begun readlease.Length) error {
	if err := h.takedowns.awaitTakedown(ctx); err != nil {
		return err
	}
	// If the length has been changed again, the condition fails, and that change takes the second step itself.
	settled := readlease.Length{Current: begun.Current}
	_, err := h.Commit.Commit(ctx, ledger.Command{If: []ledger.Setting{begun.Setting()}, Settings: []ledger.Setting{settled.Setting()}})
	if err != nil {
		return outcomeUnknown(err)
	}
	return nil
}

// finishReductions has the coordinator take the second steps too, until ctx ends, since a request may end between the two.
func (h *leaseHandler) finishReductions(ctx context.Context) {
	for sleep.UntilTick(ctx, reductionPoll) {
		if leader, _ := h.Consensus.Leader(); leader == h.Self {
			_ = h.finishAnyReduction(ctx) // tried again at the next tick
		}
	}
}

func (h *leaseHandler) finishAnyReduction(ctx context.Context) error {
	length := readlease.LengthIn(h.Ledger)
	if length.Outstanding == 0 {
		return nil
	}
	return h.finishReduction(ctx, length)
}
