//go:build linux

package main

import (
	"cmp"
	"context"
	"slices"
	"sync"
)

// longJob is the time, in seconds, from which a job would hold up the end of the run if it started late.
const longJob = 90

// startOrder puts the long jobs first. Among those, and then among the rest, the widest go first,
// so that the cores which one job frees suffice for the next and none waits idle.
func startOrder(a, b job) int {
	return cmp.Or(
		cmp.Compare(min(b.seconds/longJob, 1), min(a.seconds/longJob, 1)),
		cmp.Compare(b.cores(), a.cores()),
		cmp.Compare(b.seconds, a.seconds),
	)
}

// schedule runs each job on cores that no other has meanwhile. Every job must fit the cores.
func schedule(ctx context.Context, jobs []job, cores []int, run func(j job, cores []int)) {
	free := make(chan int, len(cores))
	for _, core := range cores {
		free <- core
	}
	var running sync.WaitGroup
	for _, j := range slices.SortedStableFunc(slices.Values(jobs), startOrder) {
		taken := make([]int, j.cores())
		for i := range taken {
			taken[i] = <-free
		}
		if ctx.Err() != nil {
			break
		}
		running.Go(func() {
			run(j, taken)
			for _, core := range taken {
				free <- core
			}
		})
	}
	running.Wait()
}
