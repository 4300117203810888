//go:build linux

package main

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/wick-cluster/wick/internal/measure/bench"
)

// impatientShare of the viewers give up a request after 4 s.
const impatientShare = 0.25

// unfolded makes every play one of the title that the viewer chose, on a cluster that has saved nothing.
func unfolded(o *setup) {
	o.Fold, o.Viewers, o.Players, o.startsEmpty, o.Duration = 0, 0, bench.Mixed, true, 5*time.Minute
	o.Impatient = impatientShare
}

// evening is the brief's audience of 12.5 viewers a slot, which comes in 20 minutes and stays for 10.
func evening(o *setup) {
	unfolded(o)
	o.Viewers, o.Load, o.Ramp, o.Rise, o.Duration = 12.5*float64(o.nodes*o.slots), 0, 0, 20*time.Minute, 30*time.Minute
}

var (
	eveningGoals  = []goal{noRefusal, stallsUnder(0.1), coldP99AtMost(400), mostOfTheBitrate, halfGetTheWholeLadder, everyWaitBounded}
	premiereGoals = []goal{noRefusal, noStartLate, noStartOver3s, crowdGetsTheWholeLadder, quickStarts}
	// In overload newcomers may be turned away, and nobody else may notice.
	overloadGoals = []goal{no503ToWatchers, noneLate("admitted start", isStart), noneLate("seek", isSeek)}
)

// longEvening keeps the audience at its peak after the evening's half hour. Each episode leaves some
// seconds after its fault, in which a cluster that has not recovered misses its goals.
func longEvening(o *setup) {
	evening(o)
	o.Premiere.Viewers = 3000
	const importing = faultAt + 20*time.Second
	o.add(
		episode{"an import of as many titles again", importing, importAsMany, []goal{importEndedInItsEpisode, noRefusal, noStartLate, everyWaitBounded}},
		episode{"a premiere, and a pause of the coordinator", faultAt + faultLast + 5*time.Second, pauseCoordinator, premiereGoals},
		episode{"25% packet loss on the coordinator", faultAt + lossLasts + 5*time.Second, losePackets, []goal{packetsWereLost, noRefusal, noStartLate}},
		episode{aBurst.name, aBurst.lasts, burst, append([]goal{burstInTime}, overloadGoals...)},
		episode{"half of the nodes lost", faultAt + 55*time.Second, loseHalf, append([]goal{survivorsAreBusy, survivorsCarry}, overloadGoals...)},
	)
	o.derive = func(o *setup) { o.Premiere.At = o.Duration - o.episodesTake() + importing }
}

func eveningKill(o *setup) {
	evening(o)
	o.add(episode{"the coordinator killed", faultAt + 25*time.Second, killCoordinator, []goal{noRefusal, noStartLate, quickStarts, loopBusyAtMost(50)}})
}

func eveningAndLoss(o *setup) {
	evening(o)
	o.add(episode{"half of the nodes lost", 3 * time.Minute, loseHalf, append([]goal{stallsUnder(0.1), survivorsAreBusy}, overloadGoals...)})
}

// mishaps are what a cluster at 80% load should take without a refusal.
func mishaps(o *setup) {
	unfolded(o)
	o.hosts, o.fills, o.Duration = 8, "n1", 30*time.Second
	goals, lasts := []goal{noRefusal, stallsUnder(0.1), quickStarts}, faultAt+faultLast+5*time.Second
	deletion(o)
	o.add(
		episode{"a full node on each machine", lasts, fillDisks, goals},
		episode{"two machines lose each other", lasts, partMachines, goals},
		aBurst,
		episode{"two machines of eight lost", 2 * time.Minute, killMachines, []goal{noRefusal, stallsUnder(0.5), quickStarts}},
	)
}

// peakAt is when, in the window, the peak is well under way: after a tenth of the time for which it holds.
func (o *setup) peakAt() time.Duration {
	if !o.startsEmpty {
		return 0
	}
	risen := max(0, o.Rise-o.Ramp)
	return risen + (o.Duration-risen)/10
}

// premiereAndPause pauses the coordinator while the crowd is coming.
func premiereAndPause(ctx context.Context, o setup) error {
	o.Premiere.At = o.peakAt()
	_, err := play(ctx, o, pauseCoordinator)
	return err
}

// mostViewers plays the evening on one fresh cluster after another. It doubles or halves the audience until one
// is carried and one is not, and then narrows the gap. A run ends at its first miss.
func mostViewers(ctx context.Context, o setup) error {
	if o.Shards > 1 {
		return errors.New("the search needs one verdict a run: on separate machines, play the evening with --viewers yourself")
	}
	carried, failed := 0.0, math.Inf(1)
	o.endsAtMiss, o.keep = true, ""
	for range o.tries {
		report, err := play(ctx, o, nil)
		if report == nil || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
		ok := err == nil && report.Quality.Missed == 0 && report.Quality.StallRatio < 0.001
		o.printf("search     %.0f viewers: carried %v", o.Viewers, ok)
		if ok {
			carried = o.Viewers
		} else {
			failed = o.Viewers
		}
		switch {
		case carried == 0:
			o.Viewers /= 2
		case math.IsInf(failed, 1):
			o.Viewers *= 2
		default:
			o.Viewers = math.Round(math.Sqrt(carried * failed))
		}
	}
	o.printf("most       %.0f viewers (%.2f a slot) with no refusal, every promise held and stalls under 0.1%%; %.0f were too many",
		carried, carried/float64(o.nodes*o.slots), failed)
	return nil
}
