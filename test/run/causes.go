//go:build linux

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

var (
	// A failed assertion of testify has its places, its error, its test, and perhaps a message, whose further lines
	// are indented by two tabs.
	assertion = regexp.MustCompile(`(?s)Error Trace:(.*?)\n\s*Error: (.*?)\n\s*Test: +\t([^\n]*)(?:\n\s*Messages: ([^\n]*(?:\n *\t +\t[^\n]*)*))?`)
	// expected matches one that a known bug was meant to fail.
	expected = regexp.MustCompile(`failed as expected:\s*Error Trace:`)
	unequal  = regexp.MustCompile(`(?s)^\s*Not equal:\s*expected: (.*?)\n\s*actual  : (.*?)(?:\n\s*Diff:|$)`)
	place    = regexp.MustCompile(`\w+\.go:\d+`)
	crash    = regexp.MustCompile(`(?m)^(?:panic: |fatal error: |WARNING: DATA RACE).*(?:\n.*){0,3}`)
	thrown   = regexp.MustCompile(`(?m)(?:\b\w*Error: |\[cause\]: |waiting for locator).+`) // by a browser's script
	logLine  = regexp.MustCompile(`(?m)^ +(\w+\.go):(\d+): .+`)
	failing  = regexp.MustCompile(`\.(?:Error|Fatal)f?\([^)]|known\.`)
)

// causes gives one short line for each failed assertion, panic and data race in the output of a package's tests. An
// assertion that fails many times is given once.
func causes(output, packageDir string) (lines []string) {
	output = expected.ReplaceAllString(output, "")
	var seen []string
	for _, match := range assertion.FindAllStringSubmatch(output, -1) {
		places := strings.Join(place.FindAllString(match[1], -1), " ")
		if !slices.Contains(seen, places) {
			seen = append(seen, places)
			_, subtest, _ := strings.Cut(match[3], "/")
			lines = append(lines, oneLine(fmt.Sprintf("%s %s: %s %.250s", subtest, places, shortError(match[2]), oneLine(match[4]))))
		}
	}
	rest := crash.FindAllString(output, -1)
	if strings.Contains(output, "Node.js v") {
		rest = append(rest, slices.DeleteFunc(thrown.FindAllString(output, 6), func(line string) bool { return strings.Contains(line, "\t") })...)
	}
	if len(lines)+len(rest) == 0 {
		rest = plainErrors(output, packageDir)
	}
	for _, text := range rest {
		lines = append(lines, fmt.Sprintf("%.300s", oneLine(text)))
	}
	return lines
}

// shortError leaves room for the actual value, however long the expected one is.
func shortError(text string) string {
	if values := unequal.FindStringSubmatch(text); values != nil {
		return fmt.Sprintf("expected %.100s, actual %.100s", oneLine(values[1]), oneLine(values[2]))
	}
	return fmt.Sprintf("%.200s", oneLine(text))
}

// plainErrors finds the lines of t.Error and t.Fatal. They print just as t.Log does, so it looks at the source that a
// line names. Failing that, it gives the last lines that were logged.
func plainErrors(output, packageDir string) []string {
	const mostLogs = 5
	var logged, errors []string
	for _, match := range logLine.FindAllStringSubmatch(output, -1) {
		logged = append(logged, match[0])
		text, _ := os.ReadFile(filepath.Join(packageDir, match[1])) // it may be another package's
		source := strings.Split(string(text), "\n")
		if line, _ := strconv.Atoi(match[2]); line >= 1 && line <= len(source) && failing.MatchString(source[line-1]) {
			errors = append(errors, match[0])
		}
	}
	if len(errors) > 0 {
		return errors
	}
	return logged[max(0, len(logged)-mostLogs):]
}

func oneLine(text string) string { return strings.Join(strings.Fields(text), " ") }
