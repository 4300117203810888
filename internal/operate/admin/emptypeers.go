package admin

import (
	"context"
	"net/http"
	"slices"
	"sync"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
)

// A node with an empty folder has no vote, so most nodes may be up and still elect nobody.
// Whichever node the operator asks must be able to say why.

const isEmptyPath = "/empty/v1"

func (h *statusHandler) serveEmptinessToPeers() {
	peer.HandleCall(h.Net, isEmptyPath, func(context.Context, member.ID, struct{}) (bool, error) { return h.isEmpty(), nil })
}

func (v *view) isEmpty() bool { return v.Remains().LogIndex == 0 }

// emptyNodes lists the members that say that they have no log. One that does not answer is left out.
func (v *view) emptyNodes(ctx context.Context) []string {
	members := v.Consensus.Members()
	ids := make([]string, len(members))
	var calls sync.WaitGroup
	for i, m := range members {
		calls.Go(func() {
			var isEmpty bool
			if m.ID == v.Self {
				isEmpty = v.isEmpty()
			} else if v.Net.Call(ctx, m.ID, isEmptyPath, struct{}{}, &isEmpty) != nil {
				return
			}
			if isEmpty {
				ids[i] = m.ID.String()
			}
		})
	}
	calls.Wait()
	return slices.DeleteFunc(ids, func(id string) bool { return id == "" })
}

// refuseIfUnrecovered tells a restore that waiting would not help, if too few members have a log to elect anybody.
func (v *view) refuseIfUnrecovered(ctx context.Context) error {
	if leader, _ := v.Consensus.Leader(); leader != member.None || v.Remains().Recovering {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	empty := v.emptyNodes(ctx)
	if 2*len(empty) < len(v.Consensus.Members()) {
		return nil
	}
	return refusal(http.StatusConflict, `too few nodes have their ledger for the cluster to take a backup: `+
		`run "wick recover --cluster FILE" first, or "wick found" if the cluster is new`)
}
