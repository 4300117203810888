//go:build linux

package main

import (
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/test/programs"
)

// reservation is what a job gets, and how long it then takes.
type reservation struct {
	coresEach int // for each test or subtest that runs at once
	atOnce    int // the job's -test.parallel
	seconds   int // decides only the order of jobs
}

func (r reservation) cores() int { return r.coresEach * r.atOnce }

// unlisted is the reservation of a job that the table lacks. Its time is unknown, so it starts early.
var unlisted = reservation{coresEach: 2, atOnce: 1, seconds: longJob}

// reservations is the table in reservations.txt, by the job's name.
type reservations map[string]reservation

const (
	tableHeading = "# cores for each test x tests at once, seconds, job. \"go run ./test/run -record\" writes the seconds.\n"
	tableRow     = "%dx%d %d %s\n"
)

func tablePath() string { return filepath.Join(programs.Root(), "test", "run", "reservations.txt") }

func loadReservations() (reservations, error) {
	text, err := os.ReadFile(tablePath())
	if err != nil {
		return nil, err
	}
	table := reservations{}
	for line := range strings.Lines(string(text)) {
		if strings.HasPrefix(line, "#") {
			continue
		}
		var r reservation
		var name string
		_, err := fmt.Sscanf(line, tableRow, &r.coresEach, &r.atOnce, &r.seconds, &name)
		if err != nil || r.coresEach < 1 || r.atOnce < 1 {
			return nil, fmt.Errorf("%s: %q is not like \"2x1 30 test/faults.TestName\"", tablePath(), line)
		}
		table[name] = r
	}
	return table, nil
}

func (t reservations) of(job string) reservation {
	if r, listed := t[job]; listed {
		return r
	}
	return unlisted
}

// keepOnly drops the rows of jobs that no longer exist.
func (t reservations) keepOnly(jobs []job) {
	maps.DeleteFunc(t, func(name string, _ reservation) bool {
		return !slices.ContainsFunc(jobs, func(j job) bool { return j.name == name })
	})
}

// save writes the table with the times of the jobs that passed whole on their full reservation.
func (t reservations) save(results []result) error {
	for _, r := range results {
		reserved := t.of(r.job.name)
		if r.failure == "" && r.job.whole && r.job.cores() >= reserved.cores() {
			reserved.seconds = int(math.Ceil(r.took.Seconds()))
			t[r.job.name] = reserved
		}
	}
	text := []byte(tableHeading)
	for _, name := range slices.Sorted(maps.Keys(t)) {
		text = fmt.Appendf(text, tableRow, t[name].coresEach, t[name].atOnce, t[name].seconds, name)
	}
	return os.WriteFile(tablePath(), text, 0o644)
}
