//go:build linux

package lifecycle

import (
	"bufio"
	"context"
	"net/http"
	"os"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/test/rig"
)

func copyOfClusterFile(t *testing.T, c *rig.Cluster, name string) string {
	text, err := os.ReadFile(clusterFile(c))
	require.NoError(t, err)
	return c.WriteFile(name, string(text))
}

// signAndPlay is a service that keeps its token, and whose viewers reach another node than it does.
func signAndPlay(ctx context.Context, t *testing.T, c *rig.Cluster) {
	for turn := 0; sleep.For(ctx, 20*time.Millisecond); turn++ {
		client := api.New(c.Nodes[turn%len(c.Nodes)].URL, c.Token)
		client.Patience = rig.Patience
		signed, err := client.Sign(t.Context(), api.SignRequest{ID: "t00001"})
		if !assert.NoError(t, err) {
			return
		}
		for _, n := range c.Nodes {
			assert.Equal(t, http.StatusOK, n.Get(strings.Replace(signed.Path, "master", "360p/index", 1)).Status, n.ID)
		}
	}
}

func TestRotateTheSecretWhileViewersWatch(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{})
	leaked := copyOfClusterFile(t, c, "old.cluster")
	installed := map[string]string{} // each host's cluster file
	for _, n := range c.Nodes {
		installed[n.Host] = copyOfClusterFile(t, c, n.Host+".installed")
		n.Kill()
		n.Argv = append(n.Argv, "--cluster", installed[n.Host])
		n.Start()
		c.Coordinator()
	}
	signed, err := c.Nodes[0].API.Sign(t.Context(), api.SignRequest{ID: "t00001"})
	require.NoError(t, err)
	oldToken, oldURL := c.Token, signed.Path
	viewers := c.Watch()
	ctx, stop := context.WithCancel(t.Context())
	var signer sync.WaitGroup
	signer.Go(func() { signAndPlay(ctx, t, c) })

	// The operator hands each machine its own file when asked.
	own := clusterFile(c)
	cmd := rig.Command(rig.Binary(t), "secret", "rotate", "--cluster", own)
	out, err := cmd.StdoutPipe()
	require.NoError(t, err)
	cmd.Stderr = cmd.Stdout
	require.NoError(t, cmd.Start())
	copies := 0
	for lines := bufio.NewScanner(out); lines.Scan(); {
		t.Log(lines.Text())
		for host, path := range installed {
			if strings.Contains(lines.Text(), "over the cluster file on "+host) {
				require.NoError(t, os.Rename(clusterfile.MachinePath(own, host), path))
				copies++
			}
		}
	}
	stop()
	signer.Wait()
	require.NoError(t, cmd.Wait())
	require.Equal(t, len(c.Nodes), copies)
	requireNoFailedPlayback(t, viewers.Judge())

	c.Token = strings.TrimSpace(wick(t, "token", "show", "--cluster", own))
	require.NotEqual(t, oldToken, c.Token)
	require.NotContains(t, c.Wick("sign", "t00001"), oldURL)
	for _, n := range c.Nodes {
		require.Contains(t, refused(t, "status", "--cluster", leaked, "--server", n.URL), "peer port")
		require.Equal(t, http.StatusOK, n.Get(oldURL).Status, "within the grace")
		_, err := api.New(n.URL, oldToken).Status(t.Context())
		require.NoError(t, err, "within the grace")
	}

	for host, path := range installed { // so that the next files need no copying
		require.NoError(t, os.Rename(path, clusterfile.MachinePath(own, host)))
		require.NoError(t, os.Symlink(clusterfile.MachinePath(own, host), path))
	}
	wick(t, "secret", "rotate", "--cluster", own, "--grace", "0")
	for _, n := range c.Nodes {
		require.Equal(t, http.StatusForbidden, n.Get(oldURL).Status)
		for _, token := range []string{oldToken, c.Token} {
			require.Contains(t, refused(t, "status", "--server", n.URL, "--token", token), "token is missing or wrong")
		}
	}
}

