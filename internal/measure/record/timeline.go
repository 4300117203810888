package record

import "time"

// Step is how much of a run one Moment covers.
const Step = Time(time.Second / time.Microsecond)

// Moment adds up what some viewers went through in one Step.
type Moment struct {
	_       struct{} `cbor:",toarray"`
	Played  Time
	Stalled Time
	Missed  Time // that viewers would have watched, had their start not been refused or failed
	// Got is the bits that were played, and Wanted those that viewers wanted in all three kinds of time.
	// Both count a rendition at the ladder's bitrate, whatever the size of its segments.
	Got, Wanted float64
}

// Add adds n to m.
func (m *Moment) Add(n Moment) {
	m.Played, m.Stalled, m.Missed = m.Played+n.Played, m.Stalled+n.Stalled, m.Missed+n.Missed
	m.Got, m.Wanted = m.Got+n.Got, m.Wanted+n.Wanted
}

// Timeline has one Moment for each Step from the run's beginning.
type Timeline []Moment

// Spread adds to each moment what of gives for the time that it shares with the interval.
func (t *Timeline) Spread(i Interval, of func(shared Time) Moment) {
	for step := max(0, i.From) / Step; step*Step < i.To; step++ {
		stepOf(t, int(step)).Add(of(i.Overlap(step*Step, (step+1)*Step)))
	}
}

func (t *Timeline) add(other Timeline) {
	for step, m := range other {
		stepOf(t, step).Add(m)
	}
}

// Sum adds up the moments that begin in the interval.
func (t Timeline) Sum(i Interval) Moment { return sumSteps(t, i, (*Moment).Add) }

// stepOf gives a step's entry, and makes the list long enough for it.
func stepOf[List ~[]T, T any](list *List, step int) *T {
	*list = append(*list, make([]T, max(0, step+1-len(*list)))...)
	return &(*list)[step]
}

func sumSteps[T any](list []T, i Interval, add func(*T, T)) (sum T) {
	for step, entry := range list {
		if i.Has(Time(step) * Step) {
			add(&sum, entry)
		}
	}
	return sum
}
