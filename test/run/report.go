//go:build linux

package main

import (
	"errors"
	"fmt"
	"io"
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
	out  io.Writer
	host *machine
	logs string // a folder for each job's output, or empty

	mu      sync.Mutex
	results []result
	leftOut map[string][]string // tests, by the reason
}

func newReport(host *machine, logs string) *report {
	r := &report{out: os.Stdout, host: host, logs: logs, leftOut: map[string][]string{}}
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
		fmt.Fprintln(r.out, "ok  ", line)
		return
	}
	// A CI service may keep only what follows the first "--- FAIL", so that is left to the summaries at the end.
	fmt.Fprintf(r.out, "bad  %s\n%s%s\n\n", line, strings.ReplaceAll(ended.evidence(), "FAIL", "failed"), ended.conditions)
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
		fmt.Fprintf(r.out, "\nLeft out (%s):\n  %s\n", reason, strings.Join(tests, "\n  "))
	}
	fmt.Fprintf(r.out, "\n%d jobs took %v.\n", len(r.results), took.Round(time.Second))
	var passed, failed, skipped int
	for _, ended := range r.results {
		passed, skipped = passed+ended.count("PASS"), skipped+ended.count("SKIP")
		if ended.failure != "" {
			failed += max(1, ended.count("FAIL"))
			fmt.Fprint(r.out, ended.summary())
		}
	}
	fmt.Fprintf(r.out, "%d passed, %d failed, %d skipped\n", passed, failed, skipped)
	if failed > 0 {
		return errors.New("tests failed")
	}
	mustRunAll := os.Getenv("CI") != "" && len(r.host.cores) >= fullMachine
	if mustRunAll && len(r.leftOut) > 0 {
		return errors.New("tests were left out, which CI allows only on a small machine")
	}
	return nil
}
