//go:build linux

package main

import (
	"context"
	"fmt"
	"math"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/dispatch/admission"
	"github.com/wick-cluster/wick/internal/measure/bench"
	"github.com/wick-cluster/wick/internal/media"
	model "github.com/wick-cluster/wick/test/evening"
)

// A variation is a change to the evening.
type variation struct {
	name   string
	change func(*model.Config)
}

var audiences = []variation{
	{"standard", func(*model.Config) {}},
	{"no prewarm", func(c *model.Config) { c.NoPrewarm = true }},
	{"players that don't adapt", func(c *model.Config) { c.Players = bench.Fixed }},
	{"skew 0.8, 70% of the viewers", func(c *model.Config) { c.Zipf, c.Viewers = 0.8, 0.7*c.Viewers }},
	{"skew 1.2, twice the viewers", func(c *model.Config) { c.Zipf, c.Viewers = 1.2, 2*c.Viewers }},
	{"1-minute sessions, 60% of the viewers", func(c *model.Config) { c.Session, c.Viewers = time.Minute, 0.6*c.Viewers }},
	{"40-minute sessions", func(c *model.Config) { c.Session = 40 * time.Minute }},
	{"all want 1080p", func(c *model.Config) { c.Mix = [4]float64{0, 0, 0, 1} }},
	{"phones", func(c *model.Config) { c.Mix = [4]float64{30, 40, 25, 5} }},
	{"all resume", func(c *model.Config) { c.Resume = 1 }},
	{"popularity shuffled", func(c *model.Config) { c.Misranked = 1 }},
	{"a new coordinator at the peak", func(c *model.Config) { c.FaultAt = c.Rise + time.Minute }},
	{"a quarter of the slots lost", func(c *model.Config) { c.FaultAt, c.Lost = c.Rise+time.Minute, 0.25 }},
	{"half of the slots lost", func(c *model.Config) { c.FaultAt, c.Lost = c.Rise+time.Minute, 0.495 }},
	{"half the viewers", func(c *model.Config) { c.Viewers /= 2 }},
	{"twice the viewers", func(c *model.Config) { c.Viewers *= 2 }},
}

func tryAudiences(_ context.Context, o setup) error { return simulate(o, audiences) }

// trySizes plays the same viewers on smaller and larger clusters.
func trySizes(_ context.Context, o setup) error {
	var sizes []variation
	for _, times := range []float64{0.375, 0.5, 0.75, 1, 1.5, 2, 3} {
		sizes = append(sizes, variation{fmt.Sprintf("%.0f nodes", times*float64(o.nodes)), func(c *model.Config) { c.Slots *= times }})
	}
	return simulate(o, sizes)
}

// tryRealPrices plays the evening at --prices, from empty and after idle hours.
func tryRealPrices(_ context.Context, o setup) error {
	var runs []variation
	for _, times := range []float64{1, 1.1, 1.25, 1.5} {
		runs = append(runs, variation{fmt.Sprintf("%.0f%% of the nodes, empty", 100*times), func(c *model.Config) { c.Slots *= times }})
	}
	for _, hours := range []time.Duration{1, 3, 12} {
		runs = append(runs, variation{fmt.Sprintf("after %d idle hours", hours), func(c *model.Config) { c.Idle = hours * time.Hour }})
	}
	return simulate(o, runs)
}

// simulate plays variations of the evening in package evening's model.
func simulate(o setup, variations []variation) error {
	listing := model.NewLibrary(catalogue(o.titles)).Listing
	var prices media.PriceList
	if o.prices != "" {
		var err error
		prices, err = media.ParsePriceList(o.prices)
		if err != nil {
			return err
		}
	}
	rows := make([]string, len(variations))
	var runs errgroup.Group
	runs.SetLimit(max(1, runtime.NumCPU()/2))
	for i, a := range variations {
		runs.Go(func() error {
			c := model.Config{Config: o.Config, Catalogue: listing, Slots: float64(o.nodes * o.slots), Prices: prices, Steered: 1 - o.Ticketless}
			a.change(&c)
			minutes, err := model.Run(c)
			if err != nil {
				return err
			}
			all, late := model.Sum(minutes), model.Sum(minutes[len(minutes)/3:])
			var whole []float64
			for _, m := range minutes[len(minutes)*3/4:] {
				whole = append(whole, m.Share(admission.Whole))
			}
			rows[i] = fmt.Sprintf("%-38s%8.2f%%%8.3f%%%7.1f%%%8.1f%%%6.1f%%%7.0f to %.0f%%", a.name, 100*all.Share(0), 100*all.Stalls(),
				100*late.Share(admission.Whole), 100*late.Bitrate(), 100*late.Busy/late.Slots, math.Floor(100*slices.Min(whole)), math.Ceil(100*slices.Max(whole)))
			return nil
		})
	}
	if err := runs.Wait(); err != nil {
		return err
	}
	o.printf("%-38s%9s%9s%8s%9s%7s  %s", "", "refused", "stalls", "whole", "bitrate", "busy", "whole by minute")
	for _, row := range rows {
		o.printf("%s", row)
	}
	o.printf("The whole ladder, bitrate and busy slots are those of the last two thirds, and the minutes those of the last quarter.")
	return nil
}
