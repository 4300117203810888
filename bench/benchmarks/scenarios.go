//go:build linux

package main

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/wick-cluster/wick/internal/measure/bench"
	"github.com/wick-cluster/wick/internal/media"
)

type scenario struct {
	name, tier, about string
	defaults          func(*setup)
	run               func(context.Context, setup) error
}

// with is some defaults, and the goals that a scenario aims for.
func with(defaults func(*setup), goals ...goal) func(*setup) {
	return func(o *setup) {
		defaults(o)
		o.goals = goals
	}
}

var scenarios = []scenario{
	{"evening", "fleet", "An empty cluster, whose audience grows for 20 minutes to 25,000 and holds for 10", with(evening, eveningGoals...), playing(nil)},
	{"long-evening", "fleet", "That evening, and then an import, the premiere with a pause, packet loss, a burst, and the loss of all but a bare majority",
		with(longEvening, eveningGoals...), playWithLoss},
	{"evening-prewarmed", "fleet", "That evening, once prewarm has saved every title's opening",
		with(func(o *setup) {
			evening(o)
			o.opened = true
		}, append([]goal{everyOpeningWasSaved}, eveningGoals...)...), playing(nil)},
	{"evening-kill", "fleet", "That evening, and then the coordinator is killed; --scale 5 makes it 1,000 nodes",
		with(eveningKill, noRefusal, quickStarts, loopBusyAtMost(25)), playing(eachEpisode)},
	{"evening-premiere", "fleet", "That evening, with a premiere of 3,000 and a 30 s pause of the coordinator at its peak",
		with(func(o *setup) {
			evening(o)
			o.Premiere.Viewers = 3000
		}, premiereGoals...), premiereAndPause},
	{"evening-kill-half", "fleet", "That evening, and then three minutes with all but a bare majority of the nodes killed",
		with(eveningAndLoss, eveningGoals...), playing(eachEpisode)},
	{"evening-workers", "fleet", "An evening on 5 members and 200 workers. The coordinator is killed, and then half of the workers",
		with(eveningOfWorkers, noRefusal, stallsUnder(0.1)), playing(eachEpisode)},
	{"workers-join", "fleet", "How long 1,000 workers that start at once take to get work, and then what they cost while idle",
		func(o *setup) {
			o.nodes, o.workers, o.workerSlots, o.Ramp, o.Duration = 5, 1000, 2, 10*time.Second, 30*time.Second
		}, workersJoin},
	{"most-viewers", "fleet", "Searches for the largest evening that an empty cluster carries with no refusal", evening, mostViewers},
	{"whole-ladder", "fleet", "Just under 90% offered load, on an empty cluster",
		with(func(o *setup) {
			unfolded(o)
			o.Load = 0.89
		}, allGetTheWholeLadder, noRefusal, stallsUnder(0.1), quickStarts), playing(nil)},
	{"kill-machines", "fleet", "80% offered load on an empty cluster, which then loses two machines of eight",
		with(func(o *setup) {
			unfolded(o)
			o.hosts = 8
		}, noRefusal, stallsUnder(0.5), quickStarts), playing(killMachines)},
	{"lose-zone", "fleet", "A warmed cluster at real prices, in three zones. One falls silent and wakes, and then one dies and starts again",
		badNight(zoneEpisodes), playWarmed},
	{"lose-half", "fleet", "That cluster loses all but a bare majority; --up=--archive=s3://BUCKET gives it an archive", badNight(halfEpisodes), playWarmed},
	{"lose-half-pausing", "fleet", "The same, and from then on two survivors keep pausing", badNight(pausingEpisodes), playWarmed},
	{"bad-night", "fleet", "All of those faults, one after another", badNight(wholeNight), playWarmed},
	{"flood", "machine", "Three nodes with every opening saved, half busy with viewers, and then newcomers who want three times the slots (--flood)",
		flood, playing(nil)},
	{"mishaps", "fleet", "That load, with a deletion, full disks, a partial partition and a burst before the loss; needs root and nft",
		with(mishaps, allGetTheWholeLadder, noRefusal, quickStarts), playing(eachEpisode)},
	{"audiences", "fleet", "The evening with many audiences, on a simulated clock", evening, tryAudiences},
	{"sizes", "fleet", "The evening on fewer and more nodes, in the same model", evening, trySizes},
	{"real-prices", "fleet", "The evening at --prices in the same model, from empty and after idle hours", evening, tryRealPrices},
	{"planner", "fleet", "Slot time and disk that prewarm takes until the peak offers 80% (--loads), on a simulated clock",
		func(o *setup) {
			o.Viewers, o.Load, o.Fold, o.loads = 12.5*float64(o.nodes*o.slots), 0, 0, []float64{0.8}
		}, plan},

	{"peak", "fleet", "Start times, stalls and slot time at 80% offered load, with prewarm on", nil, playing(nil)},
	{"real-peak", "real", "That peak at full CPU cost and bitrate, with warm segments read from disk; needs --cluster and --viewer-hosts",
		with(realPeak, realGoals...), playReal},
	{"real", "real", "That real peak, then a premiere, and then the loss of the coordinator's machine", with(realTrouble, realGoals...), playReal},
	{"sweep", "fleet", "Peak at each of several loads; prints rows for plot",
		func(o *setup) { o.loads = []float64{0.5, 0.7, 0.8, 0.9, 0.95, 1} }, sweep},
	{"overload", "fleet", "130% offered load", func(o *setup) { o.Load, o.Duration = 1.3, 2*time.Minute }, playing(nil)},
	{"premiere", "fleet", "3,000 viewers in 10 s on a title imported seconds before, on top of peak",
		func(o *setup) { o.Premiere.Viewers, o.Duration = 3000, 30*time.Second }, playing(nil)},
	{"premiere-alone", "fleet", "That premiere on an idle cluster, where every encode is the crowd's",
		func(o *setup) {
			o.Premiere.Viewers, o.Viewers, o.Load, o.Fold, o.prewarm, o.Ramp, o.Duration = 3000, 0, 0, 0, "off", 0, 30*time.Second
		}, playing(nil)},
	{"trend", "fleet", "The least popular title draws 1,000 viewers, who resume and seek, on top of peak",
		func(o *setup) { o.Premiere.Viewers = 1000 }, trend},
	{"prewarm", "machine", "The same viewers with prewarm off, and with the top 120 titles warming flat out",
		func(o *setup) { o.Load = 0.5 }, comparePrewarm},
	{"kill", "fleet", "The coordinator is killed at peak", aroundFault, playing(killCoordinator)},
	{"pause", "fleet", "The coordinator is paused for 30 s at peak", aroundFault, playing(pauseCoordinator)},
	{"cut-off", "fleet", "The coordinator is cut off from its peers for 30 s at peak; needs root, ip and nft", aroundFault, losing(100)},
	{"lossy", "fleet", "The coordinator loses a quarter of its packets for 30 s at peak; needs root, ip and nft", aroundFault, losing(25)},
	{"pause-workers", "fleet", "One node after another is paused for 2 s at peak", aroundFault, playing(pauseWorkers)},
	{"kill-half", "fleet", "The coordinator and as many others as leave a bare majority are killed at once",
		func(o *setup) {
			aroundFault(o)
			o.Load, o.Viewers = 0.3, o.Viewers*0.4
		}, playing(killHalf)},
	{"trouble", "fleet", "Crawlers, scrubbers, downloads, lost holders and a burst of cold starts, one after another at peak",
		troubles, playing(eachEpisode)},
	{"delete", "fleet", "1,000 titles that are saved whole are deleted at peak",
		func(o *setup) {
			o.Duration = 0
			deletion(o)
		}, playing(eachEpisode)},
	{"soak", "machine", "No fault and every slot busy for 30 minutes; the memory figures should stay flat",
		func(o *setup) { o.Duration, o.bytesScale = 30*time.Minute, 0.1 }, playing(nil)},
	{"idle", "fleet", "CPU and memory with no viewer and prewarm off",
		func(o *setup) { o.prewarm, o.Ramp, o.Duration = "off", 10*time.Second, 30*time.Second }, idle},
	{"openings", "fleet", "How long an idle cluster takes to warm the opening of every title; --duration is the limit",
		func(o *setup) { o.Duration = 10 * time.Minute }, openings},
}

