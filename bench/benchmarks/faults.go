//go:build linux

package main

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/test/harness"
)

// On separate machines, each runs the same event. All choose the same victims, by the seed and before any is
// struck. Each then strikes those that are its own, and states the fault of all.

const (
	faultAt   = 5 * time.Second // after the peak has begun
	faultLast = 30 * time.Second
)

func aroundFault(o *setup) { o.Duration = faultAt + faultLast + 10*time.Second }

// choose waits for the moment of the fault, and gives the coordinator and, in random order, the other members.
func (c *cluster) choose(ctx context.Context, o setup, window time.Time) (coordinator api.Member, others []api.Member, err error) {
	at := window.Add(o.peakAt() + faultAt)
	if err := sleepUntil(ctx, at.Add(-time.Second)); err != nil {
		return coordinator, nil, err
	}
	coordinator, err = c.coordinator(ctx)
	if err != nil {
		return coordinator, nil, err
	}
	// Machines that disagree on the coordinator still agree on the order of the rest.
	all := slices.Clone(c.members)
	rand.New(rand.NewPCG(o.Seed, 0)).Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return coordinator, slices.DeleteFunc(all, func(n api.Member) bool { return n == coordinator }), sleepUntil(ctx, at)
}

// setDown states that members are down or back, and gives those of them that run on this machine.
func (c *cluster) setDown(victims []api.Member, down bool) []*harness.Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, victim := range victims {
		c.Faults.Set(record.Down, victim.ID, down)
		c.down[victim.ID] = down
	}
	return c.own(victims...)
}

func (c *cluster) isDown(m api.Member) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.down[m.ID]
}

// own gives those of some members that run on this machine.
func (c *cluster) own(members ...api.Member) []*harness.Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(n *harness.Node) bool {
		return !slices.ContainsFunc(members, func(m api.Member) bool { return m.ID == n.ID })
	})
}

func (c *cluster) kill(victims ...api.Member) error {
	survivor := slices.IndexFunc(c.members, func(n api.Member) bool { return !slices.Contains(victims, n) })
	c.api = c.client(c.members[survivor].URL)
	return harness.Kill(c.setDown(victims, true)...)
}

func (c *cluster) pause(ctx context.Context, length time.Duration, victims ...api.Member) error {
	own := c.setDown(victims, true)
	for _, n := range own {
		n.Pause()
	}
	err := sleepUntil(ctx, time.Now().Add(length))
	for _, n := range own {
		n.Resume()
	}
	c.setDown(victims, false)
	return err
}

func killCoordinator(ctx context.Context, o setup, c *cluster, window time.Time) error {
	coordinator, _, err := c.choose(ctx, o, window)
	if err != nil {
		return err
	}
	return c.kill(coordinator)
}

// killHalf leaves a bare majority, without the coordinator.
func killHalf(ctx context.Context, o setup, c *cluster, window time.Time) error {
	coordinator, others, err := c.choose(ctx, o, window)
	if err != nil {
		return err
	}
	return c.kill(append(others[:max(0, len(others)/2-1)], coordinator)...)
}

// killMachines ends every node of a quarter of the hosts, the coordinator's among them.
func killMachines(ctx context.Context, o setup, c *cluster, window time.Time) error {
	coordinator, others, err := c.choose(ctx, o, window)
	if err != nil {
		return err
	}
	hosts := hostsFrom(coordinator, others)
	lost := hosts[:max(1, len(hosts)/4)]
	return c.kill(slices.DeleteFunc(slices.Clone(c.members), func(n api.Member) bool { return !slices.Contains(lost, n.Host) })...)
}

// hostsFrom lists every host once, beginning with the coordinator's.
func hostsFrom(coordinator api.Member, others []api.Member) []string {
	hosts := []string{coordinator.Host}
	for _, n := range others {
		if !slices.Contains(hosts, n.Host) {
			hosts = append(hosts, n.Host)
		}
	}
	return hosts
}

func pauseCoordinator(ctx context.Context, o setup, c *cluster, window time.Time) error {
	coordinator, _, err := c.choose(ctx, o, window)
	if err != nil {
		return err
	}
	return c.pause(ctx, faultLast, coordinator)
}

// pauseWorkers keeps one node after another paused until the window ends.
func pauseWorkers(ctx context.Context, o setup, c *cluster, window time.Time) error {
	_, others, err := c.choose(ctx, o, window)
	for turn := 0; err == nil && time.Since(window) < o.Duration; turn++ {
		err = c.pause(ctx, 2*time.Second, others[turn%len(others)])
	}
	return err
}
