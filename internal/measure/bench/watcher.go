package bench

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/sleep"
)

const (
	statusEvery = 50 * time.Millisecond // one node each time
	slotsEvery  = time.Second
	askTimeout  = 3 * time.Second
	probeRate   = 50 // a second
	lookUpAfter = 50 * time.Millisecond
	lookUpRate  = 500 // a second

	lookUpAgainAfter = 200 * time.Millisecond
)

// A watcher reads the operators' API during a run.
type watcher struct {
	*run
	ctx             context.Context
	tasks           sync.WaitGroup
	probes, lookups *rate.Limiter
}

// ask runs one call in the background.
func (w *watcher) ask(call func(ctx context.Context)) {
	w.tasks.Go(func() {
		ctx, cancel := context.WithTimeout(w.ctx, askTimeout)
		defer cancel()
		call(ctx)
	})
}

// probe asks a node that has just served a cold segment whether that is saved, for a sample of them.
func (w *watcher) probe(key media.Key, n *backend) {
	if !w.probes.Allow() {
		return
	}
	if n == w.balancer.front {
		n = w.balancer.other(nil)
	}
	w.ask(func(ctx context.Context) {
		at := w.log.now()
		if said, err := n.api.Segment(ctx, key.Title.Exact(), key.Rendition.String(), int(key.Index)); err == nil {
			w.recordProbe(key, said, at, n)
		}
	})
}

func (w *watcher) recordProbe(key media.Key, said api.Segment, at record.Time, n *backend) {
	p := record.ProbeOf(key, said)
	p.At, p.Node = at, n.number
	w.log.write(func(r *record.Record) { r.Probes = append(r.Probes, p) })
}

// lookUp asks another node whether a start's segments are saved, if the start is not over soon after it began.
// That is the checker's evidence that a start was cold. Call over when it is.
func (w *watcher) lookUp(s record.Start, serving *backend) (over func()) {
	underWay, end := context.WithCancel(w.ctx)
	w.tasks.Add(1)
	timer := time.AfterFunc(lookUpAfter-(w.log.now()-s.Began).Duration(), func() {
		defer w.tasks.Done()
		if !w.lookups.Allow() {
			return
		}
		for _, key := range s.Keys() {
			w.tasks.Go(func() { w.lookUpUntilAnswered(underWay, key, serving) })
		}
	})
	return func() {
		end()
		if timer.Stop() {
			w.tasks.Done()
		}
	}
}

// lookUpUntilAnswered asks again while the start is under way, since the fault that delays it may also fail a lookup.
func (w *watcher) lookUpUntilAnswered(underWay context.Context, key media.Key, serving *backend) {
	for {
		n, asked := w.balancer.other(serving), w.log.now()
		ctx, cancel := context.WithTimeout(w.ctx, askTimeout)
		said, err := n.api.Segment(ctx, key.Title.Exact(), key.Rendition.String(), int(key.Index))
		cancel()
		if err == nil {
			l := record.Lookup{Key: key, Asked: asked, Answered: w.log.now(), Node: n.number, Saved: said.Saved || said.Pruned}
			w.log.write(func(r *record.Record) { r.Lookups = append(r.Lookups, l) })
			if said.Pruned { // which a Lookup can't tell from saved, and only a stated pruning allows
				w.recordProbe(key, said, asked, n)
			}
			return
		}
		if !sleep.For(underWay, lookUpAgainAfter) || !w.lookups.Allow() {
			return
		}
	}
}

// followEpochs asks the nodes in turn whom they take for the coordinator.
func (w *watcher) followEpochs(ctx context.Context) {
	nodes := w.balancer.backends
	last := make([]record.Status, len(nodes))
	asking := make([]sync.Mutex, len(nodes)) // one call a node, so that answers stay in order
	for turn := 0; sleep.For(ctx, statusEvery); turn++ {
		n := nodes[turn%len(nodes)]
		if !asking[n.number].TryLock() {
			continue
		}
		w.ask(func(ctx context.Context) {
			defer asking[n.number].Unlock()
			status, err := n.api.Status(ctx)
			if err != nil {
				n.doubt()
				return
			}
			if was := &last[n.number]; status.Epoch != was.Epoch || status.Coordinator != was.Coordinator {
				*was = record.Status{At: w.log.now(), Node: n.number, Coordinator: status.Coordinator, Epoch: status.Epoch}
				w.log.write(func(r *record.Record) { r.Statuses = append(r.Statuses, *was) })
			}
		})
	}
}

