package node

import (
	"context"
	"io"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/wick-cluster/wick/internal/bucket"
	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/recovery/schedule"
)

func (n *node) scheduleBackups(snapshot func(context.Context) (io.ReadCloser, error)) {
	plan := func() schedule.Plan { return n.settings().Backups }
	gauge := func(name, help string, value func() float64) {
		promauto.With(n.metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, value)
	}
	gauge("wick_backup_interval_seconds", "The time between scheduled backups, or 0 if there are none.",
		func() float64 { return float64(oneIf(plan().Location != "")) * plan().Every.Seconds() })
	gauge("wick_backup_timestamp_seconds", "The Unix time of the last scheduled backup, or 0.",
		func() float64 { return float64(max(0, schedule.Read(n.ledger, plan()).Last().Made.Unix())) })
	n.spawn(schedule.Config{
		Self: n.Self, Mark: n.Cluster.Identity().BackupMark, Ledger: n.ledger, Plan: plan, Candidates: n.mayDoChores,
		Snapshot: snapshot, Commit: n.commitAndCatchUp, Store: schedule.Bucket{Client: bucket.FromEnvironment}, Log: n.Log,
	}.Run)
}

// mayDoChores lists the nodes that may back up and prune. It spares the coordinator, unless that is alone. A recovered
// cluster does neither until it serves again.
func (n *node) mayDoChores() (nodes []member.ID) {
	view := n.demand.View()
	if view.Coordinator == member.None || n.awaitsRestore() {
		return nil
	}
	for _, m := range n.consensus.Members() {
		if view.Up.Has(m.ID) && m.ID != view.Coordinator {
			nodes = append(nodes, m.ID)
		}
	}
	if len(nodes) == 0 {
		return []member.ID{view.Coordinator}
	}
	slices.Sort(nodes)
	return nodes
}

func (n *node) commitAndCatchUp(ctx context.Context, cmd ledger.Command) (*ledger.Result, error) {
	result, err := n.commit.Commit(ctx, cmd)
	if err != nil {
		return nil, err
	}
	return result, n.consensus.Barrier(ctx)
}
