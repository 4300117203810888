package sim

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/demand"
)

// request takes a viewer's request for its segment.
func (p *process) request(v *viewer) {
	w := p.world
	r := demand.Request{Title: v.title, Key: v.key, Arrived: p.Time()}
	r.Hint.Startup = v.starting && w.chance(0.3) // as a player with CMCD says
	if w.hasTickets {
		r.Viewer, r.Admitted = wire.ViewerID(1+slices.Index(w.viewers, v)), r.Arrived.Add(v.zapped-w.Now)
	}
	reply, err := p.origin.Request(r, p.wake(v, r))
	w.must(err)
	if reply.Saved {
		p.serve(v, r, reply.Record)
		return
	}
	w.note(p.id, "asks for %v", v.key)
	v.waiter = reply.Waiter
}

func (p *process) serve(v *viewer, r demand.Request, record ledger.Record) {
	p.world.referee.told(p, v.key, record)
	if p.fetch(v.key, record) {
		v.served()
		return
	}
	priority := pick(p.world, media.Playback, media.Playback, media.Restore)
	if v.starting {
		priority = media.Start
	}
	p.world.note(p.id, "asks for a rebuild of %v as %v", v.key, priority)
	v.waiter = p.origin.Rebuild(r, record, priority, p.wake(v, r))
}

func (p *process) wake(v *viewer, r demand.Request) func(demand.Outcome, error) {
	return func(outcome demand.Outcome, err error) {
		v.waiter = nil
		p.After(0, func() {
			if err != nil {
				v.refused(err.Error())
			} else {
				p.serve(v, r, outcome.Record)
			}
		})
	}
}

func (p *process) hear(m wire.Answers) {
	for _, a := range m.Answers {
		if a.Failure == "" {
			p.world.referee.told(p, a.Key, a.Record)
		}
	}
	p.origin.Tables().Hear(p.Time(), &m)
}

// watchAfterCalm is how long viewers go on asking once the faults have stopped.
const watchAfterCalm = 3 * time.Second

// viewer plays, seeks and switches. Unless it scrubs, it never gives up on a request.
type viewer struct {
	world    *world
	origin   *process
	title    *media.Title
	key      media.Key
	since    time.Duration // when it began to wait for key
	leased   bool          // a worker had key then
	zapped   time.Duration // when it chose its title
	asks     int
	starting bool // it has just pressed play or sought
	unlucky  bool // its request went to the one node at fault
	scrubs   bool
	waiter   *demand.Waiter
	done     bool
}

func (w *world) addViewer(delay time.Duration) *viewer {
	v := &viewer{world: w}
	w.viewers = append(w.viewers, v)
	v.zap()
	w.In(delay, v.want)
	return v
}

func (w *world) watching() bool {
	return slices.ContainsFunc(w.viewers, func(v *viewer) bool { return !v.done })
}

// zap picks something else to watch. The first titles and their openings draw crowds.
func (v *viewer) zap() {
	w := v.world
	v.starting, v.zapped = true, w.Now
	v.title = &w.catalogue[w.random.IntN(1+w.random.IntN(len(w.catalogue)))]
	v.key = media.Key{Title: v.title.ID, Rendition: pick(w, media.Ladder...)}
	if w.chance(0.4) {
		v.key.Index = w.random.Uint32N(v.title.Plan.Segments())
	}
}

func (v *viewer) want() {
	w := v.world
	v.done = w.Now > w.calm+watchAfterCalm
	if v.done {
		return
	}
	v.since, v.unlucky = w.Now, false
	v.leased = v.world.referee.isLeased(v.key)
	v.asks++
	v.await(v.asks)
	v.connect()
}

// await has the referee time a request, and moves it if its origin dies.
func (v *viewer) await(ask int) {
	v.world.In(250*time.Millisecond, func() {
		if v.asks != ask {
			return
		}
		v.world.referee.waits(v)
		if v.origin == nil || !v.origin.alive() {
			v.connect()
		} else if v.scrubs && v.waiter != nil && v.origin.running() {
			v.abandon()
			return
		}
		v.await(ask)
	})
}

func (v *viewer) abandon() {
	v.world.note(v.origin.id, "loses the viewer of %v", v.key)
	v.world.stats.Abandoned++
	v.origin.origin.Leave(v.waiter)
	v.zap()
	v.want()
}

func (v *viewer) connect() {
	v.waiter = nil
	if w := v.world; v.origin == nil || !v.origin.alive() || w.chance(0.2) {
		v.origin = nil
		if up := w.processes(); len(up) > 0 {
			v.origin = pick(w, up...)
		}
	}
	v.unlucky = v.unlucky || v.origin == nil || v.origin.node == v.world.victim
	if p := v.origin; p != nil {
		p.do(func() { p.request(v) })
	}
}

func (v *viewer) served() {
	w := v.world
	w.note(v.origin.id, "serves %v", v.key)
	w.referee.waits(v)
	w.stats.Served++
	v.moveOn()
}

func (v *viewer) moveOn() {
	w := v.world
	v.asks++
	v.starting = false
	v.key.Index++
	if v.key.Index == v.title.Plan.Segments() || w.chance(0.2) {
		v.zap()
	}
	w.In(pick(w, 10*time.Millisecond, time.Second, media.SegmentLength), v.want)
}

func (v *viewer) refused(reason string) {
	v.world.note(v.origin.id, "refuses %v: %s", v.key, reason)
	v.world.referee.refused(v, reason)
	v.moveOn()
}
