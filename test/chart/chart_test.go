// Package chart_test has the quick checks of the Helm chart. test/install runs it against a real API server.
package chart_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/need"
)

const everything = "found=true,workers.enabled=true,workers.autoscaling.prometheusURL=http://prometheus:9090," +
	"ingress.host=media.example.com,ingress.className=nginx,ingress.tlsSecret=tls,podMonitor.enabled=true," +
	"envFromSecrets={bucket},image.pullSecrets={registry},members.storage.class=fast,members.zoneKey=topology.kubernetes.io/zone," +
	"volumes[0].name=films,volumeMounts[0].name=films,env.WICK_PUBLIC=true"

func helm(t *testing.T, args ...string) (string, error) {
	args = append(args, "../../deploy/chart", "--set=image.repository=registry.example.com/wick")
	out, err := exec.Command(need.Program(t, "helm"), args...).CombinedOutput()
	return string(out), err
}

func render(t *testing.T, flags ...string) string {
	out, err := helm(t, append([]string{"template", "wick", "--namespace=video"}, flags...)...)
	require.NoError(t, err, out)
	return out
}

func TestTheChart(t *testing.T) {
	t.Run("passes lint", func(t *testing.T) {
		out, err := helm(t, "lint", "--strict", "--set="+everything)
		require.NoError(t, err, out)
	})
	t.Run("founds only at an install that asks for it", func(t *testing.T) {
		assert.Contains(t, render(t, "--set=found=true"), "kind: Job")
		assert.NotContains(t, render(t, "--set=found=true", "--is-upgrade"), "kind: Job")
		assert.NotContains(t, render(t), "kind: Job")
	})
	t.Run("gives a member only its own key", func(t *testing.T) {
		mounts := regexp.MustCompile(`name: cluster-files,?\s+mountPath:.*\n.*`).FindAllString(render(t), -1)
		require.Len(t, mounts, 1)
		assert.Contains(t, mounts[0], "subPathExpr: wick.$(POD_NAME).wick-members.cluster")
	})
	t.Run("spreads members over zones if asked", func(t *testing.T) {
		zoned := render(t, "--set=members.zoneKey=zone", "--kube-version=1.31.0")
		assert.Regexp(t, `topologySpreadConstraints:\s+- topologyKey: "zone"\s+maxSkew: 1`, zoned)
		assert.Contains(t, zoned, "trafficDistribution: PreferClose")
		assert.NotContains(t, render(t, "--set=members.zoneKey=zone", "--kube-version=1.30.0"), "trafficDistribution")
		assert.NotRegexp(t, "topologySpreadConstraints|trafficDistribution", render(t, "--kube-version=1.31.0"))
	})
	t.Run("refuses wrong values", func(t *testing.T) {
		for _, value := range []string{"member.replicas=5", "members.replicas=2", "workers.resources.requests.cpu=500m", "found=yes"} {
			out, err := helm(t, "template", "wick", "--set="+value)
			require.Error(t, err, value)
			assert.Contains(t, out, "schema", value)
		}
	})
	t.Run("scales workers by the slots that its own members lack", testScaling)
}

// scalingTest is for promtool. Members have 12 slots, and demand peaks in the second minute.
const scalingTest = `
tests:
  - interval: 1m
    input_series:
      - {series: 'wick_slots_wanted{namespace="video",pod="wick-0"}', values: 5 60 5x20}
      - {series: 'wick_slots_wanted{namespace="video",pod="wick-1"}', values: 5 60 5x20}
      - {series: 'wick_slots_wanted{namespace="video",pod="wick-other-0"}', values: 900x22}
      - {series: 'wick_cluster_slots{namespace="video",pod="wick-0"}', values: 12 12 60x20}
      - {series: 'wick_cluster_worker_slots{namespace="video",pod="wick-0"}', values: 0 0 48x20}
    promql_expr_test:
      - {expr: %[1]q, eval_time: 0m, exp_samples: [{value: 0}]}
      - {expr: %[1]q, eval_time: 1m, exp_samples: [{value: 48}]}
      - {expr: %[1]q, eval_time: 9m, exp_samples: [{value: 48}]}
      - {expr: %[1]q, eval_time: 15m, exp_samples: [{value: 0}]}
`

func testScaling(t *testing.T) {
	scaled := render(t, "--set="+everything, "--show-only=templates/autoscaling.yaml")
	assert.Contains(t, scaled, `threshold: "16"`)
	query := regexp.MustCompile(`query: >-([^#]+)`).FindStringSubmatch(scaled)
	require.NotNil(t, query, scaled)
	path := filepath.Join(t.TempDir(), "test.yaml")
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, scalingTest, query[1]), 0o600))
	out, err := exec.Command(need.Program(t, "promtool"), "test", "rules", path).CombinedOutput()
	require.NoError(t, err, "%s", out)
}
