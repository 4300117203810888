package admin

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/admin/backup"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/sleep"
)

// sendBackup streams the ledger as of some moment after the request arrived.
func (h *Handler) sendBackup(w http.ResponseWriter, r *http.Request) {
	clock := h.Archive.Clock() // before the ledger catches up, so that it has all that was evicted by then
	err := h.authorizeAfresh(r)
	if err == nil {
		err = cmp.Or(h.refuseInDraft("makes no backup"), h.awaitSealed(r.Context()))
	}
	if err != nil {
		h.refuse(w, r, err)
		return
	}
	origin := h.origin()
	origin.After = clock
	snapshot, err := h.Ledger.Backup(origin, h.backupKey().Seal)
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
	result, err := h.receiveBackup(w, r)
	if err == nil {
		_, err = h.awaitTakedown(r.Context())
	}
	if err != nil {
		h.refuse(w, r, err)
		return
	}
	writeJSON(w, http.StatusOK, result)
}

// receiveBackup takes its turn only once it has the whole backup, so that a stalled upload holds up no other.
func (h *Handler) receiveBackup(w http.ResponseWriter, r *http.Request) (api.RestoreResult, error) {
	b, err := backup.Read(newUpload(w, r.Body), filepath.Join(h.Scratch, rand.Text()))
	if err != nil {
		return api.RestoreResult{}, refusal(http.StatusBadRequest, "%v", err)
	}
	defer b.Close()
	_ = http.NewResponseController(w).SetReadDeadline(time.Time{}) // a backup is read to its end, and not to the body's
	h.restoring.Lock()
	defer h.restoring.Unlock()
	if err := h.authorize(r); err != nil { // which may have changed meanwhile
		return api.RestoreResult{}, err
	}
	callerOf(r.Context()).byFile = h.holdsClusterFile(r)        // whose token the restore itself may replace
	callerOf(r.Context()).keyed = nil                           // a repeat has other commands, and is harmless anyway
	return h.mergeBackup(context.WithoutCancel(r.Context()), b) // once begun, it runs to its end
}

func (h *Handler) mergeBackup(ctx context.Context, b *backup.Backup) (result api.RestoreResult, err error) {
	notes, err := h.recall(ctx)
	if err != nil {
		return result, err
	}
	merge, err := b.Into(h.asTarget(ctx))
	if _, clash := errors.AsType[*backup.ClashError](err); clash || errors.Is(err, backup.ErrNotAwaited) {
		return result, refusal(http.StatusConflict, "%v", err)
	} else if err != nil {
		return result, err
	}
	if err := merge.Extend(lastOf(notes)); err != nil {
		return result, err
	}
	var first []ledger.Setting
	revokes := merge.Trusted && !merge.Seen
	if revokes { // a revoked key must not open the titles that return
		if first, err = h.revokedKeys(b.Ledger); err != nil {
			return result, err
		}
	}
	defer func() {
		if err != nil {
			go h.abandonRestore()
		}
	}()
	if err := h.set(ctx, append(first, h.Ledger.BeginRestore(h.Self))...); err != nil {
		return result, err
	}
	if result, err = merge.Run(); err != nil {
		return result, err
	}
	result.NewKeys = len(first) > 0
	if err := h.takeInNotes(ctx, notes, &result, b.Ledger); err != nil {
		return result, err
	}
	result.Foreign, result.Reopened = !merge.Trusted, h.awaitsRestore()
	soFar := result
	_, err = h.submit(ctx, func(last *ledger.Command) (err error) {
		if result = soFar; revokes { // the caller's own token may go, so this waits until little else can fail
			revoked, revokedErr := h.revokedTokens(b.Ledger, merge.Related, nil, &result)
			restored, restoredErr := h.Ledger.Restored(b.Ledger)
			last.Settings = slices.Concat(revoked, h.lostTokens(b.Ledger, merge.Related, notes, &result), restored)
			err = errors.Join(revokedErr, restoredErr)
		}
		last.Settings = append(slices.Concat(last.Settings, merge.Merged, h.Ledger.TakenIn(notes...)), ledger.Reopen(h.Consensus.History()), ledger.Switch(ledger.Restoring, false))
		return err
	})
	if err != nil {
		return result, err
	}
	// An archive can take long to list, so viewers don't wait for that.
	evicted, err := merge.Evicted(h.Life, h.Archive)
	if result.Segments += evicted; err != nil {
		result.Unsearched = err.Error()
	}
	h.Log.Info("backup restored", "titles", result.Titles, "segments", result.Segments, "conflicts", result.Conflicts)
	return result, nil
}

// abandonRestore lets eviction go on after a restore that failed. It keeps trying, since the cause may be a lost majority.
func (h *Handler) abandonRestore() {
	abandon := func() error {
		h.restoring.Lock()
		defer h.restoring.Unlock()
		if err := h.current(h.Life); err != nil || h.Ledger.Restorer() != h.Self {
			return err
		}
		return h.set(h.Life, ledger.Switch(ledger.Restoring, false))
	}
	for abandon() != nil && sleep.For(h.Life, time.Second) {
		h.Log.Warn("a failed restore still holds up eviction")
	}
}

func (h *Handler) origin() ledger.Origin {
	return ledger.Origin{Cluster: fmt.Sprintf("%.8x", h.Cluster.Every()[0].Secret.Derive("backup origin")), History: h.Consensus.History()}
}

func (h *Handler) asTarget(ctx context.Context) backup.Cluster {
	return backup.Cluster{
		Ledger: h.Ledger, Origin: h.origin(), Key: h.backupKey(),
		Commit: func(cmd ledger.Command) (*ledger.Result, error) {
			result, err := h.commit(ctx, cmd)
			if err != nil {
				_ = h.current(ctx) // so that the merge sees what got in its way
			}
			return result, err
		},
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
