package inbox

import (
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/fading"
	"github.com/wick-cluster/wick/internal/dispatch/playhead"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
)

// playheads follows every viewer. Behind a balancer, only the coordinator sees all of a viewer's requests.
type playheads struct {
	mu    sync.Mutex
	table *playhead.Table
	// onSaved is those who play saved segments, of which the queue hears nothing.
	onSaved fading.Map[wire.ViewerID, struct{}]
}

func (p *playheads) notePlaying(now time.Time, viewer wire.ViewerID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.onSaved.Put(now, viewer, struct{}{})
}

func (p *playheads) isPlaying(now time.Time, viewer wire.ViewerID) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	_, playing := p.onSaved.Get(now, viewer)
	return playing
}

func (p *playheads) follow(now time.Time, r *wire.Request) playhead.Estimate {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.table.Follow(now, r)
}

func (p *playheads) opens(now time.Time, r *wire.Request) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.table.Opens(now, r)
}

func (p *playheads) hangUp(now time.Time, r *wire.Request) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.table.HangUp(now, r)
}

// readRequest appends what the queue must hear of a request that has a ticket.
func (in *Inbox) readRequest(now time.Time, from member.ID, r *wire.Request, asks []*Ask) []*Ask {
	if r.HungUp {
		in.playheads.hangUp(now, r)
		return asks
	}
	if r.Ask.Start == wire.Probes {
		in.playheads.opens(now, r)
		return in.readNearing(now, from, r, playhead.Estimate{}, asks)
	}
	estimate := in.playheads.follow(now, r)
	if estimate.Start != wire.Continues {
		in.guesses.learn(now, r)
	}
	ask := r.Ask
	ask.Start, ask.Due = estimate.Start, estimate.Buffer
	mayUseIdleSlots := estimate.Eager && ask.Ahead != 0 && !in.slotsAreShort()
	if ask.CallsForWork() || mayUseIdleSlots {
		a := newAsk(now, from, ask)
		a.WatchesLog, a.Waited = r.WatchesLog, r.Waited
		a.Viewer, a.Buffer, a.Eager, a.Faster = r.Viewer, estimate.Buffer, estimate.Eager, estimate.Faster
		a.Skipped = estimate.Skipped && !ask.Again
		a.Unread = in.mayGoUnread(a)
		if a.Unread {
			return append(asks, a)
		}
		in.readFacts(now, a)
		if a.Plan != nil {
			a.Stock = in.readStock(a.Plan, a.Key)
			asks = append(asks, a)
		}
	}
	return in.readNearing(now, from, r, estimate, asks)
}

// readNearing appends the unsaved segment that a viewer will reach after the saved ones ahead of it, if there is
// one in sight.
func (in *Inbox) readNearing(now time.Time, from member.ID, r *wire.Request, e playhead.Estimate, asks []*Ask) []*Ask {
	if r.In <= 0 {
		return asks
	}
	unsaved := r.Ask.Key.At(r.Ask.Key.Index + 1 + uint32(r.In))
	facts := in.priced(now, unsaved)
	if facts.Plan == nil {
		return asks
	}
	return append(asks, &Ask{
		Ask: wire.Ask{Key: unsaved, Start: r.Ask.Start}, Facts: facts, From: from, At: now, In: r.In, Sure: true, Viewer: r.Viewer,
		Stock: in.readStock(facts.Plan, r.Ask.Key), Buffer: e.Buffer, Faster: e.Faster, SavedShare: savedShare(in.savedFrom(facts.Plan, unsaved)),
	})
}

// Poll is a player that asks to be steered. Its Cap is the one that it has.
type Poll struct {
	wire.Cap
	From member.ID
}

// followTicketless estimates the buffer behind a request without a ticket, from whoever asked for the segments before.
func (in *Inbox) followTicketless(now time.Time, a *Ask) {
	if a.Start == wire.Probes || a.Need == wire.RebuildLater {
		return
	}
	request := wire.Request{Ask: a.Ask, Stated: a.Start == wire.Starts}
	request.Ask.Due = 0 // it may be only its origin's guess
	estimate := in.playheads.follow(now, &request)
	a.Buffer, a.Eager, a.Faster = estimate.Buffer, estimate.Eager, estimate.Faster
}
