//go:build linux

package main

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/encode/videotest"
)

// fullMachine is how many cores suffice for every test. In CI on so many, nothing may be left out.
const fullMachine = 32

// report prints each job as it ends, and then the whole run.
type report struct {
	host *machine
	logs string // a folder for each job's output, or empty

	mu      sync.Mutex
	results []result
	leftOut map[string][]string // tests, by the reason
}

func newReport(host *machine, logs string) *report {
	r := &report{host: host, logs: logs, leftOut: map[string][]string{}}
	if !videotest.HasLibraries() {
		r.leaveOut("the tests of wick-encoder's engine", "needs the libraries of deploy/install-encoder.sh")
	}
	return r
}

func (r *report) leaveOut(test, reason string) { r.leftOut[reason] = append(r.leftOut[reason], test) }

func (r *report) add(ended result) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err := r.keepLog(ended); err != nil {
		fmt.Fprintln(os.Stderr, err)
	}
	r.results = append(r.results, ended)
	for test, reason := range ended.skipped {
		r.leaveOut(ended.job.pkg.name()+"."+test, reason)
	}
	line := fmt.Sprintf("%4.0f s %2d cores %3.0f%% used  %s", ended.took.Seconds(), ended.job.cores(), 100*ended.conditions.own, ended.job.name)
	if ended.failure == "" {
		fmt.Println("ok  ", line)
		return
	}
	fmt.Printf("FAIL %s\n%s%s\n\n", line, ended.evidence(), ended.conditions)
}

func (r *report) keepLog(ended result) error {
	if r.logs == "" {
		return nil
	}
	if err := os.MkdirAll(r.logs, 0o755); err != nil {
		return err
	}
	name := fmt.Sprintf("%s.%d.log", strings.ReplaceAll(ended.job.name, "/", "-"), len(r.results))
	return os.WriteFile(filepath.Join(r.logs, name), []byte(ended.output+ended.conditions.String()+"\n"), 0o644)
}

// conclude prints what was left out and what failed, and gives an error unless the run passed.
func (r *report) conclude(took time.Duration) error {
	for _, reason := range slices.Sorted(maps.Keys(r.leftOut)) {
		tests := slices.Compact(slices.Sorted(slices.Values(r.leftOut[reason])))
		fmt.Printf("\nLeft out (%s):\n  %s\n", reason, strings.Join(tests, "\n  "))
	}
	tests, failures := 0, 0
	for _, ended := range r.results {
		tests += len(ended.job.tests)
		if ended.failure != "" {
			failures++
			fmt.Printf("\nFAILED %s: %s\n  %s\n", ended.job.name, ended.failure, ended.conditions)
		}
	}
	fmt.Printf("\n%d tests in %d jobs took %v.\n", tests, len(r.results), took.Round(time.Second))
	if failures > 0 {
		r.printCauses()
		return fmt.Errorf("%d jobs failed", failures)
	}
	mustRunAll := os.Getenv("CI") != "" && len(r.host.cores) >= fullMachine
	if mustRunAll && len(r.leftOut) > 0 {
		return errors.New("tests were left out, which CI allows only on a small machine")
	}
	fmt.Println("PASS")
	return nil
}

// printCauses ends the output with each failed assertion, since a CI service may keep only its last lines.
func (r *report) printCauses() {
	for _, ended := range r.results {
		if ended.failure == "" {
			continue
		}
		for _, cause := range causes(ended.evidence()) {
			fmt.Printf("%s: %s\n", ended.job.name, cause)
		}
	}
}
