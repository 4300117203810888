package raft

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	sync, commit                                           prometheus.Histogram
	campaigns, oustings, writeErrors, snapshots, sentBytes prometheus.Counter
}

func newMetrics(registry prometheus.Registerer, n *Node) metrics {
	factory := promauto.With(registry)
	histogram := func(name, help string) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{
			Name: "wick_raft_" + name, Help: help, Buckets: prometheus.ExponentialBuckets(0.001, 2, 12),
		})
	}
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "wick_raft_" + name, Help: help})
	}
	gauge := func(name, help string, value func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "wick_raft_" + name, Help: help}, value)
	}
	gauge("term", "The latest term in which this node knew a leader.", func() float64 { return float64(n.leader.Load().epoch) })
	gauge("has_leader", "1 while this node knows a leader.", func() float64 { return float64(min(n.leader.Load().id, 1)) })
	gauge("applied_index", "The last log entry that this node applied.", func() float64 { return float64(n.applied.get()) })
	gauge("log_bytes", "Size of the log on disk.", func() float64 { return float64(n.disk.Size()) })
	return metrics{
		sync:        histogram("sync_seconds", "Time to write and sync one batch of the log."),
		commit:      histogram("commit_seconds", "On the leader, time from appending a command until a majority has synced it."),
		campaigns:   counter("campaigns_total", "Times that this node asked for pre-votes."),
		oustings:    counter("oustings_total", "Times that this node called for an election because the leader answered late."),
		writeErrors: counter("write_errors_total", "Failed attempts to write the log."),
		snapshots:   counter("snapshots_restored_total", "Snapshots that this node copied from a peer."),
		sentBytes:   counter("sent_bytes_total", "Bytes of consensus messages sent, without snapshots."),
	}
}
