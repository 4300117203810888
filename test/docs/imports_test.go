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

const module = "github.com/wick-cluster/wick/"

// pure lists the packages of rules, which the simulation runs without sockets or processes.
var pure = []string{
	"internal/dispatch/admission", "internal/dispatch/audience", "internal/dispatch/fading", "internal/dispatch/gate", "internal/dispatch/inbox",
	"internal/dispatch/prewarm", "internal/dispatch/queue", "internal/dispatch/wire", "internal/ledger", "internal/catalog", "internal/serve/hls",
}

// outside lists all that the packages under measure may know of wick.
var outside = []string{"internal/media", "internal/operate/api", "internal/sleep", "internal/tcp"}

// folderRows gives each folder's row in the architecture page's table, counting from 1 at the top.
func folderRows(t *testing.T) map[string]int {
	page, err := fs.ReadFile(repository, "docs/design/architecture.md")
	require.NoError(t, err)
	_, table, _ := strings.Cut(string(page), "## Folders")
	table, _, _ = strings.Cut(table, "\n## ")
	rows := map[string]int{}
	for row, cell := range regexp.MustCompile("(?m)^\\| `[^|]+").FindAllString(table, -1) {
		for name := range strings.SplitSeq(cell, ",") {
			rows[strings.Trim(name, "|` ")] = row + 1
		}
	}
	return rows
}

// folderOf is the name under which the table lists a file or a package.
func folderOf(name string) string {
	folder, _, _ := strings.Cut(strings.TrimPrefix(name, "internal/"), "/")
	return folder
}

func TestImportsPointDown(t *testing.T) {
	rows := folderRows(t)
	for file, imports := range matches(t, ".go", `(?m)^(?:import |\t)(?:\w+ )?"([^" ]+)"$`) {
		own := folderOf(file)
		if strings.HasSuffix(file, "_test.go") || own == "test" || own == "bench" {
			continue
		}
		assert.NotZero(t, rows[own], "the table lacks the folder of %s", file)
		for _, imported := range imports {
			name, ours := strings.CutPrefix(imported, module)
			switch folder := folderOf(name); {
			case !ours:
				banned := slices.Contains(pure, path.Dir(file)) && slices.Contains([]string{"net", "net/http", "os/exec"}, imported)
				assert.False(t, banned, "%s imports %s", file, imported)
			case folder == "measure":
				assert.Contains(t, []string{"cli", "estimate", "measure"}, own, "%s imports the viewers' %s", file, name)
			case own == "measure":
				assert.Contains(t, outside, name, "%s sees the cluster from inside", file)
			default:
				assert.GreaterOrEqual(t, rows[folder], rows[own], "%s imports %s", file, name)
			}
		}
	}
}

// A worker has no ledger, so nothing that it runs may import one, however indirectly.
func TestAWorkerImportsNoLedger(t *testing.T) {
	imports := map[string][]string{}
	for file, names := range matches(t, ".go", `(?m)^(?:import |\t)(?:\w+ )?"`+module+`([^" ]+)"$`) {
		if !strings.HasSuffix(file, "_test.go") {
			imports[path.Dir(file)] = append(imports[path.Dir(file)], names...)
		}
	}
	reached := []string{"internal/node/work"}
	for i := 0; i < len(reached); i++ {
		for _, imported := range imports[reached[i]] {
			assert.NotEqual(t, "ledger", folderOf(imported), "%s imports %s", reached[i], imported)
			assert.NotEqual(t, "internal/cluster/raft", imported, "%s imports it", reached[i])
			if !slices.Contains(reached, imported) {
				reached = append(reached, imported)
			}
		}
	}
	assert.Subset(t, reached, []string{"internal/dispatch/gate", "internal/source"})
}
