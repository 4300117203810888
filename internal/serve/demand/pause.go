package demand

// A node that stands still, for want of CPU or memory, neither sends heartbeats nor reads their answers. When it runs
// again its last confirmation is old, though the cluster may be well. So that time is not held against a viewer who
// is watching. Only the latest pause is excused, or a node that stutters would never notice an outage. But after
// each pause the node first reads its link, where the answer to its last heartbeat may have been all along.

import "time"

// longPause is the least gap between ticks that counts as a pause. A shorter one can't pass for an outage.
const longPause = time.Second

// pauses keeps the latest time for which this node stood still.
type pauses struct {
	lastTick     time.Time
	began, ended time.Time
}

func (p *pauses) endsAt(now time.Time) bool {
	return !p.lastTick.IsZero() && now.Sub(p.lastTick) >= longPause
}

func (p *pauses) noteTick(now time.Time) {
	if p.endsAt(now) {
		p.began, p.ended = p.lastTick, now
	}
	p.lastTick = now
}

// after is how much of the latest pause came after some time.
func (p *pauses) after(at time.Time) time.Duration {
	return max(0, min(p.ended.Sub(p.began), p.ended.Sub(at)))
}

// listenAfterPause goes before each tick. After a pause, it gives the coordinator one tick's time to be heard.
func (c *Client) listenAfterPause() {
	const looks = 25
	var paused bool
	c.locked(func(now time.Time) { paused = c.table.beatAfterPause(now) })
	for end := time.Now().Add(TickEvery); paused && time.Now().Before(end) && c.UnconfirmedFor() >= outageAfter; {
		time.Sleep(TickEvery / looks)
	}
}

// beatAfterPause sends a heartbeat at once if this node has just stood still, and reports whether it has.
func (t *Table) beatAfterPause(now time.Time) (paused bool) {
	paused = t.pauses.endsAt(now)
	if paused {
		t.addHeartbeat(now)
		t.flush(true)
	}
	return paused
}
