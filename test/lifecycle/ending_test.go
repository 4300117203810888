//go:build linux

package lifecycle

import (
	"context"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/test/rig"
)

func TestEncryptedURLsEndBehindACutOnceUnprotectHasReturned(t *testing.T) {
	if rig.Simulates(t, TestEncryptedURLsEndBehindACutOnceUnprotectHasReturned) {
		return
	}
	c := rig.Up(t, rig.Options{Catalog: "id,duration\nfilm,8\n"})
	c.Unbundle(nil)
	c.Wick("catalog", "protect", "film", "--key", strings.Repeat("a", 32)+":"+strings.Repeat("b", 32))
	leader, _ := c.Coordinator()
	n := c.Except(leader)[0]
	folder := regexp.MustCompile(`/([^/]+~cbcs-\w+)/(viewer/)?360p/`).FindSubmatch(n.Get("/titles/film/master.m3u8").Body)
	require.NotNil(t, folder)
	playlist := "/titles/" + string(folder[1]) + "/360p/index.m3u8"
	require.Equal(t, http.StatusOK, n.Get(playlist).Status)

	c.CutOff(n)
	require.NoError(t, leader.API.Unprotect(t.Context(), []string{"film"}))
	n.Get(playlist).Refused(t)
}

func TestAForcedRemovalRotatesTheKeysOnceThoughItsCallerHangsUp(t *testing.T) {
	if rig.Simulates(t, TestAForcedRemovalRotatesTheKeysOnceThoughItsCallerHangsUp) {
		return
	}
	c := rig.Up(t, rig.Options{Nodes: 5})
	leader, _ := c.Coordinator()
	dead, drained := c.Except(leader)[0], c.Except(leader)[1]
	keys := func() []api.Key {
		listed, err := leader.API.Keys(t.Context(), false)
		require.NoError(t, err)
		return listed.Keys
	}
	before := keys()
	wick(t, "remove", drained.ID, "--server", leader.URL, "--token", c.Token)
	require.Equal(t, before, keys())

	dead.Kill()
	rig.Await(t, "the node is seen to be down", func() bool { return leader.Status().NodesUp == 3 })
	c.SetLinks(c.Nodes, c.Nodes, rig.Link{Delay: 5 * time.Millisecond}) // so that each step takes time
	for patience := time.Millisecond; leader.Status().Nodes == 4; patience += 5 * time.Millisecond {
		ctx, hangUp := context.WithTimeout(t.Context(), patience)
		require.Error(t, leader.API.RemoveNode(ctx, dead.ID, true))
		hangUp()
		time.Sleep(time.Second)
	}
	after := keys()
	require.Len(t, after, 2)
	require.Equal(t, before[0].ID, after[1].ID)
	require.WithinDuration(t, time.Now().Add(api.DefaultKeyGrace), after[1].Retires, time.Minute)

	wick(t, "remove", "--force", dead.ID, "--server", leader.URL, "--token", c.Token)
	require.Equal(t, after, keys())

	for range 2 { // the first removal of this one rotated nothing
		wick(t, "remove", "--force", drained.ID, "--server", leader.URL, "--token", c.Token)
		require.Len(t, keys(), 3)
	}
}
