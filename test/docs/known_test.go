package docs_test

import (
	"io/fs"
	"maps"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTheKnownIssuesNameTheTestsOfOpenBugs(t *testing.T) {
	page, err := fs.ReadFile(repository, "docs/known-issues.md")
	require.NoError(t, err)
	namesExactlyTheCallers(t, string(page), "Bug", "Excess")
}

func TestTheAssumptionsNameTheTestsOfStatedLimits(t *testing.T) {
	page, err := fs.ReadFile(repository, "docs/design/guarantees.md")
	require.NoError(t, err)
	_, section, found := strings.Cut(string(page), "\n## What wick assumes\n")
	require.True(t, found)
	section, _, _ = strings.Cut(section, "\n## ")
	namesExactlyTheCallers(t, section, "Limit")
}

// namesExactlyTheCallers requires that a text names each test that calls one of package known's functions, and no other.
func namesExactlyTheCallers(t *testing.T, text string, functions ...string) {
	listed := map[string]bool{}
	for _, match := range regexp.MustCompile("`(Test\\w+)`").FindAllStringSubmatch(text, -1) {
		listed[match[1]] = true
	}
	call := regexp.MustCompile(`known\.(` + strings.Join(functions, "|") + `)\(`)
	missing := maps.Clone(listed)
	for file, tests := range matches(t, "_test.go", `(?ms)^func (Test\w+\([^\n]*\{$.*?^\})`) {
		for _, test := range tests {
			name, body, _ := strings.Cut(test, "(")
			assert.Equal(t, call.MatchString(body), listed[name], "%s in %s must be named if it calls known.%s, and only then", name, file, functions)
			delete(missing, name)
		}
	}
	assert.Empty(t, missing, "these tests are named, and don't exist")
}
