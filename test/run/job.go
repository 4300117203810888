//go:build linux

package main

import (
	"regexp"
	"slices"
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
func listJobs(packages []*goPackage, names *regexp.Regexp, table reservations) ([]job, error) {
	var jobs []job
	for _, p := range packages {
		listed, err := output(p.Dir, p.binary, "-test.list", "^(Test|Fuzz|Example)")
		if err != nil {
			return nil, err
		}
		all := strings.Fields(string(listed))
		tests := slices.DeleteFunc(slices.Clone(all), func(test string) bool { return !names.MatchString(test) })
		if p.drivesFromOutside() {
			for _, test := range tests {
				name := p.name() + "." + test
				jobs = append(jobs, job{name, p, []string{test}, true, table.of(name)})
			}
		} else if len(tests) > 0 {
			jobs = append(jobs, job{p.name(), p, tests, len(tests) == len(all), table.of(p.name())})
		}
	}
	return jobs, nil
}

// fitTo gives the job as it can run on a machine: with fewer subtests at once, if need be.
func (j job) fitTo(cores int) (fitted job, fits bool) {
	j.atOnce = min(j.atOnce, cores/j.coresEach)
	return j, j.atOnce > 0
}
