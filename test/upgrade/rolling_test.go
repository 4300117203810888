//go:build linux

package upgrade

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/test/rig"
)

func version(t *testing.T, n *rig.Node) member.Version {
	cluster, err := n.API.Cluster(t.Context())
	require.NoError(t, err)
	return member.Version(cluster.Version)
}

// today runs today's command, which may fail, against a node.
func today(t *testing.T, n *rig.Node, args ...string) (string, error) {
	out, err := rig.Command(rig.Binary(t), append(args, "--server", n.URL, "--token", n.API.Token())...).CombinedOutput()
	return string(out), err
}

func TestARollingUpgradeChangesNothingThatWasServed(t *testing.T) {
	for from, commit := range rig.Releases {
		t.Run(commit, func(t *testing.T) {
			rig.Parallel(t)
			rollingUpgrade(t, from)
		})
	}
}

func rollingUpgrade(t *testing.T, from member.Version) {
	old, program, clip := rig.Release(t, from), filepath.Join(t.TempDir(), "wick"), rig.Clip(t, "256x144", 6)
	rig.Install(t, old, program)
	rig.Install(t, old+"-encoder", program+"-encoder")
	c := rig.Up(t, rig.Options{Nodes: 4, Binary: program})
	audience := c.Watch()

	// The viewers know none of these. Those with a number are first played at that step.
	titles := "id,duration\nplain,10\nsigned,6\nwithdrawn,4\ndeleted,4\n"
	clips := "id,source\nclip," + clip + "\n"
	for step := range len(c.Nodes) + 2 {
		titles, clips = titles+fmt.Sprintf("plain%d,5\n", step), clips+fmt.Sprintf("clip%d,%s\n", step, clip)
	}
	c.Wick("catalog", "import", c.WriteFile("titles.csv", titles))
	c.Wick("catalog", "import", c.WriteFile("clips.csv", clips))
	_, err := c.Nodes[0].API.RotateKeys(t.Context(), time.Hour)
	require.NoError(t, err)
	c.Wick("catalog", "withdraw", "withdrawn")
	c.Wick("catalog", "delete", "deleted", "--yes")
	released := served{}
	released.crawl(t, c.Nodes[0], master("plain"), everything)
	released.crawl(t, c.Nodes[1], master("clip"), everything)
	backup := c.WriteFile("ledger.backup", "")
	require.NoError(t, os.Remove(backup))
	c.Wick("ledger", "backup", backup)
	all := served{}
	all.crawlSigned(t, c.Nodes[2], "signed")

	rig.Install(t, rig.Encoder(t), program+"-encoder")

	// One node goes there and back, and then the coordinator goes early, so that each program leads the other.
	coordinator, _ := c.Coordinator()
	rest := c.Except(coordinator)
	steps := []struct {
		node    *rig.Node
		program string
	}{{rest[0], rig.Binary(t)}, {rest[1], rig.Binary(t)}, {rest[0], old}, {coordinator, rig.Binary(t)}, {rest[2], rig.Binary(t)}, {rest[0], rig.Binary(t)}}
	for i, step := range steps {
		c.Note("step %d: %s runs %s", i, step.node, step.program)
		rig.Install(t, step.program, program)
		c.Wick("restart", step.node.ID)
		for _, id := range []string{"plain", "clip"} {
			all.crawl(t, step.node, master(fmt.Sprint(id, i)), func(at string) bool { return strings.Contains(at, "/360p/") })
		}
		released.unchangedOn(t, c.Nodes...)
		all.unchangedOn(t, c.Nodes...)
		staysDown(t, c.Nodes...)
		if i == len(steps)-2 {
			inMidUpgrade(t, c, from, rest[0], rest[1], old, clip)
		}
	}
	rig.Await(t, "the version rises", func() bool { return version(t, rest[1]) == member.Newest })
	audience.Judge()
	for at, digest := range all { // the same file under another id has the same bytes, whoever made them
		if _, name, isClip := strings.Cut(at, "/titles/clip"); isClip {
			assert.Equal(t, released["/titles/clip"+name[1:]], digest, at)
		}
	}

	loseEveryCopy(t, c, released, all)

	c.Note("the last release starts on a folder of a later version")
	late := c.Nodes[3]
	late.Kill()
	out, err := rig.Command(old, late.Argv[1:]...).CombinedOutput()
	require.Error(t, err)
	assert.Contains(t, string(out), "written by a newer version of wick: upgrade this node")
	c.Stop()

	fresh := rig.Up(t, rig.Options{})
	fresh.Wick("ledger", "restore", backup)
	released.unchangedOn(t, fresh.Nodes[0])
	staysDown(t, fresh.Nodes[0])
}

