//go:build linux

package main

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/sleep"
)

const (
	// busyStarts is how many starts and seeks a run of the case "busy" times, and busyGap the time between two.
	busyStarts = 10
	busyGap    = 2 * time.Second
	// joinGap is the time between two viewers who build up the load.
	joinGap = 500 * time.Millisecond
)

// busy times cold starts and seeks at 1080p, while other viewers each watch a title that is not saved.
// The source must last longer than the run.
func busy(ctx context.Context, s system) ([]figure, error) {
	c, ok := s.(*cluster)
	if !ok {
		return nil, errors.New("only wick can be measured under load")
	}
	watching, leave := context.WithCancel(ctx)
	defer leave()
	var audience errgroup.Group
	for n := range *viewers {
		url, _ := c.fresh(ctx) // a cluster's never fails
		audience.Go(func() error { return watchUntilCancelled(watching, url, mix[3*n%len(mix)]) })
		sleep.For(ctx, joinGap)
	}

	began := time.Now()
	before, err := c.cpu()
	var seconds []float64
	var lowered float64
	for n := 0; n < busyStarts && err == nil; n++ {
		sleep.For(ctx, busyGap)
		took, asWanted, startErr := timeStart(ctx, c, n%2*seekTo)
		seconds, err = append(seconds, took.Seconds()), startErr
		if !asWanted {
			lowered++
		}
	}
	after, afterErr := c.cpu()
	used := (after - before) / time.Since(began).Seconds() / float64(*nodes**slots)
	leave()
	if err := errors.Join(err, afterErr, audience.Wait()); err != nil {
		return nil, err
	}
	return []figure{{"slowest", slices.Max(seconds)}, {"median", median(seconds)}, {"share of cores in use", used}, {"below 1080p", lowered}}, nil
}

func timeStart(ctx context.Context, c *cluster, index int) (took time.Duration, asWanted bool, _ error) {
	url, _ := c.fresh(ctx)
	began := time.Now()
	v, asWanted, err := openOrLower(ctx, url, 1080)
	if err == nil {
		_, err = v.fetch(ctx, index)
	}
	return time.Since(began), asWanted, err
}

func watchUntilCancelled(ctx context.Context, url string, height int) error {
	v, _, err := openOrLower(ctx, url, height)
	if err == nil {
		err = v.play(ctx)
	}
	switch {
	case ctx.Err() != nil:
		return nil
	case err == nil:
		return errors.New("the source ended before the run did")
	}
	return err
}
