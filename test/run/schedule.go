//go:build linux

package main

import (
	"cmp"
	"context"
	"slices"
	"time"
)

// longJob is the time, in seconds, from which a job would hold up the end of the run if it started late.
const longJob = 90

// startOrder puts the jobs with deadlines first, so that none of a calm host's time goes to the others. In each kind the
// long jobs go first. Among those, and then among the rest, the widest go first, so that the cores which one job frees
// suffice for the next and none waits idle.
func startOrder(a, b job) int {
	return cmp.Or(
		cmp.Compare(a.timing(), b.timing()),
		cmp.Compare(min(b.seconds/longJob, 1), min(a.seconds/longJob, 1)),
		cmp.Compare(b.cores(), a.cores()),
		cmp.Compare(b.seconds, a.seconds),
	)
}

// schedule runs each job on cores that no other has meanwhile. Every job must fit the cores. It calls stolen once a
// second, for the share of the wanted CPU time that the hypervisor has withheld since the last call. A job with
// deadlines starts only on a calm host, and the others run meanwhile. Once there are no others, the run waits for up to
// patience in all. It gives the time for which it did.
func schedule(ctx context.Context, jobs []job, cores []int, patience time.Duration, stolen func(isIdle bool) float64, run func(j job, cores []int)) time.Duration {
	type ending struct {
		job
		freed []int
	}
	free, ended := slices.Clone(cores), make(chan ending)
	host, running := newCalm(patience), map[timing]int{}
	seconds := time.NewTicker(time.Second)
	defer seconds.Stop()
	waiting := slices.SortedStableFunc(slices.Values(jobs), startOrder)
	for {
		if ctx.Err() != nil {
			waiting = nil
		}
		if len(waiting) == 0 && len(free) == len(cores) {
			return host.waitedInAll()
		}
		next, isHeld := 0, len(waiting) > 0 && host.holdsBack(waiting[0].timing())
		if last := len(waiting) - 1; isHeld && waiting[last].timing() == untimed {
			next, isHeld = last, false // a short one, which will soon be out of the way
		}
		fits := len(waiting) > 0 && waiting[next].cores() <= len(free)
		// Jobs with no deadlines fill their cores, which slows those that share a physical core with them.
		disturbs := fits && waiting[next].timing() == untimed && running[tight] > 0
		if fits && !isHeld && !disturbs {
			j := waiting[next]
			taken := slices.Clone(free[:j.cores()])
			waiting, free = slices.Delete(waiting, next, next+1), free[j.cores():]
			running[j.timing()]++
			go func() {
				run(j, taken)
				ended <- ending{j, taken}
			}()
			continue
		}
		select {
		case e := <-ended:
			free = append(free, e.freed...)
			running[e.timing()]--
		case <-seconds.C:
			host.add(stolen(isHeld && len(free) > len(cores)*3/4))
			if fits && isHeld {
				host.waited[waiting[0].timing()] += time.Second
			}
		}
	}
}
