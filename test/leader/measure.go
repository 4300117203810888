package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/measure/bench"
	"github.com/wick-cluster/wick/internal/media"
)

// tally is what viewers and encoders met during one measurement.
type tally struct {
	arrivals, refused, shortened, errors atomic.Int64
	interrupted                          atomic.Int64 // errors of viewers who were watching
	segments, stalled                    atomic.Int64
	following, warm                      atomic.Int64 // segments of video that were no starts

	causes sync.Map // of refusals and 503s, as keys

	mu         sync.Mutex
	coldStarts []time.Duration
	slowest    time.Duration // of all starts
}

func (t *tally) failed(err error, watching bool) {
	t.errors.Add(1)
	if watching {
		t.interrupted.Add(1)
	}
	t.causes.Store(err.Error(), true)
}

func (t *tally) arrived(v wire.Verdict) {
	t.arrivals.Add(1)
	if v.Rungs == 0 {
		t.refused.Add(1)
		t.causes.Store(fmt.Sprintf("wire.Refusal(%d)", v.Refusal), true)
	} else if v.Rungs < media.Tiers {
		t.shortened.Add(1)
	}
}

func (t *tally) started(took time.Duration, cold bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.slowest = max(t.slowest, took)
	if cold {
		t.coldStarts = append(t.coldStarts, took)
	}
}

func (t *tally) played(stall time.Duration) {
	t.segments.Add(1)
	t.stalled.Add(int64(stall))
}

func (t *tally) encoded(warm bool) {
	t.following.Add(1)
	if warm {
		t.warm.Add(1)
	}
}

func (t *tally) coldStart(quantile float64) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.coldStarts) == 0 {
		return 0
	}
	slices.Sort(t.coldStarts)
	return t.coldStarts[int(quantile*float64(len(t.coldStarts)-1))].Round(time.Millisecond)
}

func (t *tally) slowestStart() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.slowest.Round(time.Millisecond)
}

func percent(part, whole int64) float64 { return 100 * float64(part) / float64(max(1, whole)) }

// measure watches for some time, and prints what it saw. The figures of the leader are those of the one that leads at the end.
func (f *fleet) measure(ctx context.Context, name string, length time.Duration) error {
	t := new(tally)
	f.tally.Store(t)
	var before [voters]map[string]float64
	for i := range before {
		before[i], _ = bench.Scrape(ctx, http.DefaultClient, f.members[i].URL) // one may have been killed
	}
	began, ownBefore := time.Now(), ownCPU()
	var profiling errgroup.Group
	if *profiles != "" && !strings.Contains(name, "coordinator") {
		profiling.Go(func() error { return f.profile(ctx, "profile", filepath.Join(*profiles, name+".pprof")) })
		profiling.Go(func() error { return f.profile(ctx, "allocs", filepath.Join(*profiles, name+"-allocs.pprof")) })
	}
	paused, unconfirmed := f.watchPauses(length)
	leader, epoch := f.Leader()
	after, err := bench.Scrape(ctx, http.DefaultClient, f.members[leader-1].URL)
	seconds := time.Since(began).Seconds()
	rate := func(metric string) float64 { return (after[metric] - before[leader-1][metric]) / seconds }

	fmt.Printf("%s: %.0f saves/s in epoch %d; leader %.2f cores, %.0f MB, queue %.0f%% busy; warm decoders %.1f%%; load %.1f cores\n",
		name, rate("wick_segments_saved_total"), epoch, rate("process_cpu_seconds_total"), after["process_resident_memory_bytes"]/1e6,
		100*rate("wick_coordinator_busy_seconds_total"), percent(t.warm.Load(), t.following.Load()), (ownCPU()-ownBefore).Seconds()/seconds)
	view := f.origins[0].View()
	fmt.Printf("  cold starts p50 %v, p99 %v; slowest start %v; booked %.0f of %d slots\n",
		t.coldStart(0.5), t.coldStart(0.99), t.slowestStart(), view.Booked, view.Fleet.Slots)
	fmt.Printf("  of %d arrivals %d refused, %d shortened; %d 503s, %d of them to viewers who were watching; stalls %.3f%%\n",
		t.arrivals.Load(), t.refused.Load(), t.shortened.Load(), t.errors.Load(), t.interrupted.Load(),
		percent(t.stalled.Load(), t.segments.Load()*int64(media.SegmentLength)))
	fmt.Printf("  an origin went unconfirmed for up to %v; the load paused for up to %v\n", unconfirmed, paused)
	for cause := range t.causes.Range {
		fmt.Println("  cause:", cause)
	}
	return errors.Join(err, profiling.Wait())
}

func ownCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // never fails for the process itself
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (f *fleet) profile(ctx context.Context, kind, path string) error {
	leader, _ := f.Leader()
	url := fmt.Sprintf("%s/%s?seconds=%.0f", f.members[leader-1].URL, kind, window.Seconds())
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	return errors.Join(err, os.WriteFile(path, data, 0o600))
}
