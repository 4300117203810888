//go:build linux

package lifecycle

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/need"
	"github.com/wick-cluster/wick/internal/node/local"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/test/rig"
)

func TestRollingRestartFailsNoPlayback(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{})
	var before []api.Process
	for _, n := range c.Nodes {
		process, err := n.API.Process(t.Context())
		require.NoError(t, err)
		before = append(before, process)
	}
	keys := c.NewTitles(len(c.Nodes))
	viewers := c.Watch()

	// The simulator's viewers move to another node. These stay with theirs, and never try twice.
	ctx, stop := context.WithCancel(t.Context())
	var loyal sync.WaitGroup
	for i, n := range c.Nodes {
		loyal.Go(func() { watchOneNode(ctx, t, n, keys[i]) })
	}
	t.Log(c.Wick("restart"))
	stop()
	loyal.Wait()
	requireNoFailedPlayback(t, viewers.Judge())

	for i, n := range c.Nodes {
		process, err := n.API.Process(t.Context())
		require.NoError(t, err)
		require.True(t, process.Started.After(before[i].Started), "%s restarted", n)
		require.True(t, n.Running(), "%s kept its process id", n)
	}
	c.Nodes[2].Kill()
	rig.Await(t, "the node is seen to be down", func() bool { return c.Nodes[0].Status().NodesUp == 2 })
	require.Contains(t, refused(t, "restart", "--cluster", clusterFile(c)), "no majority")
}

func TestRestartFollowsASymbolicLink(t *testing.T) {
	rig.Parallel(t)
	dir := t.TempDir()
	current, next := filepath.Join(dir, "current"), filepath.Join(dir, "next")
	require.NoError(t, os.Symlink(filepath.Dir(rig.Binary(t)), current))
	m := newMachine(t)
	m.program = filepath.Join(current, "wick")
	m.start("up", "--port", fmt.Sprint(rig.Ports(t)))
	nodes := m.await().Nodes

	binary, err := os.ReadFile(rig.Binary(t))
	require.NoError(t, err)
	require.NoError(t, errors.Join(os.Mkdir(next, 0o700), os.WriteFile(filepath.Join(next, "wick"), binary, 0o700)))
	require.NoError(t, errors.Join(os.Remove(current), os.Symlink(next, current)))
	require.Regexp(t, `running devel-[0-9a-f]{12}\.`, wick(t, "restart", "--cluster", filepath.Join(m.data, local.ClusterFileName)))
	for _, n := range nodes {
		running, err := os.Readlink(fmt.Sprintf("/proc/%d/exe", n.PID))
		require.NoError(t, err)
		require.Equal(t, filepath.Join(next, "wick"), running)
	}
}

// watchOneNode seeks about a cold title, on a new connection each time, and requires every reply in time.
func watchOneNode(ctx context.Context, t *testing.T, n *rig.Node, key media.Key) {
	client := api.New(n.URL, "")
	client.HTTP = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: rig.Patience}
	var slowest time.Duration
	for seek := uint32(0); ctx.Err() == nil; seek++ {
		began := time.Now()
		assert.NoError(t, client.Call(t.Context(), http.MethodGet, rig.Path(key.At(seek*37%150)), nil, nil), "%s", n)
		slowest = max(slowest, time.Since(began))
	}
	t.Logf("the slowest seek on %s took %v", n, slowest)
	assert.Less(t, slowest, rig.ColdLimit)
}

func TestPauseAndResumePrewarm(t *testing.T) {
	need.FullRun(t, "it takes over five seconds of a core")
	if rig.Simulates(t, TestPauseAndResumePrewarm) {
		return
	}
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Prewarm: true})
	viewers := c.Watch()
	const prewarmTime = `wick_encode_slot_seconds_total{class="prewarm"}`
	require.Positive(t, c.Metric(prewarmTime))

	c.Wick("prewarm", "pause")
	require.Contains(t, c.Wick("status"), "Prewarm is paused")
	rig.Await(t, "prewarm ends", func() bool {
		cluster, err := c.Nodes[0].API.Cluster(t.Context())
		require.NoError(t, err)
		work := cluster.Queued.Prewarm
		for _, n := range cluster.Nodes {
			work += n.Busy.Prewarm
		}
		return work == 0
	})
	coordinator, _ := c.Coordinator()
	c.Wick("restart", coordinator.ID)
	paused := c.Metric(prewarmTime)
	time.Sleep(2 * time.Second)
	require.Equal(t, paused, c.Metric(prewarmTime), "a new coordinator keeps the pause")

	c.Wick("prewarm", "resume")
	rig.Await(t, "prewarm goes on", func() bool { return c.Metric(prewarmTime) > paused })
	requireNoFailedPlayback(t, viewers.Judge())
}

func TestRotateTheAdminToken(t *testing.T) {
	if rig.Simulates(t, TestRotateTheAdminToken) {
		return
	}
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{})
	viewers := c.Watch()
	old := c.Token
	c.Token = strings.TrimSpace(c.Wick("token", "rotate"))
	require.NotEqual(t, old, c.Token)
	for _, n := range c.Nodes {
		for _, token := range []string{c.Token, old} {
			_, err := api.New(n.URL, token).Status(t.Context())
			require.NoError(t, err)
		}
	}
	requireNoFailedPlayback(t, viewers.Judge())

	newest := c.Wick("token", "rotate", "--grace", "0")
	for _, n := range c.Nodes {
		for _, token := range []string{c.Token, old} {
			require.Contains(t, refused(t, "warm", "t00001", "--server", n.URL, "--token", token), "token is missing or wrong")
		}
	}
	require.Equal(t, newest, wick(t, "token", "show", "--cluster", clusterFile(c)))
	c.Stop()
	c.Start()
	require.Equal(t, strings.TrimSpace(newest), c.Token)
}
