package check

import (
	"time"

	"github.com/wick-cluster/wick/internal/measure/record"
)

const (
	// refill is how long after a fault a viewer's buffer may still be short because of it.
	refill = record.Time(30 * time.Second / time.Microsecond)
	// mostStalled is the share of viewers' time at which stalls count as dropped playback.
	mostStalled = 0.001
)

// stalls checks that viewers who were let in played on while there was no fault. Those near a fault are only reported.
func (j *judge) stalls() {
	var calm, troubled record.Moment
	for step, moment := range j.rec.Timeline {
		if at := record.Time(step) * record.Step; j.hadFault(at-refill, at+record.Step) {
			troubled.Add(moment)
		} else {
			calm.Add(moment)
		}
	}
	watched := calm.Played + calm.Stalled
	if watched > 0 && j.expect(PlaybackKept, calm.Stalled.Seconds() < mostStalled*watched.Seconds()) {
		j.violate(PlaybackKept, "viewers stalled for %s of %s, with no stated fault", calm.Stalled, watched)
	}
	if troubled.Stalled > 0 {
		j.note("viewers stalled for %s during the stated faults, or soon after", troubled.Stalled)
	}
}
