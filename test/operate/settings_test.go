//go:build linux

// Package operate does an operator's everyday jobs on whole clusters.
package operate

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/test/rig"
)

func TestMain(m *testing.M) { rig.MainWithoutVideo(m) }

const master = "/titles/t00001/master.m3u8"

// answers requires a status of every node, for a request that names a proxy and has no signature.
func answers(t *testing.T, status int, nodes ...*rig.Node) {
	t.Helper()
	for _, n := range nodes {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, n.URL+master, nil)
		require.NoError(t, err)
		request.Header.Set("Via", "1.1 cdn")
		reply, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		reply.Body.Close()
		require.Equal(t, status, reply.StatusCode, n.ID)
	}
}

func restartWith(c *rig.Cluster, n *rig.Node, flags ...string) {
	n.Kill()
	n.Argv = append(n.Argv, flags...)
	n.Start()
	c.Coordinator()
}

func TestOneNodesFlagOpensNothing(t *testing.T) {
	if rig.Simulates(t, TestOneNodesFlagOpensNothing) {
		return
	}
	c := rig.Up(t, rig.Options{BytesScale: 0.01, Catalog: rig.Titles(1, 8)})
	c.Unbundle(nil)
	restartWith(c, c.Nodes[0], "--public", "--source-prefix", "/films")
	answers(t, http.StatusForbidden, c.Nodes...)
	status := c.Wick("status")
	require.Contains(t, status, "The nodes differ on --public: on at n1; off at n2, n3. It is off for all")
	require.Contains(t, status, "The nodes differ on --source-prefix: /films at n1; none at n2, n3. Each goes by its own")

	restartWith(c, c.Nodes[1], "--signed")
	require.Equal(t, http.StatusForbidden, c.Nodes[2].Get(master).Status, "not even for a local program")
	require.Contains(t, c.Wick("config", "set", "public", "on"), "public is on, on every node.")
	answers(t, http.StatusOK, c.Nodes...)
	require.Contains(t, c.Wick("status"), "--signed")
}

func TestClosingAccessIsATakedown(t *testing.T) {
	if rig.Simulates(t, TestClosingAccessIsATakedown) {
		return
	}
	c := rig.Up(t, rig.Options{BytesScale: 0.01, Catalog: rig.Titles(1, 8), Flags: []string{"--public"}})
	c.Unbundle(nil)
	answers(t, http.StatusOK, c.Nodes...)
	away := c.Nodes[2]
	c.CutOff(away)
	c.Coordinator(c.Except(away)...)
	c.Wick("config", "set", "signed", "on")
	answers(t, http.StatusForbidden, c.Except(away)...)
	answers(t, http.StatusServiceUnavailable, away)

	c.Heal()
	away.Kill()
	away.Wipe()
	away.Start()
	answers(t, http.StatusForbidden, c.Nodes...)
	require.Contains(t, c.Wick("status"), "The flag --public is overruled, since the cluster has it off: on at n1, n2, n3.")
	c.Wick("config", "unset", "signed")
	answers(t, http.StatusOK, c.Nodes...)
}

func TestPrewarmBeginsWithNoRestart(t *testing.T) {
	if rig.Simulates(t, TestPrewarmBeginsWithNoRestart) {
		return
	}
	c := rig.Up(t, rig.Options{BytesScale: 0.01, Catalog: rig.Titles(1, 8)})
	require.Zero(t, c.Metric("wick_segments_saved_total"))
	c.Wick("config", "set", "prewarm", "on")
	rig.Await(t, "the title is saved", func() bool { return c.Metric("wick_segments_saved_total") == 8 })
}
