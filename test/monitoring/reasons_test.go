//go:build linux

package monitoring

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/need"
	"github.com/wick-cluster/wick/internal/serve/origin"
	"github.com/wick-cluster/wick/test/docs/generated"
	"github.com/wick-cluster/wick/test/rig"
)

func TestTheManualListsEveryReason(t *testing.T) {
	var table strings.Builder
	table.WriteString("\n| status | `reason` | cause |\n|---|---|---|\n")
	for _, r := range origin.Reasons {
		fmt.Fprintf(&table, "| %d | `%s` | %s |\n", r.Status, r.Name, r.Cause)
	}
	generated.Check(t, "../../docs/reference/errors.md", "./test/monitoring", table.String())
}

func TestEachReasonFiresItsAlertAndNoOther(t *testing.T) {
	promtool := need.Program(t, "promtool")
	var cases strings.Builder
	fmt.Fprintf(&cases, "rule_files: [%q]\ntests:\n", filepath.Join(rig.Root(), "deploy/alerts.yml"))
	for _, r := range origin.Reasons {
		firing := ""
		if r.Alert != "" {
			firing = fmt.Sprintf(`{labels: '{alertname=%q}', value: 1}`, r.Alert)
		}
		fmt.Fprintf(&cases, `
- name: %[1]s
  interval: 1m
  input_series: [{series: 'wick_origin_refusals_total{job="wick", reason=%[1]q}', values: 0x5 1x5}]
  promql_expr_test: [{expr: 'count by (alertname) (ALERTS{alertstate="firing"})', eval_time: 8m, exp_samples: [%s]}]
`, r.Name, firing)
	}
	path := filepath.Join(t.TempDir(), "reasons.yml")
	require.NoError(t, os.WriteFile(path, []byte(cases.String()), 0o600))
	rig.Run(t, promtool, "test", "rules", path)
}
