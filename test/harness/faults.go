//go:build linux

package harness

import (
	"slices"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/measure/record"
)

// FaultLog is what a test or a benchmark knows that it did to its cluster.
type FaultLog struct {
	mu     sync.Mutex
	faults []fault
}

type fault struct {
	kind     record.StatedKind
	subject  string
	from, to time.Time // to is zero while it lasts
}

// Set notes that a fault begins or ends now, unless it is so already. The subject is a node, a title, or empty for the cluster.
func (l *FaultLog) Set(kind record.StatedKind, subject string, on bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	open := slices.IndexFunc(l.faults, func(f fault) bool { return f.kind == kind && f.subject == subject && f.to.IsZero() })
	if on && open < 0 {
		l.faults = append(l.faults, fault{kind: kind, subject: subject, from: time.Now()})
	} else if !on && open >= 0 {
		l.faults[open].to = time.Now()
	}
}

// Begin notes a fault that lasts until end is called.
func (l *FaultLog) Begin(kind record.StatedKind, subject string) (end func()) {
	l.Set(kind, subject, true)
	return func() { l.Set(kind, subject, false) }
}

// State writes into a record the faults that had not ended when its run began.
//
// A record gives its beginning by the wall clock, and counts from there by the monotonic one. The two part if the wall
// clock is set, as it is after a pause of a virtual machine. So near must be a time.Now() from about that beginning.
func (l *FaultLog) State(rec *record.Record, near time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	lead := record.Time(near.UnixMicro() - rec.Run.Began)
	at := func(t time.Time) record.Time { return lead + record.TimeOf(t.Sub(near)) }
	for _, f := range l.faults {
		s := record.Stated{Kind: f.kind, Subject: f.subject, Interval: record.Interval{From: at(f.from), To: record.Forever}}
		if !f.to.IsZero() {
			s.To = at(f.to)
		}
		if s.To > 0 {
			rec.Stated = append(rec.Stated, s)
		}
	}
}
