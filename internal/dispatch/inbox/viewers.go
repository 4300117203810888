package inbox

import (
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/playhead"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
)

// playheads follows every viewer who has a ticket. Behind a balancer, only the coordinator sees all of a viewer's requests.
type playheads struct {
	mu    sync.Mutex
	table playhead.Table
}

func (p *playheads) follow(now time.Time, r *wire.Request) playhead.Estimate {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.table.Follow(now, r)
}

// readRequest appends what the queue must hear of a request that has a ticket.
func (in *Inbox) readRequest(now time.Time, from member.ID, r *wire.Request, asks []*Ask) []*Ask {
	estimate := in.playheads.follow(now, r)
	ask := r.Ask
	ask.Start, ask.Due = estimate.Start, estimate.Buffer
	if ask.CallsForWork() {
		a := in.readAsk(now, from, ask)
		a.Viewer, a.Eager = r.Viewer, estimate.Eager
		if a.Plan != nil {
			asks = append(asks, a)
		}
	}
	if r.In > 0 {
		unsaved := ask.Key.At(ask.Key.Index + 1 + uint32(r.In))
		a := &Ask{Ask: wire.Ask{Key: unsaved}, Facts: in.priced(now, unsaved), From: from, At: now, In: r.In, Sure: true, Viewer: r.Viewer}
		if a.Plan != nil {
			asks = append(asks, a)
		}
	}
	return asks
}
