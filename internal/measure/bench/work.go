package bench

import "github.com/wick-cluster/wick/internal/measure/record"

// SlotTimeMetric counts the seconds for which a node's slots were busy, by class of work.
const SlotTimeMetric = "wick_encode_slot_seconds_total"

// Work is what the nodes' metrics say of the window.
type Work struct {
	Nodes int `json:"nodes"` // that answered
	// Shares of the live slot time.
	Playback  float64 `json:"playback"`
	Lookahead float64 `json:"lookahead"`
	Prewarm   float64 `json:"prewarm"`
	// FetchedShare is the share of playback and lookahead slot time that went to fetched segments.
	FetchedShare    float64 `json:"fetched_share"`
	PrewarmYield    float64 `json:"prewarm_yield"`
	Encodes         float64 `json:"encodes"`
	Saved           float64 `json:"saved"`
	StaleRejections float64 `json:"stale_epoch_rejections"`
	// Cores is the CPU use of all node processes, without their encoders.
	Cores        float64 `json:"cores"`
	Busiest      string  `json:"busiest"`
	BusiestCores float64 `json:"busiest_cores"`
	// MemoryGrowth is the most that one node's resident memory grew.
	MemoryGrowth float64 `json:"memory_growth_bytes"`
	// Counters has the growth of every counter, over all nodes.
	Counters map[string]float64 `json:"counters"`
}

func summarizeWork(r *record.Record, fetchedPrice float64) *Work {
	w := &Work{Counters: map[string]float64{}}
	window := (r.Run.Window.To - r.Run.Window.From).Seconds()
	for i, node := range r.Cluster.Growth {
		if node == nil {
			continue
		}
		w.Nodes++
		for name, growth := range node {
			w.Counters[name] += growth
		}
		if cores := ratio(node[cpuMetric], window); cores > w.BusiestCores {
			w.Busiest, w.BusiestCores = r.Run.Nodes[i].ID, cores
		}
		w.MemoryGrowth = max(w.MemoryGrowth, node[memoryMetric])
	}
	if w.Nodes == 0 {
		return nil
	}
	delete(w.Counters, memoryMetric)
	sum := func(name string, classes ...string) (total float64) {
		for _, class := range classes {
			total += w.Counters[labelled(name, class)]
		}
		return total
	}
	const spent, savedTime, savedPrice = SlotTimeMetric, "wick_saved_slot_seconds_total", "wick_saved_price_seconds_total"
	live := r.Cluster.SlotSeconds
	w.Playback, w.Lookahead, w.Prewarm = ratio(sum(spent, "playback"), live), ratio(sum(spent, "lookahead"), live), ratio(sum(spent, "prewarm"), live)

	// Slot time is lost in two ways: on encodes that were never saved, and on saved segments that nobody
	// fetched. Those ran on one slot, at list price. The extra time of a wide start is not lost.
	forViewers := sum(spent, "playback", "lookahead")
	unfetched := max(0, sum(savedPrice, "playback", "lookahead")-fetchedPrice)
	w.FetchedShare = min(1, max(0, ratio(sum(savedTime, "playback", "lookahead")-unfetched, forViewers)))
	if idle := live - forViewers; idle >= live/100 { // below that, the window's edges decide the ratio
		w.PrewarmYield = ratio(sum(savedPrice, "prewarm"), idle)
	}

	w.Encodes, w.Saved = w.Counters["wick_encodes_total"], w.Counters["wick_segments_saved_total"]
	w.StaleRejections, w.Cores = w.Counters["wick_stale_epoch_rejections_total"], ratio(w.Counters[cpuMetric], window)
	return w
}
