package source

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var bytesRead atomic.Uint64

// BytesRead counts what this process has read from files, servers and buckets. Blocks from a cache or from another
// node don't count, since nobody bills for them.
func BytesRead() uint64 { return bytesRead.Load() }

// RegisterMetrics adds BytesRead.
func RegisterMetrics(registry prometheus.Registerer) {
	promauto.With(registry).NewCounterFunc(prometheus.CounterOpts{
		Name: "wick_source_read_bytes_total", Help: "Bytes read from sources, for imports and encodes.",
	}, func() float64 { return float64(BytesRead()) })
}