func TestAnInterruptedRotationGoesOnAndLosesNothing(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Nodes: 5})
	saved := c.Save(4)
	backup := c.WriteFile("ledger.backup", "")
	require.NoError(t, os.Remove(backup))
	c.Wick("ledger", "backup", backup)
	down := c.Nodes[4]
	down.Kill()
	rig.Await(t, "the node is seen to be down", func() bool { return c.Nodes[0].Status().NodesUp == 4 })

	cold := c.NewTitles(2)
	// The first kill may come just after a third node was asked to restart. That one can start on the second run's
	// secret, which then has only three to restart.
	for i, step := range []*regexp.Regexp{regexp.MustCompile(`^2/4`), regexp.MustCompile(`^1/[34]`)} {
		cmd := rig.Command(rig.Binary(t), "secret", "rotate", "--cluster", clusterFile(c))
		out, err := cmd.StdoutPipe()
		require.NoError(t, err)
		cmd.Stderr = cmd.Stdout
		require.NoError(t, cmd.Start())
		said := ""
		for lines := bufio.NewScanner(out); lines.Scan(); {
			said += lines.Text() + "\n"
			if step.MatchString(lines.Text()) {
				require.NoError(t, cmd.Process.Kill())
			}
		}
		require.ErrorContains(t, cmd.Wait(), "killed", said)
		for _, n := range c.Except(down) {
			rig.Await(t, n.ID+" is ready", n.Ready)
		}
		c.Nodes[0].Segment(cold[i]).Whole(t)
		require.Contains(t, wick(t, "status", "--cluster", clusterFile(c)), "A rotation of the secret is unfinished")
	}

	// Some nodes are a step behind, and all that the file holds has leaked.
	leaked, leakedToken := copyOfClusterFile(t, c, "leaked.cluster"), strings.TrimSpace(wick(t, "token", "show", "--cluster", clusterFile(c)))
	said := wick(t, "secret", "rotate", "--cluster", clusterFile(c), "--grace", "0")
	require.Contains(t, said, "no longer work")
	require.Contains(t, said, "for being down: n5")
	for _, n := range c.Except(down) {
		require.Contains(t, refused(t, "status", "--cluster", leaked, "--server", n.URL), "peer port")
		for _, token := range []string{c.Token, leakedToken} {
			require.Contains(t, refused(t, "status", "--server", n.URL, "--token", token), "token is missing or wrong")
		}
	}

	c.Stop()
	c.Start()
	rig.Await(t, "status calls the rotation finished", func() bool { return !strings.Contains(c.Wick("status"), "rotation") })
	saved.ServedBy(c.Nodes...)
	c.Wick("ledger", "restore", backup)
}

// interruptRotation stops a rotation before any restart. It gives the path of the old file.
func interruptRotation(t *testing.T, c *rig.Cluster) (old string) {
	old = copyOfClusterFile(t, c, "old.cluster")
	file, err := clusterfile.Load(clusterFile(c))
	require.NoError(t, err)
	next := *file
	next.Secrets = file.Rotated()
	client := file.Client(c.Nodes[0].URL, "")
	client.Patience = rig.Patience
	require.NoError(t, client.TrustAuthority(t.Context(), next.Secret.Authority(), nil))
	require.NoError(t, next.Save(clusterFile(c)))
	return old
}

// startEmptyInMidRotation is interruptRotation, after which n3 starts on an empty folder and the new file.
func startEmptyInMidRotation(t *testing.T, c *rig.Cluster) (old string) {
	old = interruptRotation(t, c)
	wipe(t, c.Nodes[2:], "")
	rig.Await(t, "n3 is seen to be down", func() bool {
		seen := c.Nodes[0].Sees(c.Nodes[2])
		return seen.ID != "" && !seen.Up
	})
	return old
}

