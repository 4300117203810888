package worker

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
)

func (w *Worker) register() {
	metrics := promauto.With(w.Metrics)
	w.encodes = metrics.NewCounter(prometheus.CounterOpts{
		Name: "wick_encodes_total", Help: "Encodes of a segment that were started. Parts and resumptions don't count again.",
	})
	metrics.NewGauge(prometheus.GaugeOpts{Name: "wick_slots", Help: "Encodes that this node runs at once."}).Set(float64(w.Slots))
	for _, class := range wire.Classes {
		metrics.NewCounterFunc(prometheus.CounterOpts{
			Name: "wick_encode_slot_seconds_total", Help: "Slot time spent encoding.",
			ConstLabels: prometheus.Labels{"class": class.String()},
		}, func() float64 {
			w.mu.Lock()
			defer w.mu.Unlock()
			return w.gate.Used(time.Now(), class).Seconds()
		})
	}
}

// NewStaleEpochCounter registers Config.StaleEpoch.
func NewStaleEpochCounter(metrics prometheus.Registerer) prometheus.Counter {
	return promauto.With(metrics).NewCounter(prometheus.CounterOpts{
		Name: "wick_stale_epoch_rejections_total",
		Help: "Orders and records that were refused because their epoch had been deposed.",
	})
}
