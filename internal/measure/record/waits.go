package record

import "time"

// LongWait is how long a request of any kind may wait before it counts as slow.
const LongWait = 3 * time.Second

// Waiting adds up the viewers' requests that were first sent in one Step. A request lasts from then until
// the viewer has its answer or gives it up, however many nodes it was sent to.
type Waiting struct {
	_       struct{} `cbor:",toarray"`
	Slow    int64    // waited for over LongWait
	Longest Time
	GivenUp int64 // by impatient viewers
	Failed  int64 // viewers who then had no variant left
	// These count each 503 to a viewer who was watching, even if another node then served it.
	RefusedLater, RefusedSeeks int64
}

// Add adds v to w.
func (w *Waiting) Add(v Waiting) {
	w.Slow, w.Longest, w.GivenUp, w.Failed = w.Slow+v.Slow, max(w.Longest, v.Longest), w.GivenUp+v.GivenUp, w.Failed+v.Failed
	w.RefusedLater, w.RefusedSeeks = w.RefusedLater+v.RefusedLater, w.RefusedSeeks+v.RefusedSeeks
}

// Waits has one Waiting for each Step from the run's beginning. An older record has none.
type Waits []Waiting

// Add adds w to the step of a moment.
func (all *Waits) Add(at Time, w Waiting) { stepOf(all, int(max(0, at)/Step)).Add(w) }

// Sum adds up the steps that begin in the interval.
func (all Waits) Sum(i Interval) Waiting { return sumSteps(all, i, (*Waiting).Add) }
