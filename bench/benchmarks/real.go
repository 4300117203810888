//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/wick-cluster/wick/internal/measure/bench"
	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

const (
	// The head is warm this long before the viewers begin, which leaves time to restart and import the tail.
	warmBy = 18 * time.Second
	// Warming uses many slots, since its encodes burn no CPU.
	warmingSlots = 128
	forgetEvery  = 2 * time.Second
)

// realPeak is the brief's audience for the cluster's slots. More seeks make more starts of the same load.
func realPeak(o *setup) {
	o.Viewers, o.Fold, o.Seeks = 12.5*float64(o.nodes*o.slots), 8, 2
	o.Ramp, o.Duration = 40*time.Second, time.Minute
}

// realTrouble follows that with the brief's crowd of 1.5 viewers a slot, and loses a machine while they watch.
func realTrouble(o *setup) {
	const lasts = 20 * time.Second
	realPeak(o)
	o.Premiere.Viewers = 3 * o.nodes * o.slots / 2
	goals := []goal{noStall, startsAsPromised, noRefusal}
	o.add(episode{"a premiere", lasts, compareShares, goals}, episode{"a machine lost", lasts, loseMachine, goals})
}

// loseMachine freezes the coordinator's machine. That is harder than a kill, which resets every connection.
func loseMachine(ctx context.Context, o setup, c *cluster, window time.Time) error {
	coordinator, _, err := c.choose(ctx, o, window)
	if err != nil {
		return err
	}
	victims := slices.DeleteFunc(slices.Clone(c.members), func(m api.Member) bool { return m.Host != coordinator.Host })
	return c.pause(ctx, o.Duration-faultAt, victims...)
}

// playReal does this machine's part of a run in which viewers and nodes have separate machines.
func playReal(ctx context.Context, o setup) error {
	if len(o.viewerHosts) == 0 {
		return errors.New("this scenario needs --cluster, and --viewer-hosts that are not in it")
	}
	o.Premiere.At = o.Duration - o.episodesTake()
	if o.Shard < 0 {
		return serveReal(ctx, o)
	}
	c := &cluster{down: map[string]bool{}}
	if err := c.visit(ctx, o); err != nil {
		return err
	}
	_, err := playOn(ctx, o, func(ctx context.Context, o setup, c *cluster, window time.Time) error {
		var both errgroup.Group
		both.Go(func() error { return c.timeBareTransfers(ctx, o, window) })
		both.Go(func() error { return eachEpisode(ctx, o, c, window) })
		return both.Wait()
	}, func(use func(*cluster) error) error { return use(c) })
	return err
}

func serveReal(ctx context.Context, o setup) error {
	return inFolder(o, func(dir string) error {
		if err := warmHead(ctx, o, dir); err != nil {
			return fmt.Errorf("warm the head: %w", err)
		}
		var tail []api.Title
		if o.host == o.file.Members[0].Host {
			tail = catalogue(o.titles)[o.Fold:]
		}
		return runCluster(ctx, o, dir, tail, func(c *cluster) error {
			window := o.StartAt.Add(o.Ramp)
			ctx, cancel := context.WithDeadline(ctx, window.Add(o.Duration+realAuditTime))
			defer cancel()
			var all errgroup.Group
			all.Go(func() error { return serveBare(ctx, o) })
			all.Go(func() error { return c.forgetCopies(ctx) })
			all.Go(func() error { return eachEpisode(ctx, o, c, window) })
			usage, err := c.watchUsage(ctx, window, o.Duration)
			o.printf("machine    %s", usage)
			return errors.Join(err, all.Wait())
		})
	})
}

const realAuditTime = 8 * time.Second

// warmHead saves the fold at real size. A title keeps the burn with which it was imported, so the
// cluster first runs from a copy of its file that has next to none.
func warmHead(ctx context.Context, o setup, dir string) error {
	if o.Fold == 0 {
		return nil
	}
	quick := *o.file
	quick.Profile.Burn = 0.001
	o.clusterFile, o.slots, o.prewarm = filepath.Join(dir, "warming.cluster"), warmingSlots, "off"
	if err := quick.Save(o.clusterFile); err != nil {
		return err
	}
	const copiesOfASecond = 2.5e6 // bytes: four renditions, twice
	head := catalogue(o.Fold)
	for i := range head {
		head[i].Duration = o.warmGB * 1e9 * float64(o.nodes) / copiesOfASecond / float64(o.Fold)
	}
	inTime, cancel := context.WithDeadline(ctx, o.StartAt.Add(-warmBy))
	defer cancel()
	return runCluster(inTime, o, dir, head, func(c *cluster) error {
		if err := bench.Warm(inTime, c.api, o.Config); err != nil {
			return fmt.Errorf("%w: give a later --start-at, or less --warm-gb", err)
		}
		o.printf("warm       %.0f s before it had to be", time.Until(o.StartAt.Add(-warmBy)).Seconds())
		return sleepUntil(ctx, o.StartAt.Add(-warmBy)) // the other machines may still be asking
	})
}

// visit makes c a cluster that has no node on this machine, and waits for its titles.
func (c *cluster) visit(ctx context.Context, o setup) error {
	c.Token = o.file.FirstToken()
	c.api = c.client(o.file.Members[0].URL)
	if err := c.awaitTitles(ctx, o); err != nil {
		return err
	}
	return c.awaitAll(ctx)
}

// forgetCopies keeps this machine's copies out of its page cache.
func (c *cluster) forgetCopies(ctx context.Context) error {
	for sleep.For(ctx, forgetEvery) {
		err := filepath.WalkDir(c.Dir, func(path string, entry fs.DirEntry, err error) error {
			if err == nil {
				err = forget(path, entry.Name())
			}
			if errors.Is(err, fs.ErrNotExist) {
				return nil
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func forget(path, name string) error {
	if _, notACopy := disk.ParseCopy(name); notACopy != nil {
		return nil //nolint:nilerr // other files stay cached
	}
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	return unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)
}

var realGoals = []goal{coldNearItsEncode, quickWarmStarts, noRefusal}

func coldNearItsEncode(rec *record.Record) (what, got string, met bool) {
	s := bench.SummarizeStarts(rec)
	encode := s.Breakdown["encode"].P99
	return "cold p99 within 100 ms of the encode's", fmt.Sprintf("%s, of %d, and %s at 1080p; the encode's is %s", s.Cold.P99, s.Cold.Count, s.ColdByRendition["1080p"].P99, encode),
		s.Cold.Count > 0 && s.Cold.P99 <= encode+100
}

func quickWarmStarts(rec *record.Record) (what, got string, met bool) {
	warm := bench.SummarizeStarts(rec).Warm
	return "warm p99 at most 60 ms", fmt.Sprintf("%s / %s, of %d", warm.P50, warm.P99, warm.Count), warm.Count > 0 && warm.P99 <= 60
}

func noStall(rec *record.Record) (what, got string, met bool) {
	stalled := rec.Timeline.Sum(rec.Run.Window).Stalled
	return "no stall", fmt.Sprintf("%s in all", stalled), stalled == 0
}

// startsAsPromised excuses nothing, not even the time that a viewer spent on a node that was lost.
func startsAsPromised(rec *record.Record) (what, got string, met bool) {
	s := bench.SummarizeStarts(rec)
	cold := max(s.Cold.Max, s.Premiere.Max)
	return "no start over 3 s cold or 1 s warm", fmt.Sprintf("%s and %s", cold, s.Warm.Max), cold <= 3000 && s.Warm.Max <= 1000
}
