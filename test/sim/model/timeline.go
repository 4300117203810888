// Package model drives the real scheduler on simulated time, as packages coordinator, worker and origin do on real
// time. A change to how those packages use the queue, the gate or the demand table is modelled here, once.
//
// The model has no network, disk, encoder or viewer. A host supplies them. Package sim supplies hostile ones, to
// check the promises under faults, and package evening supplies cheap ones, to play large audiences.
package model

import (
	"container/heap"
	"time"
)

// Timeline is true time, and the events that are yet to happen. Events of one moment run in the order of their adding.
type Timeline struct {
	Now    time.Duration
	events eventHeap
	added  uint64
}

type event struct {
	at    time.Duration
	order uint64
	run   func()
}

// At runs something at a moment, or next if that moment has passed.
func (t *Timeline) At(moment time.Duration, run func()) {
	t.added++
	t.events = append(t.events, event{max(moment, t.Now), t.added, run})
	heap.Fix(&t.events, len(t.events)-1)
}

// In runs something after a delay.
func (t *Timeline) In(delay time.Duration, run func()) { t.At(t.Now+delay, run) }

// RunUntil runs every event up to and including a moment.
func (t *Timeline) RunUntil(end time.Duration) {
	for len(t.events) > 0 && t.events[0].at <= end {
		next := t.events[0]
		heap.Pop(&t.events)
		t.Now = next.at
		next.run()
	}
	t.Now = max(t.Now, end)
}

// eventHeap passes no event through Push or Pop, since each would be allocated.
type eventHeap []event

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(a, b int) { h[a], h[b] = h[b], h[a] }
func (h *eventHeap) Push(any)     { panic("Timeline.At appends events itself") }

func (h eventHeap) Less(a, b int) bool {
	if h[a].at != h[b].at {
		return h[a].at < h[b].at
	}
	return h[a].order < h[b].order
}

func (h *eventHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}
