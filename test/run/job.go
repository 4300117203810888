//go:build linux

package main

import (
	"regexp"
	"strings"
)

// job is one process of tests.
type job struct {
	name  string // such as internal/ledger, or test/faults.TestRandomFaults
	pkg   *goPackage
	tests []string // each must report how it ended
	whole bool     // no test of its name was filtered out
	reservation
}

// listJobs asks each test binary for its tests, and makes jobs of those whose names match.
// A package outside test/ is one job, but for any test that has a reservation of its own.
func listJobs(packages []*goPackage, names *regexp.Regexp, table reservations) ([]job, error) {
	var jobs []job
	for _, p := range packages {
		listed, err := output(p.Dir, p.binary, "-test.list", "^(Test|Fuzz|Example)")
		if err != nil {
			return nil, err
		}
		rest := job{name: p.name(), pkg: p, whole: true, reservation: table.of(p.name())}
		for _, test := range strings.Fields(string(listed)) {
			name := p.name() + "." + test
			_, reserved := table[name]
			switch {
			case !names.MatchString(test):
				rest.whole = false
			case reserved || p.drivesFromOutside():
				jobs = append(jobs, job{name, p, []string{test}, true, table.of(name)})
			default:
				rest.tests = append(rest.tests, test)
			}
		}
		if len(rest.tests) > 0 {
			jobs = append(jobs, rest)
		}
	}
	return jobs, nil
}

// fitTo gives the job as it can run on a machine: with fewer subtests at once, if need be.
func (j job) fitTo(cores int) (fitted job, fits bool) {
	j.atOnce = min(j.atOnce, cores/j.coresEach)
	return j, j.atOnce > 0
}
