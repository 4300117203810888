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

// startOrder puts the jobs with no deadlines first, since they fill their cores, and the tightest last, when little else
// runs. In each kind the long jobs go first. Among those, and then among the rest, the widest go first, so that the
// cores which one job frees suffice for the next and none waits idle.
func startOrder(a, b job) int {
	return cmp.Or(
		cmp.Compare(a.timing(), b.timing()),
		cmp.Compare(min(b.seconds/longJob, 1), min(a.seconds/longJob, 1)),
		cmp.Compare(b.cores(), a.cores()),
		cmp.Compare(b.seconds, a.seconds),
	)
}

// schedule runs each job on cores that no other has meanwhile. Every job must fit the cores. It calls stolen once a
// second, for the share of the wanted CPU time that the hypervisor has withheld since the last call. It holds jobs back
// for that only as far as they can still be done by the end, and gives the time for which it did.
func schedule(ctx context.Context, jobs []job, cores []int, end time.Time, stolen func(isIdle bool) float64, run func(j job, cores []int)) (held time.Duration) {
	free, ended := slices.Clone(cores), make(chan []int)
	var recent theft
	var heldTight time.Duration
	seconds := time.NewTicker(time.Second)
	defer seconds.Stop()
	waiting := slices.SortedStableFunc(slices.Values(jobs), startOrder)
	for {
		if ctx.Err() != nil {
			waiting = nil
		}
		if len(waiting) == 0 && len(free) == len(cores) {
			return held
		}
		fits := len(waiting) > 0 && waiting[0].cores() <= len(free)
		spare := time.Until(end) - timeFor(waiting, len(cores))
		if fits && waiting[0].timing() == tight {
			spare = max(spare, keptForTight-heldTight)
		} else {
			spare -= held // so that they take half of the time to spare at most, and leave the rest to the tight jobs
		}
		holds := fits && recent.holdsBack(waiting[0], spare)
		if fits && !holds {
			j := waiting[0]
			taken := slices.Clone(free[:j.cores()])
			waiting, free = waiting[1:], free[j.cores():]
			go func() {
				run(j, taken)
				ended <- taken
			}()
			continue
		}
		select {
		case taken := <-ended:
			free = append(free, taken...)
		case <-seconds.C:
			recent.add(stolen(holds && len(free) > len(cores)*3/4))
			if holds {
				held += time.Second
			}
			if holds && waiting[0].timing() == tight {
				heldTight += time.Second
			}
		}
	}
}

// timeFor is about how long some jobs take on so many cores.
func timeFor(jobs []job, cores int) time.Duration {
	work, longest := 0, 0
	for _, j := range jobs {
		work, longest = work+j.cores()*j.seconds, max(longest, j.seconds)
	}
	return time.Duration(max(work/cores, longest)) * time.Second
}

// theft is the share of the wanted CPU time that was stolen in each of the last seconds. A shared host withholds it in
// bursts of a minute or so, so a job that starts while little is stolen will most likely meet none.
type theft [5]float64

const (
	// The most theft at which a job starts, if it has the time to wait.
	timedBears, tightBears = 0.2, 0.1
	// keptForTight is the time that the tight jobs may wait, even in a run that is late.
	keptForTight = 2 * time.Minute
)

func (t *theft) add(stolen float64) {
	copy(t[:], t[1:])
	t[len(t)-1] = stolen
}

func (t *theft) holdsBack(j job, spare time.Duration) bool {
	var mean float64
	for _, stolen := range t {
		mean += stolen / float64(len(t))
	}
	switch j.timing() {
	case timed:
		return mean > timedBears && spare > keptForTight
	case tight:
		return mean > tightBears && spare > 0
	}
	return false
}
