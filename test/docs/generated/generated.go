// Package generated keeps the generated part of a page of the manual current.
package generated

import (
	"flag"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var update = flag.Bool("update", false, "rewrite the generated parts of the manual")

// Check requires that a page has the given text below its marker. With -update, it writes that text there.
// The marker names the command that does so, which is for the tests of the package pkg.
func Check(t *testing.T, path, pkg, text string) {
	t.Helper()
	command := "go test " + pkg + " -run " + t.Name() + " -update"
	marker := "<!-- The rest is generated from the code, by: " + command + " -->\n"
	page, err := os.ReadFile(path)
	require.NoError(t, err)
	head, rest, found := strings.Cut(string(page), marker)
	require.True(t, found, "%s lacks the line %s", path, marker)
	if *update {
		require.NoError(t, os.WriteFile(path, []byte(head+marker+text), 0o644))
		return
	}
	require.Equal(t, text, rest, "%s is out of date: run %s", path, command)
}
