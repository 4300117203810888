package node

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/wick-cluster/wick/internal/serve/accesslog"
)

func (n *node) startAccessLog() *accesslog.Log {
	free := func() uint64 { return n.store.Health().Free }
	log := accesslog.New(accesslog.Config{Dir: n.Dir, Node: n.Self.String(), Bytes: n.AccessLogBytes, Free: free})
	n.metrics.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "wick_access_log_dropped_total", Help: "Requests that the access log lacks, because its disk was slow or failed.",
	}, func() float64 { return float64(log.Dropped()) }))
	n.spawn(log.Run)
	return log
}
