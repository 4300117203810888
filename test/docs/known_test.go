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
	page, err := fs.ReadFile(repository, "README.md")
	require.NoError(t, err)
	listed := map[string]bool{}
	for _, match := range regexp.MustCompile("`(Test\\w+)`").FindAllStringSubmatch(string(page), -1) {
		listed[match[1]] = true
	}
	missing := maps.Clone(listed)
	for file, tests := range matches(t, "_test.go", `(?ms)^func (Test\w+\([^\n]*\{$.*?^\})`) {
		for _, test := range tests {
			name, body, _ := strings.Cut(test, "(")
			open := strings.Contains(body, "known."+"Bug(") || strings.Contains(body, "known."+"Excess(")
			assert.Equal(t, open, listed[name], "%s in %s: a test of an open bug, and no other, is a known issue's", name, file)
			delete(missing, name)
		}
	}
	assert.Empty(t, missing, "the known issues name tests that don't exist")
}
