package transfer

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Metrics are those that a worker has as well as a member.
type Metrics struct {
	SaveSeconds             prometheus.Histogram
	SaveHedges, FetchHedges prometheus.Counter
}

// NewMetrics registers them.
func NewMetrics(reg prometheus.Registerer) Metrics {
	auto := promauto.With(reg)
	hedges := auto.NewCounterVec(prometheus.CounterOpts{
		Name: "wick_copy_hedges_total", Help: "Further attempts begun because one was slow.",
	}, []string{"operation"})
	return Metrics{
		SaveSeconds: auto.NewHistogram(prometheus.HistogramOpts{
			Name: "wick_copy_save_seconds", Help: "Time to sync both copies of a segment, background work aside.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 13),
		}),
		SaveHedges:  hedges.WithLabelValues("save"),
		FetchHedges: hedges.WithLabelValues("fetch"),
	}
}
