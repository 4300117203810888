package worker

import (
	"context"
	"errors"
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/gate"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/media"
)

const (
	saveWithin = 20 * time.Second
	// pollEvery is how often tasks are looked at while a start, which may hold every slot, is among them.
	pollEvery = 50 * time.Millisecond
)

// carryOut does what the gate decided. It runs under the lock, so nothing in it blocks.
func (w *Worker) carryOut(now time.Time, e gate.Effects) {
	for _, id := range e.Cancel {
		if task := w.tasks[id]; task != nil {
			task.Cancel()
			delete(w.tasks, id)
		}
	}
	for _, pace := range e.Paces { // an encoder may make parts together, if it knows of them before one starts
		w.task(pace)
	}
	for _, pace := range e.Paces {
		w.task(pace).SetPace(encode.Pace{Width: pace.Width, Priority: pace.Priority})
	}
	for _, d := range e.Delivers {
		go w.deliver(d)
	}
	for _, c := range e.Collects {
		go w.collect(c)
	}
	for _, a := range e.Aheads {
		w.Copies.SendAhead(a.To, a.Key, a.Part, a.Output)
	}
	for _, s := range e.Saves {
		go w.save(s)
	}
	if e.Wake > 0 {
		time.AfterFunc(e.Wake, func() { w.event(w.gate.Tick) })
	}
	if !w.polling && w.gate.Starting() {
		w.polling = true
		time.AfterFunc(pollEvery, func() {
			w.event(func(now time.Time) {
				w.polling = false
				w.poll(now)
			})
		})
	}
	w.encodes.Add(float64(e.Started))
	w.tell(now, e.Results, e.Report, e.Report || e.Hurry)
}

func (w *Worker) task(p gate.Pace) encode.Task {
	if w.tasks[p.Task] == nil {
		w.workload.add(p.Plan)
		w.tasks[p.Task] = w.Encoder.Prepare(encode.Part{Plan: p.Plan, Key: p.Key, Number: p.Part}, func(output []byte, err error) {
			w.event(func(now time.Time) {
				delete(w.tasks, p.Task)
				if err != nil {
					w.failed(now, p.Task, p.Key, failureOf(err))
				} else {
					w.gate.Encoded(now, p.Task, output)
				}
			})
		})
	}
	return w.tasks[p.Task]
}

func failureOf(err error) wire.Failure {
	unavailable := errors.Is(err, encode.ErrSourceUnavailable)
	return wire.Failure{Reason: err.Error(), Unavailable: unavailable, Crashed: !unavailable && !errors.Is(err, encode.ErrSource)}
}

// failed gives up a lease. The coordinator, which can tell a repeat from news, logs it as an error.
func (w *Worker) failed(now time.Time, task gate.TaskID, key media.Key, f wire.Failure) {
	w.Log.Debug("could not make a segment", "segment", key, "error", f.Reason)
	if !f.NoCopies { // a local encode needs no disk
		w.restLocal(now, key)
	}
	w.gate.Failed(now, task, f)
}

func (w *Worker) save(s gate.Save) {
	body, err := w.Encoder.Join(s.Plan, s.Key, s.Parts)
	if err != nil {
		w.event(func(now time.Time) { w.failed(now, s.Task, s.Key, failureOf(err)) })
		return
	}
	w.handOver(s.Key, body, s.Helped)
	if s.Local {
		return
	}
	ctx, cancel := context.WithTimeout(w.ctx, saveWithin)
	defer cancel()
	claim, err := w.Copies.Save(ctx, s.Key, body, s.Priority, s.Origin)
	if s.Helped || err != nil {
		w.Audit.Touched(s.Key.Title)
	} else {
		w.Audit.Made(s.Key, claim.Digest)
	}
	w.event(func(now time.Time) {
		if err != nil {
			w.failed(now, s.Task, s.Key, wire.Failure{Reason: err.Error(), NoCopies: true})
		} else {
			w.gate.Saved(now, s.Task, claim)
		}
	})
}
