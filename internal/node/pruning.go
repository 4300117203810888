package node

import (
	"time"

	"github.com/wick-cluster/wick/internal/catalog/prune"
	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/serve/prepared"
	"github.com/wick-cluster/wick/internal/traffic"
)

func (n *node) startPruning(meter *traffic.Meter, ladders *prepared.Ladders) *prune.Pruner {
	pruner := &prune.Pruner{
		Ledger: n.ledger, Encoder: n.encoder, Reread: n.sources.Reread, History: n.consensus.History,
		LastPlays: meter.LastPlays, Offers: ladders.Offers, MayLoseLadders: n.mayLoseLadders,
	}
	schedule := prune.Schedule{
		Pruner: pruner, Commit: n.commitAndCatchUp, Log: n.Log,
		After: func() time.Duration { return n.settings().PruneAfter },
		IsOwnTurn: func() bool {
			nodes := n.mayDoChores()
			return len(nodes) > 0 && nodes[len(nodes)-1] == n.Self && n.noted.Load() && n.ledger.Restorer() == member.None
		},
	}
	n.spawn(schedule.KeepCalendar, schedule.Run)
	return pruner
}
