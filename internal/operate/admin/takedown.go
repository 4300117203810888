package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/catalog"
	"github.com/wick-cluster/wick/internal/catalog/importer"
	"github.com/wick-cluster/wick/internal/catalog/owners"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/recovery/merger"
)

// A request that takes a title down or revokes a credential returns only once it holds on every node.
// A repeat waits too, since the first attempt may have been cut short while it waited.

// ReadLease is the node's part in read leases.
type ReadLease interface {
	// Left is how much longer this node may answer unless it renews its lease.
	Left() time.Duration
	// AwaitTakedown returns once every node has the decisions so far, or has run out of lease.
	AwaitTakedown(ctx context.Context) error
	// AwaitLongerLeases gives the nodes a moment to renew their leases, after the length has risen.
	AwaitLongerLeases(ctx context.Context)
}

// takedowns waits until a restriction holds on every node.
type takedowns struct {
	*view
	merger *merger.Merger
	files  *owners.Index
}

// restricts serves a route that takes something away.
func (t *takedowns) restricts(answer func(*http.Request) (any, error)) func(*http.Request) (any, error) {
	return func(r *http.Request) (any, error) {
		reply, err := answer(r)
		if err != nil {
			return nil, t.onceTheRestHolds(r.Context(), err)
		}
		return t.onceItHolds(r.Context(), reply)
	}
}

// heldBack is a refusal that may follow a takedown, by this request or by an earlier try. Like a success, it is sent
// only once that holds on every node.
type heldBack struct{ refusal *api.Error }

func (h heldBack) Error() string { return h.refusal.Error() }
func (h heldBack) Unwrap() error { return h.refusal }

// onceTheRestHolds holds back a 412, which says that all but its titles were taken down. It does so with a heldBack too.
func (t *takedowns) onceTheRestHolds(ctx context.Context, refused error) error {
	if !api.HasStatus(refused, http.StatusPreconditionFailed) && !errors.As(refused, new(heldBack)) {
		return refused
	}
	return cmp.Or(t.awaitTakedown(ctx), refused)
}

// onceItHolds gives the answer to a takedown, once that holds everywhere.
func (t *takedowns) onceItHolds(ctx context.Context, reply any) (any, error) {
	err := t.awaitTakedown(ctx)
	_, hasNewToken := reply.(api.Token) // without which the caller may be unable to repeat anything
	if hasNewToken && err != nil {
		return joined{reply, api.Unconfirmed{Unsettled: err.Error()}}, nil
	}
	if err != nil {
		return nil, err
	}
	return reply, nil
}

// awaitTakedown fails unless the change holds everywhere.
func (t *takedowns) awaitTakedown(ctx context.Context) error {
	var disks errgroup.Group
	disks.Go(func() error { return t.merger.WriteDisks(ctx) })
	err := t.ReadLease.AwaitTakedown(ctx)
	unwritten := disks.Wait()
	if err != nil && !onlyAbsentMayServe(err) {
		return refusal(http.StatusServiceUnavailable, "the change was made, but may not hold on every node yet, so repeat it: %v", err)
	}
	if unwritten != nil { // perhaps for an election, which the wait for the leases has outlasted
		unwritten = t.merger.WriteDisks(ctx)
	}
	if unwritten != nil {
		return refusal(http.StatusServiceUnavailable, "the change holds, but would not outlive the loss of the ledgers yet, so repeat it: %v", unwritten)
	}
	if err != nil {
		return unconfirmedByAbsent{err}
	}
	return nil
}

// mayTakeDown reports whether an import gave dates or keys to titles that were there before.
func mayTakeDown(im *importer.Import, result api.ImportResult) bool {
	hasDates := slices.ContainsFunc(im.Rows, func(row catalog.Row) bool { return row.From != nil || row.Until != nil })
	restricts := hasDates || im.Protect != nil
	return restricts && result.Updated+result.Replaced+result.Unchanged > 0
}

// restrictedBy lists the titles that an import withdraws, or gives dates or keys.
func restrictedBy(im *importer.Import) (ids []media.TitleID) {
	for i := range im.Rows {
		if row := &im.Rows[i]; im.Protect != nil || mayRestrict(importer.EditOf(row, im.Withdrawn)) {
			ids = append(ids, row.ID)
		}
	}
	return ids
}

func mayRestrict(edit ledger.Edit) bool {
	withdraws := edit.Withdrawn != nil && *edit.Withdrawn
	return withdraws || edit.From != nil || edit.Until != nil
}

// joined is one object with the fields of two, neither of which is empty.
type joined [2]any

func (j joined) MarshalJSON() ([]byte, error) {
	first, err := json.Marshal(j[0])
	if err != nil {
		return nil, err
	}
	second, err := json.Marshal(j[1])
	return bytes.Join([][]byte{bytes.TrimSuffix(first, []byte("}")), bytes.TrimPrefix(second, []byte("{"))}, []byte(",")), err
}
