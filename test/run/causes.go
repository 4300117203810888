//go:build linux

package main

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

var (
	// A failed assertion of testify has its places, its error, its test, and perhaps a message.
	assertion = regexp.MustCompile(`(?s)Error Trace:(.*?)\n\s*Error: (.*?)\n\s*Test: +\t([^\n]*)(?:\n\s*Messages: ([^\n]*))?`)
	place     = regexp.MustCompile(`\w+\.go:\d+`)
	crash     = regexp.MustCompile(`(?m)^(?:panic: |fatal error: |WARNING: DATA RACE).*(?:\n.*){0,3}`)
	thrown    = regexp.MustCompile(`(?m)(?:\b\w*Error: |\[cause\]: |waiting for locator).+`) // by a browser's script
	logLine   = regexp.MustCompile(`(?m)^ +\w+\.go:\d+: .+`)
)

// causes gives one short line for each failed assertion, panic and data race in a job's output. An assertion that
// fails many times is given once. With none of those, it gives the last lines that were logged, since t.Error
// prints just as t.Log does.
func causes(output string) (lines []string) {
	var seen []string
	for _, match := range assertion.FindAllStringSubmatch(output, -1) {
		places := strings.Join(place.FindAllString(match[1], -1), " ")
		if !slices.Contains(seen, places) {
			seen = append(seen, places)
			_, subtest, _ := strings.Cut(match[3], "/")
			lines = append(lines, oneLine(fmt.Sprintf("%s %s: %.200s %.400s", subtest, places, oneLine(match[2]), oneLine(match[4]))))
		}
	}
	rest := crash.FindAllString(output, -1)
	if strings.Contains(output, "Node.js v") {
		rest = append(rest, slices.DeleteFunc(thrown.FindAllString(output, 6), func(line string) bool { return strings.Contains(line, "\t") })...)
	}
	if len(lines)+len(rest) == 0 {
		const mostLogs = 5
		rest = logLine.FindAllString(output, -1)
		rest = rest[max(0, len(rest)-mostLogs):]
	}
	for _, text := range rest {
		lines = append(lines, fmt.Sprintf("%.300s", oneLine(text)))
	}
	return lines
}

func oneLine(text string) string { return strings.Join(strings.Fields(text), " ") }
