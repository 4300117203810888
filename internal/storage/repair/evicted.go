package repair

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/internal/storage/archive"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

const (
	// A bucket charges for requests and for bytes. So a look at an object's size counts as so many
	// bytes of the scrub rate, and objects are read back at a fraction of that rate.
	lookupCharge = 512 << 10
	readFraction = 32

	// cursorNote names the last object that was looked at, since a pass can outlast many processes.
	cursorNote  = "scrubbed.1"
	cursorEvery = 5 * time.Minute

	mendsAtOnce = 4
	// restoreTimeout ends the wait for an encode. The next pass asks again.
	restoreTimeout = 10 * time.Minute
)

// archiveScrubber sees to it that each evicted segment has a sound object in one of this cluster's own folders.
type archiveScrubber struct {
	*Service
	after           *media.Key    // where the pass goes on
	notedAt, readAt time.Time     // when that was written down, and when the next object may be read
	rest            time.Duration // before the next look
	mending         errgroup.Group
	complain        rate.Sometimes
}

func (s *Service) scrubTime(bytes int) time.Duration {
	return time.Duration(bytes) * time.Second / time.Duration(s.cfg.ScrubRate)
}

// scrubArchive works only while this node is the keeper.
func (s *Service) scrubArchive(ctx context.Context) {
	a := &archiveScrubber{Service: s, notedAt: time.Now(), rest: s.scrubTime(lookupCharge), complain: rate.Sometimes{Interval: time.Minute}}
	a.mending.SetLimit(mendsAtOnce)
	note, _ := s.cfg.Store.ReadNote(cursorNote) // without it, a new pass begins
	if c, err := disk.ParseCopy(string(note)); err == nil {
		a.after = &c.Key
	}
	for rest := s.restAfter(0); sleep.For(ctx, rest); {
		rest = s.restAfter(0)
		if a.due() {
			a.pass(ctx)
			rest = s.restAfter(int(s.cfg.Ledger.Records()) / recordsPerLookup)
		}
	}
}

// due waits for a restore, and until the cluster has taken back those of a backup's folders that are its own.
func (a *archiveScrubber) due() bool {
	view := a.clusterView.Load()
	return view != nil && view.keeper() == view.self && !view.restoring && a.cfg.Ledger.Evicted() > 0 &&
		a.cfg.Archive.Writable() && !slices.ContainsFunc(a.cfg.Ledger.Archives(), a.mayTakeOver)
}

func (a *archiveScrubber) pass(ctx context.Context) {
	pacer, whole := newPacer(1), true
	err := a.cfg.Ledger.Scan(a.after, func(key media.Key, record ledger.Record) bool {
		whole = pacer.step(ctx)
		if whole && record.Evicted() {
			whole = a.due()
		}
		if whole && record.Evicted() {
			pacer.excuse(func() { a.visit(ctx, disk.Copy{Key: key, Digest: record.Digest}, record.Size) })
		}
		return whole
	})
	_ = a.mending.Wait() // each logs its own failure
	if err != nil {
		a.log.Warn("could not go through the evicted segments", "error", err)
	} else if whole {
		a.after = nil
	}
}

// visit goes on at once after an object that needs mending, so that a clone soon has its own.
func (a *archiveScrubber) visit(ctx context.Context, c disk.Copy, size uint32) {
	if !sleep.For(ctx, a.rest) {
		return
	}
	var sound bool
	if time.Now().Before(a.readAt) {
		sound = a.cfg.Archive.Lists(ctx, c, size)
	} else {
		sound = a.cfg.Archive.Confirm(ctx, c, size) == nil
		a.readAt = time.Now().Add(a.scrubTime(int(size)) * readFraction)
	}
	a.rest = a.scrubTime(lookupCharge)
	if !sound {
		a.rest = 0
		a.mending.Go(func() error {
			if err := a.mend(ctx, c); err != nil && ctx.Err() == nil {
				a.complain.Do(func() { a.log.Error("an evicted segment has no sound object in this cluster's folders", "error", err) })
				sleep.For(ctx, mendsAtOnce*a.scrubTime(lookupCharge))
			}
			return nil
		})
	}
	a.after = &c.Key
	if time.Since(a.notedAt) > cursorEvery {
		a.notedAt = time.Now()
		_ = a.cfg.Store.WriteNote(cursorNote, []byte(c.String())) // without it, some objects are looked at sooner
	}
}

// mend copies a segment from a borrowed folder to this node's. If the bucket answers that it has none, it is
// encoded again.
func (a *archiveScrubber) mend(ctx context.Context, c disk.Copy) error {
	record, _, err := a.cfg.Ledger.Record(c.Key)
	if !record.Evicted() {
		return err
	}
	body, err := a.cfg.Archive.Get(ctx, c, record.Size, nil)
	if err == nil {
		if a.cfg.Rate > 0 {
			sleep.For(ctx, mendsAtOnce*time.Duration(record.Size)*time.Second/time.Duration(a.cfg.Rate))
		}
		return a.cfg.Archive.Put(ctx, c, body)
	} else if !archive.Lost(err) {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, restoreTimeout)
	defer cancel()
	if done, err := a.encodeAgain(ctx, c.Key); !done {
		return err
	}
	a.repaired.WithLabelValues(reencode.String()).Inc()
	a.log.Warn("encoded a segment again that the archive had lost", "segment", c.Key.String())
	return nil
}
