package bench

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/sleep"
)

// A coordinator with several loops tells them apart by labels.
const (
	busyMetric = "wick_coordinator_busy_seconds_total"
	lagMetric  = "wick_coordinator_lag_seconds"
)

// readCoordinators reads the metrics of whichever node leads, once a second until ctx ends. It never asks
// the coordinator's loop, which may be far behind. It gives each such node's last reading whole.
func (w *watcher) readCoordinators(ctx context.Context, c *record.Cluster) (last map[uint32]map[string]float64) {
	last = map[uint32]map[string]float64{}
	for open := true; open; open = sleep.For(ctx, time.Second) {
		n := w.leading()
		if n == nil {
			continue
		}
		samples, err := Scrape(ctx, w.client, n.url)
		if err != nil {
			continue
		}
		last[n.number] = samples
		reading := record.Leading{At: w.log.now(), Node: n.number, CPU: samples[cpuMetric], Busy: map[string]float64{}}
		for name, value := range samples {
			if loop, ok := strings.CutPrefix(name, busyMetric); ok {
				reading.Busy[loop] = value
			} else if strings.HasPrefix(name, lagMetric) {
				reading.Lag = max(reading.Lag, record.TimeOf(seconds(value)))
			}
		}
		c.Leading = append(c.Leading, reading)
	}
	return last
}

// leading is the coordinator of the highest epoch that any node has named, or nil.
func (w *watcher) leading() *backend {
	var newest record.Status
	w.log.write(func(r *record.Record) {
		for _, s := range r.Statuses {
			if s.Coordinator != "" && s.Epoch >= newest.Epoch {
				newest = s
			}
		}
	})
	if i := slices.IndexFunc(w.balancer.backends, func(n *backend) bool { return n.id == newest.Coordinator }); i >= 0 {
		return w.balancer.backends[i]
	}
	return nil
}

// Coordinator is the load on whichever node led in some part of a run.
type Coordinator struct {
	Nodes   []string `json:"nodes"`
	Seconds float64  `json:"read_s"` // that the readings cover
	Cores   float64  `json:"cores"`
	// Loop is nil if the nodes export no such metric.
	Loop *Loop `json:"loop"`
}

// Loop is the load of the coordinator's busiest loop.
type Loop struct {
	Busy     float64 `json:"busy"`
	Busiest  float64 `json:"busiest_10_s"`
	WorstLag Millis  `json:"worst_lag_ms"`
}

// CoordinatorIn sums up the readings of an interval, or gives nil if there are too few.
func CoordinatorIn(r *record.Record, i record.Interval) *Coordinator {
	if r.Cluster == nil {
		return nil
	}
	var c Coordinator
	var loop Loop
	var steps []loopStep
	for at := 1; at < len(r.Cluster.Leading); at++ {
		before, after := r.Cluster.Leading[at-1], r.Cluster.Leading[at]
		if !i.Has(after.At) {
			continue
		}
		loop.WorstLag = max(loop.WorstLag, millis(after.Lag))
		if before.Node != after.Node || after.CPU < before.CPU { // another process
			continue
		}
		step := loopStep{(after.At - before.At).Seconds(), map[string]float64{}}
		for name, busy := range after.Busy {
			step.busy[name], c.Loop = max(0, busy-before.Busy[name]), &loop
		}
		steps, c.Nodes = append(steps, step), append(c.Nodes, r.Run.Name(after.Node))
		c.Seconds, c.Cores = c.Seconds+step.seconds, c.Cores+after.CPU-before.CPU
	}
	if len(steps) == 0 {
		return nil
	}
	c.Nodes, c.Cores, loop.Busy = slices.Compact(c.Nodes), ratio(c.Cores, c.Seconds), busyShare(steps)
	const window = 10 // readings
	for from := range max(1, len(steps)-window+1) {
		loop.Busiest = max(loop.Busiest, busyShare(steps[from:min(len(steps), from+window)]))
	}
	return &c
}

// A loopStep is the time between two readings, and how much of it each loop was busy.
type loopStep struct {
	seconds float64
	busy    map[string]float64
}

func busyShare(steps []loopStep) (most float64) {
	seconds, busy := 0.0, map[string]float64{}
	for _, step := range steps {
		seconds += step.seconds
		for name, value := range step.busy {
			busy[name] += value
		}
	}
	for _, value := range busy {
		most = max(most, ratio(value, seconds))
	}
	return most
}

func (c *Coordinator) String() string {
	text := fmt.Sprintf("%s used %.2f cores, over %.0f s of readings", strings.Join(c.Nodes, " and then "), c.Cores, c.Seconds)
	if c.Loop == nil {
		return text + "; it exports no load of its loop"
	}
	return fmt.Sprintf("%s; its loop was %.1f%% busy, %.1f%% in its busiest 10 s, and lagged by %s at worst", text, 100*c.Loop.Busy, 100*c.Loop.Busiest, c.Loop.WorstLag)
}
