//go:build linux

// Package page tests the operator's page in headless Chromium.
package page

import (
	"testing"

	"github.com/wick-cluster/wick/test/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }

// marked has a name that would run a script if the page took it for markup.
const marked = "id,name,duration\nmarked,<img src=x onerror=alert(1)> Ölüdeniz,600\n"

func TestOperator(t *testing.T) {
	for _, player := range []string{"native", "hls.js"} {
		t.Run(player, func(t *testing.T) {
			c := rig.Up(t, rig.Options{Catalog: rig.Titles(40_000, 600), Flags: []string{"--signed"}})
			c.Wick("catalog", "import", c.WriteFile("marked.csv", marked))
			coordinator, _ := c.Coordinator()
			others := c.Except(coordinator)
			others[1].Kill()
			rig.Browser(t, "operator.js", player, others[0].URL, c.Token, coordinator.ID)
		})
	}
}

func TestViewerNeedsNoToken(t *testing.T) {
	c := rig.Up(t, rig.Options{})
	rig.Browser(t, "viewer.js", c.Nodes[0].URL)
}
