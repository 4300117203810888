//go:build linux

package main

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/measure/bench"
	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/media"
)

// The floors of quality. Besides these, nobody may be refused, and nobody may get the rung that drops frames.
const (
	slowestStart = 3 * time.Second
	mostStalls   = 0.001
	leastBitrate = 0.7
)

// growth is the step between audiences until one has passed and a larger one has failed.
const growth = 1.4

// A trial is the figures of one audience, over the measured window.
type trial struct {
	Audience float64 // that the script aimed for
	Viewers  float64 // who watched at once, on average

	Refused, Late, Wrong          int
	Stalls, StrictStalls, Bitrate float64
	Lite, Source                  float64 // shares of the play time
	ColdP99                       float64 // milliseconds
	FetchedOverWatched            float64

	CPU          cpuTime
	Segments     float64 // distinct segments of video that were first fetched
	Decode, X264 float64 // their floors, in seconds
	Saved        float64 // segments of any kind, over the distinct ones that were fetched
}

func judge(audience float64, rec *record.Record, used cpuTime, l *library) trial {
	report, window := bench.Summarize(rec), rec.Run.Window
	if *verbose {
		fmt.Print(report)
	}
	t := trial{
		Audience: audience, Viewers: report.Viewers, Refused: report.Quality.Missed, Wrong: report.Faults,
		Stalls: report.StallRatio, StrictStalls: report.StrictStallRatio, Bitrate: report.Quality.GotShare,
		Lite: report.LiteShare, Source: report.SourceShare, FetchedOverWatched: report.FetchedOverWatched, CPU: used,
	}
	var cold []float64
	for _, start := range rec.Starts {
		if !window.Has(start.Began) || start.Outcome != record.Played {
			continue
		}
		if start.Took.Duration() > slowestStart {
			t.Late++
		}
		if start.Cold {
			cold = append(cold, 1000*start.Took.Seconds())
		}
	}
	if len(cold) > 0 {
		slices.Sort(cold)
		t.ColdP99 = cold[len(cold)*99/100]
	}
	fetched := 0.0
	for _, segment := range rec.Segments {
		if window.Has(segment.Served()) {
			fetched++
			t.addFloor(segment.Key, l)
		}
	}
	if report.Work != nil {
		t.Saved = report.Work.Saved / max(1, fetched)
	}
	return t
}

func (t *trial) addFloor(key media.Key, l *library) {
	title, err := titleNumber(string(key.Title))
	if err != nil || !slices.Contains(media.Ladder, key.Rendition) {
		return
	}
	f := l.Floors[title%len(masters)]
	t.Segments++
	t.Decode += f.Decode
	t.X264 += f.X264[key.Rendition.Tier()]
}

// misses names the floors that the trial did not keep.
func (t *trial) misses() (names []string) {
	for name, missed := range map[string]bool{
		"refusals": t.Refused > 0, "late starts": t.Late > 0, "wrong replies": t.Wrong > 0,
		"stalls": t.Stalls >= mostStalls, "bitrate": t.Bitrate < leastBitrate, "frame rate": t.Lite > 0,
	} {
		if missed {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

func (t *trial) String() string {
	verdict := "passes"
	if len(t.misses()) > 0 {
		verdict = "FAILS on " + strings.Join(t.misses(), ", ")
	}
	segments := max(1, t.Segments)
	return fmt.Sprintf("%.1f viewers (aiming for %.0f): %s\n", t.Viewers, t.Audience, verdict) +
		fmt.Sprintf("  %d refused, %d late, cold p99 %.0f ms, stalls %.2f%% (strictly %.2f%%), bitrate %.0f%%, lite %.0f%%, source %.0f%%\n",
			t.Refused, t.Late, t.ColdP99, 100*t.Stalls, 100*t.StrictStalls, 100*t.Bitrate, 100*t.Lite, 100*t.Source) +
		fmt.Sprintf("  cores %.0f%% busy; fetched/watched %.2f, saved/fetched %.2f\n",
			100*t.CPU.total()/duration.Seconds()/float64(*cores), t.FetchedOverWatched, t.Saved) +
		fmt.Sprintf("  CPU s for each of %.0f segments: encoders %.2f, nodes %.2f; floor: decode %.2f, x264 %.2f",
			t.Segments, t.CPU.Encoders/segments, t.CPU.Nodes/segments, t.Decode/segments, t.X264/segments)
}

// search adds trials to those of earlier calls, and prints them all.
func search(ctx context.Context, s *subject) error {
	path := s.path(fmt.Sprintf("trials-%d-cores-%s-%s-seed-%d-zipf-%g-ffmpeg-%v-%s-%g-%g-preparing-%v.json",
		*cores, *ramp, *duration, *seed, *zipf, *perViewer, *players, *ticketless, *televisions, *preparing))
	var done []trial
	if _, err := load(path, &done); err != nil {
		return err
	}
	for _, t := range done {
		fmt.Println(&t)
	}
	for range *trials {
		t, err := s.try(ctx, nextAudience(done))
		if err != nil {
			return err
		}
		fmt.Println(&t)
		done = append(done, t)
		if err := save(path, done); err != nil {
			return err
		}
	}
	fmt.Printf("import: %.1f core-seconds a title\n", s.ImportCPU/float64(max(1, len(s.Imported))))
	passed, _ := bounds(done)
	fmt.Printf("%d cores carried %.1f viewers at the floors of quality\n", *cores, passed.Viewers)
	return nil
}

// bounds gives the largest trial that passed, and the smallest above it. Either is zero if there is none.
func bounds(done []trial) (passed, failed trial) {
	byAudience := slices.SortedFunc(slices.Values(done), func(a, b trial) int { return cmp.Compare(b.Audience, a.Audience) })
	for _, t := range byAudience {
		if len(t.misses()) == 0 {
			return t, failed
		}
		failed = t
	}
	return trial{}, failed
}

func nextAudience(done []trial) float64 {
	passed, failed := bounds(done)
	switch {
	case len(done) < len(*viewers):
		return (*viewers)[len(done)]
	case len(done) == 0:
		return float64(*cores)
	case failed.Audience == 0:
		return passed.Audience * growth
	case passed.Audience == 0:
		return failed.Audience / growth
	}
	return math.Sqrt(passed.Audience * failed.Audience)
}
