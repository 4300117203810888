//go:build linux

package main

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
)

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
			if err := c.awaitOpenings(ctx, o.opening, from, to); err != nil {
				return fmt.Errorf("ranks %d to %d, after %v: %w", from, to, times, err)
			}
			times = append(times, fmt.Sprintf("%.0f", time.Since(began).Seconds()))
		}
		o.printf("ready in %.1f s; seconds from then until each tenth of the ranks had its openings: %v", c.started.Seconds(), times)
		return nil
	})
}

const openingsTook = "openings: seconds"

// awaitEveryOpening gives up shortly before the viewers of separate machines begin, since those will not wait.
func (c *cluster) awaitEveryOpening(ctx context.Context, o setup) {
	const toPrepare = 20 * time.Second
	ctx, cancel := o.beforeTheStart(ctx, toPrepare)
	defer cancel()
	began := time.Now()
	if err := c.awaitOpenings(ctx, o.opening, 1, o.titles); err != nil {
		o.printf("openings   were NOT all saved after %.0f s: %v", time.Since(began).Seconds(), err)
		return
	}
	c.note(openingsTook, time.Since(began).Seconds())
}

func everyOpeningWasSaved(rec *record.Record) (what, got string, met bool) {
	got = "no; give a later --start-at"
	if took := rec.Figures[openingsTook]; len(took) > 0 {
		got, met = fmt.Sprintf("in %.0f s", total(took)), true
	}
	return "prewarm had saved every opening beforehand", got, met
}

// awaitOpenings asks after the last rank first, so that waiting costs the cluster next to nothing.
func (c *cluster) awaitOpenings(ctx context.Context, segments, from, to int) error {
	if err := c.awaitOpening(ctx, segments, max(1, to)); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(16)
	for rank := from; rank < to; rank++ {
		group.Go(func() error { return c.awaitOpening(ctx, segments, rank) })
	}
	return group.Wait()
}

// hasOpening reports whether two segments of every rendition are saved, and so many of the highest, which prewarm takes further first.
func hasOpening(title api.Title, segments int) bool {
	has := func(marks string, segments int) bool {
		return !strings.Contains(marks[:min(segments, len(marks))], "0")
	}
	var highest string
	for _, r := range media.Ladder {
		highest = cmp.Or(title.Saved[r.String()], highest)
	}
	warm := highest != "" && has(highest, segments)
	for _, marks := range title.Saved {
		warm = warm && has(marks, 2)
	}
	return warm
}

func (c *cluster) awaitOpening(ctx context.Context, segments, rank int) error {
	// Long runs of ranks go to one node, to keep its connections warm.
	client := c.client(c.Nodes[rank/500%len(c.Nodes)].URL)
	for {
		title, err := client.StaleTitle(ctx, titleID(rank))
		if err != nil {
			return err
		}
		if hasOpening(title, segments) {
			return nil
		}
		if err := sleepUntil(ctx, time.Now().Add(250*time.Millisecond)); err != nil {
			return err
		}
	}
}
