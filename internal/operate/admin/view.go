package admin

import (
	"context"
	"io"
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
	return v.current(r.Context())
}

// betweenChanges takes a snapshot of the ledger that has all of each large change, or none of it.
func betweenChanges[Snapshot io.Closer](ctx context.Context, v *view, take func() (Snapshot, error)) (none Snapshot, _ error) {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	for ctx.Err() == nil {
		version := v.Ledger.CatalogVersion()
		if slices.ContainsFunc(v.Ledger.StagedChanges(), ledger.StagedChange.Sealed) {
			sleep.For(ctx, sealedPoll)
			continue
		}
		v.tellPlace(callerOf(ctx))
		snapshot, err := take()
		if err != nil || v.Ledger.CatalogVersion() == version {
			return snapshot, err
		}
		_ = snapshot.Close() // nothing was read from it
	}
	return none, refusal(http.StatusServiceUnavailable, "a large change of the catalogue is still being applied")
}
