package admin

import (
	"context"
	"net/http"
	"slices"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/sleep"
)

// view is this node's ledger as a request may read it. It knows whether that is current, and where it stands.
type view struct{ *Config }

// current returns once this node's ledger holds all that was committed before the call.
func (v *view) current(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	if v.Consensus.Barrier(ctx) != nil {
		return refusal(http.StatusServiceUnavailable, "%s can't confirm that it is current: it is catching up, or reaches no majority", v.Self)
	}
	if c := callerOf(ctx); c != nil { // a read goes by the ledger that its first barrier leaves
		c.caughtUp.Do(func() { v.tellPlace(c) })
	}
	return nil
}

func isStale(r *http.Request) bool { return r.URL.Query().Get("stale") == "1" }

// currentUnlessStale is current, unless the caller will take this node's ledger as it is.
func (v *view) currentUnlessStale(r *http.Request) error {
	if isStale(r) {
		return nil
	}
	if err := v.current(r.Context()); err != nil {
		return err
	}
	if r.PathValue("id") != "" { // one title is never half changed
		return nil
	}
	err := v.awaitSealed(r.Context())
	v.tellPlace(callerOf(r.Context()))
	return err
}

// awaitSealed waits until the large changes that are under way have been applied, so that a list shows all of each.
func (v *view) awaitSealed(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	for slices.ContainsFunc(v.Ledger.StagedChanges(), ledger.StagedChange.Sealed) {
		if !sleep.For(ctx, sealedPoll) {
			return refusal(http.StatusServiceUnavailable, "a large change of the catalogue is still being applied")
		}
	}
	return nil
}
