//go:build linux

package upgrade

import (
	"maps"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/test/rig"
)

func TestAStoppedClusterOfTheFirstReleaseStartsWhole(t *testing.T) {
	program, clip := filepath.Join(t.TempDir(), "wick"), rig.Clip(t, "256x144", 6)
	rig.Install(t, rig.FirstRelease(t), program)
	rig.Install(t, rig.Encoder(t), program+"-encoder")
	c := rig.Up(t, rig.Options{Binary: program, Catalog: "id,duration\nplain,10\nsigned,6\n"})
	c.Wick("catalog", "import", c.WriteFile("clips.csv", "id,source\nclip,"+clip+"\n"))
	_, err := c.Nodes[0].API.RotateKeys(t.Context(), time.Hour)
	require.NoError(t, err)
	released := served{}
	released.crawl(t, c.Nodes[0], master("plain"), everything)
	released.crawl(t, c.Nodes[1], master("clip"), everything)
	released.crawlSigned(t, c.Nodes[2], "signed")

	// Today's command can't count on that program to read an embargo.
	out, err := today(t, c.Nodes[0], "catalog", "import", c.WriteFile("dated.csv", "id,duration,available_from\nlater,4,2999-01-01\n"))
	require.Error(t, err, out)
	assert.Contains(t, out, "runs an older wick")
	require.EqualValues(t, 3, c.Nodes[0].Metric("wick_cluster_titles"))

	// To roll all the same stops an old node, and loses nothing.
	rig.Install(t, rig.Binary(t), program)
	c.Nodes[0].Kill()
	c.Nodes[0].Start()
	rig.Await(t, "an old node says why it stops", func() bool {
		return strings.Contains(c.Nodes[1].Log()+c.Nodes[2].Log(), "written by a newer version of wick")
	})
	c.Stop()
	c.Start()
	released.unchangedOn(t, c.Nodes...)
	assert.Zero(t, c.Metric("wick_encodes_total"))
	rig.Await(t, "the version rises", func() bool { return version(t, c.Nodes[0]) == member.Newest })
	loseEveryCopy(t, c, released)
	moveToTheNewFormat(t, c, clip, released)
}

// moveToTheNewFormat makes a new revision of a title of the first release, from the same file.
func moveToTheNewFormat(t *testing.T, c *rig.Cluster, clip string, released served) {
	c.Note("a title moves to the new format")
	n, file := c.Nodes[0], c.WriteFile("same.csv", "id,source\nclip,"+clip+"\n")
	for _, step := range []struct{ flags, want string }{
		{"", " unchanged\nLeft with an older encoder: 1 title. Its faults stay in clip."}, {"--replace", "Left with an older encoder: 1 title."},
		{"--replace --reencode", "1 replaced"}, {"--replace", "1 unchanged\n"},
	} {
		out, err := today(t, n, append([]string{"catalog", "import", file}, strings.Fields(step.flags)...)...)
		require.NoError(t, err, out)
		require.Contains(t, out, step.want)
	}
	assert.Contains(t, string(n.Get(master("clip")).Body), "TYPE=AUDIO", "new viewers get sound as a track of its own")
	served{}.crawl(t, n, master("clip~2"), everything)
	old := maps.Clone(released)
	delete(old, master("clip"))
	old.unchangedOn(t, c.Nodes[1])
}
