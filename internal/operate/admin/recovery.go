package admin

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/admin/backup"
	"github.com/wick-cluster/wick/internal/operate/admin/roster"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
)

// recoveryHandler founds a cluster, and recovers one that has lost its majority.
//
// Its routes take the operator's certificate in place of the admin token. A node that has lost its ledger
// does not know which tokens have been revoked, and a recovery can discard saved segments.
type recoveryHandler struct {
	*decider
	merger *merger
}

func (h *recoveryHandler) recoveryState(*http.Request) (api.Remains, error) {
	remains := h.Remains()
	remains.AwaitsRestore = h.awaitsRestore()
	return remains, nil
}

// readMembers reads the members with which a history is to begin.
func (h *recoveryHandler) readMembers(req api.MembersRequest) ([]member.Member, error) {
	members, err := clusterfile.ParseMembers(req.Members)
	if err != nil {
		return nil, refusal(http.StatusBadRequest, "%v", err)
	}
	if !slices.ContainsFunc(members, func(m member.Member) bool { return m.ID == h.Self }) {
		return nil, refusal(http.StatusBadRequest, "%s is not among the members", h.Self)
	}
	return members, nil
}

func (h *recoveryHandler) found(_ *http.Request, req api.MembersRequest) (api.None, error) {
	members, err := h.readMembers(req)
	if err != nil {
		return api.None{}, err
	}
	if !h.Found(members) {
		return api.None{}, refusal(http.StatusConflict, "%s belongs to a cluster already", h.Self)
	}
	return api.None{}, nil
}

func (h *recoveryHandler) acceptLoss(r *http.Request, req api.MembersRequest) (api.None, error) {
	members, err := h.readMembers(req)
	if err != nil {
		return api.None{}, err
	}
	if h.Process().Ready {
		return api.None{}, refusal(http.StatusConflict, "%s is ready, so the cluster needs no recovery", h.Self)
	}
	if h.DiskHangs() {
		return api.None{}, refusal(http.StatusConflict, "the disk of %[1]s is stalled, so nothing was changed: mend it, or give up its ledger with --without %[1]s", h.Self)
	}
	if h.DiskFull() {
		return api.None{}, refusal(http.StatusConflict, "the disk of %s has been too full to keep its ledger, so nothing was changed: leave at least 16 MiB and 200 inodes free there, and repeat this in two minutes", h.Self)
	}
	next := member.NewHistory(true)
	if r.URL.Query().Get("others") == "1" {
		next = next.GivingUpNodes()
	}
	h.AcceptLoss(members, next)
	return api.None{}, nil
}

// reopen takes the operator's word that there is no backup to wait for. Like a restore, it runs to its end once
// begun, since a repeat would list the archive from the start.
func (h *recoveryHandler) reopen(r *http.Request) (result api.ReopenResult, _ error) {
	if err := h.merger.mergeDisks(r.Context()); err != nil {
		return result, err
	}
	ctx, history := context.WithoutCancel(r.Context()), h.Consensus.History()
	err := h.asTarget(ctx, backup.Key{}).FindEvicted(h.Life, h.Archive)
	if h.Life.Err() != nil {
		return result, refusal(http.StatusServiceUnavailable, "%s stopped while it searched the archive", h.Self)
	}
	if err != nil {
		result.Unsearched = err.Error()
		h.Log.Error("some evicted segments may lack their records: to search again, make a backup and restore it", "error", err)
	}
	h.Log.Warn("the operator has no backup, so the cluster serves what its ledger allows")
	if err := h.set(ctx, h.reopening(history)...); err != nil {
		return result, err
	}
	return result, h.awaitReopening(r.Context())
}

// awaitReopening outwaits the nodes that the recovery gave up. Unlike a takedown, it succeeds though no disk can
// record it, since a cluster that loses its ledgers again is recovered again.
func (h *recoveryHandler) awaitReopening(ctx context.Context) error {
	if _, err := h.ReadLease.AwaitTakedown(ctx); err != nil {
		return refusal(http.StatusServiceUnavailable, "the recovery has ended, but may not hold on every node yet, so repeat it: %v", err)
	}
	if err := h.merger.writeDisks(ctx); err != nil {
		h.Log.Warn("the recovery has ended, but too few disks have recorded that yet", "error", err)
	}
	return nil
}

// forkPrefix, with the history that a log had last reopened, names the index at which its next recovery began.
// Cluster version 8 noted where that ended.
const forkPrefix = "fork-after/"

// reopening gives the settings that end a recovery.
func (d *decider) reopening(history member.History) []ledger.Setting {
	settings := []ledger.Setting{ledger.Reopen(history)}
	if d.Ledger.AwaitsRestore(history) {
		last := ledger.LastReopened(d.Ledger.Setting)
		settings = append(settings, jsonSetting(forkPrefix+last.String(), d.Remains().Fork))
	}
	return settings
}

// forkAfter gives an index by which the recovery after a given one had begun, or else the last recovery.
func (d *decider) forkAfter(reopened member.History) member.LogIndex {
	var noted uint64
	fork := d.Remains().Fork
	value, _ := d.Ledger.Setting(forkPrefix + reopened.String())
	if json.Unmarshal(value, &noted) == nil {
		fork = min(fork, noted)
	}
	return member.LogIndex(fork)
}

// revokeOthers ends the certificates of the nodes that a founding or a recovery has left out. No surviving
// record may say that they were removed, that their ids were ever given out, or that their folders have copies.
func (h *recoveryHandler) revokeOthers(r *http.Request, newest api.Member) (api.None, error) {
	last, err := clusterfile.ParseMember(newest)
	if err != nil {
		return api.None{}, refusal(http.StatusBadRequest, "%v", err)
	}
	if err := h.current(r.Context()); err != nil {
		return api.None{}, err
	}
	members := h.Consensus.Members()
	settings := roster.RevokeAllBut(h.Ledger, members, last.ID)
	if h.Consensus.History().Recovered() {
		settings = append(settings, h.Ledger.NoteGivenUpFolders(members, last.ID)...)
	}
	if len(settings) == 0 {
		return api.None{}, nil
	}
	return api.None{}, h.set(r.Context(), settings...)
}
