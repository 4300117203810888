package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/gate"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/standin"
	"github.com/wick-cluster/wick/internal/media"
)

// worker drives a gate as package worker does.
type worker struct {
	gate  *gate.Gate
	tasks []*task
	watch gateWatch
}

// task is the encode of one part.
type task struct {
	gate.Pace
	left    time.Duration // of work on one slot
	since   time.Duration // when it took its pace
	total   time.Duration // of work
	blocked time.Duration // since when it stands still, if it does
	waiting bool          // for its source, as far as the gate knows
	paces   int           // tells the newest timer from those that it replaced
}

func cost(p encode.Part) encode.Cost { return new(standin.Encoder).Cost(p) }

func newWorker(slots int) worker {
	return worker{gate: gate.New(gate.Config{Slots: slots, Cost: cost}), watch: newGateWatch()}
}

func (p *process) obey(orders wire.Orders) {
	w, g := p.world, p.worker.gate
	if w.trace != nil {
		w.note(p.id, "gets %s", describe(orders))
	}
	g.Observe(p.term)
	w.referee.ordered(p, orders, func() {
		if !g.Obey(p.now(), orders) {
			w.stats.StaleOrders += len(orders.Grants) + len(orders.Releases)
		}
	})
	p.carryOut(false)
}

func describe(orders wire.Orders) string {
	text := fmt.Sprintf("orders of epoch %d:", orders.Epoch)
	for _, r := range orders.Releases {
		text += fmt.Sprintf(" release %v #%d;", r.Key, r.Serial)
	}
	for _, g := range orders.Grants {
		text += fmt.Sprintf(" grant %v #%d %v width=%d shared=%v for=%v;",
			g.Key, g.Serial, g.Terms.Priority, g.Terms.Width, g.Shared, g.For)
	}
	return text
}

func (p *process) tickWorker() {
	for _, t := range slices.Clone(p.worker.tasks) {
		if t.blocked > 0 && p.hanging+p.sourceDown == 0 {
			t.blocked, t.since = 0, p.world.now
			p.setPace(t.Pace)
		}
		progress := encode.Progress{Work: time.Duration(float64(t.total-t.leftAt(p.world.now)) / p.slowness), Waiting: t.blocked > 0 && p.sourceDown > 0}
		if progress.Waiting && p.world.now-t.blocked > sourceTimeout {
			p.worker.gate.Failed(p.now(), t.Task, wire.Failure{Reason: "the source timed out", Unavailable: true})
		}
		p.worker.gate.Progressed(p.now(), t.Task, progress)
		if progress.Waiting && !t.waiting {
			p.world.stats.Waits++
		}
		// One that stops waiting has its slots only once the gate has made room.
		t.waiting = t.waiting || progress.Waiting
		defer func() { t.waiting = progress.Waiting }()
	}
	p.worker.gate.Tick(p.now())
	p.carryOut(true)
}

const sourceTimeout = 3 * time.Second

func (t *task) leftAt(now time.Duration) time.Duration {
	if t.Width == 0 || t.blocked > 0 {
		return t.left
	}
	return max(0, t.left-time.Duration(float64(now-t.since)*float64(time.Second)/float64(media.TimeAt(time.Second, t.Width))))
}

func (p *process) carryOut(report bool) {
	w, g := p.world, p.worker.gate
	e := g.Effects()
	p.worker.tasks = slices.DeleteFunc(p.worker.tasks, func(t *task) bool { return slices.Contains(e.Cancel, t.Task) })
	for _, pace := range e.Paces {
		p.setPace(pace)
		w.referee.paced(p, pace)
	}
	w.referee.scheduled(p, &e)
	for _, d := range e.Delivers {
		w.stats.SharedParts++
		p.send(d.To, func(to *process) {
			to.worker.gate.Arrived(to.now(), d.Key, d.Output)
			to.carryOut(false)
		})
	}
	for _, s := range e.Saves {
		p.save(s)
	}
	if e.Wake > 0 {
		p.after(e.Wake, func() {
			g.Tick(p.now())
			p.carryOut(false)
		})
	}
	w.stats.Encodes += e.Started

	m := wire.Uplink{Results: e.Results}
	if report || e.Report {
		m.Report = p.report()
	}
	if m.Report != nil || len(m.Results) > 0 {
		p.uplink(m)
	}
}

var builds = []string{media.StandInBuild}

func (p *process) report() *wire.Report {
	r := &wire.Report{Builds: builds, Tight: p.diskTight+p.diskFull > 0}
	p.worker.gate.Describe(p.now(), r)
	if p.diskFull > 0 {
		r.Disk.Fault = "disk full"
	}
	if !p.ready() {
		r.Fault = "catching up"
	}
	return r
}

func (p *process) setPace(pace gate.Pace) {
	w := p.world
	w.note(p.id, "runs %v part %d on %d slots", pace.Key, pace.Part, pace.Width)
	i := slices.IndexFunc(p.worker.tasks, func(t *task) bool { return t.Task == pace.Task })
	w.referee.noteSlots(pace, i < 0 && pace.Part == 0 || i >= 0 && p.worker.tasks[i].Width == 0)
	if i < 0 {
		work := time.Duration(float64(cost(encode.Part{Plan: pace.Plan, Key: pace.Key, Number: pace.Part}).Price) * p.slowness)
		i, p.worker.tasks = len(p.worker.tasks), append(p.worker.tasks, &task{left: work, total: work})
		if p.hanging+p.sourceDown > 0 {
			p.worker.tasks[i].blocked = w.now
		}
	}
	t := p.worker.tasks[i]
	t.left = t.leftAt(w.now)
	t.Pace, t.since = pace, w.now
	t.paces++
	if pace.Width == 0 {
		w.stats.Suspensions++
	}
	if pace.Width == 0 || t.blocked > 0 {
		return
	}
	paces := t.paces
	w.in(media.TimeAt(t.left, pace.Width), func() {
		p.do(func() {
			if t.paces == paces {
				p.finishTask(t)
			}
		})
	})
}

// finishTask also reports tasks that were cancelled, as an encoder may whose end raced with that.
func (p *process) finishTask(t *task) {
	p.worker.tasks = slices.DeleteFunc(p.worker.tasks, func(other *task) bool { return other == t })
	switch output := partBytes(t.Key, t.Part); {
	case p.crashing > 0:
		p.worker.gate.Failed(p.now(), t.Task, wire.Failure{Reason: "the encoder crashed", Crashed: true})
	case p.wrongBytes > 0:
		p.worker.gate.Encoded(p.now(), t.Task, fmt.Appendf(output, "~%v", p.id))
	default:
		p.worker.gate.Encoded(p.now(), t.Task, output)
	}
	p.carryOut(false)
}

// partBytes is what a sound encoder makes.
func partBytes(key media.Key, part int) []byte { return fmt.Appendf(nil, "[%v %d]", key, part) }
