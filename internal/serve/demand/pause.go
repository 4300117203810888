package demand

// A node that stands still, for want of CPU or memory, neither sends heartbeats nor reads their answers. When it runs
// again its last confirmation is old, though the cluster may be well. So that time is not held against a viewer who
// is watching. Only the latest pause is excused, or a node that stutters would never notice an outage.

import "time"

// longPause is the least gap between ticks that counts as a pause. A shorter one can't pass for an outage.
const longPause = time.Second

// pauses keeps the latest time for which this node stood still.
type pauses struct {
	lastTick     time.Time
	began, ended time.Time
}

func (p *pauses) noteTick(now time.Time) {
	if !p.lastTick.IsZero() && now.Sub(p.lastTick) >= longPause {
		p.began, p.ended = p.lastTick, now
	}
	p.lastTick = now
}

// after is how much of the latest pause came after some time.
func (p *pauses) after(at time.Time) time.Duration {
	return max(0, min(p.ended.Sub(p.began), p.ended.Sub(at)))
}
