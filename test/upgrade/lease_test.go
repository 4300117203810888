//go:build linux

package upgrade

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/test/rig"
)

// The withdrawal lasts as long as a lease, so the other upgraded node must renew its own under the old coordinator.
func TestReadLeasesWorkUnderACoordinatorOfTheLastRelease(t *testing.T) {
	rig.Parallel(t)
	const withdrawn, kept = "/titles/t00001/360p/index.m3u8", "/titles/t00002/360p/index.m3u8"
	c := rig.Up(t, rig.Options{Binary: rig.Release(t, member.Previous)})
	old, _ := c.Coordinator()
	upgraded, paused := c.Except(old)[0], c.Except(old)[1]
	for _, n := range c.Except(old) {
		n.Kill()
		n.Argv[0] = rig.Binary(t)
		n.Start()
		c.Coordinator()
	}
	for leader, _ := c.Coordinator(); leader != old; leader, _ = c.Coordinator() {
		leader.Kill()
		c.Coordinator(c.Except(leader)...)
		leader.Start()
	}
	require.Equal(t, http.StatusOK, paused.Get(withdrawn).Status)

	paused.Pause()
	said, err := today(t, upgraded, "catalog", "withdraw", "t00001")
	require.NoError(t, err, said)
	require.Equal(t, http.StatusOK, upgraded.Get(kept).Status)

	rig.Kill(old, upgraded)
	paused.Resume()
	paused.Get(withdrawn).Refused(t)
}
