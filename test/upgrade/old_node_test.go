//go:build linux

package upgrade

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/ledger/readlease"
	"github.com/wick-cluster/wick/test/rig"
)

func TestANodeThatIsNotUpgradedYetServesNothingThatWasTakenDown(t *testing.T) {
	rig.Parallel(t)
	const playlist = "/titles/t00001/360p/index.m3u8"
	c := rig.Up(t, rig.Options{Binary: rig.Release(t, member.Previous)})
	upgraded, old := c.Nodes[:2], c.Nodes[2]
	c.Restart(func() {
		for _, n := range upgraded {
			n.Argv[0] = rig.Binary(t)
		}
	})
	old.Kill()
	c.Coordinator(upgraded...)
	said, err := today(t, upgraded[0], "catalog", "withdraw", "t00001")
	require.Error(t, err, said)
	require.Contains(t, said, old.ID, "the answer names the node that lacks it")
	rig.Kill(upgraded...)

	old.Start()
	for began := time.Now(); time.Since(began) < 12*time.Second; time.Sleep(100 * time.Millisecond) { // 0.3 gave in after 10 s
		require.NotEqual(t, http.StatusOK, old.Get(playlist).Status)
	}
	require.Equal(t, http.StatusServiceUnavailable, old.Get(playlist).Status)
}

func TestANodeOfTheLastReleaseThatIsCutOffStopsServing(t *testing.T) {
	rig.Parallel(t)
	const playlist = "/titles/t00001/360p/index.m3u8"
	c := rig.Up(t, rig.Options{Binary: rig.Release(t, member.Previous)})
	old := c.Nodes[2]
	require.Equal(t, http.StatusOK, old.Get(playlist).Status)
	rig.Kill(c.Nodes[:2]...) // which it can't tell from a cut, behind which they withdraw the title
	time.Sleep(readlease.DefaultLength + time.Second)
	status := old.Get(playlist).Status
	known.Bug(t, "Should not be: 200", func(t require.TestingT) { require.NotEqual(t, http.StatusOK, status) })
}
