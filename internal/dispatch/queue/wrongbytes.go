package queue

// A node that was found to make wrong bytes says so in every report, and gets no work until it is restarted.
// But if most nodes seem to err, the fault is more likely in the encoder or a title than in the machines,
// and to dismiss them all would stop playback. So at most half of them are dismissed.

import (
	"slices"
	"time"
)

// hearWrongBytes takes a report's word that its node has erred, or that it has been restarted since.
func (q *Queue) hearWrongBytes(w *worker) {
	switch {
	case w.report.Erred == "":
		w.dismissed = false
	case !slices.Contains(q.wrongBytes, w):
		w.dismissed = true
		q.wrongBytes = append(q.wrongBytes, w)
	}
}

// reviewWrongBytes decides which of the nodes that erred are out of service: those that erred first.
func (q *Queue) reviewWrongBytes(now time.Time) {
	q.wrongBytes = slices.DeleteFunc(q.wrongBytes, func(w *worker) bool { return w.report.Erred == "" || !w.up(now) })
	if len(q.wrongBytes) == 0 || !q.Informed(now) {
		return
	}
	able := 0
	for _, w := range q.workers {
		if w.up(now) && w.report.Fault == "" {
			able++
		}
	}
	for i, w := range q.wrongBytes {
		w.dismissed = i < able/2
	}
}
