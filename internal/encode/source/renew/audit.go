package renew

// A source's first digest rests on a sample of the title's saved segments, since a viewer may be waiting for it.
// An audit then compares all of them, at the lowest priority. The command that records the digest also records
// that an audit is owed, so no restart and no loss of a node skips one.

import (
	"context"
	"errors"
	"strings"

	"github.com/wick-cluster/wick/internal/contain"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/sleep"
)

// unauditedPrefix and a revision's id name the setting that exists while its audit is owed.
const unauditedPrefix = "unaudited/"

func oweAudit(id media.TitleID) ledger.Setting {
	return ledger.Setting{Name: unauditedPrefix + string(id), Value: []byte{1}}
}

func endAudit(id media.TitleID) ledger.Setting {
	return ledger.Setting{Name: unauditedPrefix + string(id)}
}

func (r *Renewer) keepAuditing(ctx context.Context) {
	for pause := firstRound; sleep.For(ctx, pause); {
		pause = firstRound
		if err := r.auditOwed(ctx); err != nil {
			r.cfg.Log.Debug("can't compare a title's saved segments with its source yet", "error", err)
			pause = roundEvery
		}
	}
}

// auditOwed does this node's share of the audits.
func (r *Renewer) auditOwed(ctx context.Context) error {
	var failures []error
	for _, setting := range r.cfg.Ledger.Settings(unauditedPrefix) {
		id := strings.TrimPrefix(setting.Name, unauditedPrefix)
		if r.cfg.Nodes.Owner(id) == r.cfg.Nodes.Net.Self() {
			failures = append(failures, contain.Run(func() error { return r.audit(ctx, media.TitleID(id)) }))
		}
	}
	return errors.Join(failures...)
}

// audit takes a title's digest back if a saved segment differs, which ends the making of unsaved ones.
func (r *Renewer) audit(ctx context.Context, id media.TitleID) error {
	title, exists, err := r.cfg.Ledger.Title(id)
	if err != nil {
		return err
	}
	if exists && !title.Plan.Undigested() {
		err = r.reproduceAll(ctx, title)
	}
	if differing, found := errors.AsType[otherBytes](err); found {
		return r.takeDigestBack(ctx, title, Fault{Title: id, Reason: r.reasonOf(id, err), Segment: &differing.key})
	}
	if err != nil {
		return err
	}
	_, err = r.commit(ctx, ledger.Command{Settings: []ledger.Setting{endAudit(id)}})
	return err
}

func (r *Renewer) reproduceAll(ctx context.Context, title *media.Title) error {
	saved, err := r.saved(title)
	if err != nil {
		return err
	}
	return r.reproduce(ctx, title.Plan, saved, media.Prewarm)
}

// takeDigestBack also records the fault, so that every later sample has the segment that differed.
func (r *Renewer) takeDigestBack(ctx context.Context, title *media.Title, fault Fault) error {
	undigested := *title.Plan.Source
	undigested.Digest = nil
	err := r.record(ctx, title.ID, title.Plan.Source, undigested, r.settingOf(fault))
	r.cfg.Log.Warn("a title is broken", "title", title.ID, "reason", fault.Reason, "error", err)
	return err
}
