//go:build linux

package lifecycle

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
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

	own := clusterFile(c)
	handOut := func() {
		for host, path := range installed {
			require.NoError(t, os.Rename(clusterfile.MachinePath(own, host), path))
		}
	}
	finish := []string{"secret", "rotate", "--finish", "--cluster", own}
	c.Operate("secret", "rotate")
	require.Contains(t, refused(t, finish...), "lack their new cluster files: h1, h2, h3")
	handOut()
	require.Contains(t, refused(t, finish...), "still run on their old cluster files: h1, h2, h3")
	c.Operate("restart")
	wick(t, finish...)
	require.Contains(t, c.Operate("status"), "still trust a secret that has ended: h1, h2, h3")
	handOut()
	require.NotContains(t, c.Operate("status"), "secret")
	stop()
	signer.Wait()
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
	c.RotateSecret("--grace", "0")
	for _, n := range c.Nodes {
		require.Equal(t, http.StatusForbidden, n.Get(oldURL).Status)
		for _, token := range []string{oldToken, c.Token} {
			require.Contains(t, refused(t, "status", "--server", n.URL, "--token", token), "token is missing or wrong")
		}
	}
}

func TestAnInterruptedRotationGoesOnAndLosesNothing(t *testing.T) {
	if rig.Simulates(t, TestAnInterruptedRotationGoesOnAndLosesNothing) {
		return
	}
	c := rig.Up(t, rig.Options{Nodes: 5, BytesScale: rig.PackScale})
	saved := c.Save(4)
	backup := filepath.Join(t.TempDir(), "ledger.backup")
	c.Wick("ledger", "backup", backup)
	leaked, down := copyOfClusterFile(t, c, "leaked.cluster"), c.Nodes[4]
	down.Kill()
	rig.Await(t, "the node is seen to be down", func() bool { return c.Nodes[0].Status().NodesUp == 4 })
	require.Contains(t, refused(t, "secret", "rotate", "--cluster", clusterFile(c), "--grace", "0"), "--finish --grace 0s")
	require.Contains(t, refused(t, "secret", "rotate", "--cluster", clusterFile(c), "--finish"), "no rotation is under way")

	cold := c.NewTitles(2)
	for i, restarted := range []string{"n1", "n2"} {
		c.Operate("secret", "rotate")
		require.Contains(t, c.Operate("status"), "A rotation of the secret is unfinished")
		require.Contains(t, refused(t, "secret", "rotate", "--cluster", leaked, "--finish"), "the secret that a rotation is to end")
		c.Operate("restart", restarted)
		c.Nodes[0].Segment(cold[i]).Whole(t)
	}
	file, err := clusterfile.Load(clusterFile(c))
	require.NoError(t, err)
	require.Len(t, file.Old, 1, "the second run drew no secret")

	c.Operate("restart", "n3", "n4")
	said := c.Operate("secret", "rotate", "--finish", "--grace", "0", "--server", c.Nodes[1].URL)
	require.Contains(t, said, "no longer work")
	require.Contains(t, said, "for being down: n5")
	for _, n := range c.Except(down) {
		require.Contains(t, refused(t, "status", "--cluster", leaked, "--server", n.URL), "peer port")
		require.Contains(t, refused(t, "status", "--server", n.URL, "--token", c.Token), "token is missing or wrong")
	}

	c.Stop()
	c.Start()
	require.NotContains(t, c.Wick("status"), "secret")
	saved.ServedBy(c.Nodes...)
	c.Wick("ledger", "restore", backup)
}

func TestASecondRotationEndsASecretThatLeakedDuringTheFirst(t *testing.T) {
	if rig.Simulates(t, TestASecondRotationEndsASecretThatLeakedDuringTheFirst) {
		return
	}
	c := rig.Up(t, rig.Options{BytesScale: rig.PackScale})
	saved := c.Save(2)
	c.Operate("secret", "rotate")
	c.Operate("restart", "n1")
	leaked := copyOfClusterFile(t, c, "leaked.cluster")
	c.Operate("restart", "n2", "n3")
	c.Operate("secret", "rotate", "--finish")

	// The first rotation shuts the leaked file out of nothing, and its grace is still running when the second ends.
	tokens := []string{c.Token, strings.TrimSpace(wick(t, "token", "show", "--cluster", leaked))}
	signed, err := api.New(c.Nodes[0].URL, tokens[1]).Sign(t.Context(), api.SignRequest{ID: "t00001"})
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, c.Nodes[0].Get(signed.Path).Status)

	require.Contains(t, c.RotateSecret("--grace", "0"), "no longer work")
	requireShutOut := func() {
		for _, n := range c.Nodes {
			require.Contains(t, refused(t, "status", "--cluster", leaked, "--server", n.URL), "peer port")
			require.Equal(t, http.StatusForbidden, n.Get(signed.Path).Status, n.ID)
			for _, token := range tokens {
				require.Contains(t, refused(t, "status", "--server", n.URL, "--token", token), "token is missing or wrong")
			}
		}
		ownFiles{Cluster: c, t: t}.requireShutOut()
	}
	requireShutOut()
	c.Stop()
	c.Start()
	requireShutOut()
	saved.ServedBy(c.Nodes...)
}

