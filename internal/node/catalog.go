package node

import (
	"context"
	"runtime"

	"github.com/wick-cluster/wick/internal/catalog/probes"
)

// probePool has this node take its share of every import's sources. A probe runs at the lowest
// priority, and uses about two cores.
func (n *node) probePool() *probes.Pool {
	return probes.New(probes.Config{
		Nodes: n.owners(), Prober: n.pool, Library: n.sources, Width: max(2, min(n.Slots, runtime.NumCPU())/2),
	})
}

// life ends when the node closes.
func (n *node) life() context.Context {
	ctx, end := context.WithCancel(context.Background())
	n.onClose(func() error {
		end()
		return nil
	})
	return ctx
}
