package main

import (
	"os"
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

func TestTheTableOfLimitsGivesTheTrueDefaults(t *testing.T) {
	flagAndDefault := regexp.MustCompile("(?m)^\\| `--([a-z-]+)` \\| ([\\d,]+)")
	rows := flagAndDefault.FindAllStringSubmatch(manual(t, "http.md"), -1)
	assert.GreaterOrEqual(t, len(rows), 5)
	for _, row := range rows {
		assert.Equal(t, defaultOf(t, "up", row[1]), strings.ReplaceAll(row[2], ",", ""), row[1])
	}
}

func TestSentencesGiveTheTrueDefaultTimes(t *testing.T) {
	for _, c := range []struct{ page, sentence, command, flag string }{
		{"http.md", "`--ttl` \\((\\d+ .) by default", "sign", "ttl"},
		{"http.md", `older keys work for (\d+ .) more`, "keys rotate", "grace"},
		{"keys.md", `older admin tokens work for up to (\d+ .) more`, "token rotate", "grace"},
		{"keys.md", `both of the above with (\d+ .)`, "secret rotate", "grace"},
		{"storage.md", "`--repair-grace`, by default (\\d+ .)", "up", "repair-grace"},
	} {
		match := regexp.MustCompile(c.sentence).FindStringSubmatch(manual(t, c.page))
		require.NotNil(t, match, c)
		stated, err := time.ParseDuration(strings.ReplaceAll(match[1], " ", ""))
		require.NoError(t, err, c)
		assert.Equal(t, defaultOf(t, c.command, c.flag), stated.String(), c)
	}
	assert.Contains(t, manual(t, "storage.md"), "`--scrub-rate`, by default "+defaultOf(t, "up", "scrub-rate")+" MiB/s")
}
