//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/test/harness"
)

// seekTo is the segment at 28 s, which is the worst seek where keyframes come every 10 s.
const seekTo = 7

// mix is the heights that ten viewers watch.
var mix = []int{360, 480, 480, 720, 720, 720, 1080, 1080, 1080, 1080}

// Each case but read gives seconds: of waiting, or of CPU time for each segment.
var cases = map[string]struct {
	titles int // that a run uses up
	run    func(context.Context, system) (float64, error)
}{
	"start":  {1, starts(1, 1, 0)},
	"seek":   {1, starts(1, 1, seekTo)},
	"crowd":  {1, starts(1, 20, 0)},
	"titles": {8, starts(8, 1, 0)},
	"watch":  {len(mix), cpuOf(watch)},
	"warm":   {1, cpuOf(warm)},
	"read":   {1, read},
}

// starts has viewers begin some titles at once at 1080p, and gives the median of their times from the
// first playlist to the last byte of a segment and its sound.
func starts(titles, viewers, index int) func(context.Context, system) (float64, error) {
	return func(ctx context.Context, s system) (float64, error) {
		urls, seconds := make([]string, titles), make([]float64, titles*viewers)
		for i := range urls {
			var err error
			if urls[i], err = s.fresh(ctx); err != nil {
				return 0, err
			}
		}
		var all errgroup.Group
		began := time.Now()
		for i := range seconds {
			all.Go(func() error {
				v, err := open(ctx, urls[i/viewers], 1080)
				if err == nil {
					err = v.fetch(ctx, index)
				}
				seconds[i] = time.Since(began).Seconds()
				return err
			})
		}
		err := all.Wait()
		return median(seconds), err
	}
}

func cpuOf(work func(context.Context, *cluster) (segments int, _ error)) func(context.Context, system) (float64, error) {
	return func(ctx context.Context, s system) (float64, error) {
		c, ok := s.(*cluster)
		if !ok {
			return 0, errors.New("only wick's CPU time can be measured")
		}
		before, beforeErr := c.cpu()
		segments, err := work(ctx, c)
		err = errors.Join(beforeErr, err, c.settle(ctx))
		after, afterErr := c.cpu()
		return (after - before) / float64(segments), errors.Join(err, afterErr)
	}
}

// watch has each viewer of the mix play a title of their own to its end, two segments ahead.
// Only so many play at once as leave the cluster well short of full.
func watch(ctx context.Context, c *cluster) (segments int, _ error) {
	var all errgroup.Group
	all.SetLimit(max(1, *nodes**slots/3))
	for _, height := range mix {
		url, _ := c.fresh(ctx) // a cluster's never fails
		v, err := open(ctx, url, height)
		if err != nil {
			return 0, err
		}
		segments += len(v[0].Segments)
		all.Go(func() error {
			due := time.Now().Add(-2 * v[0].Segments[0].Duration)
			for index, segment := range v[0].Segments {
				sleep.For(ctx, time.Until(due))
				if err := v.fetch(ctx, index); err != nil {
					return err
				}
				due = due.Add(segment.Duration)
			}
			return nil
		})
		sleep.For(ctx, time.Second)
	}
	return segments, all.Wait()
}

// warm saves a whole title. A segment counts once for all its renditions.
func warm(ctx context.Context, c *cluster) (segments int, _ error) {
	url, _ := c.fresh(ctx)
	said, err := harness.Command(c.Binary, "warm", fmt.Sprint("t", c.used), "--wait", "--server", c.Nodes[0].URL, "--token", c.Token).CombinedOutput()
	if err != nil {
		return 0, fmt.Errorf("wick warm: %w\n%s", err, said)
	}
	v, err := open(ctx, url, 1080)
	if err != nil {
		return 0, err
	}
	return len(v[0].Segments), nil
}

// read has a viewer play five minutes from the middle of a title, or all of a shorter one, as fast as it
// comes. It gives the bytes that the store sent, over that stretch's share of the file.
func read(ctx context.Context, s system) (float64, error) {
	const session = 75 // segments
	c, ok := s.(*cluster)
	if !ok || c.store == nil {
		return 0, errors.New("only a cluster's reads from a server can be counted")
	}
	before := c.store.Sent.Load()
	url, _ := c.fresh(ctx)
	v, err := open(ctx, url, 1080)
	if err != nil {
		return 0, err
	}
	all := len(v[0].Segments)
	watched := min(all, session)
	for i := 0; i < watched && err == nil; i++ {
		err = v.fetch(ctx, (all-watched)/2+i)
	}
	err = errors.Join(err, c.settle(ctx))
	return float64(c.store.Sent.Load()-before) / (float64(c.size) * float64(watched) / float64(all)), err
}
