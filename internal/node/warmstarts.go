package node

import (
	"context"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/cluster/rendezvous"
	"github.com/wick-cluster/wick/internal/serve/origin"
)

// A warm start must be answered sooner than a node may need to catch up after it was down. So such a node asks a few
// others whether a start is warm. A node of an older release gives no answer.

const seemsWarmPath = "/v9/origin/seems-warm"

func (n *node) tellWhatIsWarm(o *origin.Origin) {
	peer.HandleCall(n.net, seemsWarmPath, func(_ context.Context, _ member.ID, path string) (bool, error) {
		return o.SeemsWarm(path), nil
	})
}

// warmElsewhere is the origin's WarmElsewhere.
func (n *node) warmElsewhere(ctx context.Context, path string) bool {
	warm, _ := rendezvous.AskAround(ctx, n.owners().Substitutes(), func(ctx context.Context, other member.ID) (warm, good bool) {
		err := n.net.Call(ctx, other, seemsWarmPath, path, &warm)
		return warm, err == nil && warm
	})
	return warm
}
