package admin

import (
	"net/http"
	"slices"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
)

// "wick recover" ends by telling the cluster of every node that it has heard of, since the surviving ledger may
// know none of them. Those that took no part go into the ledger's doubts: each may still be serving
// (readlease/absent.go), and one that is no member may have the only record of a takedown (merger/leftout.go).

// accountForNodes notes the absent nodes, once for each recovery, and takes the operator's word on them at any time.
func (h *recoveryHandler) accountForNodes(r *http.Request, req api.AbsentNodesRequest) (none api.AbsentNodes, _ error) {
	var heard []member.Member
	for _, described := range req.Heard {
		node, err := clusterfile.ParseMember(described)
		if err != nil {
			return none, refusal(http.StatusBadRequest, "%v", err)
		}
		heard = append(heard, node)
	}
	off, err := parseNodeIDs(req.Off)
	if err != nil {
		return none, err
	}
	ignored, err := parseNodeIDs(req.Ignore)
	if err != nil {
		return none, err
	}
	ready, err := parseNodeIDs(req.Ready)
	if err != nil {
		return none, err
	}
	if err := h.current(r.Context()); err != nil {
		return none, err
	}
	holdsNoOldLease := slices.Concat(off, ready)
	err = h.merger.ChangeDoubts(r.Context(), func(doubts *ledger.Doubts) {
		h.addAbsentNodes(doubts, heard)
		doubts.SettleLeases(func(node ledger.AbsentNode) bool { return slices.Contains(holdsNoOldLease, node.ID) })
		doubts.SettleFolders(ignored...)
	})
	if err != nil {
		return none, err
	}
	h.merger.ReadLeftOutDisks(r.Context()) // a node that runs now may stop once it learns that it is no member
	return h.absentNodes(), nil
}

func parseNodeIDs(names []string) (ids []member.ID, _ error) {
	for _, name := range names {
		id, err := member.ParseID(name)
		if err != nil {
			return nil, refusal(http.StatusBadRequest, "%v", err)
		}
		ids = append(ids, id)
	}
	return ids, nil
}

// addAbsentNodes notes the members that are down, and those of the heard nodes that are no members.
func (v *view) addAbsentNodes(doubts *ledger.Doubts, heard []member.Member) {
	history, members, up := v.Consensus.History(), v.Consensus.Members(), v.Coordinator.View().Up
	if !v.awaitsRestore() || doubts.Surveyed == history {
		return
	}
	doubts.Surveyed = history
	for _, node := range slices.Concat(members, heard) {
		isMember := slices.ContainsFunc(members, func(m member.Member) bool { return m.ID == node.ID })
		isUp := up.Has(node.ID) || node.ID == v.Self
		if !isMember || !isUp {
			doubts.AddAbsent(ledger.AbsentNode{ID: node.ID, PeerAddr: node.PeerAddr, From: history, MayServe: true, Unread: !isMember})
		}
	}
}

// lacksAbsentNodes reports whether "wick recover" has given up nodes, and was cut short before it named them.
func (v *view) lacksAbsentNodes() bool {
	history := v.Consensus.History()
	return history.GaveUpNodes() && v.Ledger.Upgraded() && v.awaitsRestore() && v.Ledger.Doubts().Surveyed != history
}

var errUnfinishedRecovery = refusal(http.StatusConflict, `"wick recover" was cut short before it named the nodes that it gave up: repeat that command`)

func (v *view) absentNodes() api.AbsentNodes {
	doubts := v.Ledger.Doubts()
	return api.AbsentNodes{MayServe: doubts.MayServe(), Unread: doubts.Unread()}
}

// unconfirmedByAbsent is the 503 of a takedown that holds on every node but some that a recovery missed.
type unconfirmedByAbsent struct{ cause error }

func (e unconfirmedByAbsent) Error() string { return "the change was made, but " + e.cause.Error() }

func (e unconfirmedByAbsent) Unwrap() []error {
	return []error{e.cause, refusal(http.StatusServiceUnavailable, "%s", e.Error())}
}
