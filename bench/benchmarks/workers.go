//go:build linux

package main

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/test/harness"
)

// eveningOfWorkers has a quarter of the usual audience a slot, so that it still fits once half of the workers are gone.
func eveningOfWorkers(o *setup) {
	evening(o)
	o.nodes, o.workers, o.Viewers = 5, o.nodes, o.Viewers/4
	goals := []goal{noRefusal, noStartLate, stallsUnder(0.1)}
	o.add(
		episode{"the coordinator killed", faultAt + 15*time.Second, killCoordinator, goals},
		episode{"half of the workers killed", faultAt + 25*time.Second, killHalfOfWorkers, goals},
	)
}

func killHalfOfWorkers(ctx context.Context, o setup, c *cluster, window time.Time) error {
	if _, _, err := c.choose(ctx, o, window); err != nil {
		return err
	}
	before, err := c.api.Status(ctx)
	if err != nil {
		return err
	}
	killAll(c.workers[:len(c.workers)/2])
	sleep.For(ctx, 10*time.Second)
	after, err := c.api.Status(ctx)
	o.printf("workers    %d became %d, with %d elections, and %d segments short of a copy (%d before)",
		before.Workers, after.Workers, after.Epoch-before.Epoch, after.UnderReplicated, before.UnderReplicated)
	return err
}

func killAll(processes []*harness.Process) {
	for _, p := range processes {
		_ = p.Kill() // it may have ended
	}
	for _, p := range processes {
		_ = p.Wait()
	}
}

// addWorkers starts the workers, and waits until all are up.
func (c *cluster) addWorkers(ctx context.Context, o setup) error {
	if o.workers == 0 {
		return nil
	}
	if err := c.startWorkers(ctx, o); err != nil {
		return err
	}
	return c.awaitWorkers(ctx, func(api.Worker) bool { return true })
}

// startWorkers has all workers join by one member.
func (c *cluster) startWorkers(ctx context.Context, o setup) error {
	token, err := c.api.CreateToken(ctx, fmt.Sprint("benchmark", time.Now().UnixNano()), api.RoleWorker)
	if err != nil {
		return err
	}
	var starting errgroup.Group
	starting.SetLimit(runtime.NumCPU())
	for range o.workers {
		starting.Go(func() error {
			cmd := harness.Command(o.wick, "work", "--join", c.Nodes[0].URL, fmt.Sprint("--slots=", cmp.Or(o.workerSlots, o.slots)))
			// Each would otherwise start a thread for every core of the machine that they share.
			cmd.Env = append(cmd.Env, "WICK_TOKEN="+token, "GOMAXPROCS=2")
			p, err := harness.Start(cmd, filepath.Join(c.Dir, "logs", "workers.log"))
			if err == nil {
				c.mu.Lock()
				defer c.mu.Unlock()
				c.workers = append(c.workers, p)
			}
			return err
		})
	}
	return starting.Wait()
}

// awaitWorkers waits until every worker has been seen in some state.
func (c *cluster) awaitWorkers(ctx context.Context, reached func(api.Worker) bool) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	seen := map[string]bool{}
	for len(seen) < len(c.workers) {
		if !sleep.For(ctx, 100*time.Millisecond) {
			return fmt.Errorf("wait for %d of %d workers: %w", len(c.workers)-len(seen), len(c.workers), ctx.Err())
		}
		workers, _ := c.api.Workers(ctx) // it is asked again
		for _, w := range workers {
			if reached(w) {
				seen[w.ID] = true
			}
		}
	}
	return nil
}

func workersJoin(ctx context.Context, o setup) error {
	membersAlone := o
	membersAlone.workers = 0
	return withCluster(ctx, membersAlone, func(c *cluster) error {
		began := time.Now()
		if err := c.startWorkers(ctx, o); err != nil {
			return err
		}
		started := time.Since(began)
		if err := c.awaitWorkers(ctx, func(w api.Worker) bool { return w.Busy != api.ByClass{} }); err != nil {
			return err
		}
		took := time.Since(began)
		joined, err := c.usage()
		if err != nil {
			return err
		}
		_, spent := c.cpuBetween(usage{}, joined)
		o.printf("join       %d workers were started in %.1f s, and all had taken work after %.1f s, for %.0f ms of CPU each",
			o.workers, started.Seconds(), took.Seconds(), 1000*spent/float64(o.workers))
		return c.printIdleWorkers(ctx, o)
	})
}

func (c *cluster) printIdleWorkers(ctx context.Context, o setup) error {
	if err := c.api.PausePrewarm(ctx, true); err != nil {
		return err
	}
	sleep.For(ctx, o.Ramp)
	first, firstErr := c.usage()
	sleep.For(ctx, o.Duration)
	last, err := c.usage()
	if err := cmp.Or(firstErr, err, ctx.Err()); err != nil {
		return err
	}
	members, workers := c.cpuBetween(first, last)
	seconds := last.at.Sub(first.at).Seconds()
	o.printf("idle       a worker takes %.2f%% of a core and %.0f MB with its encoders; the members take %.2f cores",
		100*workers/seconds/float64(o.workers), last.megabytes[len(last.megabytes)/2], members/seconds)
	return nil
}

// cpuBetween gives the CPU seconds that all members and all workers took between two readings.
func (c *cluster) cpuBetween(first, last usage) (members, workers float64) {
	for place, used := range last.cpu {
		if place < len(c.Nodes) {
			members += used - first.cpu[place]
		} else {
			workers += used - first.cpu[place]
		}
	}
	return members, workers
}
