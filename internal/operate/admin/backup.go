package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/admin/backup"
)

// sendBackup streams the ledger as of some moment after the request arrived.
func (h *Handler) sendBackup(w http.ResponseWriter, r *http.Request) {
	if err := h.authorizeAfresh(r); err != nil {
		h.refuse(w, r, err)
		return
	}
	snapshot, err := h.Ledger.Backup(h.origin(), h.backupKey().Seal)
	if err != nil {
		h.refuse(w, r, err)
		return
	}
	defer snapshot.Close()
	w.Header().Set("Content-Type", "application/octet-stream")
	if _, err := io.Copy(w, snapshot); err != nil {
		h.Log.Warn("a backup was cut short", "error", err)
		panic(http.ErrAbortHandler) // the body must not end as if it were whole
	}
}

func (h *Handler) restoreBackup(w http.ResponseWriter, r *http.Request) {
	_ = http.NewResponseController(w).SetReadDeadline(time.Time{}) // a ledger can be gigabytes
	result, err := h.mergeBackup(r)
	if err != nil {
		h.refuse(w, r, err)
		return
	}
	writeJSON(w, http.StatusOK, result)
}

func (h *Handler) mergeBackup(r *http.Request) (any, error) {
	h.restoring.Lock()
	defer h.restoring.Unlock()
	b, err := backup.Read(r.Body, h.Scratch)
	if err != nil {
		return nil, refusal(http.StatusBadRequest, "%v", err)
	}
	defer b.Close()
	// Once begun, a merge runs to its end, so that the cluster is not left marked as restoring.
	ctx := context.WithoutCancel(r.Context())
	if err := h.recall(ctx); err != nil {
		return nil, err
	}
	cluster := h.asTarget(ctx)
	merge, err := b.Into(cluster)
	if _, clash := errors.AsType[*backup.ClashError](err); clash {
		return nil, refusal(http.StatusConflict, "%v", err)
	} else if err != nil {
		return nil, err
	}
	var first []ledger.Setting
	revokes := merge.Own && merge.News
	if revokes { // a revoked key must not open the titles that return
		if first, err = h.revokedKeys(b.Ledger); err != nil {
			return nil, err
		}
	}
	if err := h.set(ctx, append(first, ledger.Switch(ledger.Restoring, true))...); err != nil {
		return nil, err
	}
	result, err := merge.Run()
	var last []ledger.Setting
	if err == nil && revokes { // the caller's own token may go, so this waits until nothing else can fail
		last, err = h.revokedTokens(b.Ledger, &result)
	}
	if err != nil {
		return nil, err
	}
	result.NewKeys = len(first) > 0
	result.Foreign, result.Reopened = !merge.Own, h.awaitsRestore()
	last = append(append(last, merge.Known.Settings()...), ledger.Reopen(cluster.Origin.History), ledger.Switch(ledger.Restoring, false))
	if err := h.set(ctx, last...); err != nil {
		return nil, err
	}
	h.Log.Info("backup restored", "titles", result.Titles, "segments", result.Segments, "conflicts", result.Conflicts)
	return result, nil
}

func (h *Handler) origin() ledger.Origin {
	return ledger.Origin{Cluster: fmt.Sprintf("%.8x", h.Cluster.Every()[0].Secret.Derive("backup origin")), History: h.Consensus.History()}
}

func (h *Handler) asTarget(ctx context.Context) backup.Cluster {
	parent, fork := h.Consensus.Fork()
	return backup.Cluster{
		Ledger: h.Ledger, Origin: h.origin(), Parent: parent, Fork: fork, Key: h.backupKey(),
		Commit: func(cmd ledger.Command) (*ledger.Result, error) { return h.commit(ctx, cmd) },
	}
}

func (h *Handler) backupKey() backup.Key {
	key := backup.Key{h.Cluster.Secret.Derive}
	for _, each := range h.Cluster.Every() {
		if each.Secret != h.Cluster.Secret {
			key = append(key, each.Secret.Derive)
		}
	}
	return key
}
