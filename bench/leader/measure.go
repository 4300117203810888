package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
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

// lastScrapes is how long a voter has to give its metrics.
const lastScrapes = 2 * time.Second

// measure watches until some time, and has what it saw printed. It waits for no voter, so all hosts keep in step.
func (f *fleet) measure(ctx context.Context, name string, end time.Time) {
	t, began, ownBefore := new(tally), time.Now(), ownCPU()
	f.tally.Store(t)
	if f.isFirst() {
		f.reports.Go(func() error { f.measureVoters(ctx, name, end); return nil })
		if *profiles != "" && !strings.Contains(name, "coordinator") {
			f.profileAll(ctx, name)
		}
	}
	paused, unconfirmed := f.watchPauses(time.Until(end))
	if !f.hasLoad() {
		return
	}
	var out strings.Builder
	fmt.Fprintf(&out, "%s, viewers: cold starts p50 %v, p99 %v; slowest start %v; warm decoders %.1f%%\n",
		name, t.coldStart(0.5), t.coldStart(0.99), t.slowestStart(), percent(t.warm.Load(), t.following.Load()))
	fmt.Fprintf(&out, "  of %d arrivals %d refused, %d shortened; %d 503s, %d of them to viewers who were watching; stalls %.3f%%\n",
		t.arrivals.Load(), t.refused.Load(), t.shortened.Load(), t.errors.Load(), t.interrupted.Load(),
		percent(t.stalled.Load(), t.segments.Load()*int64(media.SegmentLength)))
	fmt.Fprintf(&out, "  an origin went unconfirmed for up to %v; the load took %.1f cores, and paused for up to %v\n",
		unconfirmed, (ownCPU()-ownBefore).Seconds()/time.Since(began).Seconds(), paused)
	for cause := range t.causes.Range {
		fmt.Fprintln(&out, "  cause:", cause)
	}
	fmt.Print(out.String())
}

// measureVoters gives as the leader's figures those of the one that leads at the end.
func (f *fleet) measureVoters(ctx context.Context, name string, end time.Time) {
	seconds, shares := time.Until(end).Seconds(), f.Shares()
	before := f.scrape(ctx)
	time.Sleep(time.Until(end))
	leader, epoch := f.Leader()
	kept, count := 0, f.Shares().Count()
	for n, s := range shares.Leased() {
		if f.Shares().Shares[n].Lease == s.Lease {
			kept++
		}
	}
	after := f.scrape(ctx)
	rate := func(id member.ID, metric string) float64 {
		if before[id-1] == nil {
			return 0
		}
		return max(0, after[id-1][metric]-before[id-1][metric]) / seconds
	}
	const cpu = "process_cpu_seconds_total"
	var saves, busiest, mostCores, allCores float64
	for _, m := range f.members[:*voters] {
		saves, allCores = saves+rate(m.ID, "wick_segments_saved_total"), allCores+rate(m.ID, cpu)
		busiest = max(busiest, rate(m.ID, "wick_coordinator_busy_seconds_total"))
		if m.ID != leader {
			mostCores = max(mostCores, rate(m.ID, cpu))
		}
	}
	overview, _ := f.origins[0].Overview(ctx) // an election leaves its figures at 0
	fmt.Printf("%s, voters: %.0f saves/s in epoch %d; %d shares, %d under the same lease; busiest queue %.0f%%; %d of %d slots wanted\n"+
		"  cores: leader %.2f with %.0f MB, busiest follower %.2f, all %.1f\n",
		name, saves, epoch, count, kept, 100*busiest, overview.View.Fleet.SlotsWanted, overview.View.Fleet.Slots,
		rate(leader, cpu), after[leader-1]["process_resident_memory_bytes"]/1e6, mostCores, allCores)
}

func (f *fleet) profileAll(ctx context.Context, name string) {
	subjects := map[string]member.ID{}
	subjects[name], _ = f.Leader()
	for _, s := range f.Shares().Leased() {
		if s.Deputy != subjects[name] {
			subjects[name+"-deputy"] = s.Deputy
		}
	}
	for file, id := range subjects {
		f.reports.Go(func() error { return f.profile(ctx, id, "profile", filepath.Join(*profiles, file+".pprof")) })
		f.reports.Go(func() error { return f.profile(ctx, id, "allocs", filepath.Join(*profiles, file+"-allocs.pprof")) })
	}
	f.reports.Go(func() error { return profileSelf(filepath.Join(*profiles, name+"-load.pprof")) })
}

// scrape gives each voter's metrics, or none for one that is dead or paused.
func (f *fleet) scrape(ctx context.Context) []map[string]float64 {
	ctx, cancel := context.WithTimeout(ctx, lastScrapes)
	defer cancel()
	var scraping sync.WaitGroup
	all := make([]map[string]float64, *voters)
	for i := range all {
		scraping.Go(func() { all[i], _ = bench.Scrape(ctx, http.DefaultClient, f.members[i].URL) })
	}
	scraping.Wait()
	return all
}

func ownCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // never fails for the process itself
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// profileTime lets one profile end before the next measurement begins another.
func profileTime() time.Duration { return min(*window, *recovery) * 4 / 5 }

func profileSelf(path string) error {
	var data bytes.Buffer
	if err := pprof.StartCPUProfile(&data); err != nil {
		return err
	}
	time.Sleep(profileTime())
	pprof.StopCPUProfile()
	return os.WriteFile(path, data.Bytes(), 0o600)
}

func (f *fleet) profile(ctx context.Context, id member.ID, kind, path string) error {
	url := fmt.Sprintf("%s/%s?seconds=%.0f", f.members[id-1].URL, kind, profileTime().Seconds())
	response, err := get(ctx, url)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	return errors.Join(err, os.WriteFile(path, data, 0o600))
}
