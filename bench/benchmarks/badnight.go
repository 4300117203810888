//go:build linux

package main

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/measure/bench"
	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/sleep"
)

// A bad night takes a zone, or half of the nodes, from a cluster that is well warmed. That is the hard case, since
// viewers of saved titles book no slots, and need one for each segment whose copies are lost. Each fault comes in its
// episode's first moment, and its goals excuse nothing.

const (
	// realPrices were measured on 1080p masters.
	realPrices = "360p=2.13,480p=2.15,720p=2.6,1080p=3.5,lite=1.23,audio=0.03,lead-in=0.7,scatter=0.2"
	// viewersAWarmTitle keeps the fold large. In a small one, a lost segment that is made again serves a crowd.
	viewersAWarmTitle = 50
	// warmTitleLength keeps the time to warm that fold short. Most viewers stay for less.
	warmTitleLength = 20 * time.Minute
	// foldSlots is how many slots a node has meanwhile. Emulated encodes burn next to nothing.
	foldSlots = 512
	// restartBefore is how long before --start-at separate machines end the warming, and restart together.
	restartBefore = 75 * time.Second
)

// badNight gives the defaults of a scenario with some episodes, each of which lasts for --episode.
func badNight(episodes func() []episode) func(*setup) {
	return func(o *setup) {
		o.zones, o.prices, o.prewarm, o.Players, o.Fold = 3, realPrices, "off", bench.Mixed, 0
		// The load is reckoned at the standard list price, so this takes about 80% of the slots.
		o.Load, o.Ramp, o.Duration, o.episodeLasts = 0.4, time.Minute, 30*time.Second, 3*time.Minute
		o.goals = nightGoals(0.1, 0)
		o.derive = func(o *setup) {
			if o.Fold == 0 && len(o.sources) == 0 {
				o.Fold = max(1, int(o.Viewers)/viewersAWarmTitle)
			}
			for _, e := range episodes() {
				e.lasts, e.event = o.episodeLasts, tallied(e.name, e.event)
				o.add(e)
			}
		}
	}
}

func nightGoals(stallsPercent, refusedPercent float64) []goal {
	return []goal{noErrorToWatchers, stallsUnder(stallsPercent), turnedAwayAtMost(refusedPercent), admittedStartsInTime}
}

func zoneEpisodes() []episode {
	return []episode{
		{name: "a zone falls silent", event: silenceZone, goals: nightGoals(0.1, 1)},
		{name: "it wakes", event: calm, goals: nightGoals(0.1, 1)},
		{name: "a zone dies", event: killZone, goals: nightGoals(0.1, 1)},
		{name: "it starts again", event: startDead, goals: nightGoals(0.1, 1)},
	}
}

func halfEpisodes() []episode {
	return []episode{{name: "half of the nodes die", event: killHalfNow, goals: nightGoals(0.2, 3)}}
}

func pausingEpisodes() []episode {
	return []episode{{name: "half of the nodes die, and two survivors keep pausing", event: killHalfAndPause, goals: nightGoals(0.5, 3)}}
}

// wholeNight has every fault in one run, so that the cluster is warmed only once.
func wholeNight() []episode {
	pausing := episode{name: "two survivors keep pausing", event: pauseTwoSurvivors, goals: nightGoals(0.5, 3)}
	return slices.Concat(zoneEpisodes(), halfEpisodes(), []episode{pausing})
}

// playWarmed first saves the fold on the same nodes with many more slots. Real video would take too long, so it is
// played cold.
func playWarmed(ctx context.Context, o setup) error {
	if len(o.sources) > 0 {
		return playing(eachEpisode)(ctx, o)
	}
	titles := catalogue(o.titles)
	for i := range min(o.Fold, len(titles)) {
		titles[i].Duration = warmTitleLength.Seconds()
	}
	if o.Shard != 0 {
		titles = nil
	}
	_, err := playOn(ctx, o, eachEpisode, func(use func(*cluster) error) error {
		return inFolder(o, func(dir string) error {
			quick := o
			quick.slots, quick.keep = foldSlots, ""
			err := runCluster(ctx, quick, dir, titles, func(c *cluster) error { return c.warmFold(ctx, o) })
			if err != nil {
				return err
			}
			return runCluster(ctx, o, dir, nil, use)
		})
	})
	return err
}

