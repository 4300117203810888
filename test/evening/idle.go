package evening

import (
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/prewarm"
)

// prewarmYield is the share of idle slot time that prewarm turns into saved segments, at their list price.
const prewarmYield = 0.9

// prewarmWhileIdle saves what the real planner would have had made in the time before the evening.
func (w *world) prewarmWhileIdle() {
	const step = 10 * time.Second
	began := w.Time().Add(-w.Idle)
	planner := prewarm.New(began, w.Library)
	unspent := 0.0 // slot seconds
	for passed := step; passed <= w.Idle; passed += step {
		unspent += prewarmYield * w.Slots * step.Seconds()
		for unspent > 0 {
			keys, _ := planner.Next(began.Add(passed), int(w.Slots)) // a Library never fails
			if len(keys) == 0 {
				break
			}
			for _, key := range keys {
				w.Save(key)
				unspent -= w.rows[0].Plan.Track(key.Rendition).Price.Seconds()
			}
		}
	}
}
