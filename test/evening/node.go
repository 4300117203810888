package evening

import (
	"maps"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/gate"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/demand"
)

// node is a worker and an origin.
type node struct {
	*world
	id      member.ID
	gate    *gate.Gate
	table   *demand.Table
	tasks   map[gate.TaskID]*task
	busy    time.Duration // slot time for viewers, when it was last counted
	link    [2]time.Duration
	waiting map[int]*viewer // by their numbers
	remakes map[media.Key][]func()
	dead    bool
}

// task is the encode of one part.
type task struct {
	cost   encode.Cost // its price is what is left
	width  int
	since  time.Duration
	serial int // tells its newest timer from the others
}

var builds = []string{media.StandInBuild}

func (w *world) newNode(id member.ID, slots int) *node {
	n := &node{
		world: w, id: id, gate: gate.New(gate.Config{Slots: slots, Cost: cost}), tasks: map[gate.TaskID]*task{}, waiting: map[int]*viewer{},
		remakes: map[media.Key][]func(){},
	}
	n.table = demand.NewTable(w.clock(), func(d *wire.Demand, hurry bool) bool {
		n.uplink(hurry, &wire.Uplink{Demand: d})
		return w.leader != nil
	})
	w.every(demand.TickEvery, func() bool {
		if !n.dead {
			n.table.Tick(w.clock())
		}
		return !n.dead
	})
	w.every(wire.ReportEvery, func() bool {
		if !n.dead {
			n.gate.Tick(w.clock())
			n.carryOut(true)
			busy := n.gate.Used(w.clock(), wire.Playback) + n.gate.Used(w.clock(), wire.Lookahead)
			m := w.minute()
			m.Slots, m.Busy, n.busy = m.Slots+float64(slots)*wire.ReportEvery.Seconds(), m.Busy+(busy-n.busy).Seconds(), busy
		}
		return !n.dead
	})
	return n
}

// cross sends a message one way over the node's link to the coordinator. One that is in no hurry waits for company.
func (n *node) cross(way int, hurry bool, deliver func()) {
	at := n.now + transit
	if !hurry {
		at = max(n.link[way], at)
		if at == n.now+transit {
			at += min(100*time.Millisecond, time.Duration(len(n.nodes))*100*time.Microsecond)
		}
	}
	n.link[way] = max(n.link[way], at)
	n.at(at, deliver)
}

// send is from the coordinator.
func (n *node) send(hurry bool, deliver func()) {
	n.cross(0, hurry, func() {
		if !n.dead {
			deliver()
		}
	})
}

func (n *node) uplink(hurry bool, m *wire.Uplink) {
	if to := n.leader; to != nil && !n.dead {
		n.cross(1, hurry, func() {
			if n.leader == to {
				to.receive(n, m)
			}
		})
	}
}

func (n *node) obey(orders wire.Orders) {
	n.gate.Obey(n.clock(), orders)
	n.carryOut(false)
}

// later gives the gate an event after a while.
func (n *node) later(d time.Duration, give func(now time.Time)) {
	n.in(d, func() {
		if !n.dead {
			give(n.clock())
			n.carryOut(false)
		}
	})
}

func (n *node) carryOut(report bool) {
	e := n.gate.Effects()
	for _, id := range e.Cancel {
		delete(n.tasks, id)
	}
	for _, p := range e.Paces {
		n.pace(p)
	}
	for _, d := range e.Delivers {
		to := n.nodes[d.To-1]
		to.later(transit, func(now time.Time) { to.gate.Arrived(now, d.Key, nil) })
	}
	for _, s := range e.Saves {
		for _, serve := range n.remakes[s.Key] {
			n.in(0, serve)
		}
		if delete(n.remakes, s.Key); !s.Local {
			n.later(copying, func(now time.Time) { n.gate.Saved(now, s.Task, ledger.Claim{}) })
		}
	}
	if e.Wake > 0 {
		n.later(e.Wake, n.gate.Tick)
	}
	m := wire.Uplink{Results: e.Results}
	if report || e.Report {
		m.Report = &wire.Report{Builds: builds}
		n.gate.Describe(n.clock(), m.Report)
	}
	if m.Report != nil || len(m.Results) > 0 {
		n.uplink(e.Report || e.Hurry, new(m))
	}
}

func (n *node) pace(p gate.Pace) {
	t := n.tasks[p.Task]
	if t == nil {
		t = &task{cost: cost(encode.Part{Plan: p.Plan, Key: p.Key, Number: p.Part})}
		n.tasks[p.Task] = t
	}
	if t.width > 0 {
		t.cost.Price -= time.Duration(float64(n.now-t.since) * t.cost.Speed(t.width))
	}
	if t.width, t.since, t.serial = p.Width, n.now, t.serial+1; p.Width == 0 {
		return
	}
	serial := t.serial
	n.later(t.cost.Time(p.Width), func(now time.Time) {
		if t.serial == serial {
			delete(n.tasks, p.Task)
			n.gate.Encoded(now, p.Task, nil)
		}
	})
}

// remake has the node make a lost segment for a start of its own.
func (n *node) remake(r demand.Request, serve func()) {
	n.remakes[r.Key] = append(n.remakes[r.Key], serve)
	n.later(0, func(now time.Time) { n.gate.Remake(now, r.Key, &r.Title.Plan) })
}

// die sends the viewers who wait here to other nodes.
func (n *node) die() {
	n.dead = true
	for _, number := range slices.Sorted(maps.Keys(n.waiting)) {
		n.in(transit, n.waiting[number].retry)
	}
}