// warmFold returns once the fold is saved, and written to the archive if there is one. Separate machines need each
// other until then, so they all return at the same moment.
func (c *cluster) warmFold(ctx context.Context, o setup) (err error) {
	began := time.Now()
	warming, end := o.beforeTheStart(ctx, restartBefore)
	defer end()
	if o.Shard == 0 {
		err = bench.Warm(warming, c.api, o.Config)
		for _, m := range c.members {
			for err == nil && hasUploadsLeft(warming, m.URL) {
				err = sleepUntil(warming, time.Now().Add(time.Second))
			}
		}
		if err := cmp.Or(err, warming.Err()); err != nil {
			return fmt.Errorf("warm %d titles, which must end %s before any --start-at: %w", o.Fold, restartBefore, err)
		}
		o.printf("warmed     %d titles in %.0f s", o.Fold, time.Since(began).Seconds())
	}
	return sleepUntil(ctx, o.StartAt.Add(-restartBefore))
}

func hasUploadsLeft(ctx context.Context, url string) bool {
	samples, _ := bench.Scrape(ctx, http.DefaultClient, url) // a node that does not answer uploads nothing
	return samples[bench.UploadsMetric] > 0
}

// chooseNow is choose for a fault at the very beginning of a window.
func (c *cluster) chooseNow(ctx context.Context, o setup, window time.Time) (api.Member, []api.Member, error) {
	return c.choose(ctx, o, window.Add(-faultAt))
}

// coordinatorsZone waits for the moment of the fault, and leaves c calling another zone.
func (c *cluster) coordinatorsZone(ctx context.Context, o setup, window time.Time) ([]api.Member, error) {
	coordinator, others, err := c.chooseNow(ctx, o, window)
	if err != nil {
		return nil, err
	}
	isElsewhere := func(m api.Member) bool { return m.Zone != coordinator.Zone }
	c.api = c.client(others[slices.IndexFunc(others, isElsewhere)].URL)
	return slices.DeleteFunc(slices.Clone(c.members), isElsewhere), nil
}

// silenceZone stops the zone's processes for the episode, so that their sockets stay open and answer nothing.
func silenceZone(ctx context.Context, o setup, c *cluster, window time.Time) error {
	zone, err := c.coordinatorsZone(ctx, o, window)
	if err != nil {
		return err
	}
	return c.pause(ctx, o.Duration, zone...)
}

func killZone(ctx context.Context, o setup, c *cluster, window time.Time) error {
	zone, err := c.coordinatorsZone(ctx, o, window)
	if err != nil {
		return err
	}
	return c.kill(zone...)
}

func calm(context.Context, setup, *cluster, time.Time) error { return nil }

func startDead(ctx context.Context, o setup, c *cluster, window time.Time) error {
	if err := sleepUntil(ctx, window); err != nil {
		return err
	}
	var starts errgroup.Group
	for _, m := range c.members {
		if !c.isDown(m) {
			continue
		}
		starts.Go(func() (err error) {
			defer c.setDown([]api.Member{m}, false)
			for _, n := range c.own(m) {
				err = n.Start()
			}
			for err == nil && c.client(m.URL).Ready(ctx) != nil {
				err = sleepUntil(ctx, time.Now().Add(250*time.Millisecond))
			}
			return err
		})
	}
	err := starts.Wait()
	o.printf("returned   the last node was ready after %.1f s", time.Since(window).Seconds())
	return err
}

func killHalfNow(ctx context.Context, o setup, c *cluster, window time.Time) error {
	return killHalf(ctx, o, c, window.Add(-faultAt))
}

func killHalfAndPause(ctx context.Context, o setup, c *cluster, window time.Time) error {
	if err := killHalfNow(ctx, o, c, window); err != nil {
		return err
	}
	return pauseTwoSurvivors(ctx, o, c, window)
}

// pauseTwoSurvivors has two nodes stop for up to 7 s at a time, and run for about a third of a second in between.
// A bare majority needs both. Neither is the coordinator, if there is one.
func pauseTwoSurvivors(ctx context.Context, o setup, c *cluster, window time.Time) error {
	if err := sleepUntil(ctx, window); err != nil {
		return err
	}
	status, _ := c.api.Status(ctx) // during an election, any node will do
	survivors := slices.DeleteFunc(slices.Clone(c.members), func(m api.Member) bool { return m.ID == status.Coordinator || c.isDown(m) })
	episode, end := context.WithDeadline(ctx, window.Add(o.Duration))
	defer end()
	var pausers sync.WaitGroup
	for i, victim := range survivors[max(1, len(survivors)-2):] { // c calls the first
		random := rand.New(rand.NewPCG(o.Seed, uint64(i)))
		pausers.Go(func() {
			for episode.Err() == nil {
				share := random.Float64() // squared, so that most pauses are short
				_ = c.pause(episode, time.Duration((0.2+6.8*share*share)*float64(time.Second)), victim)
				sleep.For(episode, time.Duration(100+random.IntN(500))*time.Millisecond)
			}
		})
	}
	pausers.Wait()
	return ctx.Err()
}

