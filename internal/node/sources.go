package node

import (
	"context"
	"path/filepath"
	"slices"

	"github.com/wick-cluster/wick/internal/cluster/rendezvous"
	"github.com/wick-cluster/wick/internal/node/encoders"
	"github.com/wick-cluster/wick/internal/source"
	"github.com/wick-cluster/wick/internal/source/renew"
)

const sumsDir = "sums"

func (n *node) owners() *rendezvous.Nodes { return &rendezvous.Nodes{Net: n.net, Up: n.demand.Up} }

// openSources opens the node's library. The renewal of its records needs the encoder, which needs the
// library, so it starts only when asked.
func (n *node) openSources() (renewer *renew.Renewer, startRenewal func()) {
	renewer = renew.New()
	n.sources = source.NewLibrary(source.Config{Nodes: n.owners(), Digester: renewer, Prefixes: n.sourcePrefixes, Sums: filepath.Join(n.Dir, sumsDir)})
	n.onClose(n.sources.Close)
	return renewer, func() {
		renewer.Wire(renew.Config{
			Nodes: n.owners(), Ledger: n.ledger, Commit: n.commit.Commit, Barrier: n.consensus.Barrier, Library: n.sources, Encoder: n.encoder,
			Width: max(1, n.Slots/2), Log: n.Log,
		})
		n.encoder = renewer.Watch(n.encoder)
		n.spawn(renewer.Run)
	}
}

func (n *node) warmEncoders(ctx context.Context) { encoders.Warm(ctx, n.pool, n.popularBuilds) }

// buildList is the encoders that the most popular titles need, at one version of the catalogue.
type buildList struct {
	version uint64
	names   []string
}

func (n *node) popularBuilds() []string {
	const titles = 16
	version := n.ledger.CatalogVersion()
	if last := n.builds.Load(); last != nil && last.version == version {
		return last.names
	}
	var names []string
	top, _ := n.ledger.TitlesByPopularity(nil, titles) // the list only saves time
	for _, title := range top {
		names = append(names, title.Plan.Build)
	}
	slices.Sort(names)
	names = slices.Compact(names)
	n.builds.Store(&buildList{version, names})
	return names
}
