//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/test/trouble"
)

// The tests of package trouble have one client on 24 slots. Here the trouble grows with the cluster.
const slotsAClient = 24

// troubleLasts includes the calm before each.
const troubleLasts = faultAt + 15*time.Second

// troubled is an episode in which the other viewers should notice nothing.
func troubled(name string, e event) episode {
	return episode{name, troubleLasts, e, []goal{noRefusal, stallsUnder(0.1), noStartOver3s, quickStarts}}
}

// aBurst may get others turned away for as long as it lasts, but not made late.
var aBurst = episode{"a burst of cold starts", troubleLasts, burst, []goal{burstInTime, noRefusal, stallsUnder(0.1), quickStarts}}

func troubles(o *setup) {
	o.Duration = 0
	o.add(
		troubling("crawlers with HEAD", trouble.Crawler(http.MethodHead, 4), slotsAClient),
		troubling("crawlers with GET", trouble.Crawler(http.MethodGet, 4), slotsAClient),
		troubling("scrubbers", trouble.Scrubber("1080p/index.m3u8"), slotsAClient),
		troubling("downloads with 128 connections", trouble.Download(128), 4*slotsAClient),
		troubled("both holders paused", loseHolders), aBurst,
	)
}

// target is the least popular titles. On separate machines, each has its share of them.
func (c *cluster) target(o setup, titles int) (t trouble.Target) {
	t.Segments = int(time.Hour / media.SegmentLength)
	for _, n := range c.members {
		t.Nodes = append(t.Nodes, n.URL)
	}
	for rank := o.titles - o.Shard; rank > max(0, o.titles-titles); rank -= o.Shards {
		t.Titles = append(t.Titles, media.TitleID(titleID(rank)))
	}
	return t
}

// troubling runs one client for every so many slots, each with titles and a first node of its own, until the window ends.
func troubling(name string, client trouble.Client, slotsEach int) episode {
	return troubled(name, func(ctx context.Context, o setup, c *cluster, window time.Time) error {
		if err := sleepUntil(ctx, window.Add(faultAt)); err != nil {
			return err
		}
		ctx, cancel := context.WithDeadline(ctx, window.Add(o.Duration))
		defer cancel()
		all, count := c.target(o, o.titles/2), max(1, len(c.members)*o.slots/slotsEach/o.Shards)
		var clients sync.WaitGroup
		var sent, served atomic.Int64
		for i := range min(count, len(all.Titles)) {
			own, first := all, i%len(all.Nodes)
			own.Titles = all.Titles[i*len(all.Titles)/count:]
			own.Nodes = slices.Concat(all.Nodes[first:], all.Nodes[:first])
			clients.Go(func() {
				asked, got := client(ctx, own)
				sent.Add(int64(asked))
				served.Add(int64(got))
			})
		}
		clients.Wait()
		o.printf("trouble    %d %s were served %d of %d segments", count, name, served.Load(), sent.Load())
		return nil
	})
}

// burst starts 120 cold titles at once for every 35 slots. Others may be turned away for as long as it lasts.
func burst(ctx context.Context, o setup, c *cluster, window time.Time) error {
	if err := sleepUntil(ctx, window.Add(faultAt)); err != nil {
		return err
	}
	defer c.Faults.Begin(record.NoRoom, "")()
	for _, s := range trouble.Burst(ctx, c.target(o, len(c.members)*o.slots*120/35)) {
		switch {
		case s.Err != nil:
			c.note(burstFailed, s.Took.Seconds())
		case s.TurnedAway:
			c.note(burstTurnedAway, s.Took.Seconds())
		default:
			c.note(burstPlayed, s.Took.Seconds())
		}
	}
	return sleepUntil(ctx, window.Add(faultAt+3*time.Second)) // as long on every machine
}

// These figures have the seconds that each start of the burst took.
const (
	burstPlayed     = "burst: played"
	burstTurnedAway = "burst: turned away"
	burstFailed     = "burst: failed"
)

func burstInTime(rec *record.Record) (what, got string, met bool) {
	played, turnedAway, failed := rec.Figures[burstPlayed], rec.Figures[burstTurnedAway], rec.Figures[burstFailed]
	late := func(took []float64) int {
		return len(slices.DeleteFunc(slices.Clone(took), func(seconds float64) bool { return seconds <= 3 }))
	}
	slowest := slices.Max(slices.Concat(played, turnedAway, failed, []float64{0}))
	return "the burst is served or turned away within 3 s",
		fmt.Sprintf("%d played, %d of them late; %d were turned away, %d of them late; %d failed; the slowest answer took %.2f s",
			len(played), late(played), len(turnedAway), late(turnedAway), len(failed), slowest), slowest > 0 && slowest <= 3 && len(failed) == 0
}

// loseHolders pauses both holders of one saved segment after another, and asks a third node for it at once.
func loseHolders(ctx context.Context, o setup, c *cluster, window time.Time) error {
	if o.Shards > 1 {
		o.printf("left out   the paused holders, who may be on other machines")
		return nil
	}
	const each = 5 * time.Second
	var times []time.Duration
	for turn, id := range c.target(o, int((o.Duration-faultAt)/each)).Titles {
		if err := sleepUntil(ctx, window.Add(faultAt+time.Duration(turn)*each)); err != nil {
			return err
		}
		first, path := c.members[turn%len(c.members)], fmt.Sprintf("/titles/%s/1080p/500.m4s", id)
		// Its origin holds a copy. The worst case is a coordinator that falls silent before others know of the record.
		if coordinator, err := c.coordinator(ctx); err == nil && turn%2 == 0 {
			first = coordinator
		}
		if err := c.client(first.URL).Call(ctx, http.MethodHead, path, nil, nil); err != nil {
			return err
		}
		saved, err := c.client(first.URL).Segment(ctx, string(id), "1080p", 500)
		if err != nil {
			return err
		}
		holds := func(n api.Member) bool { return slices.Contains(saved.Holders, n.ID) }
		stranger := slices.IndexFunc(c.members, func(n api.Member) bool { return n != first && !holds(n) })
		if stranger < 0 || len(c.members) < 5 {
			return errors.New("this scenario needs five nodes")
		}
		var paused sync.WaitGroup
		paused.Go(func() {
			_ = c.pause(ctx, 3*time.Second, slices.DeleteFunc(slices.Clone(c.members), func(n api.Member) bool { return !holds(n) })...)
		})
		time.Sleep(10 * time.Millisecond) // until the signals have been sent
		began := time.Now()
		err = c.client(c.members[stranger].URL).Call(ctx, http.MethodGet, path, nil, nil)
		times = append(times, time.Since(began).Round(time.Millisecond))
		paused.Wait()
		if err != nil {
			return err
		}
	}
	o.printGoal("a segment whose holders are out of reach comes in 1 s", fmt.Sprint(times), len(times) > 0 && slices.Max(times) <= time.Second)
	return nil
}