// ownFiles is a cluster whose nodes run on copies of their machines' files.
type ownFiles struct {
	*rig.Cluster
	t    *testing.T
	path map[*rig.Node]string
}

func upOnOwnFiles(t *testing.T) ownFiles {
	c := ownFiles{rig.Up(t, rig.Options{BytesScale: rig.PackScale}), t, map[*rig.Node]string{}}
	file, err := clusterfile.Load(clusterFile(c.Cluster))
	require.NoError(t, err)
	rig.Kill(c.Nodes...)
	for _, n := range c.Nodes {
		c.path[n] = filepath.Join(t.TempDir(), "machine.cluster")
		require.NoError(t, file.ForMachine(n.Host).Save(c.path[n]))
		n.Argv = append(n.Argv, "--cluster", c.path[n])
		n.Start()
	}
	c.Coordinator()
	return c
}

// handOut copies the newest files to their machines.
func (c ownFiles) handOut(nodes ...*rig.Node) {
	for _, n := range nodes {
		text, err := os.ReadFile(clusterfile.MachinePath(clusterFile(c.Cluster), n.Host))
		require.NoError(c.t, err)
		require.NoError(c.t, os.WriteFile(c.path[n], text, 0o600))
	}
}

// suffers has a fault strike, and waits until the cluster is whole again.
func (c ownFiles) suffers(random *rand.Rand) {
	n := c.Nodes[random.IntN(len(c.Nodes))]
	switch random.IntN(4) {
	case 0:
		c.Note("%s restarts", n.ID)
		wipe(c.t, []*rig.Node{n})
	case 1:
		c.Note("%s loses its folder", n.ID)
		wipe(c.t, []*rig.Node{n}, "")
	case 2:
		c.Note("all but %s lose their folders", n.ID)
		wipe(c.t, c.Except(n), "")
		rig.Await(c.t, "the survivor notices", n.Unready)
		c.Operate("recover", "--accept-loss", "--no-backup")
	case 3:
		c.Note("every ledger is lost")
		wipe(c.t, c.Nodes, "raft", "ledger")
		c.Operate("recover", "--accept-loss", "--no-backup")
	}
	c.Coordinator()
}

// requireShutOut tries the secret that ended last. Its holder trusts the present one, so that only the nodes can refuse.
func (c ownFiles) requireShutOut() {
	file, err := clusterfile.Load(clusterFile(c.Cluster))
	require.NoError(c.t, err)
	ended := file.Old[len(file.Old)-1].Secret
	leaked := ended.Issue(member.Operator)
	leaked.Outgoing = []peer.CrossCertificate{{Authority: file.Secret.Authority(), Certificate: ended.CrossSign(file.Secret.Authority()).Certificate}}
	for _, node := range file.Members {
		ask := func(operator peer.Credential) error {
			client := api.New(node.URL, "")
			client.HTTP = &http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
				return peer.DialAsOperator(ctx, operator, node)
			}}}
			_, err := client.Remains(c.t.Context())
			return err
		}
		require.NoError(c.t, ask(file.Secret.Issue(member.Operator)))
		require.Error(c.t, ask(leaked), node.ID)
	}
}

func TestARotationOutlastsWipesAndRecoveriesAtEveryStep(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), rig.Simulated(func(t *testing.T) {
			random, c := rand.New(rand.NewPCG(seed, 5)), upOnOwnFiles(t)
			c.Operate("secret", "rotate")
			for _, i := range random.Perm(len(c.Nodes)) {
				c.suffers(random)
				c.handOut(c.Nodes[i])
				wipe(t, c.Nodes[i:i+1], []string{"", "none"}[random.IntN(2)])
				c.Coordinator()
				if random.IntN(3) == 0 {
					c.Operate("secret", "rotate")
				}
			}
			c.Operate("secret", "rotate", "--finish")
			c.suffers(random)
			c.requireShutOut()
			c.handOut(c.Nodes...)
			c.suffers(random)
			c.requireShutOut()
			require.NotContains(t, c.Operate("status"), "secret")
		}))
	}
}

