//go:build linux

// Package prune drops titles' copies in whole clusters, on simulated time.
package prune

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/test/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }

// segments is how many a title of 12 s has, in all rungs.
const segments = 3 * media.Tiers

type cluster struct {
	*rig.Cluster
	t *testing.T
}

func (c cluster) copiesOf(id media.TitleID) (count int) {
	for _, n := range c.Nodes {
		count += len(slices.DeleteFunc(n.Copies(), func(held rig.Copy) bool { return held.Key.Title.Base() != id }))
	}
	return count
}

// await outwaits a sweep, and prewarm's rest.
func (c cluster) await(what string, holds func() bool) {
	c.t.Helper()
	for giveUp := time.Now().Add(5 * time.Minute); !holds(); time.Sleep(2 * time.Second) {
		require.True(c.t, time.Now().Before(giveUp), "it never came to pass that %s", what)
	}
}

func (c cluster) awaitWhole(id media.TitleID) {
	c.t.Helper()
	for key := range c.hashesOf(id) {
		c.await(key.String()+" has two copies", func() bool { return c.Nodes[0].Record(key).Saved && c.Nodes[0].GoodCopies(key) >= 2 })
	}
}

func (c cluster) hashesOf(id media.TitleID) rig.Saved {
	hashes := rig.Saved{}
	for i := range uint32(segments) {
		key := media.Key{Title: id, Rendition: media.Rendition(i % media.Tiers), Index: i / media.Tiers}
		hashes[key] = c.Nodes[0].Record(key).SHA256
	}
	return hashes
}

func (c cluster) loseEveryFolder(backup string) {
	rig.Kill(c.Nodes...)
	for _, n := range c.Nodes {
		n.Wipe()
		n.Start()
		rig.Await(c.t, n.ID+" answers", func() bool { return n.Get("/readyz").Err == nil })
	}
	c.Operate("recover", "--accept-loss")
	c.Operate("ledger", "restore", backup)
	c.Operate("recover", "--serve")
	c.Coordinator()
}

func TestAPrunedTitleStaysOffTheDisksUntilItIsPlayed(t *testing.T) {
	if rig.Simulates(t, TestAPrunedTitleStaysOffTheDisksUntilItIsPlayed) {
		return
	}
	c := cluster{rig.Up(t, rig.Options{Prewarm: true, Burn: 0.0001, BytesScale: rig.PackScale, Catalog: rig.Titles(2, 12)}), t}
	c.awaitWhole("t00001")
	c.Wick("warm", "t00002", "--wait")
	hashes, before, after := c.hashesOf("t00001"), filepath.Join(t.TempDir(), "before"), filepath.Join(t.TempDir(), "after")
	c.Wick("ledger", "backup", before)
	c.Wick("ledger", "backup", after)

	assert.Contains(t, c.Refuses("catalog", "prune", "t00001"), "add --yes")
	assert.Contains(t, c.Wick("catalog", "prune", "t00001", "--dry-run"), "Would prune 1 title")
	assert.Contains(t, c.Wick("catalog", "prune", "--yes"), "Pruned 0 titles")
	assert.True(t, c.Nodes[0].Record(media.Key{Title: "t00001"}).Saved)
	said, err := c.Try("catalog", "prune", "t00001", "t00002", "--yes")
	assert.Error(t, err)
	assert.Regexp(t, `t00001: 12 segments, .*\nt00002: passed over, since it was warmed`, said)
	assert.Regexp(t, `Pruned +12 segments`, c.Wick("catalog", "show", "t00001"))
	c.await("the copies are gone", func() bool { return c.copiesOf("t00001") == 0 })

	c.Note("a backup with the hashes replaces one with the records, and that brings no copy back")
	c.Wick("ledger", "backup", after)
	c.Operate("ledger", "restore", before)
	c.loseEveryFolder(after)
	c.awaitWhole("t00002")
	time.Sleep(90 * time.Second)
	require.Zero(t, c.copiesOf("t00001"))
	require.Equal(t, hashes, c.hashesOf("t00001"))

	c.Note("one viewer has prewarm take the title up again")
	c.Nodes[1].Get("/titles/t00001/master.m3u8")
	first := media.Key{Title: "t00001"}
	reply := c.Nodes[1].Segment(first)
	assert.Equal(t, hashes[first], reply.Whole(t))
	assert.Equal(t, "cold", reply.Header.Get("X-Wick-Start"))
	c.awaitWhole("t00001")
	hashes.ServedBy(c.Nodes[2])
}

