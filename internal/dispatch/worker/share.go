package worker

// Two workers may share a start. The helper delivers its part to the lead, which joins and saves the segment.
// Nobody can call a lead that is no member, so its helper leaves the part at the start's origin, and it collects it there.

import (
	"context"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/gate"
	"github.com/wick-cluster/wick/internal/media"
)

const (
	partPath = "/v1/worker/part"
	// deliverWithin bounds the passing of a part. The lead makes a late one itself.
	deliverWithin = 2 * time.Second
)

// delivery is a part on its way to the lead.
type delivery struct {
	_      struct{} `cbor:",toarray"`
	Key    media.Key
	Output []byte
}

func (w *Worker) deliver(d gate.Deliver) {
	ctx, cancel := context.WithTimeout(w.ctx, deliverWithin)
	defer cancel()
	w.Audit.Touched(d.Key.Title)
	var err error
	if d.ToBeCollected {
		err = w.Copies.LeavePart(ctx, d.To, d.Key, gate.SharedPart, d.Output)
	} else {
		err = w.Net.Call(ctx, d.To, partPath, delivery{Key: d.Key, Output: d.Output}, &struct{}{})
	}
	if err != nil {
		w.Log.Debug("could not deliver a part", "segment", d.Key, "to", d.To, "error", err)
	}
}

func (w *Worker) receivePart(_ context.Context, _ member.ID, d delivery) (struct{}, error) {
	w.event(func(now time.Time) { w.gate.Arrived(now, d.Key, d.Output) })
	return struct{}{}, nil
}

func (w *Worker) collect(c gate.Collect) {
	ctx, cancel := context.WithTimeout(w.ctx, deliverWithin)
	defer cancel()
	output, err := w.Copies.CollectPart(ctx, c.From, c.Key, gate.SharedPart)
	if err != nil {
		w.Log.Debug("could not collect a part", "segment", c.Key, "from", c.From, "error", err)
		return
	}
	w.event(func(now time.Time) { w.gate.Arrived(now, c.Key, output) })
}
