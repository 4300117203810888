// Package docs_test keeps the documentation's references true.
package docs_test

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var repository = os.DirFS("../..")

// matches gives, by file, the first group of each match of a pattern in the files with a suffix.
func matches(t *testing.T, suffix, pattern string) map[string][]string {
	found, expression := map[string][]string{}, regexp.MustCompile(pattern)
	require.NoError(t, fs.WalkDir(repository, ".", func(name string, entry fs.DirEntry, err error) error {
		foreign := name == "node_modules" || name == ".git" || name == "wick-data"
		if err == nil && entry.IsDir() && foreign {
			return fs.SkipDir
		}
		if err != nil || !strings.HasSuffix(name, suffix) {
			return err
		}
		text, err := fs.ReadFile(repository, name)
		for _, match := range expression.FindAllSubmatch(text, -1) {
			found[name] = append(found[name], string(match[1]))
		}
		return err
	}))
	require.NotEmpty(t, found)
	return found
}

func TestNamedTestsExist(t *testing.T) {
	declared := map[string]bool{}
	for _, names := range matches(t, "_test.go", `(?m)^func (Test\w+)`) {
		for _, name := range names {
			declared[name] = true
		}
	}
	for page, names := range matches(t, ".md", "`(Test[A-Z]\\w+)`") {
		for _, name := range names {
			// The journal tells of the past, and may name tests that are gone.
			assert.True(t, declared[name] || strings.HasPrefix(page, "journal/"), "%s names %s", page, name)
		}
	}
}

func TestLinksLeadSomewhere(t *testing.T) {
	for page, targets := range matches(t, ".md", `\]\(([^):#]+)[)#]`) {
		for _, target := range targets {
			_, err := fs.Stat(repository, path.Join(path.Dir(page), target))
			assert.NoError(t, err, "a link in %s", page)
		}
	}
}

// A release's archive has the manual and little else of the repository.
func TestTheManualLinksOnlyToWhatAReleaseHas(t *testing.T) {
	script, err := fs.ReadFile(repository, "deploy/release.sh")
	require.NoError(t, err)
	packed := strings.Fields(regexp.MustCompile(`git ls-files -z (LICENSE[^']*)`).FindStringSubmatch(string(script))[1])
	for page, targets := range matches(t, ".md", `\]\(([^):#]+)[)#]`) {
		for _, target := range targets {
			top, _, _ := strings.Cut(path.Join(path.Dir(page), target), "/")
			if isOfManual := strings.HasPrefix(page, "docs/") || !strings.Contains(page, "/"); isOfManual {
				assert.Contains(t, packed, top, "%s links to %s", page, target)
			}
		}
	}
}
