//go:build linux

package main

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/measure/bench"
	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/operate/api"
)

// The names of the figures that these episodes add to the record.
const (
	importTook     = "import: seconds"
	importAdded    = "import: titles"
	survivorsSlots = "survivors: slots"
	survivorsBusy  = "survivors: busy slots"
)

// importAsMany doubles the catalogue, with titles that nobody watches.
func importAsMany(ctx context.Context, o setup, c *cluster, window time.Time) error {
	if o.Shard > 0 {
		return nil
	}
	csv, err := o.csvOf(catalogue(2 * o.titles)[o.titles:])
	if err != nil {
		return err
	}
	if err := sleepUntil(ctx, window.Add(faultAt)); err != nil {
		return err
	}
	result, err := c.api.Import(ctx, api.Catalog{CSV: csv}, nil)
	if err == nil {
		c.note(importAdded, float64(result.Added))
		c.note(importTook, (time.Since(window) - faultAt).Seconds())
	}
	return err
}

func importEndedInItsEpisode(rec *record.Record) (what, got string, met bool) {
	added, took := total(rec.Figures[importAdded]), total(rec.Figures[importTook])
	return "the import ends within its episode", fmt.Sprintf("%.0f titles in %.1f s", added, took),
		added > 0 && faultAt.Seconds()+took < rec.Run.Window.Length().Seconds()
}

// recoverIn is how soon after a loss the survivors should be busy again.
const recoverIn = 10 * time.Second

// loseHalf is killHalf, and then asks each survivor on this machine how busy it is in the last 2 s of recoverIn.
// The coordinator's word would not do, since it may be behind.
func loseHalf(ctx context.Context, o setup, c *cluster, window time.Time) error {
	if err := killHalf(ctx, o, c, window); err != nil {
		return err
	}
	end := window.Add(o.peakAt() + faultAt + recoverIn)
	var asks sync.WaitGroup
	for _, n := range c.Nodes {
		if n.Running() {
			asks.Go(func() {
				c.note(survivorsSlots, float64(o.slots))
				before, from, beforeErr := slotTimeAt(ctx, n.URL, end.Add(-2*time.Second))
				after, to, afterErr := slotTimeAt(ctx, n.URL, end)
				if beforeErr == nil && afterErr == nil {
					c.note(survivorsBusy, (after-before)/to.Sub(from).Seconds())
				}
			})
		}
	}
	asks.Wait()
	return ctx.Err()
}

// slotTimeAt reads, at or soon after a moment, how many slot seconds a node has spent.
func slotTimeAt(ctx context.Context, url string, at time.Time) (spent float64, read time.Time, err error) {
	if err := sleepUntil(ctx, at); err != nil {
		return 0, at, err
	}
	samples, err := bench.Scrape(ctx, http.DefaultClient, url)
	for name, value := range samples {
		if strings.HasPrefix(name, bench.SlotTimeMetric) {
			spent += value
		}
	}
	return spent, time.Now(), err
}

// survivorsAreBusy counts a survivor that did not answer as idle.
func survivorsAreBusy(rec *record.Record) (what, got string, met bool) {
	slots, busy := rec.Figures[survivorsSlots], rec.Figures[survivorsBusy]
	share := total(busy) / max(1, total(slots))
	return "the survivors' slots are 90% busy 10 s after the loss",
		fmt.Sprintf("%.1f%% of %.0f slots; %d of %d nodes answered", 100*share, total(slots), len(busy), len(slots)), share >= 0.9
}
