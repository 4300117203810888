//go:build linux

package main

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

// result is how one job ended.
type result struct {
	job        job
	took       time.Duration
	output     string
	conditions conditions
	failure    string            // empty if it passed
	skipped    map[string]string // the reason, by test or subtest
}

var (
	// Output that a test logs is indented, so only the job's own tests match these.
	endOfTest    = regexp.MustCompile(`(?m)^--- (PASS|FAIL|SKIP): (\S+) \(`)
	changeOfTest = regexp.MustCompile(`^=== (?:RUN|CONT|NAME|PAUSE) +(\S+)`)

	skipOfAnyTest = regexp.MustCompile(`(?m)^ *--- SKIP: (\S+) \(`)
	placeOfLog    = regexp.MustCompile(`^ *\S+\.go:\d+: `)
)

// judge sets the failure and the skips, from the output and from how the process ended.
func (r *result) judge(exit error) {
	var failed, unfinished []string
	endings := r.endings()
	for _, test := range r.job.tests {
		switch endings[test] {
		case "FAIL":
			failed = append(failed, test)
		case "":
			unfinished = append(unfinished, test)
		}
	}
	switch {
	case len(failed) > 0:
		r.failure = "failed: " + strings.Join(failed, ", ")
	case exit != nil:
		r.failure = exit.Error()
	case len(unfinished) > 0:
		r.failure = "listed, but did not run: " + strings.Join(unfinished, ", ")
	}

	r.skipped = map[string]string{}
	for _, match := range skipOfAnyTest.FindAllStringSubmatch(r.output, -1) {
		r.skipped[match[1]] = r.lastLogOf(match[1])
	}
}

// endings gives PASS, FAIL or SKIP for each top-level test that ended.
func (r *result) endings() map[string]string {
	endings := map[string]string{}
	for _, match := range endOfTest.FindAllStringSubmatch(r.output, -1) {
		endings[match[2]] = match[1]
	}
	return endings
}

// count gives the number of top-level tests that ended in one way.
func (r *result) count(ending string) (tests int) {
	for _, how := range r.endings() {
		if how == ending {
			tests++
		}
	}
	return tests
}

// summary tells of a failure in a few lines, with the first cause first.
func (r *result) summary() string {
	const mostRunes = 520 // of the causes
	name := r.job.name
	if failed, named := strings.CutPrefix(r.failure, "failed: "); named {
		name, _, _ = strings.Cut(failed, ",")
	}
	why := strings.Join(append(causes(r.evidence(), r.job.pkg.Dir), r.job.pkg.name()+" "+r.failure), "\n  ")
	return fmt.Sprintf("--- FAIL: %s (%.2fs)\n  %.*s\n  %s\n", name, r.took.Seconds(), mostRunes, why, r.conditions.stalls())
}

// linesOf gives the lines of output that belong to the wanted tests and subtests.
func (r *result) linesOf(wanted func(test string) bool) (lines []string) {
	current := ""
	for line := range strings.Lines(r.output) {
		if match := changeOfTest.FindStringSubmatch(line); match != nil {
			current = match[1]
			continue
		}
		if match := endOfTest.FindStringSubmatch(line); match != nil {
			current = match[2]
		}
		// What no test indented, such as a panic, belongs to none.
		ownerless := !strings.HasPrefix(line, " ") && !strings.HasPrefix(line, "---")
		if ownerless || wanted(current) {
			lines = append(lines, line)
		}
	}
	return lines
}

func (r *result) lastLogOf(test string) string {
	for _, line := range slices.Backward(r.linesOf(func(current string) bool { return current == test })) {
		if placeOfLog.MatchString(line) {
			return strings.TrimSpace(placeOfLog.ReplaceAllString(line, ""))
		}
	}
	return "skipped"
}

// evidence is the output without that of the tests which passed.
func (r *result) evidence() string {
	endings := r.endings()
	return strings.Join(r.linesOf(func(test string) bool {
		topLevel, _, _ := strings.Cut(test, "/")
		return endings[topLevel] != "PASS"
	}), "")
}