func TestARotationLetsInANodeThatStartsEmptyOnItsNewFile(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{})
	leaked, empty := startEmptyInMidRotation(t, c), c.Nodes[2]
	retired, err := clusterfile.Load(leaked)
	require.NoError(t, err)
	requireShutOut := func(nodes ...*rig.Node) *clusterfile.File {
		current, err := clusterfile.Load(clusterFile(c))
		require.NoError(t, err)
		retired.Outgoing = []peer.Authority{current.Secret.Authority()} // so that only the nodes can refuse
		for _, n := range nodes {
			_, err := retired.Client(n.URL, "").Remains(t.Context())
			require.Error(t, err, n.ID)
			_, err = current.Client(n.URL, "").Remains(t.Context())
			require.NoError(t, err, n.ID)
		}
		return current
	}
	requireShutOut(empty)

	require.Contains(t, wick(t, "secret", "rotate", "--grace", "0", "--cluster", clusterFile(c)), "n3 is back")
	current := requireShutOut(c.Nodes...)

	// Trust that was lent has ended when its request returns.
	require.NoError(t, current.Client(empty.URL, "").LendTrust(t.Context(), []peer.Authority{retired.Secret.Authority()}))
	requireShutOut(empty)
}

func TestANodeThatStartsEmptyInAnInterruptedRotationNeedsNoCommand(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{})
	startEmptyInMidRotation(t, c)
	known.Bug(t, "never satisfied", func(t require.TestingT) {
		require.Eventually(t, c.Nodes[2].Ready, 5*time.Second, 100*time.Millisecond)
	})
}

func TestARotationGoesOnWhenTheNodeThatItCallsStartsEmpty(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{})
	own := copyOfClusterFile(t, c, "own.cluster")
	cmd := rig.Command(rig.Binary(t), "secret", "rotate", "--cluster", own)
	out, err := cmd.StdoutPipe()
	require.NoError(t, err)
	cmd.Stderr = cmd.Stdout
	require.NoError(t, cmd.Start())
	defer func() { _ = cmd.Process.Kill() }() // it has ended, unless the test fails
	handOut := sync.OnceFunc(func() {
		var called *rig.Node
		rig.Await(t, "a node logs the command's call", func() bool {
			for _, n := range c.Nodes {
				if strings.Contains(n.Log(), "POST /api/v1/authorities") {
					called = n
				}
			}
			return called != nil
		})
		called.Argv = append(called.Argv, "--cluster", own)
		wipe(t, []*rig.Node{called}, "")
		rig.Await(t, "the empty node is let in", called.Ready)
		rotated, err := clusterfile.Load(own)
		require.NoError(t, err)
		require.NoError(t, rotated.Save(clusterFile(c)))
	})
	for lines := bufio.NewScanner(out); lines.Scan(); {
		t.Log(lines.Text())
		if strings.Contains(lines.Text(), "Waiting for that") {
			handOut()
		}
	}
	require.NoError(t, cmd.Wait())
}

func TestARecoveryInMidRotationReachesNodesOnTheirOldFiles(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{})
	old := interruptRotation(t, c)
	lost := c.Nodes[1:]
	for _, n := range lost {
		n.Argv = append(n.Argv, "--cluster", old)
	}
	wipe(t, lost, "")
	rig.Await(t, "the survivor notices", func() bool { return !c.Nodes[0].Ready() })
	out, err := rig.Command(rig.Binary(t), "recover", "--accept-loss", "--no-backup", "--cluster", clusterFile(c)).CombinedOutput()
	known.Bug(t, "may have the best ledger", func(t require.TestingT) { require.NoError(t, err, "%s", out) })
}

func TestARotationLetsInANodeThatStartsEmptyOnAnEarlierRunsFile(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{})
	interruptRotation(t, c)
	installed := copyOfClusterFile(t, c, "n3.cluster")
	interruptRotation(t, c)
	c.Nodes[2].Argv = append(c.Nodes[2].Argv, "--cluster", installed)
	wipe(t, c.Nodes[2:], "")
	for _, n := range c.Nodes[:2] {
		rig.Await(t, "n3 is seen to be down", func() bool { return n.Status().NodesUp == 2 })
	}
	require.NoError(t, os.Remove(installed)) // from now on its machine has the newest file
	require.NoError(t, os.Symlink(clusterFile(c), installed))

	out, err := rig.Command(rig.Binary(t), "secret", "rotate", "--cluster", clusterFile(c)).CombinedOutput()
	known.Bug(t, "no majority", func(t require.TestingT) { require.NoError(t, err, "%s", out) })
}
