package admin

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/catalog/prune"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/readlease"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/admin/roster"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
	"github.com/wick-cluster/wick/internal/recovery/backup"
	"github.com/wick-cluster/wick/internal/recovery/merger"
	"github.com/wick-cluster/wick/internal/recovery/schedule"
	"github.com/wick-cluster/wick/internal/serve/drm"
	"github.com/wick-cluster/wick/internal/sleep"
)

// backupHandler makes and restores backups of the ledger.
type backupHandler struct {
	*decider
	takedowns *takedowns
	restoring chan struct{} // is full during a restore, which takes many commits
}

// sendBackup streams the ledger as of some moment after the request arrived.
func (h *backupHandler) sendBackup(w http.ResponseWriter, r *http.Request) {
	if err := h.authorizeAfresh(r); err != nil {
		h.refuse(w, r, err)
		return
	}
	snapshot, err := h.snapshot(r.Context())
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

// Backup gives one that has all that was decided before the call.
func (h *Handler) Backup(ctx context.Context) (io.ReadCloser, error) {
	if err := h.current(ctx); err != nil {
		return nil, err
	}
	if !h.MayAnswer(ctx, time.Now().Add(barrierTimeout)) {
		return nil, errors.New("its ledger may lack takedowns")
	}
	return h.backups.snapshot(ctx)
}

func (h *backupHandler) snapshot(ctx context.Context) (io.ReadCloser, error) {
	if err := h.refuseUntilServing("makes no backup"); err != nil {
		return nil, err
	}
	key := backup.Key{Seals: h.Cluster.Identity().BackupKey}
	return betweenChanges(ctx, h.view, func() (io.ReadCloser, error) {
		origin := h.origin()
		if h.Ledger.Upgraded() { // or a node of the last release would refuse the backup
			origin.Made = time.Now().Unix()
		}
		return h.Ledger.Backup(origin, key.Seal, key.SealSetting)
	})
}

// scheduledBackups is nil unless the operator has asked for some.
func (v *view) scheduledBackups() *api.Backups {
	plan := v.Settings().Backups
	if plan.Location == "" {
		return nil
	}
	state := schedule.Read(v.Ledger, plan)
	last := state.Last()
	b := &api.Backups{Location: plan.Location, Every: plan.Every.Seconds(), Last: last.Made, Bytes: last.Bytes, Failure: state.Failure}
	if !last.Made.IsZero() {
		b.Age = max(0, time.Since(last.Made).Seconds())
	}
	return b
}

func (h *backupHandler) restoreBackup(w http.ResponseWriter, r *http.Request) {
	result, err := h.receiveBackup(w, r)
	if err == nil {
		h.removeRevoked(r.Context())
		err = h.takedowns.awaitTakedown(r.Context())
	}
	if err != nil && !onlyAbsentMayServe(err) {
		h.refuse(w, r, err)
		return
	}
	result.AbsentNodes = h.absentNodes()
	writeJSON(w, http.StatusOK, result)
}

// receiveBackup takes its turn only once it has the whole backup, so that a stalled upload holds up no other.
func (h *backupHandler) receiveBackup(w http.ResponseWriter, r *http.Request) (api.RestoreResult, error) {
	if len(h.backupKey(r).Opens) == 0 {
		return api.RestoreResult{}, refusal(http.StatusForbidden, "only the operator's cluster file opens a backup: give --cluster")
	}
	b, err := h.unpack(newUpload(w, r.Body))
	if err != nil {
		return api.RestoreResult{}, err
	}
	_ = http.NewResponseController(w).SetReadDeadline(time.Time{}) // a backup is read to its end, and not to the body's
	return h.unlessDiskHangs(func() (api.RestoreResult, error) { return h.restoreInTurn(r, b) })
}

// restoreInTurn may outlive its request.
func (h *backupHandler) restoreInTurn(r *http.Request, b *backup.Backup) (api.RestoreResult, error) {
	defer b.Close()
	h.restoring <- struct{}{}
	defer func() { <-h.restoring }()
	if err := h.authorize(r); err != nil { // which may have changed meanwhile
		return api.RestoreResult{}, err
	}
	callerOf(r.Context()).byFile = h.holdsClusterFile(r)        // whose token the restore itself may replace
	callerOf(r.Context()).keyed = nil                           // a repeat has other commands, and is harmless anyway
	return h.mergeBackup(context.WithoutCancel(r.Context()), b) // once begun, it runs to its end
}

func (h *backupHandler) mergeBackup(ctx context.Context, b *backup.Backup) (_ api.RestoreResult, err error) {
	if err := h.beginToReopen(ctx); err != nil {
		return api.RestoreResult{}, err
	}
	restore, err := b.Into(h.asTarget(ctx, h.backupKey(callerOf(ctx).Request)))
	if errors.Is(err, backup.ErrNotAwaited) {
		return api.RestoreResult{}, refusal(http.StatusConflict, "%v", err)
	} else if err != nil {
		return api.RestoreResult{}, err
	}
	plan, err := backup.Compare(h.Ledger, restore.Source)
	if err != nil {
		return api.RestoreResult{}, err
	}
	if !restore.Trusted && plan.Unrelated != "" { // most likely the wrong file
		return api.RestoreResult{}, refusal(http.StatusConflict, "title %s has other media in the backup than in the cluster, and the backup is "+
			"not known to be this cluster's, so nothing was restored: restore it before any import", plan.Unrelated)
	}
	if restore.Source.Credentials[revokeAuthority(h.Net.Authority()).Name] != nil { // the merge would stop this node
		return api.RestoreResult{}, refusal(http.StatusConflict, "the backup is from after a rotation of the secret, and %s runs on a cluster file "+
			"from before it, so nothing was restored: give every machine its newest file, start its nodes again, and repeat this", h.Self)
	}
	if reused := restore.ReusedIDs(h.Consensus.Members()); len(reused) > 0 {
		return api.RestoreResult{}, refusal(http.StatusConflict, "the backup has removed other machines under the ids of these members, so nothing was restored: %s. "+
			"Remove them, restore, and join their machines again", strings.Join(reused, ", "))
	}
	defer func() {
		if err != nil {
			go h.abandonRestore()
		}
	}()
	result := &restore.Result
	if err := h.set(ctx, h.Ledger.BeginRestore(h.Self), prune.ForgetCalendar()); err != nil {
		return *result, err
	}
	if err := h.weighBackup(ctx, b, restore); err != nil {
		return *result, err
	}
	if restore.Trusted && h.merger.LacksLeasesOf(restore) {
		if err := h.merger.NoteLostLeases(ctx, new(readlease.RecordOf(b.Ledger)), restore.Source); err != nil {
			return *result, err
		}
	}
	source := merger.Incoming{Source: restore.Source, Unrecorded: restore.Trusted && restore.Unstamped, Stale: true, Joins: b.Joins()}
	source.Reopened = ledger.LastReopened(b.Setting)
	source.BeforeRecovery = b.AwaitsRestore(h.Consensus.History())
	if err := h.merger.Merge(ctx, source, plan, result); err != nil {
		return *result, err
	}
	callerOf(ctx).byFile = true // the merge may have revoked the caller's token, and the rest decides nothing
	if restore.Trusted {
		if err := h.merger.RestoreReadLease(ctx, b.Ledger); err != nil {
			return *result, err
		}
		if err := h.merger.AddSuccessions(ctx, merger.Successions(b.Ledger)); err != nil {
			return *result, err
		}
	}
	if err := h.nameTitles(plan, result); err != nil {
		return *result, err
	}
	if mayServe := h.awaitsRestore() && h.Ledger.Doubts().Backup == nil; mayServe && restore.Trusted && restore.IsLarge() {
		err = restore.RecordsByPopularity(ctx, h.Archive)
	} else {
		err = restore.Records()
	}
	if err != nil {
		return *result, err
	}
	addEvicted := func() {
		if _, err := restore.Evicted(h.Life, h.Archive); err != nil {
			result.Unsearched = err.Error()
		}
	}
	if restore.Trusted { // or a viewer could have an evicted segment saved anew, before it has its record back
		addEvicted()
	}
	if err := h.endRestore(ctx, result); err != nil {
		return *result, err
	}
	if !restore.Trusted { // copying another cluster's objects takes long, and must not hold up eviction
		addEvicted()
	}
	h.Log.Info("backup restored", "titles", result.Titles, "segments", result.Segments, "conflicts", result.Conflicts)
	return *result, nil
}

// nameTitles counts the restored titles, and lists those that need the operator after a merge.
func (h *backupHandler) nameTitles(plan *backup.Plan, result *api.RestoreResult) error {
	disputed, disputedErr := h.Ledger.Disputed(maxDisputed)
	for _, id := range disputed {
		result.Disputed = append(result.Disputed, string(id))
	}
	vault := drm.NewVault(h.Ledger)
	result.Unkeyed = plan.Unkeyed(func(keys media.Protection) bool {
		_, err := vault.Unwrap(keys)
		return err == nil
	})
	var err error
	result.Titles, result.LeftOut, err = plan.Outcome(h.Ledger)
	return errors.Join(disputedErr, err)
}

// abandonRestore lets eviction go on after a restore that failed. It keeps trying, since the cause may be a lost majority.
func (h *backupHandler) abandonRestore() {
	abandon := func() error {
		h.restoring <- struct{}{}
		defer func() { <-h.restoring }()
		if err := h.current(h.Life); err != nil || h.Ledger.Restorer() != h.Self {
			return err
		}
		return h.set(h.Life, ledger.Switch(ledger.Restoring, false))
	}
	for abandon() != nil && sleep.For(h.Life, time.Second) {
		h.Log.Warn("a failed restore still holds up eviction")
	}
}

func (d *decider) origin() ledger.Origin {
	return ledger.Origin{Cluster: d.Cluster.Identity().BackupMark, History: d.Consensus.History()}
}

func (d *decider) asTarget(ctx context.Context, key backup.Key) backup.Cluster {
	return backup.Cluster{
		Ledger: d.Ledger, Origin: d.origin(), Key: key,
		Commit: func(cmd ledger.Command) (*ledger.Result, error) {
			result, err := d.commit(ctx, cmd)
			if err != nil {
				_ = d.current(ctx) // so that the merge sees what got in its way
			}
			return result, err
		},
	}
}

func (d *decider) backupKey(r *http.Request) backup.Key {
	return backup.Key{Seals: d.Cluster.Identity().BackupKey, Opens: append(d.Cluster.BackupKeys(), clusterfile.LentBackupKeys(r)...)}
}

// removeRevoked takes out the members whose removal a backup has brought back. The coordinator would do so a moment later.
func (h *backupHandler) removeRevoked(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	for _, id := range roster.RevokedAmong(h.Ledger, h.Consensus.Members()) {
		if id == h.Self { // which has yet to answer
			continue
		}
		if err := h.Roster.Remove(ctx, id, true); err != nil {
			h.Log.Warn("the backup says that a member was removed, and it can't be taken out yet", "member", id, "error", err)
		}
	}
}
