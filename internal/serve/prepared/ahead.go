package prepared

import (
	"context"
	"errors"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/wick-cluster/wick/internal/contain"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/saved"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/internal/storage/copies"
)

// A lost quick segment is made again when a viewer asks for it, and the viewer's buffer covers that. A prepared one
// takes longer to make than to play, so a run of them would stall any viewer. An origin therefore looks at the
// segments after each one that it serves, and orders those that are lost as if the viewer had asked. They then have
// playback's priority, are made side by side, and are booked like any other request.

const (
	// mostSight bounds how many segments ahead of a viewer are looked at.
	mostSight = 32
	// checkFor is how long one check may take, and how long the segment is then left alone.
	checkFor = mostSight * media.SegmentLength
	// checksAtOnce bounds one origin's. The rest are taken up at their viewers' next requests.
	checksAtOnce = 512
)

type ahead struct {
	checked *lru.Cache[media.Key, time.Time] // when each check began
	checks  chan check
}

// check is a segment that may be lost.
type check struct {
	key    media.Key
	record ledger.Record
	due    time.Duration
}

func newAhead() ahead {
	return ahead{checked: newCache[time.Time](), checks: make(chan check, checksAtOnce)}
}

// LookAhead takes a viewer's request for a prepared segment. It does not block.
func (l *Ladders) LookAhead(plan *media.Plan, key media.Key) {
	next := key.Index + 1
	records, _ := l.ledger.TrackRecords(key.At(next), min(Sight(plan, key.Rendition), plan.Segments()-next)) // the viewer's own requests remain
	isSuspect := l.isSuspect(key.At(0))
	for n, record := range records {
		// The archive lacks the last seconds' segments, so only a record of an eviction is taken on trust.
		isSound := record.InReach(l.demand.Up, saved.ArchiveState{Fails: l.archive().Fails}) && !isSuspect
		if record.Size == 0 || isSound { // one with no record is made ahead like any unsaved segment
			continue
		}
		c := check{key.At(next + uint32(n)), record, time.Duration(n+1) * media.SegmentLength}
		if began, known := l.checked.Get(c.key); known && time.Since(began) < checkFor {
			continue
		}
		select {
		case l.checks <- c:
			l.checked.Add(c.key, time.Now())
		default:
			return
		}
	}
}

// Sight is how many segments ahead are looked at: those that play while one slot makes one. Whatever is
// ordered sooner is often never fetched, since its viewer seeks, switches or leaves, and it takes slots from others.
func Sight(plan *media.Plan, r media.Rendition) uint32 {
	return uint32(min(plan.Track(r).Price/media.SegmentLength+1, mostSight))
}

// Run has lost segments made again until ctx ends.
func (l *Ladders) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	room := make(chan struct{}, checksAtOnce)
	for {
		select {
		case <-ctx.Done():
			return
		case c := <-l.checks:
			room <- struct{}{} // every check ends with ctx
			running.Go(func() {
				defer func() { <-room }()
				if err := contain.Run(func() error { return l.mend(ctx, c) }); err != nil {
					l.checked.Remove(c.key)
				}
			})
		}
	}
}

// mend has a segment made again, unless a copy comes in good time. Playback's jobs don't suspend each other, so it first lets
// those of nearer segments take their slots.
func (l *Ladders) mend(ctx context.Context, c check) error {
	if !sleep.For(ctx, c.due/8) {
		return ctx.Err()
	}
	ctx, cancel := context.WithTimeout(ctx, checkFor)
	defer cancel()
	if c.record.InReach(l.demand.Up, l.archive()) {
		reading, giveUp := context.WithTimeout(ctx, c.due/4)
		defer giveUp()
		bytes, err := l.copies.Read(reading, c.key, c.record, func() {})
		if err == nil {
			bytes.Release()
			return nil
		}
		if errors.Is(err, copies.ErrUnreachable) {
			l.NoteLoss(c.key)
		}
	}
	return l.demand.RebuildAhead(ctx, c.key, c.due, c.record)
}
