//go:build linux

package manual

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// varying matches what differs from one run to the next.
var varying = regexp.MustCompile(strings.Join([]string{
	`whsec_\S+`,
	`-by[0-9a-f]{16}`,            // the token that signed a URL
	`\.[0-9a-f]{8}\.\d+\.[\w-]+`, // a URL's key, expiry and signature
	`\.[A-Z2-7]{26}`,             // a token
	`~[a-z2-7]{16}`,              // a track's hash
	`\b[0-9a-f]{8}[0-9a-f-]*\b`,  // a key's id
	`sheet-[0-9a-f]+`,
	`(retires |"expires":")[\dTZ:-]+`,
	`[\d.]+ [kMG]B`,
	`\bn\d(, n\d)*`, // nodes
}, "|"))

// progress matches lines that a command may or may not have time to print.
var progress = regexp.MustCompile(`^\d+ of \d+ sources probed|^Deleting \d+ revision`)

// firstMissing gives the first line that a page shows and the output lacks, or "" if there is none.
// The lines must come in the page's order. The page may leave lines out, and "..." stands for any text.
func firstMissing(shown []string, output string) string {
	rest := strings.Split(output, "\n")
	for _, line := range shown {
		if line == "" || line == "..." || progress.MatchString(line) {
			continue
		}
		pattern := strings.ReplaceAll(regexp.QuoteMeta(normalize(line)), `\.\.\.`, ".*")
		wanted := regexp.MustCompile("^" + pattern + "$")
		at := slices.IndexFunc(rest, func(got string) bool { return wanted.MatchString(normalize(got)) })
		if at < 0 {
			return line
		}
		rest = rest[at+1:]
	}
	return ""
}

// normalize masks a line's varying parts, and the widths of its columns.
func normalize(line string) string {
	return varying.ReplaceAllString(strings.Join(strings.Fields(line), " "), "*")
}

func TestOutputMayDifferOnlyWhereItVaries(t *testing.T) {
	shown := []string{"Room   44.9 GB for new copies", "...", "Withdrew 1 title."}
	assert.Empty(t, firstMissing(shown, "Room 7 MB for new copies\nStill waiting.\nWithdrew 1 title.\n"))
	assert.Equal(t, shown[2], firstMissing(shown, "Room 7 MB for new copies\nWithdrew 2 title.\n"))
	assert.Equal(t, shown[2], firstMissing(shown, "Withdrew 1 title.\nRoom 7 MB for new copies\n"))
	assert.Equal(t, shown[0], firstMissing(shown, ""))
}
