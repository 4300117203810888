package node

import (
	"context"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/rendezvous"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/source"
	"github.com/wick-cluster/wick/internal/encode/source/renew"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/sleep"
)

const sumsDir = "sums"

func (n *node) owners() *rendezvous.Nodes { return &rendezvous.Nodes{Net: n.net, Up: n.demand.Up} }

// openSources opens the node's library. The renewal of its records needs the encoder, which needs the
// library, so it starts only when asked.
func (n *node) openSources() (renewer *renew.Renewer, startRenewal func()) {
	renewer = renew.New()
	n.sources = source.NewLibrary(source.Config{Nodes: n.owners(), Digester: renewer, Prefixes: n.SourcePrefixes, Sums: filepath.Join(n.Dir, sumsDir)})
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

// warmEncoders has processes kept ready once the most popular titles include real video.
func (n *node) warmEncoders(ctx context.Context) {
	const titles = 16
	isReal := func(t *media.Title) bool { return strings.HasPrefix(t.Plan.Build, recipe.BuildPrefix) }
	for seen := uint64(0); sleep.For(ctx, 200*time.Millisecond); {
		if version := n.ledger.CatalogVersion(); version != seen {
			if top, _ := n.ledger.TitlesByPopularity(nil, titles); slices.ContainsFunc(top, isReal) { // or else its first part warms it
				n.pool.Warm()
				return
			}
			seen = version
		}
	}
}
