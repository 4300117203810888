package evening

import (
	"maps"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/gate"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/standin"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/demand"
	"github.com/wick-cluster/wick/test/sim/model"
)

// node is a worker and an origin. It implements model.WorkerHost and model.SchedulerHost.
type node struct {
	*world
	id        member.ID
	worker    *model.Worker
	origin    *model.Origin
	scheduler *model.Scheduler
	tasks     map[gate.TaskID]*task
	busy      time.Duration // slot time for viewers, when it was last counted
	link      [2]time.Duration
	waiting   map[int]*viewer // by their numbers
	remakes   map[media.Key][]func()
	ordered   map[media.Key]bool // lost segments, ahead of its viewers
	dead      bool

	decoders standin.Decoders
}

// task is the encode of one part.
type task struct {
	cost   encode.Cost // its price is what is left
	begun  bool
	width  int
	since  time.Duration
	serial int // tells its newest timer from the others
}

func (w *world) newNode(id member.ID, slots int) *node {
	n := &node{
		world: w, id: id, tasks: map[gate.TaskID]*task{}, waiting: map[int]*viewer{},
		remakes: map[media.Key][]func(){}, ordered: map[media.Key]bool{},
	}
	n.worker, n.origin = model.NewWorker(n, id, slots), model.NewOrigin(n, w.Library)
	n.scheduler = model.NewScheduler(n, id, 1)
	w.every(demand.TickEvery, func() bool {
		if !n.dead {
			n.origin.Tick()
		}
		return !n.dead
	})
	w.every(wire.ReportEvery, func() bool {
		if !n.dead {
			n.worker.Tick()
			busy := n.worker.Gate.Used(w.Time(), wire.Playback) + n.worker.Gate.Used(w.Time(), wire.Lookahead)
			m := w.minute()
			m.Slots, m.Busy, n.busy = m.Slots+float64(slots)*wire.ReportEvery.Seconds(), m.Busy+(busy-n.busy).Seconds(), busy
		}
		return !n.dead
	})
	return n
}

// cross sends a message one way over the node's link to the coordinator. One that is in no hurry waits for company.
func (n *node) cross(way int, hurry bool, deliver func()) {
	at := n.Now + transit
	if !hurry {
		at = max(n.link[way], at)
		if at == n.Now+transit {
			at += min(100*time.Millisecond, time.Duration(len(n.nodes))*100*time.Microsecond)
		}
	}
	n.link[way] = max(n.link[way], at)
	n.At(at, deliver)
}

// send is from the coordinator.
func (n *node) send(hurry bool, deliver func()) {
	n.cross(0, hurry, func() {
		if !n.dead {
			deliver()
		}
	})
}

func (n *node) After(delay time.Duration, run func()) {
	n.In(delay, func() {
		if !n.dead {
			run()
		}
	})
}

// later gives the gate an event after a while.
func (n *node) later(delay time.Duration, event func(now time.Time)) {
	n.After(delay, func() { n.worker.Handle(event) })
}

func (n *node) Encode(e *gate.Effects) {
	for _, id := range e.Cancel {
		delete(n.tasks, id)
	}
	for _, p := range e.Paces {
		beside := func(other gate.Pace) bool { return other.Key == p.Key && other.Part != p.Part && other.Width > 0 }
		n.pace(p, slices.ContainsFunc(e.Paces, beside))
	}
}

func (n *node) Visit(to member.ID, arrive func(*model.Worker)) {
	other := n.nodes[to-1]
	other.After(transit, func() { arrive(other.worker) })
}

func (n *node) Save(s gate.Save) {
	for _, serve := range n.remakes[s.Key] {
		n.In(0, serve)
	}
	delete(n.remakes, s.Key)
	if !s.Local {
		n.later(copying, func(now time.Time) { n.worker.Gate.Saved(now, s.Task, ledger.Claim{}) })
	}
}

func (n *node) AddHealth(*wire.Report) {} // a node is well or dead

func (n *node) pace(p gate.Pace, besideOtherPart bool) {
	t, part := n.tasks[p.Task], encode.Part{Plan: p.Plan, Key: p.Key, Number: p.Part}
	if t == nil {
		t = &task{cost: model.Cost(part)}
		n.tasks[p.Task] = t
	}
	if !t.begun && p.Width > 0 {
		t.begun, t.cost.Price = true, n.decoders.Make(n.Time(), part, t.cost)
		if besideOtherPart {
			t.cost.Price += time.Duration(n.Threading * float64(t.cost.Price))
		}
	}
	if t.width > 0 {
		t.cost.Price -= time.Duration(float64(n.Now-t.since) * t.cost.Speed(t.width))
	}
	t.width, t.since, t.serial = p.Width, n.Now, t.serial+1
	if p.Width == 0 {
		return
	}
	serial := t.serial
	n.later(t.cost.Time(p.Width), func(now time.Time) {
		if t.serial == serial {
			delete(n.tasks, p.Task)
			n.worker.Gate.Encoded(now, p.Task, nil)
		}
	})
}

// remake has the node make a lost segment for a start of its own.
func (n *node) remake(r demand.Request, serve func()) {
	n.remakes[r.Key] = append(n.remakes[r.Key], serve)
	n.later(0, func(now time.Time) { n.worker.Gate.MakeLocally(now, r.Key, &r.Title.Plan, media.Start) })
}

// die sends the viewers who wait here to other nodes.
func (n *node) die() {
	n.dead = true
	for _, number := range slices.Sorted(maps.Keys(n.waiting)) {
		n.In(transit, n.waiting[number].retry)
	}
}
