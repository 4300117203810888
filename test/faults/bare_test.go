//go:build linux

package faults_test

import (
	"net/http"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/wick-cluster/wick/test/rig"
)

// Every node turns unready while the needed one is paused, so the front has to fail open too.
func TestAViewerPlaysOnWhileABareMajorityStalls(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Nodes: 5, Flags: []string{"--public"}})
	front := c.Front(c.Nodes...)
	coordinator, _ := c.Coordinator()
	followers := c.Except(coordinator)
	keys := c.NewTitles(3)
	rig.Kill(followers[:2]...)
	for _, n := range c.Except(followers[:2]...) {
		rig.Await(t, "the majority is bare", func() bool { return n.Status().NodesUp == 3 })
	}

	followers[2].Pause()
	defer followers[2].Resume()
	var viewers sync.WaitGroup
	for i, get := range []func(string) rig.Reply{front.Get, coordinator.Get, followers[3].Get} {
		viewers.Go(func() {
			reply := get(rig.Path(keys[i].At(9)) + "?CMCD=bl%3D8000")
			assert.Equal(t, http.StatusOK, reply.Status, "%s: %s", reply.URL, reply.Body[:min(len(reply.Body), 80)])
			assert.Equal(t, "no", reply.Header.Get("X-Wick-Saved"), reply.URL)
			assert.Less(t, reply.Took, rig.ColdLimit, reply.URL)
			t.Logf("%s took %v: %s", reply.URL, reply.Took, reply.Header.Get("Server-Timing"))
		})
	}
	viewers.Wait()
}
