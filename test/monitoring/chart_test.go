//go:build linux

package monitoring_test

import (
	"net/http"
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/test/rig"
)

// A Service sends nothing to a pod that fails its readiness probe, even if all do.
func TestTheChartsServiceKeepsANodeThatStillServesWithoutAMajority(t *testing.T) {
	rig.Parallel(t)
	templates, err := os.ReadFile("../../deploy/chart/templates/_helpers.tpl")
	require.NoError(t, err)
	probe := regexp.MustCompile(`readinessProbe:\s+httpGet: \{path: ([^,]+),`).FindSubmatch(templates)
	require.NotNil(t, probe)

	c := rig.Up(t, rig.Options{})
	saved := c.Save(1)
	survivor := c.Nodes[0].Holders(saved.Keys()[0])[0]
	rig.Kill(c.Except(survivor)...)
	rig.Await(t, "the survivor misses the majority", func() bool { return !survivor.Ready() })
	saved.ServedBy(survivor)
	known.Bug(t, "actual *: 503", func(t require.TestingT) {
		require.Equal(t, http.StatusOK, survivor.Get(string(probe[1])).Status)
	})
}
