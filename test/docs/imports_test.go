package docs_test

import (
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const internal = "github.com/wick-cluster/wick/internal/"

// packageRows gives each package's row in the architecture page's table, counting from 1 at the top.
func packageRows(t *testing.T) map[string]int {
	page, err := fs.ReadFile(repository, "docs/architecture.md")
	require.NoError(t, err)
	_, table, _ := strings.Cut(string(page), "## Packages")
	rows := map[string]int{}
	for row, cell := range regexp.MustCompile("(?m)^\\| `[^|]+").FindAllString(table, -1) {
		for name := range strings.SplitSeq(cell, ",") {
			rows[strings.Trim(name, "|` ")] = row + 1
		}
	}
	return rows
}

// listedAs is the name under which the table lists a folder.
func listedAs(folder string) string {
	if rest, ok := strings.CutPrefix(folder, "internal/"); ok {
		folder, _, _ = strings.Cut(rest, "/")
	}
	return folder
}

func TestImportsPointDown(t *testing.T) {
	rows := packageRows(t)
	for file, imports := range matches(t, ".go", `(?m)^(?:import |\t)(?:\w+ )?"([^" ]+)"$`) {
		if strings.HasSuffix(file, "_test.go") || strings.HasPrefix(file, "test/") {
			continue
		}
		own := rows[listedAs(path.Dir(file))]
		assert.NotZero(t, own, "the table lacks the package of %s", file)
		for _, imported := range imports {
			name, ours := strings.CutPrefix(imported, internal)
			switch row := rows[listedAs("internal/"+name)]; {
			case ours:
				assert.GreaterOrEqual(t, row, own, "%s imports %s", file, name)
				assert.False(t, row == rows["bench"] && own < row && own != rows["cmd/wick"], "%s imports the viewers' %s", file, name)
			case own == rows["queue"]:
				assert.False(t, slices.Contains([]string{"net", "net/http", "os/exec"}, imported), "%s imports %s", file, imported)
			}
		}
	}
}
