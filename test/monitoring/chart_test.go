//go:build linux

package monitoring_test

import (
	"net/http"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/test/rig"
)

// A Service sends nothing to a pod that fails its readiness probe, even if all do.
func TestTheChartsServiceKeepsANodeThatStillServesWithoutAMajority(t *testing.T) {
	if rig.Simulates(t, TestTheChartsServiceKeepsANodeThatStillServesWithoutAMajority) {
		return
	}
	rig.Parallel(t)
	templates, err := os.ReadFile("../../deploy/chart/templates/_helpers.tpl")
	require.NoError(t, err)
	probe := regexp.MustCompile(`readinessProbe:\s+httpGet: \{path: "([^"]+)",`).FindSubmatch(templates)
	require.NotNil(t, probe)

	c := rig.Up(t, rig.Options{})
	saved := c.Save(1)
	survivor := c.Nodes[0].Holders(saved.Keys()[0])[0]
	rig.Kill(c.Except(survivor)...)
	rig.Await(t, "the survivor misses the majority", survivor.Unready)
	saved.ServedBy(survivor)
	status := func() int { return survivor.Get(string(probe[1])).Status }
	require.Equal(t, http.StatusOK, status())
	time.Sleep(20 * time.Second)
	require.Equal(t, http.StatusOK, status())
	saved.ServedBy(survivor)

	time.Sleep(10 * time.Second)
	require.Equal(t, http.StatusServiceUnavailable, status(), "its read lease has run out")
	rig.Kill(survivor)
	survivor.Start()
	rig.Await(t, "it listens", func() bool { return survivor.Get("/livez").Status == http.StatusOK })
	time.Sleep(5 * time.Second)
	require.Equal(t, http.StatusServiceUnavailable, status(), "a rolling update must wait for a member that has not caught up")
}
