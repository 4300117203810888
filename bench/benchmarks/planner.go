//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/prewarm"
	"github.com/wick-cluster/wick/internal/measure/bench"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	model "github.com/wick-cluster/wick/test/evening"
)

const (
	longestPlan = 24 * time.Hour
	// electEvery is how long a simulated coordinator lasts. Its successor knows only what the ledger holds.
	electEvery = 20 * time.Minute
)

// plan runs this checkout's planner on a simulated clock, with every slot at list price.
//
// First it prewarms until the peak's audience would offer the given load, while a tenth of that audience watches: once
// with their own encodes left out, and once with those saved and paid for. Then it plays a first evening with no admission.
func plan(ctx context.Context, o setup) error {
	day := o.Config // with a seed of its own, or its first viewers would be the peak's
	day.Viewers, day.Ramp, day.Duration, day.Seed = o.Viewers/10, 0, longestPlan, ^o.Seed
	if err := planPeak(ctx, o, day, false); err != nil {
		return err
	}
	if err := planPeak(ctx, o, day, true); err != nil {
		return err
	}
	return planEvening(ctx, o)
}

func planPeak(ctx context.Context, o setup, day bench.Config, viewersSave bool) error {
	f, err := newIdealFleet(o, day, viewersSave)
	if err != nil {
		return err
	}
	peak, err := settledPeak(o.Config, f.Listing)
	if err != nil {
		return err
	}
	load := 0.0
	for key, price := range peak {
		peak[key] = price / f.slots / o.Duration.Seconds()
		load += peak[key]
	}
	label := "with the viewers' encodes, "
	if !viewersSave {
		o.printf("planner    %.0f viewers offer %.0f empty slots %.0f%%", o.Viewers, f.slots, 100*load)
		label = ""
	}
	f.onSave = func(key media.Key) { load -= peak[key] }
	for load > o.loads[0] {
		if err := errors.Join(ctx.Err(), f.step()); err != nil || f.elapsed > longestPlan {
			return errors.Join(err, fmt.Errorf("the peak still offers %.0f%% after %s", 100*load, f.elapsed.Round(time.Minute)))
		}
	}
	o.printf("planner    %sthe peak offers %.0f%% after %.2f h of every slot, and %.2f TB in two copies",
		label, 100*load, (f.prewarmed+f.watched)/f.slots/3600, 2*f.bits/8/1e12)
	return nil
}

// settledPeak gives the price of each segment that an audience asks for in the window, once it has been watching for long. A
// ramp would not do: its viewers have all just begun, which flatters whatever warms the first minutes of titles.
func settledPeak(c bench.Config, listing []api.Title) (map[media.Key]float64, error) {
	settled := min(6*c.Session, 4*time.Hour)
	c.Ramp, c.Duration, c.Misranked = 0, settled+c.Duration, 0
	plays, err := bench.Plays(c, listing)
	asked := map[media.Key]float64{}
	for _, p := range plays {
		for i := range p.Segments {
			if at := p.At + max(0, time.Duration(i)*media.SegmentLength-p.Lead); at >= settled && at < c.Duration {
				asked[p.First.At(p.First.Index+uint32(i))] = p.First.Rendition.Price().Seconds()
			}
		}
	}
	return asked, err
}

func planEvening(ctx context.Context, o setup) error {
	evening := o.Config
	evening.Ramp, evening.Rise, evening.Duration = 0, 20*time.Minute, 30*time.Minute
	f, err := newIdealFleet(o, evening, true)
	var full time.Duration
	for err == nil && f.elapsed < evening.Duration {
		before := f.prewarmed
		err = errors.Join(ctx.Err(), f.step())
		if f.prewarmed > before {
			full = f.elapsed
		}
	}
	if err == nil {
		o.printf("planner    a first evening has idle slots for %.1f minutes, and its viewers need %.1f minutes of every slot", full.Minutes(), f.watched/f.slots/60)
	}
	return err
}

// idealFleet has slots that are never late, and gives prewarm all that viewers leave.
type idealFleet struct {
	*model.Library
	slots       float64
	viewersSave bool
	onSave      func(media.Key)

	planner          *prewarm.Planner
	coming, playing  []bench.Play
	elapsed, elected time.Duration
	idle             float64 // slot-seconds that prewarm may still take

	prewarmed, watched float64 // slot-seconds
	bits               float64
}

func newIdealFleet(o setup, viewers bench.Config, viewersSave bool) (f *idealFleet, err error) {
	f = &idealFleet{Library: model.NewLibrary(catalogue(o.titles)), slots: float64(o.nodes * o.slots), viewersSave: viewersSave, onSave: func(media.Key) {}}
	f.planner = prewarm.New(f.now(), f.Library)
	// The listing is put in the viewers' true order here, since two scripts must agree on it.
	random := rand.New(rand.NewPCG(o.Seed, 0))
	places := random.Perm(o.titles)[:int(min(max(0, o.Misranked), 1)*float64(o.titles))]
	random.Shuffle(len(places), func(i, j int) {
		f.Listing[places[i]], f.Listing[places[j]] = f.Listing[places[j]], f.Listing[places[i]]
	})
	viewers.Misranked = 0
	f.coming, err = bench.Plays(viewers, f.Listing)
	return f, err
}

func (f *idealFleet) now() time.Time { return time.Unix(0, 0).Add(f.elapsed) }

// step plays one second.
func (f *idealFleet) step() error {
	f.elapsed += time.Second
	if f.elapsed-f.elected >= electEvery {
		f.planner, f.elected = prewarm.New(f.now(), f.Library), f.elapsed
	}
	f.Set(f.planner.Keep(f.now()))
	spent := f.watch()
	f.watched += spent
	f.idle = min(f.idle, 0) + max(0, f.slots-spent)
	for range time.Second / prewarm.FeedEvery {
		keys, err := f.planner.Next(f.now(), int(math.Ceil(f.idle/media.R1080.Price().Seconds())))
		if err != nil {
			return err
		}
		for _, key := range keys {
			price := f.save(key)
			f.prewarmed, f.idle = f.prewarmed+price, f.idle-price
		}
		if f.idle <= 0 {
			break
		}
	}
	return nil
}

// watch makes the viewers' requests that are due. The planner hears only of what no CDN can hide.
func (f *idealFleet) watch() (spent float64) {
	for ; len(f.coming) > 0 && f.coming[0].At <= f.elapsed; f.coming = f.coming[1:] {
		play := f.coming[0]
		f.playing = append(f.playing, play)
		if play.Arrives {
			f.planner.Arrived(f.now(), play.First.Title, len(media.Ladder))
		}
	}
	for i := range f.playing {
		for p := &f.playing[i]; p.Segments > 0 && p.At-p.Lead <= f.elapsed; p.Segments-- {
			if key := p.First; !f.Has(key) {
				f.planner.Missed(key)
				if f.viewersSave {
					spent += f.save(key)
				}
			}
			p.First.Index, p.At = p.First.Index+1, p.At+media.SegmentLength
		}
	}
	f.playing = slices.DeleteFunc(f.playing, func(p bench.Play) bool { return p.Segments <= 0 })
	return spent
}

// save gives the price of a segment, or 0 if it was saved already.
func (f *idealFleet) save(key media.Key) float64 {
	if f.Has(key) {
		return 0
	}
	f.Save(key)
	f.onSave(key)
	f.bits += float64(key.Rendition.Bitrate()) * media.SegmentLength.Seconds()
	return key.Rendition.Price().Seconds()
}
