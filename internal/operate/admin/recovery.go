package admin

import (
	"net/http"
	"slices"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
)

// recoveryPath takes the operator's certificate in place of the admin token. A node that has lost its ledger
// does not know which tokens have been revoked, and this call can discard saved segments.
const (
	recoveryPath = "/api/v1/recovery"
	foundPath    = recoveryPath + "/found"
	reopenPath   = recoveryPath + "/reopen"
)

func isRecovery(r *http.Request) bool {
	return slices.Contains([]string{recoveryPath, foundPath, reopenPath}, r.URL.Path)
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
