package node

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/worker"
)

// registerMetrics adds the metrics that belong to no one part, and gives the counter that the
// worker and the coordinator share.
func (n *node) registerMetrics() (staleEpoch prometheus.Counter) {
	n.metrics.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collectors.NewGoCollector())
	add := promauto.With(n.metrics)
	add.NewGauge(prometheus.GaugeOpts{
		Name: "wick_build_info", Help: "Always 1. Its labels give the node's id and version.",
		ConstLabels: prometheus.Labels{"node": n.Self.String(), "version": n.Version},
	}).Set(1)

	gauge := func(name, help string, value func() int) {
		add.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(value()) })
	}
	gauge("wick_ready", "1 if /readyz answers 200.", func() int { return oneIf(n.unreadyForViewers() == nil) })
	gauge("wick_has_coordinator", "1 if this node hears from a coordinator that has a majority.",
		func() int { return oneIf(n.demand.View().Coordinator != member.None) })
	gauge("wick_is_coordinator", "1 on the coordinator.", func() int { return oneIf(n.demand.View().Coordinator == n.Self) })
	gauge("wick_cluster_nodes", "Members of the cluster.", func() int { return len(n.consensus.Members()) })
	gauge("wick_cluster_nodes_up", "Members that the coordinator hears from, and whose logs take writes.", func() int {
		view := n.demand.View()
		return max(0, view.Up.Len()-view.Room.Voteless.Len())
	})
	gauge("wick_cluster_workers", "Workers that the coordinator hears from, and that are no members.", func() int { return n.demand.Fleet().Workers })
	gauge("wick_cluster_slots", "Slots in service, of members and workers.", func() int { return n.demand.Fleet().Slots })
	gauge("wick_cluster_worker_slots", "The workers' part of wick_cluster_slots.", func() int { return n.demand.Fleet().WorkerSlots })
	gauge("wick_slots_wanted", "Slots of the whole cluster that would give every viewer the whole ladder. Every member gives the same figure.",
		func() int { return n.demand.Fleet().SlotsWanted })
	gauge("wick_cluster_under_replicated_segments", "Saved segments that lack a live copy.",
		func() int { return n.demand.View().UnderReplicated })
	gauge("wick_cluster_saved_segments", "Segments in the ledger.", func() int { return int(n.ledger.Records()) })
	gauge("wick_cluster_version", "The version of the formats that the cluster writes.", func() int { return int(n.ledger.Version()) })
	gauge("wick_readable_version", "The highest version that this node reads.", func() int { return int(member.Newest) })
	gauge("wick_cluster_titles", "Titles in the catalogue.", n.ledger.TitleCount)
	gauge("wick_cluster_suspect_titles", "Titles that a machine which made wrong bytes worked on.", func() int { return len(n.suspects.Titles()) })

	return worker.NewStaleEpochCounter(n.metrics)
}

func oneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}
