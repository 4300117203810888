package node

import (
	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/source"
	"github.com/wick-cluster/wick/internal/traffic"
)

func (n *node) startMeter() *traffic.Meter {
	source.RegisterMetrics(n.metrics)
	meter := traffic.New(traffic.Config{
		Net: n.net, Notes: n.store, SourceBytes: source.BytesRead, Log: n.Log, Metrics: n.metrics,
		Answers: func(id member.ID) bool { return n.ledger.Upgraded() && n.demand.Up(id) },
	})
	n.spawn(meter.Run)
	return meter
}
