package docs_test

import (
	"io/fs"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTheKnownIssuesNameTheTestsOfOpenBugs(t *testing.T) {
	readme, err := fs.ReadFile(repository, "README.md")
	require.NoError(t, err)
	_, section, found := strings.Cut(string(readme), "## Known issues")
	require.True(t, found)
	section, _, _ = strings.Cut(section, "\n## ")
	listed := map[string]bool{}
	for _, match := range regexp.MustCompile("`(Test\\w+)`").FindAllStringSubmatch(section, -1) {
		listed[match[1]] = true
	}
	for file, tests := range matches(t, "_test.go", `(?ms)^func (Test\w+\([^\n]*\{$.*?^\})`) {
		for _, test := range tests {
			name, body, _ := strings.Cut(test, "(")
			open := strings.Contains(body, "known."+"Bug(")
			assert.Equal(t, open, listed[name], "%s in %s: a test of an open bug, and no other, is a known issue's", name, file)
		}
	}
}
