//go:build linux

// Package monitoring holds a node's metrics, the alert rules and their documentation against each other.
package monitoring

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/need"
	"github.com/wick-cluster/wick/test/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }

func read(t *testing.T, path string) string {
	text, err := os.ReadFile(filepath.Join(rig.Root(), path))
	require.NoError(t, err)
	return string(text)
}

func captures(pattern, text string) (found []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		found = append(found, match[1])
	}
	return found
}

func TestMetrics(t *testing.T) {
	promtool := need.Program(t, "promtool")
	c := rig.Up(t, rig.Options{})
	c.Save(6).ServedBy(c.Nodes...)
	rules, page := read(t, "deploy/alerts.yml"), read(t, "docs/reference/metrics.md")
	for _, n := range c.Nodes {
		metrics := string(n.Get("/metrics").Body)
		lint := rig.Command(promtool, "check", "metrics")
		lint.Stdin = strings.NewReader(metrics)
		out, err := lint.CombinedOutput()
		require.NoError(t, err, "%s", out)

		for _, name := range captures(`\b(wick_\w+)`, rules) {
			assert.Regexp(t, `(?m)^`+name+`[ {]`, metrics, "an alert needs it")
		}
		for _, reasons := range captures(`reason=~?"(.*?)"`, rules) {
			for reason := range strings.SplitSeq(reasons, "|") {
				assert.Contains(t, metrics, `wick_origin_refusals_total{reason="`+reason+`"}`)
			}
		}
		assert.Contains(t, metrics, `wick_origin_start_seconds_bucket{start="cold",le="3"}`)
		assert.Contains(t, metrics, `wick_origin_start_seconds_bucket{start="warm",le="1"}`)
		for _, name := range captures(`(?m)^# TYPE (wick_\w+)`, metrics) {
			assert.True(t, strings.Contains(page, "`"+name), "docs/reference/metrics.md lacks %s", name)
		}
	}
}

func TestAlerts(t *testing.T) {
	rig.Run(t, need.Program(t, "promtool"), "test", "rules", "alerts_test.yml")
	rules, cases, page := read(t, "deploy/alerts.yml"), read(t, "test/monitoring/alerts_test.yml"), read(t, "docs/cluster/monitoring.md")
	assert.Subset(t, captures(`promise: (P\d)`, rules), []string{"P1", "P2", "P3", "P4", "P5"})
	for _, alert := range captures(`alert: (\w+)`, rules) {
		assert.True(t, strings.Contains(cases, alert), "alerts_test.yml lacks %s", alert)
		assert.True(t, strings.Contains(page, alert), "docs/cluster/monitoring.md lacks %s", alert)
	}
}
