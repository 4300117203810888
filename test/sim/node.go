package sim

import (
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/serve/demand"
	"github.com/wick-cluster/wick/test/sim/model"
)

// node is what outlives a crash.
type node struct {
	id      member.ID
	slots   int
	boots   member.Boot // counts its starts
	disk    disk
	process *process // nil while it is down

	clockRate  float64
	slowness   float64 // of its encoder
	crashing   int     // faults that make its encoder fail
	wrongBytes int     // faults that make its encoder differ from the others
	hanging    int     // faults that make its encoder stand still
	sourceDown int     // faults that keep it from every source
	diskTight  int
	diskFull   int
}

// process is one run of a node, from start to crash.
type process struct {
	*node
	world *world
	boot  member.Boot

	clock       time.Time     // what its clock read
	clockRead   time.Duration // and when
	pausedUntil time.Duration

	replica
	worker    worker
	origin    *model.Origin
	scheduler *model.Scheduler
}

func (w *world) start(n *node) {
	n.boots++
	p := &process{node: n, world: w, boot: n.boots, clockRead: w.Now}
	p.clock = time.Unix(1_700_000_000, 0).Add(w.between(-time.Hour, time.Hour))
	p.replica = replica{ledger: ledger.OpenMemory(), awaiting: map[member.LogIndex]func(*ledger.Result){}}
	p.worker = worker{Worker: model.NewWorker(p, n.id, n.slots), watch: newGateWatch()}
	p.origin = model.NewOrigin(p, p.ledger)
	p.scheduler = model.NewScheduler(p, n.id, p.boot)
	n.process = p
	w.note(n.id, "starts boot %d", p.boot)
	p.every(wire.ReportEvery, p.tickWorker)
	p.every(demand.TickEvery, p.origin.Tick)
	p.every(heartbeatEvery, p.noteBoot)
	p.every(sweepEvery, p.sweep)
}

// processes lists the nodes that are up.
func (w *world) processes() (up []*process) {
	for _, n := range w.nodes {
		if n.process != nil {
			up = append(up, n.process)
		}
	}
	return up
}

func (p *process) alive() bool   { return p.process == p }
func (p *process) running() bool { return p != nil && p.alive() && p.pausedUntil <= p.world.Now }

// ready reports whether the node has caught up far enough to see its own boot.
func (p *process) ready() bool { return p.ledger.Boot(p.id) == p.boot }

// Time reads the process's clock, which never runs backwards but keeps its own pace.
func (p *process) Time() time.Time {
	p.clock = p.clock.Add(time.Duration(float64(p.world.Now-p.clockRead) * p.clockRate))
	p.clockRead = p.world.Now
	return p.clock
}

// do runs f in the process. What piles up during a pause runs in any order after it.
func (p *process) do(f func()) {
	if p.world.beforeStep != nil && p.running() {
		p.world.beforeStep(p)
	}
	switch w := p.world; {
	case !p.alive():
	case p.pausedUntil > w.Now:
		w.In(p.pausedUntil-w.Now+w.between(0, 5*time.Millisecond), func() { p.do(f) })
	default:
		f()
	}
}

// After is a timer on the process's clock.
func (p *process) After(delay time.Duration, f func()) {
	p.world.In(time.Duration(float64(delay)/p.clockRate)+time.Microsecond, func() { p.do(f) })
}

func (p *process) every(period time.Duration, f func()) {
	var tick func()
	tick = func() {
		f()
		p.After(period, tick)
	}
	p.After(p.world.between(0, period), tick)
}
