//go:build linux

package disks_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/test/rig"
)

func requireNoMajority(t *testing.T, err error) {
	t.Helper()
	var refusal *api.Error
	require.ErrorAs(t, err, &refusal)
	require.Equal(t, http.StatusConflict, refusal.Status, refusal.Message)
	require.Contains(t, refusal.Message, "no majority")
}

func TestNoNodeGoesThatAHungDiskMakesNeeded(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Nodes: 3})
	disks := c.MountDisks()
	coordinator, _ := c.Coordinator()
	hung, needed := c.Except(coordinator)[0], c.Except(coordinator)[1]
	disks[hung].Freeze()
	defer disks[hung].Thaw()

	_, err := needed.API.Restart(t.Context())
	requireNoMajority(t, err)
	require.Error(t, needed.API.Call(t.Context(), http.MethodDelete, "/api/v1/nodes/"+needed.ID, nil, nil))
	rig.Await(t, "the node that stays is ready", needed.Ready)
}

func TestASecondNodeOfThreeRestartsOnlyOnceTheFirstIsBack(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Nodes: 3})
	coordinator, _ := c.Coordinator()
	old, err := coordinator.API.Restart(t.Context())
	require.NoError(t, err)
	_, err = c.Except(coordinator)[0].API.Restart(t.Context())
	if err != nil {
		requireNoMajority(t, err)
		return
	}
	now, err := coordinator.API.Process(t.Context())
	require.NoError(t, err)
	require.True(t, now.Started.After(old.Started), "two nodes stop at once")
}

func TestARestartIsNotRefusedForANodeThatHasComeBack(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Nodes: 3})
	coordinator, _ := c.Coordinator()
	first, second := c.Except(coordinator)[0], c.Except(coordinator)[1]
	old, err := first.API.Restart(t.Context())
	require.NoError(t, err)
	_, err = second.API.Restart(t.Context())
	require.NoError(t, err)
	now, err := first.API.Process(t.Context())
	require.NoError(t, err)
	require.True(t, now.Started.After(old.Started), "two nodes stop at once")
}
