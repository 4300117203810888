//go:build linux

package upgrade

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/test/rig"
)

const withdrawnPlaylist, keptPlaylist = "/titles/t00001/360p/index.m3u8", "/titles/t00002/360p/index.m3u8"

// upInMidUpgrade gives a coordinator on one program, and two followers on another.
func upInMidUpgrade(t *testing.T, leads, follows string) (c *rig.Cluster, coordinator *rig.Node) {
	c = rig.Up(t, rig.Options{Binary: rig.Release(t, member.Previous), Catalog: rig.Titles(2, 4)})
	c.Wick("lease", "10s")
	coordinator = c.Nodes[0]
	c.Reboot(func() {
		for _, n := range c.Nodes {
			n.Argv[0] = follows
		}
		coordinator.Argv[0] = leads
	})
	for leader, _ := c.Coordinator(); leader != coordinator; leader, _ = c.Coordinator() {
		leader.Kill()
		c.Coordinator(c.Except(leader)...)
		leader.Start()
	}
	require.Equal(t, member.Previous, version(t, coordinator))
	return c, coordinator
}

// The withdrawal lasts as long as the paused node's lease, so the other follower must renew its own meanwhile.
func holdsAtAPausedNode(t *testing.T, leads, follows string) {
	rig.Parallel(t)
	c, coordinator := upInMidUpgrade(t, leads, follows)
	running, paused := c.Except(coordinator)[0], c.Except(coordinator)[1]
	require.Equal(t, http.StatusOK, paused.Get(withdrawnPlaylist).Status)

	paused.Pause()
	said, err := today(t, running, "catalog", "withdraw", "t00001")
	require.NoError(t, err, said)
	require.Equal(t, http.StatusOK, running.Get(keptPlaylist).Status)

	rig.Kill(coordinator, running)
	paused.Resume()
	paused.Get(withdrawnPlaylist).Refused(t)
	paused.Get(keptPlaylist).Refused(t) // or it may only have read the withdrawal from its socket
}

func TestReadLeasesWorkUnderACoordinatorOfTheLastRelease(t *testing.T) {
	holdsAtAPausedNode(t, rig.Release(t, member.Previous), rig.Binary(t))
}

func TestTheLastReleasesReadLeasesWorkUnderAnUpgradedCoordinator(t *testing.T) {
	holdsAtAPausedNode(t, rig.Binary(t), rig.Release(t, member.Previous))
}

func TestANodeThatIsNotUpgradedYetServesNothingThatWasTakenDown(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Binary: rig.Release(t, member.Previous), Catalog: rig.Titles(2, 4)})
	c.ShortenLease()
	upgraded, old := c.Nodes[:2], c.Nodes[2]
	c.Reboot(func() {
		for _, n := range upgraded {
			n.Argv[0] = rig.Binary(t)
		}
	})
	old.Kill()
	c.Coordinator(upgraded...)
	said, err := today(t, upgraded[0], "catalog", "withdraw", "t00001")
	require.NoError(t, err, said)
	rig.Kill(upgraded...)

	old.Start()
	for began := time.Now(); time.Since(began) < 12*time.Second; time.Sleep(100 * time.Millisecond) { // 0.3 gave in after 10 s
		require.NotEqual(t, http.StatusOK, old.Get(withdrawnPlaylist).Status)
	}
	require.Equal(t, http.StatusServiceUnavailable, old.Get(withdrawnPlaylist).Status)
}
