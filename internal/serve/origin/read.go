package origin

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/contain"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/demand"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/internal/storage/buffer"
	"github.com/wick-cluster/wick/internal/storage/copies"
)

// This file gets the bytes of a segment that has a record. Its holders may be dead or slow, and a viewer can't wait
// to find out which. But encoding is deterministic, so the segment can be rebuilt. When no holder makes progress, a
// rebuild starts beside the read, and the first to give bytes with the recorded hash wins.

// rebuildPause is how long a request waits before it orders an encode, unless it is a start's first.
// Holders are also silent when the cluster is overloaded, and then more encodes would make it worse.
const rebuildPause = 250 * time.Millisecond

// A start of a saved segment that has no bytes after slowStart has just the time left for an encode. Its record may
// have come late, as in a failover, or its bytes may trickle over a bad link.
const slowStart = 400 * time.Millisecond

// shortestFetch is the least time that a start gets to read its segment. It is enough for a sound holder nearby.
const shortestFetch = 50 * time.Millisecond

// On a node whose own link is full every read trickles, so only a few of those get an encode: so many at once, and
// one a second.
const slowStartBurst = 4

// rebuilt is the error with which a rebuild cancels a read that it has beaten. It carries either the bytes, or a
// record with other holders to read from.
type rebuilt struct{ demand.Outcome }

func (rebuilt) Error() string { return "the segment was encoded again" }

// fetch puts a saved segment in the outbox. Each record that it tries waits for room of its own.
func (d *delivery) fetch(ctx context.Context) (*parcel, error) {
	for tried := []ledger.Record{d.record}; ; tried = append(tried, d.record) {
		p, err := d.outbox.get(ctx, d.sentDigest(d.record.Digest), int64(d.record.Size), d.resumed != nil, func(stall func()) (content, error) {
			if d.resumed != nil {
				d.resumed()
			}
			bytes, err := d.read(ctx, tried, stall)
			if err == nil {
				bytes, err = d.encrypt(bytes)
			}
			return heap{bytes}, err
		})
		moved, ok := errors.AsType[rebuilt](err)
		if !ok {
			return p, err
		}
		d.record = moved.Record
	}
}

// read races a read of the record's holders against a rebuild. If the rebuild wins with new holders, the error is a
// rebuilt, and the caller tries those. tried lists the records that were read so far.
func (d *delivery) read(ctx context.Context, tried []ledger.Record, stall func()) (*buffer.Buffer, error) {
	if d.made != nil {
		bytes := buffer.Of(d.made)
		d.cfg.Copies.Remember(d.key, d.record, bytes) // for a reply that has to fetch them again
		return bytes, nil
	}
	race, end := context.WithCancelCause(ctx)
	defer end(nil)
	asBegun := *d // the encode may outlive this call
	encode := sync.OnceFunc(func() {
		go func() { end(contain.Run(func() error { return asBegun.rebuild(race, tried) })) }()
	})
	stuck := func() { stall(); encode() }
	defer d.hurryStart(encode)()
	bytes, err := d.cfg.Copies.Read(race, d.key, d.record, stuck)
	if errors.Is(err, copies.ErrUnreachable) {
		d.noteLoss()
		stuck()
		<-race.Done()
	}
	if err != nil && race.Err() != nil {
		err = context.Cause(race)
	}
	if won, ok := errors.AsType[rebuilt](err); ok {
		d.making = won.Timing
		if won.Bytes != nil {
			bytes, err = buffer.Of(won.Bytes), nil
			d.cfg.Copies.Remember(d.key, d.record, bytes)
		}
	}
	return bytes, err
}

// hurryStart begins a rebuild beside a start's slow read, unless stop is called first.
func (d *delivery) hurryStart(encode func()) (stop func()) {
	wasSaved := d.making.Encode == 0
	if !d.starts || !wasSaved {
		return func() {}
	}
	left := time.Until(d.arrived.Add(slowStart))
	if left <= 0 {
		encode()
		return func() {}
	}
	slow := time.AfterFunc(left, func() {
		if d.slowStarts.Allow() {
			encode()
		}
	})
	return func() { slow.Stop() }
}

// inTimeForStart gives a context for the fetch, which ends just before the promised time if the request is known to be
// a start. The read of the holders then goes on, for the viewer's retry.
func (d *delivery) inTimeForStart(ctx context.Context) (_ context.Context, done func()) {
	opens := d.starts && d.key.Index == 0
	begins := d.begins || opens
	left := time.Until(d.arrived.Add(promised[false]))
	if !begins || d.hint.Skips || left <= shortestFetch { // a refusal would be late too
		return ctx, func() {}
	}
	grace, cause := max(left-wire.SlightHoldUp/2, shortestFetch), demand.ErrHeldUp
	if grace < slowStart && d.making.Encode > 0 { // its encode has left it too little time
		cause = demand.ErrEncoding
	}
	if warmGrace := time.Until(d.arrived.Add(refuseWarmAfter)); d.heldByRestart && d.warm && warmGrace > 0 {
		grace, cause = warmGrace, errRestarting
	}
	return context.WithTimeoutCause(ctx, grace, cause)
}

// rebuild has a segment made again. It always returns an error: a rebuilt after success, and otherwise the cause.
func (d *delivery) rebuild(ctx context.Context, tried []ledger.Record) error {
	// Repair may have moved the copies since the record was read.
	latest, found, _ := d.cfg.Ledger.Record(d.key) // if it can't be read, the coordinator's can
	sameHolders := func(r ledger.Record) bool { return slices.Equal(r.Holders, latest.Holders) }
	if found && latest.Digest == d.record.Digest && !slices.ContainsFunc(tried, sameHolders) {
		return rebuilt{demand.Outcome{Record: latest}}
	}
	urgent := d.starts && len(tried) <= 1
	if !urgent && !sleep.For(ctx, rebuildPause) {
		return ctx.Err()
	}
	priority := media.Playback
	if d.starts {
		priority = media.Start
	}
	outcome, err := d.order(ctx, func() (demand.Outcome, error) { return d.cfg.Demand.Rebuild(ctx, d.request(), d.record, priority) })
	if err != nil {
		sleep.For(ctx, demand.RefuseAfter-time.Since(d.arrived)) // a holder may yet answer
		return err
	}
	return rebuilt{outcome}
}
