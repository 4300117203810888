package bench

import (
	"fmt"

	"github.com/wick-cluster/wick/internal/measure/record"
)

// Waits sums up the viewers' requests of every kind.
type Waits struct {
	Slow    int64  `json:"over_3_s"`
	Longest Millis `json:"longest_ms"`
	GivenUp int64  `json:"given_up"`
	Failed  int64  `json:"viewers_failed"` // for want of a variant that they had not given up
	// These count each 503 to a viewer who was watching, even if another node then served it.
	RefusedLater int64 `json:"refused_later"`
	RefusedSeeks int64 `json:"refused_seeks"`
}

// WaitsIn sums up the requests that began in an interval. It gives nil for a record that did not keep them.
func WaitsIn(r *record.Record, i record.Interval) *Waits {
	if r.Waits == nil {
		return nil
	}
	w := r.Waits.Sum(i)
	return &Waits{w.Slow, millis(w.Longest), w.GivenUp, w.Failed, w.RefusedLater, w.RefusedSeeks}
}

func (w *Waits) String() string {
	return fmt.Sprintf("%d requests waited over %s, the longest %s; %d were given up, and %d viewers failed so; %d 503s to those watching, %d of them on seeks",
		w.Slow, record.LongWait, w.Longest, w.GivenUp, w.Failed, w.RefusedLater+w.RefusedSeeks, w.RefusedSeeks)
}
