//go:build linux

package main

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/sleep"
)

const (
	leavingPrefix = "leaving"
	leavingShare  = 40 // one title in so many: 1,000 on the fleet
	// leavingLength lets the fleet save them whole in half a minute.
	leavingLength = time.Minute
)

// deletion holds the starts during a deletion against those before and after, so that a trend over the run favours neither.
func deletion(o *setup) {
	const calm, erasing = 15 * time.Second, 30 * time.Second
	goals := []goal{noRefusal, quickStarts}
	o.deletes = true
	o.add(episode{"before the deletion", calm, nil, goals}, episode{"the deletion", erasing, deleteLeaving, goals}, episode{"after the deletion", calm, nil, goals})
}

func (o *setup) leaving() (ids []string) {
	for i := range o.titles / leavingShare {
		ids = append(ids, fmt.Sprint(leavingPrefix, i))
	}
	return ids
}

func deleteLeaving(ctx context.Context, o setup, c *cluster, window time.Time) error {
	if err := sleepUntil(ctx, window.Add(-100*time.Millisecond)); err != nil { // machines' clocks differ
		return err
	}
	ids := o.leaving()
	for _, id := range ids {
		c.Faults.Begin(record.Withdrawn, id)
	}
	if o.Shard > 0 {
		return nil
	}
	if err := cmp.Or(sleepUntil(ctx, window), c.api.Delete(ctx, ids)); err != nil {
		return err
	}
	answered := time.Since(window)
	for _, id := range ids {
		c.Faults.Begin(record.TakenDown, id)
	}
	err := c.until(ctx, func(seen api.Cluster) bool { return seen.Deleting == nil })
	o.printf("deletion   %d titles: answered in %d ms, the last copy gone in %.1f s", len(ids), answered.Milliseconds(), time.Since(window).Seconds())
	return err
}

// saveLeaving adds titles at the end of the catalogue, and has them saved whole.
func (c *cluster) saveLeaving(ctx context.Context, o setup) error {
	csv := []byte("id,duration\n")
	for _, id := range o.leaving() {
		csv = fmt.Appendf(csv, "%s,%g\n", id, leavingLength.Seconds())
	}
	if _, err := c.api.Import(ctx, api.Catalog{CSV: csv}, nil); err != nil {
		return err
	}
	if err := c.api.Warm(ctx, o.leaving()); err != nil {
		return err
	}
	return c.until(ctx, func(seen api.Cluster) bool { return len(seen.Warming) == 0 })
}

// until polls the cluster's state until something holds of it.
func (c *cluster) until(ctx context.Context, holds func(api.Cluster) bool) error {
	for {
		seen, err := c.api.Cluster(ctx)
		if err != nil || holds(seen) {
			return err
		}
		if !sleep.For(ctx, 250*time.Millisecond) {
			return ctx.Err()
		}
	}
}
