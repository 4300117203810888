package origin

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/wick-cluster/wick/internal/media"
)

// waitBuckets, in seconds, have edges at the promised 1 s and 3 s.
var waitBuckets = []float64{.001, .0025, .005, .01, .025, .05, .1, .2, .3, .35, .4, .5, .75, 1, 1.5, 2, 3, 5, 10, 30}

type metrics struct {
	// segments and starts are indexed by warmth.
	segments, starts map[bool]prometheus.Observer
	abandoned        prometheus.Counter
	capped           prometheus.Counter
	unsaved          prometheus.Counter
	waiting          prometheus.Gauge
	refusals         *prometheus.CounterVec
	admitted         []prometheus.Counter // by the top rung of the viewer's ladder
	admittedLite     prometheus.Counter
	prepared         *prometheus.CounterVec
}

func newMetrics(registry prometheus.Registerer) *metrics {
	factory := promauto.With(registry)
	byWarmth := func(name, help string) map[bool]prometheus.Observer {
		vec := factory.NewHistogramVec(prometheus.HistogramOpts{Name: name, Help: help, Buckets: waitBuckets}, []string{"start"})
		return map[bool]prometheus.Observer{true: vec.WithLabelValues(temperature(true)), false: vec.WithLabelValues(temperature(false))}
	}
	m := &metrics{
		segments: byWarmth("wick_origin_segment_seconds", "Time from a segment's request until its checked body is in hand."),
		starts:   byWarmth("wick_origin_start_seconds", "Time from the first request of a start or a seek until its checked body is in hand, or its viewer gives up."),
		abandoned: factory.NewCounter(prometheus.CounterOpts{
			Name: "wick_origin_starts_abandoned_total", Help: "Starts and seeks that ended without their segment, and were not retried.",
		}),
		capped: factory.NewCounter(prometheus.CounterOpts{
			Name: "wick_origin_capped_polls_total", Help: "Answers that held a player to a lower rung. Each such player asks every 4 s.",
		}),
		unsaved: factory.NewCounter(prometheus.CounterOpts{
			Name: "wick_origin_unsaved_total", Help: "Segments that viewers got unsaved, since the disks were full or commits were late.",
		}),
		waiting: factory.NewGauge(prometheus.GaugeOpts{
			Name: "wick_origin_waiting_requests", Help: "Requests that wait for an encode.",
		}),
		refusals: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "wick_origin_refusals_total", Help: "Viewers' requests that got an error.",
		}, []string{"reason"}),
	}
	// An alert on a rate misses the first event of a series that did not exist before.
	for _, reason := range Reasons {
		m.refusals.WithLabelValues(reason.Name)
	}
	admitted := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "wick_origin_admitted_total", Help: "New viewers, by the top of the ladder that they were given. It is below 1080p when slots are short.",
	}, []string{"top"})
	for _, r := range media.Ladder {
		m.admitted = append(m.admitted, admitted.WithLabelValues(r.String()))
	}
	m.admittedLite = admitted.WithLabelValues(media.RLite.String())
	m.prepared = factory.NewCounterVec(prometheus.CounterOpts{
		Name: "wick_origin_prepared_total", Help: "New viewers who were offered a prepared ladder, by its form.",
	}, []string{"form"})
	for _, form := range media.PreparedForms {
		m.prepared.WithLabelValues(form.String())
	}
	return m
}
