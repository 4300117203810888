//go:build linux

package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

// opening is the first two segments, as the API marks them when they are saved.
const opening = "11"

// openings follows the warm front down the ranks, and confirms every title behind it.
func openings(ctx context.Context, o setup) error {
	return withCluster(ctx, o, func(c *cluster) error {
		began := time.Now()
		ctx, cancel := context.WithTimeout(ctx, o.Duration)
		defer cancel()
		const steps = 10
		var times []string
		for step := 1; step <= steps; step++ {
			from, to := o.titles*(step-1)/steps+1, o.titles*step/steps
			if err := c.awaitOpenings(ctx, from, to); err != nil {
				return fmt.Errorf("ranks %d to %d, after %v: %w", from, to, times, err)
			}
			times = append(times, fmt.Sprintf("%.0f", time.Since(began).Seconds()))
		}
		o.printf("ready in %.1f s; seconds from then until each tenth of the ranks had its openings: %v", c.started.Seconds(), times)
		return nil
	})
}

// awaitEveryOpening must end before the viewers begin.
func (c *cluster) awaitEveryOpening(ctx context.Context, o setup) error {
	ctx, cancel := o.beforeTheStart(ctx)
	defer cancel()
	began := time.Now()
	if err := c.awaitOpenings(ctx, 1, o.titles); err != nil {
		return fmt.Errorf("wait for every opening (on separate machines, give a later --start-at): %w", err)
	}
	o.printf("openings   of all %d titles were saved after %.0f s", o.titles, time.Since(began).Seconds())
	return nil
}

// awaitOpenings asks after the last rank first, so that waiting costs the cluster next to nothing.
func (c *cluster) awaitOpenings(ctx context.Context, from, to int) error {
	if err := c.awaitOpening(ctx, max(1, to)); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(16)
	for rank := from; rank < to; rank++ {
		group.Go(func() error { return c.awaitOpening(ctx, rank) })
	}
	return group.Wait()
}

func (c *cluster) awaitOpening(ctx context.Context, rank int) error {
	// Long runs of ranks go to one node, to keep its connections warm.
	client := c.client(c.Nodes[rank/500%len(c.Nodes)].URL)
	for {
		title, err := client.StaleTitle(ctx, titleID(rank))
		if err != nil {
			return err
		}
		warm := len(title.Saved) > 0
		for _, marks := range title.Saved {
			warm = warm && strings.HasPrefix(marks, opening)
		}
		if warm {
			return nil
		}
		if err := sleepUntil(ctx, time.Now().Add(250*time.Millisecond)); err != nil {
			return err
		}
	}
}
