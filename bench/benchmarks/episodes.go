//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/measure/bench"
	"github.com/wick-cluster/wick/internal/measure/record"
)

// An episode is an event with a part of the window to itself, which is judged alone so that calm parts
// can't hide a bad one. A run's episodes fill the end of its window, and its own goals cover the time before them.
type episode struct {
	name  string
	lasts time.Duration
	event event // nil in a calm one
	goals []goal
}

// add makes the window longer by some episodes.
func (o *setup) add(episodes ...episode) {
	for _, e := range episodes {
		o.episodes, o.Duration = append(o.episodes, e), o.Duration+e.lasts
	}
}

// episodesTake is the length of all episodes.
func (o *setup) episodesTake() (sum time.Duration) {
	for _, e := range o.episodes {
		sum += e.lasts
	}
	return sum
}

// eachEpisode runs their events, each with its own part as the window. One that overruns or fails does not
// hold up the next, which every machine must begin at the same moment.
func eachEpisode(ctx context.Context, o setup, c *cluster, window time.Time) error {
	window = window.Add(o.Duration - o.episodesTake())
	o.startsEmpty = false // the peak has come
	var events sync.WaitGroup
	failures := make([]error, len(o.episodes))
	for i, e := range o.episodes {
		if own, opens := o, window; e.event != nil && sleepUntil(ctx, window.Add(-time.Second)) == nil {
			own.Duration = e.lasts
			events.Go(func() {
				if err := e.event(ctx, own, c, opens); err != nil {
					failures[i] = fmt.Errorf("%s: %w", e.name, err)
				}
			})
		}
		window = window.Add(e.lasts)
	}
	events.Wait()
	return errors.Join(failures...)
}

// within is a record whose figures cover only a part of the run.
func within(rec *record.Record, from, to record.Time) *record.Record {
	part := *rec
	part.Run.Window = record.Interval{From: from, To: to}
	return &part
}

// printParts judges the time before the episodes, and then each of them.
func (o *setup) printParts(rec *record.Record) {
	from := rec.Run.Window.To - record.TimeOf(o.episodesTake())
	if calm := within(rec, rec.Run.Window.From, from); len(o.episodes) == 0 {
		o.printGoals(calm, o.goals)
	} else if calm.Run.Window.Length() > 0 {
		o.printPart("before the episodes", calm, o.goals)
	}
	for _, e := range o.episodes {
		o.printPart(e.name, within(rec, from, from+record.TimeOf(e.lasts)), e.goals)
		from += record.TimeOf(e.lasts)
	}
}

func (o *setup) printPart(name string, part *record.Record, goals []goal) {
	s, q := bench.SummarizeStarts(part), bench.QualityIn(part, part.Run.Window)
	spread := func(s bench.Spread) string {
		return fmt.Sprintf("%d, p50 %s, p99 %s, slowest %s", s.Count, s.P50, s.P99, s.Max)
	}
	o.printf("\n%s, from %.0f to %.0f s", name, q.From, q.To)
	o.printf("admitted   cold %s; warm %s", spread(s.ColdAdmitted), spread(s.WarmAdmitted))
	o.printf("viewers    %.0f played, with %.3f%% of stalls, and %d starts missed; %s", q.Playing, 100*q.StallRatio, q.Missed, q)
	if waits := bench.WaitsIn(part, part.Run.Window); waits != nil {
		o.printf("waits      %s", waits)
	}
	if leader := bench.CoordinatorIn(part, part.Run.Window); leader != nil {
		o.printf("leader     %s", leader)
	}
	o.printGoals(part, goals)
}
