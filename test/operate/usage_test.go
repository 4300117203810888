//go:build linux

package operate

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/attention"
	"github.com/wick-cluster/wick/test/rig"
)

func TestTheListSaysWhatFillsTheDisks(t *testing.T) {
	if rig.Simulates(t, TestTheListSaysWhatFillsTheDisks) {
		return
	}
	// One id begins with the other, and the largest title has an old revision.
	c := rig.Up(t, rig.Options{BytesScale: 0.01, Catalog: "id,duration,popularity\nfilm,8,1\nfilm-2,12,2\ncold,8,3\n"})
	c.Wick("warm", "film", "film-2", "--wait")
	c.Wick("catalog", "import", c.WriteFile("longer.csv", "id,duration\nfilm,16\n"), "--replace")
	c.Wick("warm", "film", "--wait")
	c.Wick("catalog", "withdraw", "film-2")
	var onDisks int64
	for _, n := range c.Nodes {
		for _, copied := range n.Copies() {
			onDisks += copied.Size
		}
	}

	list := c.Wick("catalog", "list", "--sort", "disk")
	require.Regexp(t, `^ID.*\nfilm +available +100% .*\nfilm-2 +withdrawn +100% .*\nAll titles take `+attention.Bytes(onDisks), list)
	page, err := c.Nodes[1].API.TitlesWithUsage(t.Context(), api.Listing{Limit: 10})
	require.NoError(t, err)
	require.Equal(t, api.Usage{}, *page.Titles[0].Usage)
	require.Equal(t, onDisks, page.Titles[1].Usage.DiskBytes+page.Titles[2].Usage.DiskBytes)
	require.Regexp(t, `^ID.*\nfilm .*\nfilm-2 .*\ncold .*\n$`, c.Wick("catalog", "list", "--sort", "disk", "--limit", "0"))
	require.Regexp(t, `^ID.*\ncold .*\nThere are more`, c.Wick("catalog", "list", "--limit", "1"))
	require.Regexp(t, `^ID.*\nfilm-2 .*\n$`, c.Wick("catalog", "list", "--state", "withdrawn"))
	require.Regexp(t, `(?s)Kept +revisions 1 2\n.*Saved +100%.*4 of 4 +720p`, c.Wick("catalog", "show", "film"))

	export := c.WriteFile("export.csv", c.Wick("catalog", "list", "--csv"))
	require.Contains(t, c.Wick("catalog", "import", export), "0 added, 0 updated, 3 unchanged")
}

func TestTrafficAddsUpAcrossNodesAndRestarts(t *testing.T) {
	if rig.Simulates(t, TestTrafficAddsUpAcrossNodesAndRestarts) {
		return
	}
	c := rig.Up(t, rig.Options{BytesScale: 0.01, Catalog: rig.Titles(2, 80)})
	c.Unbundle(nil)
	c.Wick("warm", "t00001", "--wait")
	var sent uint64
	for i := range 18 { // one viewer, behind a balancer
		reply := c.Nodes[i%3].Get(fmt.Sprintf("/titles/t00001/720p/%d.m4s", i))
		reply.Whole(t)
		sent += uint64(reply.Size)
		time.Sleep(4 * time.Second)
	}
	total := func(traffic api.Traffic) (bytes uint64) {
		for _, hour := range traffic.Hours {
			bytes += hour.SentBytes
		}
		return bytes
	}
	traffic, err := c.Nodes[0].API.Traffic(t.Context(), 24)
	require.NoError(t, err)
	require.InDelta(t, 1, traffic.Now.Viewers, 0.1)
	require.Equal(t, sent, total(traffic))
	require.EqualValues(t, sent, c.Metric("wick_origin_sent_bytes_total"))

	c.Wick("restart")
	require.Regexp(t, `In all +0.0 +`+attention.Bytes(int64(sent)), c.Wick("traffic", "--days", "2"))
	lines := strings.Split(c.Wick("catalog", "list"), "\n")
	require.Regexp(t, `^t00001 .* ago`, lines[1])
	require.Regexp(t, `^t00002 .* - *$`, lines[2])

	c.Nodes[2].Kill()
	c.Coordinator(c.Nodes[:2]...)
	require.Contains(t, c.Wick("traffic"), "leaves out n3")
}
