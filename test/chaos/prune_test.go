//go:build linux

package chaos

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/test/rig"
)

// TestPruningInStorms prunes the most popular titles under their viewers, and with them some that nobody watches.
// Those must end with their hashes and no copies, whatever the storms and a recovery have done.
func TestPruningInStorms(t *testing.T) {
	eachSeed(t, func(x *trial) {
		x.fragile = pick(x, x.Nodes...)
		unwatched := rig.Saved{}
		for range *rounds / 2 {
			ids := []string{"t00001", "t00002"}
			for key, digest := range x.Save(2) {
				unwatched[x.Named(key)], ids = digest, append(ids, string(key.Title))
			}
			x.storm(task{do: func(s session) { s.call(append([]string{"catalog", "prune", "--yes"}, ids...)...) }})
			x.Coordinator()
		}
		x.checkCalm()
		x.audience.JudgeAnswers("--pruned")
		for key := range unwatched { // a repair that was under way may have saved it again, as a recovery would a copy that is left
			x.Wick("catalog", "prune", string(key.Title.Base()), "--yes")
		}
		for key := range unwatched {
			x.awaitNoCopy(key)
		}
		x.disaster()
		x.checkCalm()

		for key, digest := range unwatched {
			said := x.Nodes[0].Record(key)
			require.True(x.t, said.Pruned, key)
			require.Equal(x.t, digest, said.SHA256, key)
		}
		unwatched.ServedBy(x.Nodes...)
		unwatched.AwaitRepair(x.Nodes[0])
	}, func(_ *trial, o *rig.Options) {
		o.Catalog, o.BytesScale, o.Prewarm = rig.Titles(10, 40), rig.PackScale, false
	})
}

func (x *trial) awaitNoCopy(key media.Key) {
	for _, n := range x.Nodes {
		for giveUp := time.Now().Add(5 * time.Minute); holds(n, key); time.Sleep(5 * time.Second) {
			require.True(x.t, time.Now().Before(giveUp), "%s keeps a copy of %s", n, key)
		}
	}
}