func staysDown(t *testing.T, nodes ...*rig.Node) {
	for _, n := range nodes {
		for _, id := range []string{"withdrawn", "deleted"} {
			assert.Equal(t, http.StatusNotFound, n.Get(master(id)).Status, "%s on %s", id, n.ID)
		}
	}
}

// loseEveryCopy has today's program make again all that was served.
func loseEveryCopy(t *testing.T, c *rig.Cluster, lists ...served) {
	c.Note("every copy is lost")
	c.Stop()
	for _, n := range c.Nodes {
		require.NoError(t, os.RemoveAll(filepath.Join(n.Data, "segments")))
	}
	c.Start()
	for i, list := range lists {
		list.unchangedOn(t, c.Nodes[i])
	}
	assert.Positive(t, c.Metric("wick_segments_rebuilt_total"))
	assert.Zero(t, c.Metric("wick_hash_mismatches_total"))
}

// inMidUpgrade runs while one node is left on the last release.
func inMidUpgrade(t *testing.T, c *rig.Cluster, from member.Version, left, upgraded *rig.Node, old, clip string) {
	require.Equal(t, from, version(t, upgraded), "a node that went back must hold the version down")
	status, err := today(t, upgraded, "status")
	require.NoError(t, err)
	assert.Regexp(t, "An upgrade is unfinished.*: "+left.ID+`\.`, status)

	out, err := today(t, upgraded, "catalog", "import", c.WriteFile("new.csv", "id,source\nnew,"+clip+"\n"))
	require.Error(t, err, "the old node could not make its segments: %s", out)
	assert.Contains(t, out, "start every node with the new program")

	// Through the old node, a command does all that it was asked to, or fails.
	out, err = today(t, left, "catalog", "import", c.WriteFile("dated.csv", "id,duration,available_from\nlater,4,2999-01-01\n"))
	require.NoError(t, err, out)
	for _, n := range c.Nodes {
		assert.Equal(t, http.StatusNotFound, n.Get(master("later")).Status, n.ID)
	}
	out, err = today(t, left, "catalog", "import", c.WriteFile("again.csv", "id,duration\ndeleted,4\n"), "--replace")
	require.Error(t, err, "it would take --replace for --undelete: %s", out)
	staysDown(t, c.Nodes...)

	// Both programs take what the other's command sends, and keep the same ledger.
	for i, n := range []*rig.Node{left, upgraded} {
		for j, command := range []string{old, rig.Binary(t)} {
			file := c.WriteFile("mixed.csv", fmt.Sprintf("id,duration,popularity\nmixed%d%d,4,1\nplain,10,%d\n", i, j, 1+2*i+j))
			out, _ := rig.Run(t, command, "catalog", "import", file, "--server", n.URL, "--token", c.Token)
			assert.Contains(t, out, "1 added, 1 updated, 0 unchanged")
			rig.Run(t, command, "catalog", "import", c.WriteFile("same.csv", "id,source\nclip,"+clip+"\n"), "--server", n.URL, "--token", c.Token)
		}
	}
	for _, n := range c.Nodes {
		title, err := n.API.Title(t.Context(), "plain")
		require.NoError(t, err)
		assert.InDelta(t, 4, title.Popularity, 0, n.ID)
	}

	// A backup from now is still one that the last release reads. But 0.2 would restore no restriction.
	backup := filepath.Join(t.TempDir(), "mixed.backup")
	rig.Run(t, old, "ledger", "backup", backup, "--server", upgraded.URL, "--token", c.Token)
	out, err = today(t, upgraded, "catalog", "withdraw", "mixed00")
	require.NoError(t, err, out)
	out, err = today(t, left, "ledger", "restore", backup)
	if from == member.Version2 {
		require.Error(t, err, out)
		assert.Contains(t, out, "runs an older wick")
	} else {
		require.NoError(t, err, out)
	}
	staysDown(t, c.Nodes...)
	for _, n := range c.Nodes {
		for id, status := range map[string]int{"later": http.StatusNotFound, "mixed00": http.StatusNotFound, "mixed01": http.StatusOK} {
			assert.Equal(t, status, n.Get("/titles/"+id+"/360p/index.m3u8").Status, "%s on %s", id, n.ID)
		}
	}
}
