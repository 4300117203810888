package bench

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/measure/bench/playlist"
	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/sleep"
)

// Downloads and preloads play nothing. They come on top of the audience when the ramp ends, and are no part of the offered
// load, so one seed gives the same viewers with them and without. Whatever they get is checked like a viewer's replies.

// downloadGap is the time between the beginnings of two downloads.
const downloadGap = time.Second

// bystanders lists the downloads and the preloads, with numbers from the given one.
//
// Downloads take the least popular titles, which are the least saved. Preloads all take the most popular title that was
// not warmed, as a page does that features it.
func (s *script) bystanders(number int) (all []*session) {
	add := func(h record.Habit, t *title, at time.Duration) {
		n := number + len(all)
		all = append(all, &session{number: n, habit: h, title: t, node: uint32(n), legs: []leg{{from: at, to: s.end(), rendition: topRung}}})
	}
	for i := range s.Downloads {
		gap := min(downloadGap, s.Duration/time.Duration(s.Downloads))
		add(record.Download, &s.titles[len(s.titles)-1-i%len(s.titles)], s.Ramp+time.Duration(i)*gap)
	}
	for i := range int(s.Preloads * s.Duration.Seconds()) {
		add(record.Preload, &s.titles[s.Fold%len(s.titles)], s.Ramp+seconds(float64(i)/s.Preloads))
	}
	return all
}

// visit plays a session of any habit.
func (v *viewer) visit(ctx context.Context) {
	if v.habit.Plays() {
		v.play(ctx)
		return
	}
	ctx, leave := context.WithDeadline(ctx, v.log.began.Add(v.script.end()))
	defer leave()
	if v.habit == record.Preload {
		_ = v.loadMaster(ctx) // the logbook has the outcome
		return
	}
	v.save(ctx)
}

func (v *viewer) loadMaster(ctx context.Context) error {
	began := time.Now()
	v.video.asked, v.video.tries = began, nil
	admission, err := v.video.enter(ctx)
	if ctx.Err() == nil {
		_, refused := errors.AsType[refusal](err)
		v.log.arrival(v.habit, v.log.at(began), refused && admission)
	}
	return err
}

// save downloads the best rung that is offered. Each of n lanes fetches every nth segment.
func (v *viewer) save(ctx context.Context) {
	if !persist(ctx, func() error { return v.loadMaster(ctx) }) {
		return
	}
	variant := v.choose(len(v.master.Variants) - 1)
	if !persist(ctx, func() error { return v.openTracks(ctx, variant) }) {
		return
	}
	var lanes sync.WaitGroup
	for first := range v.kind().Lanes {
		one := v.newViewer(v.session)
		one.master, one.revision, one.next = v.master, v.revision, first
		one.video.tracks, one.audio.tracks = maps.Clone(v.video.tracks), maps.Clone(v.audio.tracks)
		lanes.Go(func() { one.saveLane(ctx, variant) })
	}
	lanes.Wait()
}

func (v *viewer) openTracks(ctx context.Context, variant playlist.Variant) error {
	_, err := v.video.open(ctx, variant.Video)
	if err == nil && variant.Audio.URI != "" {
		_, err = v.audio.open(ctx, variant.Audio)
	}
	return err
}

func (v *viewer) saveLane(ctx context.Context, variant playlist.Variant) {
	fetch := func() error {
		v.video.tries, v.audio.tries = v.video.tries[:0], v.audio.tries[:0]
		got, err := v.download(ctx, variant, "")
		if err == nil {
			v.log.fetched(v.habit, got.length)
		}
		return err
	}
	for ; v.more(); v.next += v.kind().Lanes {
		if v.next > 0 {
			v.stage = watching
		}
		if !persist(ctx, fetch) {
			return
		}
	}
}

// persist repeats a step until it succeeds, and reports whether it did. It obeys retry hints, and gives up on a title that is gone.
func persist(ctx context.Context, step func() error) bool {
	for {
		err := step()
		hint, _ := errors.AsType[refusal](err)
		if err == nil || errors.Is(err, errGone) || !sleep.For(ctx, max(hint.retryAfter, time.Second)) {
			return err == nil
		}
	}
}
