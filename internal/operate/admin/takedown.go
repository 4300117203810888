package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/readlease"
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
}

// restricts serves a route that takes something away.
func (h *Handler) restricts(answer func(*http.Request) (any, error)) func(*http.Request) (any, error) {
	return func(r *http.Request) (any, error) {
		reply, err := answer(r)
		if err != nil {
			return nil, h.onceTheRestHolds(r.Context(), err)
		}
		return h.onceItHolds(r.Context(), reply)
	}
}

// onceTheRestHolds holds back a 412, which says that all but its titles were taken down.
func (h *Handler) onceTheRestHolds(ctx context.Context, refused error) error {
	if !api.HasStatus(refused, http.StatusPreconditionFailed) {
		return refused
	}
	_, err := h.awaitTakedown(ctx)
	return cmp.Or(err, refused)
}

// onceItHolds gives the answer to a takedown, once that holds everywhere.
func (h *Handler) onceItHolds(ctx context.Context, reply any) (any, error) {
	unconfirmed, err := h.awaitTakedown(ctx)
	if err != nil {
		return nil, err
	}
	if len(unconfirmed.Nodes) == 0 {
		return reply, nil
	}
	return joined{reply, unconfirmed}, nil
}

func (h *Handler) awaitTakedown(ctx context.Context) (unconfirmed api.Unconfirmed, err error) {
	h.writeOwnDisk()
	nodes, err := h.ReadLease.AwaitTakedown(ctx)
	if err != nil {
		return unconfirmed, refusal(http.StatusServiceUnavailable, "the change was made, but may not hold on every node yet, so repeat it: %v", err)
	}
	for _, id := range nodes {
		unconfirmed.Nodes = append(unconfirmed.Nodes, id.String())
	}
	return unconfirmed, nil
}

// mayTakeDown reports whether an import gave dates or keys to titles that were there before.
func mayTakeDown(im *importer.Import, result api.ImportResult) bool {
	hasDates := slices.ContainsFunc(im.Rows, func(row catalog.Row) bool { return row.From != nil || row.Until != nil })
	restricts := hasDates || im.Protect != nil
	return restricts && result.Updated+result.Replaced+result.Unchanged > 0
}

func (h *Handler) readLeaseLength(r *http.Request) (any, error) {
	if err := h.current(r.Context()); err != nil {
		return nil, err
	}
	return api.ReadLease{Length: readlease.LengthIn(h.Ledger).Current.Seconds()}, nil
}

// setReadLeaseLength returns once no node holds a longer lease than the new length.
func (h *Handler) setReadLeaseLength(r *http.Request) (any, error) {
	var req api.ReadLease
	if err := readJSON(r, &req); err != nil {
		return nil, err
	}
	if req.Length < readlease.MinLength.Seconds() || req.Length > readlease.MaxLength.Seconds() {
		return nil, refusal(http.StatusBadRequest, "a read lease lasts from %v to %v", readlease.MinLength, readlease.MaxLength)
	}
	var next readlease.Length
	_, err := h.decide(r.Context(), func(cmd *ledger.Command) error {
		h.restOn(cmd, next.Setting().Name)
		next = readlease.LengthIn(h.Ledger).ChangedTo(time.Duration(req.Length * float64(time.Second)))
		cmd.Settings = append(cmd.Settings, next.Setting())
		return nil
	})
	if err != nil {
		return nil, err
	}
	h.Log.Info("read lease changed", "seconds", req.Length)
	if next.Outstanding == 0 {
		return req, nil
	}
	if _, err := h.awaitTakedown(r.Context()); err != nil {
		return nil, err
	}
	// If the length has been changed again, the condition fails, and that change takes the second step itself.
	settled := readlease.Length{Current: next.Current}
	_, err = h.Commit.Commit(r.Context(), ledger.Command{If: []ledger.Setting{next.Setting()}, Settings: []ledger.Setting{settled.Setting()}})
	if err != nil {
		return nil, outcomeUnknown(err)
	}
	return req, nil
}

// restoreReadLease takes over a backup's longer lease, unless the ledger has a length of its own.
// A node that was left out of a recovery may still hold such a lease, and takedowns must wait for it.
func (h *Handler) restoreReadLease(ctx context.Context, backup *ledger.Ledger) error {
	restored := readlease.Length{Current: readlease.LengthIn(backup).Current}
	setting := restored.Setting()
	if restored.Current <= readlease.DefaultLength {
		return nil
	}
	_, err := h.submit(ctx, func(cmd *ledger.Command) error {
		h.restOn(cmd, setting.Name)
		if _, isSet := h.Ledger.Setting(setting.Name); !isSet {
			cmd.Settings = append(cmd.Settings, setting)
		}
		return nil
	})
	return err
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
