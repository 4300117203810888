package admin

import (
	"context"
	"net/http"
	"slices"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/admin/roster"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
)

// recoveryPath takes the operator's certificate in place of the admin token. A node that has lost its ledger
// does not know which tokens have been revoked, and this call can discard saved segments.
const (
	recoveryPath = "/api/v1/recovery"
	foundPath    = recoveryPath + "/found"
	reopenPath   = recoveryPath + "/reopen"
	revokePath   = recoveryPath + "/revoke"
)

func isRecovery(r *http.Request) bool {
	return slices.Contains([]string{recoveryPath, foundPath, reopenPath, revokePath}, r.URL.Path)
}

func (h *Handler) recoveryState(*http.Request) (any, error) {
	remains := h.Remains()
	remains.AwaitsRestore = h.awaitsRestore()
	return remains, nil
}

// readMembers reads the members with which a history is to begin.
func (h *Handler) readMembers(r *http.Request) ([]member.Member, error) {
	var req api.MembersRequest
	if err := readJSON(r, &req); err != nil {
		return nil, err
	}
	members, err := clusterfile.ParseMembers(req.Members)
	if err != nil {
		return nil, refusal(http.StatusBadRequest, "%v", err)
	}
	if !slices.ContainsFunc(members, func(m member.Member) bool { return m.ID == h.Self }) {
		return nil, refusal(http.StatusBadRequest, "%s is not among the members", h.Self)
	}
	return members, nil
}

func (h *Handler) found(r *http.Request) (any, error) {
	members, err := h.readMembers(r)
	if err != nil {
		return nil, err
	}
	if !h.Found(members) {
		return nil, refusal(http.StatusConflict, "%s belongs to a cluster already", h.Self)
	}
	return done{}, nil
}

func (h *Handler) acceptLoss(r *http.Request) (any, error) {
	members, err := h.readMembers(r)
	if err != nil {
		return nil, err
	}
	if h.Process().Ready {
		return nil, refusal(http.StatusConflict, "%s is ready, so the cluster needs no recovery", h.Self)
	}
	next := member.NewHistory(true)
	if r.URL.Query().Get("others") == "1" {
		next = next.GivingUpNodes()
	}
	h.AcceptLoss(members, next)
	return done{}, nil
}

// reopen takes the operator's word that there is no backup to wait for.
func (h *Handler) reopen(r *http.Request) (any, error) {
	if err := h.mergeDisks(r.Context()); err != nil {
		return nil, err
	}
	h.Log.Warn("the operator has no backup, so the cluster serves what its ledger allows")
	return done{}, h.set(r.Context(), ledger.Reopen(h.Consensus.History()))
}

// revokeOthers ends the certificates of the nodes that a recovery has left out. No surviving record may
// say that they were removed, or that their ids were ever given out.
func (h *Handler) revokeOthers(r *http.Request) (any, error) {
	var newest api.Member
	if err := readJSON(r, &newest); err != nil {
		return nil, err
	}
	last, err := clusterfile.ParseMember(newest)
	if err != nil {
		return nil, refusal(http.StatusBadRequest, "%v", err)
	}
	if err := h.current(r.Context()); err != nil {
		return nil, err
	}
	revocations := roster.RevokeAllBut(h.Ledger, h.Consensus.Members(), last.ID)
	if len(revocations) == 0 {
		return done{}, nil
	}
	return done{}, h.set(r.Context(), revocations...)
}

// removeRevoked takes out the members whose removal a backup has brought back. The coordinator would do so a moment later.
func (h *Handler) removeRevoked(ctx context.Context) {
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