func playing(during event) func(context.Context, setup) error {
	return func(ctx context.Context, o setup) error {
		_, err := play(ctx, o, during)
		return err
	}
}

func trend(ctx context.Context, o setup) error {
	o.Premiere = bench.Premiere{Viewers: o.Premiere.Viewers, Over: o.Duration, Title: media.TitleID(titleID(o.titles)), Roams: true}
	report, err := play(ctx, o, nil)
	if report != nil {
		o.printf("trend      %d of the title's %d starts and seeks were cold", report.PremiereCold.Count, report.Premiere.Count)
	}
	return err
}

func comparePrewarm(ctx context.Context, o setup) error {
	quiet := o
	quiet.prewarm, quiet.keep = "off", o.keepIn("off")
	off, offErr := play(ctx, quiet, nil)
	if off == nil {
		return offErr
	}
	o.keep = o.keepIn("on")
	on, onErr := play(ctx, o, func(ctx context.Context, o setup, c *cluster, _ time.Time) error {
		var top []string
		for rank := range min(120, o.titles) {
			top = append(top, titleID(rank+1))
		}
		return c.api.Warm(ctx, top)
	})
	if on != nil {
		o.printf("prewarm    off: %d cold, p50 %s, p99 %s; flat out: %d cold, p50 %s, p99 %s, yield %.1f%%",
			off.Cold.Count, off.Cold.P50, off.Cold.P99, on.Cold.Count, on.Cold.P50, on.Cold.P99, 100*cmp.Or(on.Work, &bench.Work{}).PrewarmYield)
	}
	return errors.Join(offErr, onErr)
}

func idle(ctx context.Context, o setup) error {
	return withCluster(ctx, o, func(c *cluster) error {
		usage, err := c.watchUsage(ctx, time.Now().Add(o.Ramp), o.Duration)
		if err == nil {
			o.printf("ready in %.1f s; idle: %s", c.started.Seconds(), usage)
		}
		return err
	})
}
