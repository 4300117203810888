package cli

import (
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func manual(t *testing.T, page string) string {
	text, err := os.ReadFile("../../docs/" + page)
	require.NoError(t, err)
	return string(text)
}

func defaultOf(t *testing.T, command, name string) string {
	cmd, _, err := rootCommand().Find(strings.Fields(command))
	require.NoError(t, err)
	flag := cmd.Flags().Lookup(name)
	require.NotNil(t, flag, "wick %s has no --%s", command, name)
	return flag.DefValue
}

func TestTablesOfFlagsGiveTheTrueDefaults(t *testing.T) {
	commands := map[string]string{"viewers/http.md": "up", "cluster/bench.md": "bench", "cluster/sizing.md": "estimate"}
	table := regexp.MustCompile(`(?m)^\| flag \| default \|.*\n.*\n((?:\|.*\n)+)`)
	flagAndDefault := regexp.MustCompile("^\\| `--([a-z-]+)` \\| ([^ |]+)")
	pages, err := filepath.Glob("../../docs/*/*.md")
	require.NoError(t, err)
	unseen := maps.Clone(commands)
	for _, path := range pages {
		page := strings.TrimPrefix(path, "../../docs/")
		for _, rows := range table.FindAllStringSubmatch(manual(t, page), -1) {
			require.Contains(t, commands, page, "say whose flags the page lists")
			delete(unseen, page)
			for row := range strings.Lines(rows[1]) {
				cells := flagAndDefault.FindStringSubmatch(row)
				require.NotNil(t, cells, "%s: %s", page, row)
				stated := strings.ReplaceAll(cells[2], ",", "")
				if length, err := time.ParseDuration(stated); err == nil && length > 0 {
					stated = length.String()
				}
				assert.Equal(t, defaultOf(t, commands[page], cells[1]), stated, "%s: --%s", page, cells[1])
			}
		}
	}
	assert.Empty(t, unseen)
}

func TestSentencesGiveTheTrueDefaultTimes(t *testing.T) {
	for _, c := range []struct{ page, sentence, command, flag string }{
		{"viewers/http.md", "`--ttl` \\((\\d+ .) by default", "sign", "ttl"},
		{"viewers/http.md", `older keys work for (\d+ .) more`, "keys rotate", "grace"},
		{"cluster/keys.md", `older admin tokens work for up to (\d+ .) more`, "token rotate", "grace"},
		{"cluster/keys.md", `both of the above with (\d+ .)`, "secret rotate", "grace"},
		{"cluster/storage.md", "`--repair-grace`, by default (\\d+ .)", "up", "repair-grace"},
	} {
		match := regexp.MustCompile(c.sentence).FindStringSubmatch(manual(t, c.page))
		require.NotNil(t, match, c)
		stated, err := time.ParseDuration(strings.ReplaceAll(match[1], " ", ""))
		require.NoError(t, err, c)
		assert.Equal(t, defaultOf(t, c.command, c.flag), stated.String(), c)
	}
	assert.Contains(t, manual(t, "cluster/storage.md"), "`--scrub-rate`, by default "+defaultOf(t, "up", "scrub-rate")+" MiB/s")
	assert.Contains(t, manual(t, "viewers/access-log.md"), "which is "+defaultOf(t, "up", "access-log")+" MiB by default")
}
