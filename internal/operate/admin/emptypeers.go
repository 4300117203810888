package admin

import (
	"context"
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

func (h *statusHandler) isEmpty() bool { return h.Remains().LogIndex == 0 }

// emptyNodes lists the members that say that they have no log. One that does not answer is left out.
func (h *statusHandler) emptyNodes(ctx context.Context) []string {
	members := h.Consensus.Members()
	ids := make([]string, len(members))
	var calls sync.WaitGroup
	for i, m := range members {
		calls.Go(func() {
			var isEmpty bool
			if m.ID == h.Self {
				isEmpty = h.isEmpty()
			} else if h.Net.Call(ctx, m.ID, isEmptyPath, struct{}{}, &isEmpty) != nil {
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
