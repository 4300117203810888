package admin

import (
	"net/http"
	"slices"

	"github.com/wick-cluster/wick/internal/cluster/member"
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
}

func (h *recoveryHandler) recoveryState(*http.Request) (api.Remains, error) {
	remains := h.Remains()
	remains.AwaitsRestore, remains.AwaitsServe = h.awaitsRestore(), h.awaitedServe()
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

// revokeOthers ends the certificates of the nodes that a founding or a recovery has left out. No surviving
// record may say that they were removed, that their ids were ever given out, or that their folders have copies.
func (h *recoveryHandler) revokeOthers(r *http.Request, req api.OthersRequest) (api.None, error) {
	last, err := clusterfile.ParseMember(req.Member)
	if err != nil {
		return api.None{}, refusal(http.StatusBadRequest, "%v", err)
	}
	if err := h.current(r.Context()); err != nil {
		return api.None{}, err
	}
	if err := h.merger.RecallJoins(r.Context(), req.Joins); err != nil {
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
