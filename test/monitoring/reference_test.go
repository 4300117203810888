//go:build linux

package monitoring

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/test/docs/generated"
	"github.com/wick-cluster/wick/test/rig"
)

func TestTheReferenceOfMetricsIsCurrent(t *testing.T) {
	c := rig.Up(t, rig.Options{})
	parser := expfmt.NewTextParser(model.LegacyValidation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(c.Nodes[0].Get("/metrics").Body))
	require.NoError(t, err)

	var table strings.Builder
	table.WriteString("\n| metric | type | meaning |\n|---|---|---|\n")
	for _, name := range slices.Sorted(maps.Keys(families)) {
		if !strings.HasPrefix(name, "wick_") {
			continue
		}
		family := families[name]
		var labels []string
		for _, label := range family.GetMetric()[0].GetLabel() {
			labels = append(labels, label.GetName())
		}
		if len(labels) > 0 {
			name += "{" + strings.Join(labels, ",") + "}"
		}
		fmt.Fprintf(&table, "| `%s` | %s | %s |\n", name, strings.ToLower(family.GetType().String()), family.GetHelp())
	}
	generated.Check(t, "../../docs/reference/metrics.md", "./test/monitoring", table.String())
}
