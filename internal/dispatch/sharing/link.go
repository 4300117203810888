package sharing

import (
	"cmp"
	"math"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/share"
	"github.com/wick-cluster/wick/internal/dispatch/inbox"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
)

// vouchedFor is how long the coordinator's word on its majority counts. It covers a round trip and the next load.
const vouchedFor = 3 * wire.LoadEvery

// busyMemory is about how long a queue's work counts towards its Load.Busy. One burst adds no share.
const busyMemory = 10 * time.Second

// Link is a deputy's side of its exchange with the coordinator. It is safe for concurrent use.
//
// Origins judge the majority by the answers to their heartbeats. A deputy gives those from its last briefing, which it
// gets only while its lease stands. So to an origin, a deputy that is cut off or replaced looks like a coordinator that is.
type Link struct {
	lease share.Lease
	born  time.Time // so long ago that any recent moment is after it

	mu       sync.Mutex
	briefing wire.Briefing
	followed time.Time
	vouched  time.Time // when the load was sent whose briefing last said that a majority is likely
	sent     time.Time
	worked   time.Duration // since then
	busy     float64
}

// NewLink returns the link of a queue that has just begun.
func NewLink(now time.Time, lease share.Lease) *Link {
	return &Link{lease: lease, born: now.Add(-time.Hour)}
}

// Worked counts time that the queue has spent.
func (l *Link) Worked(d time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.worked += d
}

// IsDue reports whether it is time for the next load.
func (l *Link) IsDue(now time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return now.Sub(l.sent) >= wire.LoadEvery
}

// Send completes a queue's load.
func (l *Link) Send(now time.Time, load wire.Load) *wire.Load {
	l.mu.Lock()
	defer l.mu.Unlock()
	if elapsed := now.Sub(l.sent); elapsed > 0 {
		// A round that spans a pause of the process is no work.
		l.busy = l.busy*math.Exp(-elapsed.Seconds()/busyMemory.Seconds()) + min(l.worked, 2*wire.LoadEvery).Seconds()/busyMemory.Seconds()
	}
	l.sent, l.worked = now, 0
	load.Sent, load.Busy = now.Sub(l.born), min(1, l.busy)
	return &load
}

// Hear takes a briefing, unless it is for another queue or out of date.
func (l *Link) Hear(b *wire.Briefing) {
	l.mu.Lock()
	defer l.mu.Unlock()
	last := &l.briefing
	isNewer := cmp.Or(cmp.Compare(b.Authority.Epoch, last.Authority.Epoch), cmp.Compare(b.Serial, last.Serial)) > 0
	if b.Authority.Lease != l.lease || !isNewer {
		return
	}
	if at := l.born.Add(b.Followed); b.Followed > 0 && at.After(l.followed) {
		l.followed = at
	}
	l.vouched = time.Time{}
	if b.MajorityLikely {
		l.vouched = l.born.Add(b.Answers)
	}
	next := *b
	if !b.Census.Complete && last.Census.Complete { // what a new coordinator has yet to learn is probably as it was
		next.Census, next.Fleet, next.Leases = last.Census, last.Fleet, last.Leases
	}
	l.briefing = next
}

// Census is the last that was complete, if any was.
func (l *Link) Census() wire.Census {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.briefing.Census
}

// QuorumAge is the time since a majority is known to have followed a coordinator for whom the lease stood.
func (l *Link) QuorumAge(now time.Time) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return max(0, now.Sub(l.followed))
}

// Widen completes a queue's pulse with the coordinator's word. Its view is then of the whole cluster, but for what
// concerns admission.
func (l *Link) Widen(p inbox.Pulse) inbox.Pulse {
	l.mu.Lock()
	defer l.mu.Unlock()
	b, own := &l.briefing, p.View
	p.View, p.MajorityLikely = nil, p.At.Sub(l.vouched) < vouchedFor
	if own != nil && b.Census.Complete {
		v := *own
		v.Coordinator, v.Epoch, v.Briefed, v.Fleet, v.Leases = b.Coordinator, b.Authority.Epoch, b.Serial, b.Fleet, b.Leases
		p.View = &v
	}
	return p
}
