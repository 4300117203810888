//go:build linux

package manual

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/test/rig"
)

// example is one command of a console block, with the output that the page shows for it.
type example struct {
	heading string
	command string
	shown   []string
}

func readPage(t *testing.T, name string) string {
	text, err := os.ReadFile(filepath.Join(rig.Root(), "docs", name))
	require.NoError(t, err)
	return string(text)
}

// examples lists the commands of a page's console blocks. A command starts with "$ ",
// and goes on in the next line if it ends in a backslash or a pipe.
func examples(page string) []example {
	var found []example
	var heading string
	var inBlock, continued bool
	for line := range strings.SplitSeq(page, "\n") {
		switch {
		case strings.HasPrefix(line, "```"):
			inBlock = line == "```console"
		case !inBlock:
			if strings.HasPrefix(line, "#") {
				heading = strings.TrimLeft(line, "# ")
			}
		case continued:
			found[len(found)-1].command += "\n" + line
			continued = continues(line)
		case strings.HasPrefix(line, "$ "):
			found = append(found, example{heading: heading, command: line[2:]})
			continued = continues(line)
		default:
			last := &found[len(found)-1]
			last.shown = append(last.shown, line)
		}
	}
	return found
}

func continues(line string) bool {
	return strings.HasSuffix(line, `\`) || strings.HasSuffix(line, "|")
}

// showsFailure reports whether the page shows the command ending in one of wick's errors.
func (e example) showsFailure() bool {
	return strings.Contains("\n"+strings.Join(e.shown, "\n"), "\nwick: ")
}

// script gives the first "sh" block after a heading. Such blocks show no output.
func script(t *testing.T, page, heading string) string {
	block := regexp.MustCompile("(?s)# " + regexp.QuoteMeta(heading) + "\n.*?```sh\n(.*?)```")
	match := block.FindStringSubmatch(readPage(t, page))
	require.NotNil(t, match, "%s has no script under %q", page, heading)
	return match[1]
}