func TestPruneAfterTakesWhatIsIdleExpiredOrReplaced(t *testing.T) {
	if rig.Simulates(t, TestPruneAfterTakesWhatIsIdleExpiredOrReplaced) {
		return
	}
	const catalogue = "id,duration\nidle,4\nplayed,4\nreleased,4\nprepared,4\nwarmed,4\nexpired,4\n"
	c := cluster{rig.Up(t, rig.Options{Burn: 0.0001, BytesScale: rig.PackScale, Catalog: catalogue}), t}
	c.Wick("warm", "idle", "played", "released", "prepared", "warmed", "expired", "--wait")
	c.Wick("warm", "prepared", "--prepared", "--wait")
	c.Wick("warm", "idle", "played", "released", "prepared", "expired", "--cancel")
	c.Wick("catalog", "withdraw", "released")
	slow := media.Key{Title: "prepared", Rendition: media.R360.In(media.SlowH264)}
	isPruned := func(id media.TitleID) bool { return c.Nodes[0].Record(media.Key{Title: id}).Pruned }

	time.Sleep(4*time.Minute + 30*time.Second)
	require.False(t, isPruned("idle"), "without an operator's word")
	c.Wick("catalog", "import", c.WriteFile("nightly.csv", "id,duration,popularity,available_until\nidle,4,7,\nexpired,4,1,1999-01-01\nnew,4,1,\n"))
	c.Wick("catalog", "release", "released")
	for _, key := range []media.Key{{Title: "played"}, {Title: "new"}, slow} {
		c.Nodes[1].Segment(key).Whole(t)
	}

	c.Nodes[1].Terminate()
	rig.Await(t, "a node is down", func() bool { return !c.Nodes[1].Running() && c.Nodes[0].Status().NodesUp == 2 })
	assert.Contains(t, c.Refuses("catalog", "prune", "--idle", "3m", "--yes"), "n2 did not answer")
	c.Nodes[1].Start()
	c.Coordinator()

	c.Wick("config", "set", "prune-after", "3m")
	time.Sleep(70 * time.Second)
	pruned := slices.DeleteFunc([]media.TitleID{"idle", "played", "released", "prepared", "warmed", "expired", "new"}, func(id media.TitleID) bool { return !isPruned(id) })
	assert.Equal(t, []media.TitleID{"idle", "prepared", "expired"}, pruned)
	assert.True(t, c.Nodes[0].Record(slow).Saved)
	assert.Contains(t, string(c.Nodes[0].Get("/titles/prepared/master.m3u8").Body), "/360p-h264/")
}

func TestAPlayOutlastsACrashOfItsNode(t *testing.T) {
	if rig.Simulates(t, TestAPlayOutlastsACrashOfItsNode) {
		return
	}
	c := cluster{rig.Up(t, rig.Options{Burn: 0.0001, BytesScale: rig.PackScale, Catalog: "id,duration\nidle,4\nplayed,4\n"}), t}
	c.Nodes[1].Segment(media.Key{Title: "idle"}).Whole(t)
	c.Nodes[1].Segment(media.Key{Title: "played"}).Whole(t)
	time.Sleep(3 * time.Minute)
	c.Nodes[1].Segment(media.Key{Title: "played"}).Whole(t)
	time.Sleep(6 * time.Second)
	rig.Kill(c.Nodes[1])
	c.Nodes[1].Start()
	c.Coordinator()
	c.await("all nodes are up", func() bool { return c.Nodes[0].Status().NodesUp == 3 })
	assert.Regexp(t, `^idle: .*\nPruned 1 title`, c.Wick("catalog", "prune", "--idle", "1m", "--yes"))
}

func TestASegmentThatIsPrunedJustAfterItsSaveIsSavedAgainByItsNextViewer(t *testing.T) {
	if rig.Simulates(t, TestASegmentThatIsPrunedJustAfterItsSaveIsSavedAgainByItsNextViewer) {
		return
	}
	c := cluster{rig.Up(t, rig.Options{Burn: 0.0001, BytesScale: rig.PackScale, Catalog: "id,duration\nfilm,4\n"}), t}
	key := media.Key{Title: "film"}
	hash := c.Nodes[1].Segment(key).Whole(t)
	c.Wick("catalog", "prune", "film", "--yes")
	time.Sleep(time.Second)
	assert.Equal(t, hash, c.Nodes[1].Segment(key).Whole(t))
	assert.True(t, c.Nodes[1].Record(key).Saved)
}
