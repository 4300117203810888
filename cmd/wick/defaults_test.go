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

// A cell of defaults that starts with a number has one for each flag of its row, or one for all.
func TestTablesOfFlagsGiveTheTrueDefaults(t *testing.T) {
	flagName, number := regexp.MustCompile("`--([a-z-]+)`"), regexp.MustCompile(`[\d,]*\d`)
	for page, column := range map[string]int{"commands.md": 3, "http.md": 2} {
		checked := 0
		for _, row := range regexp.MustCompile("(?m)^\\| `--.*").FindAllString(manual(t, page), -1) {
			cells := strings.Split(row, "| ")
			if at := number.FindStringIndex(cells[column]); at == nil || at[0] > 0 {
				continue
			}
			stated := number.FindAllString(cells[column], -1)
			for i, flag := range flagName.FindAllStringSubmatch(cells[1], -1) {
				assert.Equal(t, defaultOf(t, "up", flag[1]), strings.ReplaceAll(stated[min(i, len(stated)-1)], ",", ""), "%s: %s", page, flag[0])
				checked++
			}
		}
		assert.GreaterOrEqual(t, checked, 4, page)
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
