package coordinator

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/wick-cluster/wick/internal/dispatch/queue"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
)

type metrics struct {
	saved, video, rebuilt, stale, extended, hedges, expired, mismatches, failed prometheus.Counter
	price, slotTime                                                             [len(wire.Classes)]prometheus.Counter
	busy                                                                        prometheus.Counter
	worst                                                                       *atomic.Pointer[lag]
	unbuilt                                                                     prometheus.Gauge
}

func newMetrics(registry prometheus.Registerer, stale prometheus.Counter) metrics {
	counter := func(name, help string) prometheus.Counter {
		return promauto.With(registry).NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	m := metrics{
		stale:      stale,
		saved:      counter("wick_segments_saved_total", "Segments recorded by this node's queue, as the coordinator or as a deputy."),
		video:      counter("wick_video_segments_saved_total", "Those of wick_segments_saved_total that are neither sound nor subtitles."),
		rebuilt:    counter("wick_segments_rebuilt_total", "Saved segments encoded again because no copy was in reach."),
		extended:   counter("wick_run_segments_total", "Segments that a large cluster leased as part of a run, with no job."),
		hedges:     counter("wick_hedges_total", "Jobs that made no progress, and were given to a second worker."),
		expired:    counter("wick_leases_expired_total", "Leases taken from workers that were silent or faulty."),
		mismatches: counter("wick_hash_mismatches_total", "Encodes whose bytes differed from the recorded ones."),
		failed:     counter("wick_segments_failed_total", "Segments given up on after repeated failures."),
		busy:       counter("wick_coordinator_busy_seconds_total", "Time that the one goroutine of this node's queue spent working. Its rate can't pass 1."),
		worst:      new(atomic.Pointer[lag]),
		unbuilt: promauto.With(registry).NewGauge(prometheus.GaugeOpts{
			Name: "wick_titles_without_encoder", Help: "Titles whose encoder no live node has. Only the coordinator counts them, or each deputy those of its share.",
		}),
	}
	m.worst.Store(&lag{})
	promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "wick_coordinator_lag_seconds", Help: "The longest that this node's queue has left a request unread, in the last two seconds.",
	}, func() float64 { return m.worst.Load().at(time.Now()).Seconds() })
	for _, class := range wire.Classes {
		labelled := promauto.With(prometheus.WrapRegistererWith(prometheus.Labels{"class": class.String()}, registry))
		m.price[class] = labelled.NewCounter(prometheus.CounterOpts{
			Name: "wick_saved_price_seconds_total", Help: "List price of the saved segments, by the class that began them.",
		})
		m.slotTime[class] = labelled.NewCounter(prometheus.CounterOpts{
			Name: "wick_saved_slot_seconds_total", Help: "Slot time that the saved segments took, by the class that began them.",
		})
	}
	return m
}

// lag is the longest of late, so that it does not fall between two scrapes a second apart.
type lag struct {
	of   time.Duration
	seen time.Time
}

func (l *lag) at(now time.Time) time.Duration {
	if now.Sub(l.seen) > 2*time.Second {
		return 0
	}
	return l.of
}

func (m *metrics) lagged(now time.Time, by time.Duration) {
	if by > m.worst.Load().at(now) {
		m.worst.Store(&lag{by, now})
	}
}

func (m *metrics) add(c queue.Counts) {
	if c == (queue.Counts{}) {
		return
	}
	m.saved.Add(float64(c.Saved))
	m.video.Add(float64(c.SavedVideo))
	m.rebuilt.Add(float64(c.Rebuilt))
	m.stale.Add(float64(c.Stale))
	m.extended.Add(float64(c.Extended))
	m.hedges.Add(float64(c.Hedges))
	m.expired.Add(float64(c.Expired))
	m.mismatches.Add(float64(c.Mismatches))
	m.failed.Add(float64(c.Failed))
	for _, class := range wire.Classes {
		m.price[class].Add(c.Price[class].Seconds())
		m.slotTime[class].Add(c.SlotTime[class].Seconds())
	}
}
