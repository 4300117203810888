package copies

import (
	"cmp"
	"math"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/wick-cluster/wick/internal/storage/copies/transfer"
	"github.com/wick-cluster/wick/internal/storage/room"
)

// referredLabel is the name that release 0.1 gave to fetches by referral, which dashboards know.
const referredLabel = "relay"

type metrics struct {
	transfer.Metrics
	storedBytes      prometheus.Counter
	servedBytes      prometheus.Counter
	referrals        prometheus.Counter
	damaged          prometheus.Counter
	crossZoneFetches prometheus.Counter
	fetches          *prometheus.CounterVec
}

func newMetrics(reg prometheus.Registerer, health func() room.Disk, outlook func() room.Outlook) *metrics {
	auto := promauto.With(reg)
	counter := func(name, help string) prometheus.Counter {
		return auto.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	auto.NewGaugeFunc(prometheus.GaugeOpts{Name: "wick_disk_free_bytes", Help: "Free space on the disk that holds segments."},
		func() float64 { return float64(health().Free) })
	auto.NewGaugeFunc(prometheus.GaugeOpts{Name: "wick_disk_stored_bytes", Help: "Bytes of this node's copies."},
		func() float64 { return float64(health().Stored) })
	auto.NewGaugeFunc(prometheus.GaugeOpts{Name: "wick_disk_fault", Help: "1 while the disk is full, stalled or failing."},
		func() float64 { return float64(min(len(health().Fault), 1)) })
	auto.NewGaugeFunc(prometheus.GaugeOpts{Name: "wick_cluster_room_bytes", Help: "What further copies may take, with each file system counted once."},
		func() float64 { return float64(outlook().Bytes) })
	auto.NewGaugeFunc(prometheus.GaugeOpts{Name: "wick_cluster_room_seconds", Help: "How long the room will last at the viewers' recent pace."},
		func() float64 { return cmp.Or(outlook().Lasts.Seconds(), math.Inf(1)) })
	m := &metrics{
		Metrics:          transfer.NewMetrics(reg),
		storedBytes:      counter("wick_copy_stored_bytes_total", "Bytes of copies written to this node's disk."),
		servedBytes:      counter("wick_copy_served_bytes_total", "Bytes of segments sent to nodes that fetched them."),
		referrals:        counter("wick_copy_referrals_total", "Requests for a hot segment that were pointed at another node."),
		damaged:          counter("wick_copy_damaged_total", "Copies on this node that a read found missing, corrupt or unreadable."),
		crossZoneFetches: counter("wick_copy_cross_zone_fetches_total", "Fetches of saved segments whose bytes came from a node in another zone."),
		fetches: auto.NewCounterVec(prometheus.CounterOpts{
			Name: "wick_copy_fetches_total", Help: "Fetches of saved segments, by where the bytes came from.",
		}, []string{"source"}),
	}
	for _, source := range []string{"memory", "disk", "holder", referredLabel, "archive", "unreachable"} {
		m.fetches.WithLabelValues(source)
	}
	return m
}
