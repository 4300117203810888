//go:build linux

package main

import (
	"regexp"
	"strings"

	"golang.org/x/sync/errgroup"
)

// job is one process of tests.
type job struct {
	name  string // such as internal/ledger, or test/faults.TestRandomFaults
	pkg   *goPackage
	tests []string // each must report how it ended
	whole bool     // no test of its name was filtered out
	// runsClusters is for a test of a package that uses test/rig.
	runsClusters bool
	reservation
}

// listJobs asks each test binary for its tests, and makes jobs of those whose names match.
// A package outside test/ is one job, but for any test that has a reservation of its own.
func listJobs(packages []*goPackage, names *regexp.Regexp, table reservations) ([]job, error) {
	listed := make([][]byte, len(packages))
	var asking errgroup.Group // at once, since a binary with the race detector lingers for a second
	for i, p := range packages {
		asking.Go(func() (err error) {
			listed[i], err = output(p.Dir, p.binary, "-test.list", "^(Test|Fuzz|Example)")
			return err
		})
	}
	if err := asking.Wait(); err != nil {
		return nil, err
	}
	var jobs []job
	for i, p := range packages {
		rest := job{name: p.jobName(), pkg: p, whole: true, reservation: table.of(p.jobName())}
		for _, test := range strings.Fields(string(listed[i])) {
			name := p.name() + "." + test
			_, reserved := table[name]
			switch {
			case p.keeps != nil && !p.keeps(test):
			case !names.MatchString(test):
				rest.whole = false
			case reserved || p.drivesFromOutside():
				jobs = append(jobs, job{name, p, []string{test}, true, usesRig(p), table.of(name)})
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

// timing is how much a job suffers from a busy host. The kinds start in this order.
type timing int

const (
	timed   timing = iota // real processes, with real deadlines
	tight                 // such a job that needs many cores for its bursts of work
	untimed               // a unit test, or a cluster on simulated time, which needs only one core
)

func (j job) timing() timing {
	const manyCores = 8
	switch {
	case !j.runsClusters || j.coresEach == 1:
		return untimed
	case j.coresEach < manyCores:
		return timed
	}
	return tight
}

// promises matches the jobs that hold viewers' deadlines through faults.
var promises = regexp.MustCompile(`^test/(faults|disks|lessons|room|archive)\.`)

// fitTo gives the job as it can run on a machine: with fewer subtests at once, if need be, or with room to spare. A
// cluster passes on two cores, but keeps those up to half busy, which leaves nothing if the host withholds half.
func (j job) fitTo(cores int) (fitted job, fits bool) {
	if cores >= fullMachine && j.timing() == timed {
		switch {
		case promises.MatchString(j.name) && j.coresEach <= 4:
			j.coresEach += 2
		case j.coresEach == 2:
			j.coresEach++
		}
	}
	j.atOnce = min(j.atOnce, cores/j.coresEach)
	return j, j.atOnce > 0
}
