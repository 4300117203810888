package bench

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/media"
)

const (
	// maxFaults bounds the entries of each kind of fault. One is enough to fail a check.
	maxFaults = 20_000
	// Lateness is counted in steps, up to the last.
	lateStep  = 100 * time.Microsecond
	lateSteps = 20_000
)

// A logbook collects a run's record from many goroutines.
type logbook struct {
	began                     time.Time
	window                    record.Interval
	byHabit                   bool // it keeps each habit's figures too
	requests, moves, refusals atomic.Int64

	mu        sync.Mutex
	record    record.Record
	bodies    map[body]struct{}
	documents map[record.Document]struct{}
	faults    map[record.FaultKind]int
	lateness  [lateSteps]int64
	latest    time.Duration
}

type body struct {
	key   media.Key
	bytes record.Fingerprint
}

func newLogbook(began time.Time, run record.Run) *logbook {
	return &logbook{
		began: began, window: run.Window, record: record.Record{Run: run},
		bodies: map[body]struct{}{}, documents: map[record.Document]struct{}{}, faults: map[record.FaultKind]int{},
	}
}

func (l *logbook) at(t time.Time) record.Time { return record.TimeOf(t.Sub(l.began)) }

func (l *logbook) now() record.Time { return l.at(time.Now()) }

func (l *logbook) write(change func(r *record.Record)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change(&l.record)
}

func (l *logbook) start(s record.Start) {
	l.write(func(r *record.Record) { r.Starts = append(r.Starts, s) })
}

func (l *logbook) viewing(h record.Habit, a record.Audience, v record.Viewing) {
	if h.PlaysAtOrdinarySpeed() {
		l.write(func(r *record.Record) { r.Viewing[a].Add(v) })
	}
}

func (l *logbook) spread(h record.Habit, i record.Interval, of func(record.Time) record.Moment) {
	if h.PlaysAtOrdinarySpeed() {
		l.write(func(r *record.Record) { r.Timeline.Spread(i, of) })
	}
	if l.byHabit {
		l.write(func(r *record.Record) { r.Groups.Change(h, func(g *record.Group) { g.Timeline.Spread(i, of) }) })
	}
}

// group changes a habit's figures, for something that happened in the window.
func (l *logbook) group(h record.Habit, at record.Time, change func(*record.Group)) {
	if l.byHabit && l.window.Has(at) {
		l.write(func(r *record.Record) { r.Groups.Change(h, change) })
	}
}

func (l *logbook) arrival(h record.Habit, at record.Time, turnedAway bool) {
	l.group(h, at, func(g *record.Group) {
		g.Arrivals++
		if turnedAway {
			g.TurnedAway++
		}
	})
}

func (l *logbook) fetched(h record.Habit, video time.Duration) {
	l.group(h, l.now(), func(g *record.Group) { g.Fetched += record.TimeOf(video) })
}

func (l *logbook) waiting(since time.Time, w record.Waiting) {
	l.write(func(r *record.Record) { r.Waits.Add(l.at(since), w) })
}

func (l *logbook) health(node uint32, up bool) {
	l.write(func(r *record.Record) { r.Health = append(r.Health, record.Health{At: l.now(), Node: node, Up: up}) })
}

func (l *logbook) fault(f record.Fault) {
	f.At = l.now()
	l.write(func(r *record.Record) {
		l.faults[f.Kind]++
		if l.faults[f.Kind] <= maxFaults {
			r.Faults = append(r.Faults, f)
		}
	})
}

// segment logs a body, and reports whether it is new for its segment.
func (l *logbook) segment(s record.Segment) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	_, seen := l.bodies[body{s.Key, s.Body}]
	if !seen {
		l.bodies[body{s.Key, s.Body}] = struct{}{}
		l.record.Segments = append(l.record.Segments, s)
	}
	return !seen
}

func (l *logbook) document(d record.Document) {
	version := d
	version.Node, d.Seen = 0, l.now()
	l.write(func(r *record.Record) {
		if _, seen := l.documents[version]; !seen {
			l.documents[version] = struct{}{}
			r.Documents = append(r.Documents, d)
		}
	})
}

// late notes that something due at the given moment happens only now.
func (l *logbook) late(due time.Time) {
	if !l.window.Has(l.at(due)) {
		return
	}
	late := max(0, time.Since(due))
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lateness[min(late/lateStep, lateSteps-1)]++
	l.latest = max(l.latest, late)
}

// close returns the record, with the shard's figures filled in. Nothing may be logged after it.
func (l *logbook) close(shard record.Shard) (*record.Record, error) {
	shard.Requests, shard.Moves, shard.LateMax = l.requests.Load(), l.moves.Load(), record.TimeOf(l.latest)
	var total, seen int64
	for _, n := range l.lateness {
		total += n
	}
	for step := 0; seen*100 < total*99; step++ {
		seen += l.lateness[step]
		shard.LateP99 = min(shard.LateMax, record.TimeOf(time.Duration(step+1)*lateStep))
	}
	l.record.Shards = []record.Shard{shard}
	return record.Merge(&l.record)
}
