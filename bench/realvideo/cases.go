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

// figure is one result of a run. Systems are compared by the first that it gives.
type figure struct {
	name  string
	value float64
}

type benchmark struct {
	titles int // that a run uses up, beside those of --viewers
	run    func(context.Context, system) ([]figure, error)
}

// Each case but read gives seconds: of waiting, or of CPU time for each segment. The players' cases are added to these.
var cases = map[string]benchmark{
	"start":  {1, starts(1, 1, 0)},
	"seek":   {1, starts(1, 1, seekTo)},
	"crowd":  {1, starts(1, 20, 0)},
	"titles": {8, starts(8, 1, 0)},
	"busy":   {busyStarts, busy},
	"watch":  {len(mix), cpuOf(watch)},
	"warm":   {1, cpuOf(warm)},
	"read":   {1, read},
}

// starts has viewers begin some titles at once at 1080p, and gives the median of their times from the
// first playlist to the last byte of a segment and its sound. For a lone viewer it gives the steps too.
func starts(titles, viewers, index int) func(context.Context, system) ([]figure, error) {
	return func(ctx context.Context, s system) ([]figure, error) {
		urls := make([]string, titles)
		for i := range urls {
			var err error
			urls[i], err = s.fresh(ctx)
			if err != nil {
				return nil, err
			}
		}
		seconds, steps := make([]float64, titles*viewers), make([][]figure, titles*viewers)
		var all errgroup.Group
		began := time.Now()
		for i := range seconds {
			all.Go(func() error {
				v, err := open(ctx, urls[i/viewers], 1080)
				if err == nil {
					steps[i], err = v.fetchTimed(ctx, index)
				}
				seconds[i] = time.Since(began).Seconds()
				return err
			})
		}
		err := all.Wait()
		figures := []figure{{"", median(seconds)}}
		if len(steps) == 1 {
			figures = append(figures, steps[0]...)
		}
		return figures, err
	}
}

func cpuOf(work func(context.Context, *cluster) (segments int, _ error)) func(context.Context, system) ([]figure, error) {
	return func(ctx context.Context, s system) ([]figure, error) {
		c, ok := s.(*cluster)
		if !ok {
			return nil, errors.New("only wick's CPU time can be measured")
		}
		before, beforeErr := c.cpu()
		segments, err := work(ctx, c)
		err = errors.Join(beforeErr, err, c.settle(ctx))
		after, afterErr := c.cpu()
		return []figure{{"", (after - before) / float64(segments)}}, errors.Join(err, afterErr)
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
		all.Go(func() error { return v.play(ctx) })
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
func read(ctx context.Context, s system) ([]figure, error) {
	const session = 75 // segments
	c, ok := s.(*cluster)
	if !ok || c.store == nil {
		return nil, errors.New("only a cluster's reads from a server can be counted")
	}
	before := c.store.Sent.Load()
	url, _ := c.fresh(ctx)
	v, err := open(ctx, url, 1080)
	if err != nil {
		return nil, err
	}
	all := len(v[0].Segments)
	watched := min(all, session)
	for i := 0; i < watched && err == nil; i++ {
		_, err = v.fetch(ctx, (all-watched)/2+i)
	}
	err = errors.Join(err, c.settle(ctx))
	share := float64(c.size) * float64(watched) / float64(all)
	return []figure{{"", float64(c.store.Sent.Load()-before) / share}}, err
}
