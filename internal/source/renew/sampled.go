package renew

// Releases up to cluster version 9 recorded a source's first digest after comparing only a sample of the title's saved
// segments, and noted that the rest was owed. Such a digest may be of an edited file, so it is taken back, and the
// title gets a new one like any other.

import (
	"context"
	"errors"
	"strings"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/sleep"
)

// sampledPrefix and a revision's id name that note.
const sampledPrefix = "unaudited/"

func (r *Renewer) keepRetracting(ctx context.Context) {
	for pause := firstRound; sleep.For(ctx, pause); {
		pause = firstRound
		if err := r.retractSampled(ctx); err != nil {
			r.cfg.Log.Debug("can't take back a digest that rests on a sample yet", "error", err)
			pause = retryAfter
		}
	}
}

// retractSampled does this node's share. It waits for the end of an upgrade, since a node of the last
// release would record the digest again.
func (r *Renewer) retractSampled(ctx context.Context) (failures error) {
	if !r.cfg.Ledger.Upgraded() {
		return nil
	}
	for _, note := range r.cfg.Ledger.Settings(sampledPrefix) {
		id := strings.TrimPrefix(note.Name, sampledPrefix)
		if r.cfg.Nodes.Owner(id) == r.cfg.Nodes.Net.Self() {
			failures = errors.Join(failures, r.retract(ctx, media.TitleID(id)))
		}
	}
	return failures
}

// retract drops the note in a second command, so that it stays until the digest has gone.
func (r *Renewer) retract(ctx context.Context, id media.TitleID) error {
	title, exists, err := r.cfg.Ledger.Title(id)
	if exists && title.Plan.Source != nil && !title.Plan.Undigested() {
		undigested := *title.Plan.Source
		undigested.Digest, undigested.Copies = nil, nil
		err = r.record(ctx, id, title.Plan.Source, undigested)
	}
	if err != nil {
		return err
	}
	_, err = r.commit(ctx, ledger.Command{Settings: []ledger.Setting{{Name: sampledPrefix + string(id)}}})
	return err
}
