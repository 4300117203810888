package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/gate"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/test/sim/model"
)

// worker is a gate with an encoder that can fail. Its process implements model.WorkerHost.
type worker struct {
	*model.Worker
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

func (p *process) obey(orders wire.Orders) {
	w, g := p.world, p.worker.Gate
	if w.trace != nil {
		w.note(p.id, "gets %s", describe(orders))
	}
	g.Observe(p.term)
	p.worker.Handle(func(now time.Time) {
		w.referee.ordered(p, orders, func() {
			if !g.Obey(now, orders) {
				w.stats.StaleOrders += len(orders.Grants) + len(orders.Releases)
			}
		})
	})
}

func describe(orders wire.Orders) string {
	text := fmt.Sprintf("orders of epoch %d, lease %x:", orders.Epoch, orders.Authority().Lease)
	for _, r := range orders.Releases {
		text += fmt.Sprintf(" release %v #%d;", r.Key, r.Serial)
	}
	for _, e := range orders.Extensions {
		text += fmt.Sprintf(" extend by %d from %v;", e.Span.Count, e.Span.First)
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
			t.blocked, t.since = 0, p.world.Now
			p.setPace(t.Pace)
		}
		progress := encode.Progress{Work: time.Duration(float64(t.total-t.leftAt(p.world.Now)) / p.slowness), Waiting: t.blocked > 0 && p.sourceDown > 0}
		if progress.Waiting && p.world.Now-t.blocked > sourceTimeout {
			p.worker.Gate.Failed(p.Time(), t.Task, wire.Failure{Reason: "the source timed out", Unavailable: true})
		}
		p.worker.Gate.Progressed(p.Time(), t.Task, progress)
		if progress.Waiting && !t.waiting {
			p.world.stats.Waits++
		}
		// One that stops waiting has its slots only once the gate has made room.
		t.waiting = t.waiting || progress.Waiting
		defer func() { t.waiting = progress.Waiting }()
	}
	p.worker.Tick()
}

const sourceTimeout = 3 * time.Second

func (t *task) leftAt(now time.Duration) time.Duration {
	if t.Width == 0 || t.blocked > 0 {
		return t.left
	}
	return max(0, t.left-time.Duration(float64(now-t.since)*float64(time.Second)/float64(media.TimeAt(time.Second, t.Width))))
}

func (p *process) Encode(e *gate.Effects) {
	w := p.world
	p.worker.tasks = slices.DeleteFunc(p.worker.tasks, func(t *task) bool { return slices.Contains(e.Cancel, t.Task) })
	for _, pace := range e.Paces {
		p.setPace(pace)
		w.referee.paced(p, pace)
	}
	w.referee.scheduled(p, e)
	w.stats.Encodes += e.Started
	w.stats.SharedParts += len(e.Delivers)
}

func (p *process) Visit(to member.ID, arrive func(*model.Worker)) {
	p.send(to, func(other *process) { arrive(other.worker.Worker) })
}

func (p *process) AddHealth(r *wire.Report) {
	r.Tight = p.diskTight+p.diskFull > 0
	if p.diskFull > 0 {
		r.Disk.Fault = "disk full"
	}
	if !p.ready() {
		r.Fault, r.Unfit = "catching up", true
	}
}

func (p *process) setPace(pace gate.Pace) {
	w := p.world
	w.note(p.id, "runs %v part %d on %d slots", pace.Key, pace.Part, pace.Width)
	i := slices.IndexFunc(p.worker.tasks, func(t *task) bool { return t.Task == pace.Task })
	begins := i < 0 && pace.Part == 0
	resumes := i >= 0 && p.worker.tasks[i].Width == 0
	w.referee.noteSlots(pace, begins || resumes)
	if i < 0 {
		work := time.Duration(float64(model.Cost(encode.Part{Plan: pace.Plan, Key: pace.Key, Number: pace.Part}).Price) * p.slowness)
		i, p.worker.tasks = len(p.worker.tasks), append(p.worker.tasks, &task{left: work, total: work})
		if p.hanging+p.sourceDown > 0 {
			p.worker.tasks[i].blocked = w.Now
		}
	}
	t := p.worker.tasks[i]
	t.left = t.leftAt(w.Now)
	t.Pace, t.since = pace, w.Now
	t.paces++
	if pace.Width == 0 {
		w.stats.Suspensions++
	}
	if pace.Width == 0 || t.blocked > 0 {
		return
	}
	paces := t.paces
	w.In(media.TimeAt(t.left, pace.Width), func() {
		p.do(func() {
			if t.paces == paces {
				p.worker.Handle(func(now time.Time) { p.finishTask(now, t) })
			}
		})
	})
}

// finishTask also reports tasks that were cancelled, as an encoder may whose end raced with that.
func (p *process) finishTask(now time.Time, t *task) {
	p.worker.tasks = slices.DeleteFunc(p.worker.tasks, func(other *task) bool { return other == t })
	switch output := partBytes(t.Key, t.Part); {
	case p.crashing > 0:
		p.worker.Gate.Failed(now, t.Task, wire.Failure{Reason: "the encoder crashed", Crashed: true})
	case p.wrongBytes > 0:
		p.worker.Gate.Encoded(now, t.Task, fmt.Appendf(output, "~%v", p.id))
	default:
		p.worker.Gate.Encoded(now, t.Task, output)
	}
}

// partBytes is what a sound encoder makes.
func partBytes(key media.Key, part int) []byte { return fmt.Appendf(nil, "[%v %d]", key, part) }
