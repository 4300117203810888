package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/operate/admin/importer"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/catalog"
)

// A request that takes a title down or revokes a credential returns only once it holds on every node.
// A repeat waits too, since the first attempt may have been cut short while it waited.

// ReadLease is the node's part in read leases.
type ReadLease interface {
	// Left is how much longer this node may answer unless it renews its lease.
	Left() time.Duration
	// AwaitTakedown returns once every node has the decisions so far, or has run out of lease. It
	// names the nodes of the last release that have not confirmed them, since those hold no lease.
	AwaitTakedown(ctx context.Context) (unconfirmed []member.ID, err error)
	// AwaitLongerLeases gives the nodes a moment to renew their leases, after the length has risen.
	AwaitLongerLeases(ctx context.Context)
}

// takedowns waits until a restriction holds on every node.
type takedowns struct {
	*view
	merger *merger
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

// onceTheRestHolds holds back a 412, which says that all but its titles were taken down.
func (t *takedowns) onceTheRestHolds(ctx context.Context, refused error) error {
	if !api.HasStatus(refused, http.StatusPreconditionFailed) {
		return refused
	}
	_, err := t.awaitTakedown(ctx)
	return cmp.Or(err, refused)
}

// onceItHolds gives the answer to a takedown, once that holds everywhere.
func (t *takedowns) onceItHolds(ctx context.Context, reply any) (any, error) {
	unconfirmed, err := t.awaitTakedown(ctx)
	_, hasNewToken := reply.(api.Token) // without which the caller may be unable to repeat anything
	if hasNewToken && err != nil {
		unconfirmed.Unsettled = err.Error()
		return joined{reply, unconfirmed}, nil
	}
	if err != nil {
		return nil, err
	}
	return reply, nil
}

// awaitTakedown fails unless the change holds everywhere. If only nodes of release 0.4 may lack it, it lists them too.
func (t *takedowns) awaitTakedown(ctx context.Context) (unconfirmed api.Unconfirmed, err error) {
	var disks errgroup.Group
	disks.Go(func() error { return t.merger.writeDisks(ctx) })
	nodes, err := t.ReadLease.AwaitTakedown(ctx)
	unwritten := disks.Wait()
	if err != nil {
		return unconfirmed, refusal(http.StatusServiceUnavailable, "the change was made, but may not hold on every node yet, so repeat it: %v", err)
	}
	if unwritten != nil { // perhaps for an election, which the wait for the leases has outlasted
		unwritten = t.merger.writeDisks(ctx)
	}
	if unwritten != nil {
		return unconfirmed, refusal(http.StatusServiceUnavailable, "the change holds, but would not outlive the loss of the ledgers yet, so repeat it: %v", unwritten)
	}
	for _, id := range nodes {
		unconfirmed.Nodes = append(unconfirmed.Nodes, id.String())
	}
	if len(nodes) > 0 {
		return unconfirmed, refusal(http.StatusServiceUnavailable, "%v", api.NotConfirmedBy(unconfirmed.Nodes))
	}
	return unconfirmed, nil
}

// mayTakeDown reports whether an import gave dates or keys to titles that were there before.
func mayTakeDown(im *importer.Import, result api.ImportResult) bool {
	hasDates := slices.ContainsFunc(im.Rows, func(row catalog.Row) bool { return row.From != nil || row.Until != nil })
	restricts := hasDates || im.Protect != nil
	return restricts && result.Updated+result.Replaced+result.Unchanged > 0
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
