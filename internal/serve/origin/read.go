package origin

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/demand"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/internal/storage/buffer"
	"github.com/wick-cluster/wick/internal/storage/copies"
)

// rebuildPause is how long a request waits before it orders an encode, unless it is a start's first.
// Holders are also silent when the cluster is overloaded, and then more encodes would make it worse.
const rebuildPause = 250 * time.Millisecond

// A start whose record took slowRecord to come, as in a failover, has no time left to find its holders silent.
const slowRecord = 400 * time.Millisecond

// remade is the cause with which an encode ends the read that it has beaten. It has the bytes, or a
// record with other holders.
type remade struct{ demand.Outcome }

func (remade) Error() string { return "the segment was encoded again" }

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
		moved, ok := errors.AsType[remade](err)
		if !ok {
			return p, err
		}
		d.record = moved.Record
	}
}

// read gets a saved segment's bytes, or a remade with other holders. An encode is the source after the last
// holder: it begins when no holder makes progress, and whichever gives the recorded bytes first wins.
func (d *delivery) read(ctx context.Context, tried []ledger.Record, stall func()) (*buffer.Buffer, error) {
	race, end := context.WithCancelCause(ctx)
	defer end(nil)
	encode := sync.OnceFunc(func() {
		go func(d delivery) { end(d.remake(race, tried)) }(*d)
	})
	stuck := func() { stall(); encode() }
	if d.hurried {
		encode()
	}
	bytes, err := d.cfg.Copies.Read(race, d.key, d.record, stuck)
	if errors.Is(err, copies.ErrUnreachable) {
		stuck()
		<-race.Done()
	}
	if err != nil && race.Err() != nil {
		err = context.Cause(race)
	}
	if won, ok := errors.AsType[remade](err); ok {
		if d.making = won.Timing; won.Bytes != nil {
			bytes, err = buffer.Of(won.Bytes), nil
			d.cfg.Copies.Remember(d.key, d.record, bytes)
		}
	}
	return bytes, err
}

// remake returns a remade, or why there is none.
func (d *delivery) remake(ctx context.Context, tried []ledger.Record) error {
	// Repair may have moved the copies since the record was read.
	latest, found, _ := d.cfg.Ledger.Record(d.key) // if it can't be read, the coordinator's can
	if found && latest.Digest == d.record.Digest && !slices.ContainsFunc(tried, func(r ledger.Record) bool { return slices.Equal(r.Holders, latest.Holders) }) {
		return remade{demand.Outcome{Record: latest}}
	}
	if (!d.starts || len(tried) > 1) && !sleep.For(ctx, rebuildPause) {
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
	return remade{outcome}
}