func TestANodeThatStartsEmptyInMidRotationNeedsNoCommandOnEitherFile(t *testing.T) {
	if rig.Simulates(t, TestANodeThatStartsEmptyInMidRotationNeedsNoCommandOnEitherFile) {
		return
	}
	c := upOnOwnFiles(t)
	c.Operate("secret", "rotate")
	c.handOut(c.Nodes[0])
	for _, n := range c.Nodes[:2] { // on its new file among old ones, and then on its old one
		wipe(t, []*rig.Node{n}, "")
		c.Coordinator()
	}
}

func TestARecoveryInMidRotationReachesNodesOnTheirOldFiles(t *testing.T) {
	if rig.Simulates(t, TestARecoveryInMidRotationReachesNodesOnTheirOldFiles) {
		return
	}
	c := upOnOwnFiles(t)
	c.Operate("secret", "rotate")
	wipe(t, c.Nodes[1:], "")
	rig.Await(t, "the survivor notices", c.Nodes[0].Unready)
	c.Operate("recover", "--accept-loss", "--no-backup")
	c.Coordinator()
}

func TestADiskEndsARotationThatARecoveryBroughtBack(t *testing.T) {
	if rig.Simulates(t, TestADiskEndsARotationThatARecoveryBroughtBack) {
		return
	}
	c := upOnOwnFiles(t)
	old, err := os.ReadFile(c.path[c.Nodes[0]])
	require.NoError(t, err)
	c.Operate("secret", "rotate")
	c.handOut(c.Nodes...)
	c.Operate("restart")
	c.Operate("secret", "rotate", "--finish")
	wipe(t, c.Nodes, "raft", "ledger")
	c.requireShutOut() // by the disks alone, since the files still trust both

	c.Nodes[0].Kill()
	require.NoError(t, os.WriteFile(c.path[c.Nodes[0]], old, 0o600))
	require.Contains(t, refused(t, c.Nodes[0].Argv[1:]...), "copy the newest file over")
}

func TestANodeThatHasJoinedAndNeverStartedHoldsUpNoRotation(t *testing.T) {
	if rig.Simulates(t, TestANodeThatHasJoinedAndNeverStartedHoldsUpNoRotation) {
		return
	}
	c := rig.Up(t, rig.Options{BytesScale: rig.PackScale})
	c.Operate("join", "--remote", "--host", "127.0.0.9", "--port", fmt.Sprint(rig.Ports(t)))
	require.Contains(t, c.RotateSecret(), "for being down: n4")
}

func TestAFrozenNodeHoldsUpNoRotation(t *testing.T) {
	if rig.Simulates(t, TestAFrozenNodeHoldsUpNoRotation) {
		return
	}
	c := rig.Up(t, rig.Options{BytesScale: rig.PackScale})
	c.Operate("secret", "rotate")
	c.Operate("restart")
	frozen := c.Nodes[2]
	c.SetLinks([]*rig.Node{frozen}, c.Except(frozen), rig.Link{Dropped: true})
	began := time.Now()
	require.Contains(t, c.Operate("secret", "rotate", "--finish"), "for being down: n3")
	require.Less(t, time.Since(began), time.Minute, "which outlasts its read lease")
	c.Heal()
	c.Coordinator()
}

func TestARotationWhoseLastStepIsInterruptedIsSaidToBeUnfinished(t *testing.T) {
	if rig.Simulates(t, TestARotationWhoseLastStepIsInterruptedIsSaidToBeUnfinished) {
		return
	}
	c := rig.Up(t, rig.Options{BytesScale: rig.PackScale})
	c.Operate("secret", "rotate")
	c.Operate("restart")
	c.Nodes[2].Kill()
	c.Coordinator(c.Nodes[:2]...)
	rig.Await(t, "the node is seen to be down", func() bool { return c.Nodes[0].Status().NodesUp == 2 })
	file, err := clusterfile.Load(clusterFile(c))
	require.NoError(t, err)

	impatient, cancel := context.WithTimeout(t.Context(), 10*time.Second) // less than the dead node's read lease
	defer cancel()
	_, err = file.Client(c.Nodes[0].URL, "").FinishRotation(impatient, file.Secret.Authority(), 0)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	time.Sleep(time.Minute)
	require.Contains(t, c.Wick("status"), "A rotation of the secret is unfinished", "with the old token, which still works")

	c.Operate("secret", "rotate", "--finish", "--grace", "0")
	require.NotContains(t, c.Operate("status"), "A rotation of the secret is unfinished")
	require.Contains(t, refused(t, "status", "--server", c.Nodes[0].URL, "--token", c.Token), "token is missing or wrong")
}
