package admin

import (
	"context"
	"errors"
	"net/http"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/readlease"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/recovery/backup"
)

// A recovery ends in one of three ways:
//   - A restore finds that a surviving ledger or disk is as new as its backup, and so has what came after it.
//   - A restore finds none. The operator repeats the takedowns since the backup, and then says to serve.
//   - The operator says that there is no backup.

// beginToReopen comes before either ending merges or searches anything.
func (d *decider) beginToReopen(ctx context.Context) error {
	if err := d.mergeDisks(ctx); err != nil {
		return err
	}
	if d.lacksAbsentNodes() {
		return errUnfinishedRecovery
	}
	return d.merger.ChangeDoubts(ctx, func(doubts *ledger.Doubts) { d.addAbsentNodes(doubts, nil) })
}

// weighBackup notes whether a backup is the last record. That must come before its merge: afterwards the ledger
// has been through the backup, and would pass for a survivor when the restore is repeated.
func (h *backupHandler) weighBackup(ctx context.Context, b *backup.Backup, restore *backup.Restore) error {
	if !h.awaitsRestore() || !restore.IsLastRecord() {
		return nil
	}
	inherited, _ := b.Setting(ledger.DoubtsSetting)
	return h.merger.ChangeDoubts(ctx, func(doubts *ledger.Doubts) {
		doubts.Inherit(ledger.ParseDoubts(inherited))
		if doubts.Backup == nil {
			doubts.Backup = new(ledger.LastRecord)
		}
		doubts.Backup.Made = restore.Made
	})
}

// endRestore ends the recovery too, if there is one, unless a backup is the last record.
func (h *backupHandler) endRestore(ctx context.Context, result *api.RestoreResult) error {
	history, ended := h.Consensus.History(), ledger.Switch(ledger.Restoring, false)
	_, err := h.submit(ctx, func(cmd *ledger.Command) error {
		waits := h.awaitsRestore()
		var stays bool
		change, changes := h.Ledger.ChangeDoubts(func(doubts *ledger.Doubts) {
			stays = waits && doubts.Backup != nil
			if stays {
				doubts.Backup.RestoredIn = history
			} else if waits {
				h.trustSurvivors(doubts)
			}
		})
		cmd.If, cmd.Settings = append(cmd.If, change.If...), []ledger.Setting{ended, ledger.ForgetRestored()}
		if changes {
			cmd.Settings = append(cmd.Settings, change.Settings...)
		}
		if !stays {
			cmd.Settings = append(cmd.Settings, ledger.Reopen(history))
		}
		result.Reopened = waits && !stays
		return nil
	})
	result.AwaitsServe = h.awaitedServe()
	return err
}

// trustSurvivors takes the length of the lease that a surviving ledger or disk knew for that of the nodes which
// this recovery missed.
func (v *view) trustSurvivors(doubts *ledger.Doubts) {
	doubts.SettleLeases(func(node ledger.AbsentNode) bool { return node.From == v.Consensus.History() })
}

// awaitedServe is nil unless the cluster waits only for the operator's word.
func (v *view) awaitedServe() *api.AwaitedServe {
	if last := v.Ledger.Doubts().Backup; last != nil && v.awaitsServe() {
		return &api.AwaitedServe{BackupMade: last.Made}
	}
	return nil
}

// serveAgain takes the operator's word that the takedowns since the backup have been repeated. It is safe to repeat.
func (h *recoveryHandler) serveAgain(r *http.Request) (api.None, error) {
	if err := h.mergeDisks(r.Context()); err != nil {
		return api.None{}, err
	}
	if h.awaitsBackup() {
		return api.None{}, refusal(http.StatusConflict, `no backup has been restored yet: run "wick ledger restore FILE", or "wick recover --no-backup" if there is none`)
	}
	h.Log.Warn("the operator has repeated the takedowns since the backup, so the cluster serves again")
	return api.None{}, h.open(r.Context(), r.Context(), false)
}

// reopen takes the operator's word that there is no backup to wait for. Like a restore, it runs to its end once
// begun, since a repeat would list the archive from the start.
func (h *recoveryHandler) reopen(r *http.Request) (result api.ReopenResult, _ error) {
	if err := h.beginToReopen(r.Context()); err != nil {
		return result, err
	}
	if h.awaitsServe() {
		return result, refusal(http.StatusConflict, `a backup has been restored: repeat the takedowns since it was made, and run "wick recover --serve"`)
	}
	ctx := context.WithoutCancel(r.Context())
	err := h.asTarget(ctx, backup.Key{}).FindEvicted(h.Life, h.Archive)
	if h.Life.Err() != nil {
		return result, refusal(http.StatusServiceUnavailable, "%s stopped while it searched the archive", h.Self)
	}
	if err != nil {
		result.Unsearched = err.Error()
		h.Log.Error("some evicted segments may lack their records: to search again, make a backup and restore it", "error", err)
	}
	hasDisk, err := h.Ledger.HasMerged()
	if err != nil {
		return result, err
	}
	h.Log.Warn("the operator has no backup, so the cluster serves what its ledger allows")
	return result, h.open(ctx, r.Context(), hasDisk || h.Remains().Fork > 0)
}

// open ends a recovery on the operator's word, and then outwaits the nodes that it gave up, while the client waits.
// Unlike a takedown, it succeeds though no disk can record it, since a cluster that loses its ledgers again is
// recovered again.
func (h *recoveryHandler) open(ctx, client context.Context, hasSurvivors bool) error {
	_, err := h.submit(ctx, func(cmd *ledger.Command) error {
		change, changes := h.Ledger.ChangeDoubts(func(doubts *ledger.Doubts) {
			if hasSurvivors && doubts.Backup == nil && h.awaitsRestore() {
				h.trustSurvivors(doubts)
			}
			doubts.Backup = nil
		})
		cmd.If, cmd.Settings = append(cmd.If, change.If...), []ledger.Setting{ledger.Reopen(h.Consensus.History())}
		if changes {
			cmd.Settings = append(cmd.Settings, change.Settings...)
		}
		return nil
	})
	if err != nil {
		return err
	}
	if err := h.ReadLease.AwaitTakedown(client); err != nil && !onlyAbsentMayServe(err) {
		return refusal(http.StatusServiceUnavailable, "the recovery has ended, but may not hold on every node yet, so repeat it: %v", err)
	}
	if err := h.merger.WriteDisks(client); err != nil {
		h.Log.Warn("the recovery has ended, but too few disks have recorded that yet", "error", err)
	}
	return nil
}

// onlyAbsentMayServe reports whether a wait has ended well on every node that took part in the recovery. That does
// for the steps of the recovery itself, whose commands name the other nodes.
func onlyAbsentMayServe(err error) bool {
	_, is := errors.AsType[readlease.MayServeError](err)
	return is
}