// tallies are the counters that show what a fault costs beyond its viewers.
var tallies = []struct{ name, metric string }{
	{"unsaved replies", "wick_origin_unsaved_total"},
	{"segments made again", "wick_segments_rebuilt_total"},
	{"repairs", "wick_repairs_total"},
	{"bytes read from the archive", "wick_archive_bytes_total{read}"},
}

// tallied prints by how much those grow in an episode, on the nodes that answer at its end.
func tallied(name string, during event) event {
	return func(ctx context.Context, o setup, c *cluster, window time.Time) error {
		var before, after map[string]map[string]float64
		var reads sync.WaitGroup
		reads.Go(func() {
			before = c.scrapeAll(ctx)
			_ = sleepUntil(ctx, window.Add(o.Duration-time.Second))
			after = c.scrapeAll(ctx)
		})
		err := during(ctx, o, c, window)
		reads.Wait()
		var parts []string
		for _, t := range tallies {
			grown := 0.0
			for node, samples := range after {
				for series, value := range samples {
					if strings.HasPrefix(series, t.metric) {
						grown += max(0, value-before[node][series])
					}
				}
			}
			parts = append(parts, fmt.Sprintf("%.0f %s", grown, t.name))
		}
		o.printf("tally      %s: %s", name, strings.Join(parts, ", "))
		return err
	}
}

// scrapeAll gives the metrics of each node that answers promptly.
func (c *cluster) scrapeAll(ctx context.Context) map[string]map[string]float64 {
	ctx, cancel := context.WithTimeout(ctx, 900*time.Millisecond)
	defer cancel()
	all := map[string]map[string]float64{}
	var mu sync.Mutex
	var scrapes sync.WaitGroup
	for _, n := range c.Nodes {
		scrapes.Go(func() {
			if samples, err := bench.Scrape(ctx, http.DefaultClient, n.URL); err == nil {
				mu.Lock()
				defer mu.Unlock()
				all[n.ID] = samples
			}
		})
	}
	scrapes.Wait()
	return all
}

// noErrorToWatchers counts each 503, though another node may then have answered, and each segment that never came.
func noErrorToWatchers(rec *record.Record) (what, got string, met bool) {
	var shed int
	for _, f := range rec.Faults {
		if f.Kind == record.Shed && rec.Run.Window.Has(f.At) {
			shed++
		}
	}
	refused := rec.Waits.Sum(rec.Run.Window).RefusedLater
	return "no error to a watcher", fmt.Sprintf("%d got 503, and %d never got their segment", refused, shed), refused == 0 && shed == 0
}

// startsIn counts the new viewers of a record's window, and those of them for whom something holds.
func startsIn(rec *record.Record, holds func(*record.Start) bool) (count, all int) {
	for i := range rec.Starts {
		if s := &rec.Starts[i]; rec.Run.Window.Has(s.Began) && !s.Seek {
			all++
			if holds(s) {
				count++
			}
		}
	}
	return count, all
}

func isTurnedAway(s *record.Start) bool { return s.Outcome == record.TurnedAway }

func turnedAwayAtMost(percent float64) goal {
	return func(rec *record.Record) (what, got string, met bool) {
		refused, all := startsIn(rec, isTurnedAway)
		share := 100 * float64(refused) / float64(max(1, all))
		return fmt.Sprintf("at most %g%% of newcomers refused", percent), fmt.Sprintf("%.2f%% of %d", share, all), all > 0 && share <= percent
	}
}

// admittedStartsInTime charges even the time that a start spent at a node that was down.
func admittedStartsInTime(rec *record.Record) (what, got string, met bool) {
	refused, all := startsIn(rec, isTurnedAway)
	inTime, _ := startsIn(rec, func(s *record.Start) bool {
		limit := time.Second
		if rec.WasCold(s) {
			limit = 3 * time.Second
		}
		return s.Outcome == record.Played && s.Took.Duration() <= limit
	})
	share := 100 * float64(inTime) / float64(max(1, all-refused))
	return "99% of admitted starts in time", fmt.Sprintf("%.2f%% of %d", share, all-refused), share >= 99
}
