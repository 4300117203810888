package model

import (
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/share"
	"github.com/wick-cluster/wick/internal/dispatch/gate"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/encode/standin"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/demand"
)

// Cost prices a part of a stand-in title.
var Cost = new(standin.Encoder).Cost

var builds = []string{media.StandInBuild, media.SlowH264.Build(media.StandInBuild), media.AV1.Build(media.StandInBuild)}

// WorkerHost is what surrounds a gate: an encoder, a disk and links to other nodes.
type WorkerHost interface {
	Clock
	// Encode cancels and paces the encoder's tasks, as the effects say.
	Encode(effects *gate.Effects)
	// Save stores a finished segment, and later tells the gate.
	Save(segment gate.Save)
	// Visit crosses the network to another node's worker.
	Visit(to member.ID, arrive func(*Worker))
	// AddHealth adds the state of the node and its disk to a report.
	AddHealth(report *wire.Report)
	// Shares is the table that the node knows.
	Shares() *share.Table
	// Uplink sends a message to its Addressee, and reports whether there is one.
	Uplink(m *wire.Uplink, hurry bool) bool
}

// Worker drives a gate.
type Worker struct {
	Gate *gate.Gate
	host WorkerHost
}

// NewWorker returns an idle worker. The host calls its Tick every wire.ReportEvery.
func NewWorker(host WorkerHost, id member.ID, slots int) *Worker {
	return &Worker{Gate: gate.New(gate.Config{Self: id, Slots: slots, Cost: Cost}), host: host}
}

// Tick lets time pass for the gate, and reports to the coordinator.
func (w *Worker) Tick() {
	w.Gate.Follow(w.host.Time(), w.host.Shares())
	w.Gate.Tick(w.host.Time())
	w.carryOut(true)
}

// Handle gives the gate an event, and carries out what follows from it.
func (w *Worker) Handle(event func(now time.Time)) {
	w.Gate.Follow(w.host.Time(), w.host.Shares())
	event(w.host.Time())
	w.carryOut(false)
}

func (w *Worker) carryOut(report bool) {
	e := w.Gate.Effects()
	w.host.Encode(&e)
	for _, part := range e.Delivers {
		w.host.Visit(part.To, func(to *Worker) {
			to.Handle(func(now time.Time) { to.Gate.Arrived(now, part.Key, part.Output) })
		})
	}
	for _, segment := range e.Saves {
		w.host.Save(segment)
	}
	if e.Wake > 0 {
		w.host.After(e.Wake, func() { w.Handle(w.Gate.Tick) })
	}
	m := wire.Uplink{Results: e.Results, Share: w.Gate.Share()}
	if report || e.Report {
		m.Report = &wire.Report{Builds: builds}
		w.Gate.Describe(w.host.Time(), m.Report)
		w.host.AddHealth(m.Report)
		if w.host.Shares().Divided() {
			w.host.Uplink(&wire.Uplink{Holder: &m.Report.Holder}, false)
		}
	}
	if m.Report != nil || len(m.Results) > 0 {
		w.host.Uplink(new(m), e.Report || e.Hurry)
	}
}

// Origin drives the demand tables. The host calls its Tick every demand.TickEvery.
type Origin struct {
	tables *demand.Tables
	host   WorkerHost
	ledger demand.Ledger
}

// NewOrigin returns an origin with no viewers.
func NewOrigin(host WorkerHost, l demand.Ledger) *Origin {
	send := func(to share.Number, d *wire.Demand, hurry bool) bool {
		return host.Uplink(&wire.Uplink{Demand: d, Share: to}, hurry)
	}
	return &Origin{tables: demand.NewTables(host.Time(), send), host: host, ledger: l}
}

// Tables gives the tables, once they have followed the shares.
func (o *Origin) Tables() *demand.Tables {
	o.tables.Follow(o.host.Time(), o.host.Shares())
	return o.tables
}

// Of is the table of a title's share.
func (o *Origin) Of(id media.TitleID) *demand.Table { return o.Tables().Of(id) }

// Leave withdraws a request that waits.
func (o *Origin) Leave(w *demand.Waiter) { o.Tables().OfWaiter(w).Leave(w) }

// Tick lets time pass for the tables.
func (o *Origin) Tick() {
	for _, t := range o.Tables().All() {
		t.ReadLog(o.host.Time(), o.ledger)
		t.Tick(o.host.Time())
	}
}

// Reply is what becomes of a request at once.
type Reply struct {
	Waiter *demand.Waiter // nil if the segment is saved
	Saved  bool
	Record ledger.Record
	Start  bool // the segment is saved, and the request is taken for a start
}

// Request takes a viewer's request for a segment. If that is not saved, wake is called once it is, or is refused.
func (o *Origin) Request(r demand.Request, wake func(demand.Outcome, error)) (Reply, error) {
	record, saved, err := o.ledger.Record(r.Key)
	if err != nil {
		return Reply{}, err
	}
	around := demand.Around(o.ledger, r, !saved)
	if !saved {
		return Reply{Waiter: o.Of(r.Key.Title).Await(o.host.Time(), r, around, wake)}, nil
	}
	return Reply{Saved: true, Record: record, Start: o.Of(r.Key.Title).Seen(o.host.Time(), r, around)}, nil
}

// Rebuild asks for a saved segment again, because no holder has it.
func (o *Origin) Rebuild(r demand.Request, lost ledger.Record, priority media.Priority, wake func(demand.Outcome, error)) *demand.Waiter {
	return o.Of(r.Key.Title).Rebuild(o.host.Time(), r, demand.Around(o.ledger, r, true), lost, priority, wake)
}
