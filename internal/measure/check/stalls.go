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

// stalls checks that viewers at ordinary speed who were let in played on while there was no fault. Each habit among
// them must pass by itself too, or the long plays of televisions would hide the stalls of the rest.
// Stalls near a fault, and all that other clients wait for, are only reported.
func (j *judge) stalls() {
	calm, troubled := j.splitByFaults(j.rec.Timeline)
	j.playedOn("viewers", calm)
	if troubled.Stalled > 0 {
		j.note("viewers stalled for %s during the stated faults, or soon after", troubled.Stalled)
	}
	for habit := range record.Habits {
		group, came := j.rec.Groups[habit]
		calm, troubled := j.splitByFaults(group.Timeline)
		switch {
		case !came:
		case habit.PlaysAtOrdinarySpeed():
			j.playedOn(habit.String()+" viewers", calm)
		case habit.Plays():
			calm.Add(troubled)
			j.note("%s viewers stalled for %s of %s, which breaks no promise", habit, calm.Stalled, calm.Played+calm.Stalled)
		default:
			j.note("%ss play nothing, so only their replies are judged: %d of %d were turned away, %d requests failed, and one waited for %s",
				habit, group.TurnedAway, group.Arrivals, group.Errors, group.LongestWait)
		}
	}
}

func (j *judge) splitByFaults(timeline record.Timeline) (calm, troubled record.Moment) {
	for step, moment := range timeline {
		if at := record.Time(step) * record.Step; j.hadFault(at-refill, at+record.Step) {
			troubled.Add(moment)
		} else {
			calm.Add(moment)
		}
	}
	return calm, troubled
}

func (j *judge) playedOn(who string, calm record.Moment) {
	watched := calm.Played + calm.Stalled
	if watched > 0 && j.expect(PlaybackKept, calm.Stalled.Seconds() < mostStalled*watched.Seconds()) {
		j.violate(PlaybackKept, "%s stalled for %s of %s, with no stated fault", who, calm.Stalled, watched)
	}
}