// measure fills in what the cluster says of the window: its live slot time, and the growth of its metrics.
func (w *watcher) measure(ctx context.Context, c *record.Cluster, slots int) {
	if opens := w.log.began.Add(w.script.Ramp); !sleep.For(ctx, time.Until(opens)) && time.Now().Before(opens) {
		return
	}
	var before []map[string]float64
	var scraping sync.WaitGroup
	scraping.Go(func() { before = w.scrapeAll(ctx) })

	window, cancel := context.WithDeadline(ctx, w.log.began.Add(w.script.end()))
	defer cancel()
	// The coordinator counts the whole cluster's saves, so it is read often in case it dies.
	var lastSeen map[uint32]map[string]float64
	scraping.Go(func() { lastSeen = w.readCoordinators(window, c) })
	for counted, open := w.log.window.From, true; open; {
		open = sleep.For(window, slotsEvery) // so the last stretch counts, however the window ends
		now := w.log.now()
		c.SlotSeconds += float64(slots) * w.log.window.Overlap(counted, now).Seconds()
		counted = now
		call, cancel := context.WithTimeout(window, slotsEvery)
		if cluster, err := w.balancer.other(nil).api.Cluster(call); err == nil && cluster.Partial == "" {
			slots, c.PeakLeases = liveSlots(cluster), max(c.PeakLeases, cluster.Leases)
		}
		cancel()
	}
	after := w.scrapeAll(context.WithoutCancel(ctx))
	scraping.Wait()
	for i := range after {
		if after[i] == nil {
			after[i] = lastSeen[uint32(i)]
		}
		c.Growth = append(c.Growth, growth(before[i], after[i]))
	}
}

// growth is after less before. A node that restarted in between counts from its restart.
func growth(before, after map[string]float64) map[string]float64 {
	if before == nil {
		return nil
	}
	restarted := false
	for name, value := range after {
		if strings.Contains(name, "_total") && value < before[name] {
			restarted = true
		}
	}
	for name := range after {
		if !restarted {
			after[name] -= before[name]
		}
		if after[name] == 0 || strings.HasPrefix(name, lagMetric) {
			delete(after, name)
		}
	}
	return after
}

func (w *watcher) scrapeAll(ctx context.Context) []map[string]float64 {
	all := make([]map[string]float64, len(w.balancer.backends))
	var group errgroup.Group
	group.SetLimit(16)
	for i, n := range w.balancer.backends {
		group.Go(func() error {
			all[i], _ = Scrape(ctx, w.client, n.url) // the report says how many nodes answered
			return nil
		})
	}
	_ = group.Wait()
	return all
}

// UploadsMetric is the segments that a node has yet to write to the archive.
const UploadsMetric = "wick_archive_pending"

// Scrape reads a node's own counters, its CPU time and memory, and its lag if it leads. A labelled sample is
// named like wick_encodes_total{a,b}, by its label values alone.
func Scrape(ctx context.Context, client *http.Client, nodeURL string) (map[string]float64, error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, nodeURL+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	resp, err := client.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(resp.Body)
	if err != nil {
		return nil, err
	}
	samples := map[string]float64{}
	for name, family := range families {
		ownCounter := strings.HasPrefix(name, "wick_") && strings.HasSuffix(name, "_total")
		if !ownCounter && name != cpuMetric && name != memoryMetric && name != lagMetric && name != UploadsMetric {
			continue
		}
		for _, m := range family.GetMetric() {
			var labels []string
			for _, label := range m.GetLabel() {
				labels = append(labels, label.GetValue())
			}
			samples[labelled(name, labels...)] = m.GetCounter().GetValue() + m.GetGauge().GetValue() + m.GetUntyped().GetValue()
		}
	}
	return samples, nil
}

const (
	cpuMetric    = "process_cpu_seconds_total"
	memoryMetric = "process_resident_memory_bytes"
)

func labelled(name string, values ...string) string {
	if len(values) == 0 {
		return name
	}
	return name + "{" + strings.Join(values, ",") + "}"
}
