//go:build linux

package catalog_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/test/rig"
)

func TestProtectedAndStagedTitlesPassTheCheck(t *testing.T) {
	if rig.Simulates(t, TestProtectedAndStagedTitlesPassTheCheck) {
		return
	}
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Catalog: "id,duration\nlocked,600\nrecut,600\n"})
	c.Wick("catalog", "protect", "locked", "--key", strings.Repeat("1", 32)+":"+strings.Repeat("2", 32))
	c.Wick("catalog", "import", "--stage", c.WriteFile("staged.csv", "id,duration\nrecut,900\nunaired,600\n"))

	rec := c.Watch().Judge()
	played := map[media.TitleID]bool{}
	for _, s := range rec.Segments {
		played[s.Key.Title] = true
	}
	assert.Equal(t, map[media.TitleID]bool{"locked": true, "recut": true}, played)
	assert.Equal(t, map[media.TitleID]bool{"locked": true}, rec.Encrypted)
}
