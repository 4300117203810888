package node

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
)

// A node notes a cold start with its boot (ledger/coldstart.go), unless the leader's process has noted its own boot
// already. The first note after a cold start can't find such a leader, and no node is ready before that note. To note
// one too many only costs a search and an event.

const (
	isNotedPath    = "/v10/is-noted"
	isNotedTimeout = time.Second
)

func (n *node) tellPeersIfNoted() {
	peer.HandleCall(n.net, isNotedPath, func(context.Context, member.ID, struct{}) (bool, error) { return n.noted.Load(), nil })
}

// mayStartCold is false only if some member is shown to have been running.
func (n *node) mayStartCold(ctx context.Context) bool {
	leader, _ := n.consensus.Leader()
	if leader == n.Self || leader == member.None {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, isNotedTimeout)
	defer cancel()
	var isNoted bool
	err := n.net.Call(ctx, leader, isNotedPath, struct{}{}, &isNoted)
	answer, answered := errors.AsType[*peer.RemoteError](err)
	runsLastRelease := answered && answer.Status == http.StatusNotFound // so this is a rolling upgrade
	return !isNoted && !runsLastRelease
}
