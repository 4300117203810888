package docs_test

import (
	"io/fs"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	codeBlock   = regexp.MustCompile("(?ms)^```.*?^```")
	heading     = regexp.MustCompile(`(?m)^#+ (.*)`)
	punctuation = regexp.MustCompile(`[^\pL\pN_ -]`)
)

// anchors gives the anchors that GitHub makes of a page's headings.
func anchors(t *testing.T, page string) []string {
	text, err := fs.ReadFile(repository, page)
	require.NoError(t, err)
	prose := codeBlock.ReplaceAllString(string(text), "")
	var found []string
	for _, match := range heading.FindAllStringSubmatch(prose, -1) {
		words := punctuation.ReplaceAllString(strings.ToLower(match[1]), "")
		found = append(found, strings.ReplaceAll(words, " ", "-"))
	}
	return found
}

func TestLinksLeadToHeadings(t *testing.T) {
	for page, links := range matches(t, ".md", `\]\(((?:[^):#]+\.md)?#[^)]+)\)`) {
		for _, link := range links {
			file, anchor, _ := strings.Cut(link, "#")
			target := page
			if file != "" {
				target = path.Join(path.Dir(page), file)
			}
			assert.Contains(t, anchors(t, target), anchor, "%s links to %s", page, link)
		}
	}
}
