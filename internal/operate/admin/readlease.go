package admin

import (
	"net/http"
	"time"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/readlease"
	"github.com/wick-cluster/wick/internal/operate/api"
)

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
		h.restOn(cmd, next.Setting().Name)
		next = readlease.LengthIn(h.Ledger).ChangedTo(time.Duration(req.Length * float64(time.Second)))
		cmd.Settings = append(cmd.Settings, next.Setting())
		return nil
	})
	if err != nil {
		return api.ReadLease{}, err
	}
	h.Log.Info("read lease changed", "seconds", req.Length)
	if next.Outstanding == 0 {
		_ = h.takedowns.merger.writeDisks(r.Context()) // so that a recovery finds the length; each node keeps trying
		h.ReadLease.AwaitLongerLeases(r.Context())
		return req, nil
	}
	if _, err := h.takedowns.awaitTakedown(r.Context()); err != nil {
		return api.ReadLease{}, err
	}
	// If the length has been changed again, the condition fails, and that change takes the second step itself.
	settled := readlease.Length{Current: next.Current}
	_, err = h.Commit.Commit(r.Context(), ledger.Command{If: []ledger.Setting{next.Setting()}, Settings: []ledger.Setting{settled.Setting()}})
	if err != nil {
		return api.ReadLease{}, outcomeUnknown(err)
	}
	return req, nil
}
