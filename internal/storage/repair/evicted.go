package repair

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/internal/storage/archive"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

// The bucket has the only copy of an evicted segment, so the keeper goes through them over and over, in two
// walks. One asks only for each object's size, and soon finds a loss. The other reads every object, and finds rot.

const (
	// A bucket charges for requests and for bytes. So a look at an object's size counts as so many
	// bytes of the scrub rate, and objects are read back at a fraction of that rate.
	lookupCharge = 512 << 10
	readFraction = 32
	// longestPass speeds up a walk through a large archive. It holds for the default scrub rate.
	longestPass = 28 * 24 * time.Hour
	longestRest = 24 * time.Hour // between two passes

	// A walk keeps its place in the ledger, since a pass can outlast many processes and keepers.
	cursorPrefix = "archive-checked/"
	cursorPolls  = 600

	checksAtOnce = 16
	mendsAtOnce  = 4
	// restoreTimeout ends the wait for an encode. The next pass asks again.
	restoreTimeout = 10 * time.Minute
)

// archiveCheck is what one walk does with each object.
type archiveCheck struct {
	name    string
	charge  func(size uint32) int // in bytes of the scrub rate
	isSound func(context.Context, disk.Copy, uint32) bool
}

// archiveScrubber sees to it that each evicted segment has a sound object in one of this cluster's own folders.
type archiveScrubber struct {
	*Service
	archiveCheck
	checking, mending errgroup.Group
	lastWasBad        atomic.Bool
	complain          rate.Sometimes
}

// checkInterval is the time that a walk gives to one of so many objects.
func checkInterval(charge, scrubRate int, objects uint64) time.Duration {
	passBudget := longestPass.Seconds() * DefaultScrubRate
	charged := min(float64(charge), passBudget/float64(max(objects, 1)))
	return time.Duration(charged / float64(scrubRate) * float64(time.Second))
}

// scrubArchive works only while this node is the keeper.
func (s *Service) scrubArchive(ctx context.Context) {
	sizes := archiveCheck{name: "sizes", charge: func(uint32) int { return lookupCharge }, isSound: s.cfg.Archive.Lists}
	contents := archiveCheck{
		name:   "contents",
		charge: func(size uint32) int { return max(lookupCharge, readFraction*int(size)) },
		isSound: func(ctx context.Context, c disk.Copy, size uint32) bool {
			err := s.cfg.Archive.Confirm(ctx, c, size)
			return err == nil || !s.cfg.Archive.Lists(ctx, c, size) // the other walk mends a loss, or a clone would copy all twice
		},
	}
	var walks sync.WaitGroup
	for _, check := range []archiveCheck{sizes, contents} {
		a := &archiveScrubber{Service: s, archiveCheck: check, complain: rate.Sometimes{Interval: time.Minute}}
		a.checking.SetLimit(checksAtOnce)
		a.mending.SetLimit(mendsAtOnce)
		walks.Go(func() { a.run(ctx) })
	}
	walks.Wait()
}

func (a *archiveScrubber) run(ctx context.Context) {
	for rest := a.restAfter(0); sleep.For(ctx, rest); {
		rest = a.restAfter(0)
		if a.due() && a.pass(ctx) {
			rest = min(longestRest, a.restAfter(int(a.cfg.Ledger.Records())/recordsPerLookup))
		}
	}
}

// due waits for a restore, and until the cluster has taken back those of a backup's folders that are its own.
func (a *archiveScrubber) due() bool {
	view := a.clusterView.Load()
	return view != nil && view.keeper() == view.self && !view.restoring && a.cfg.Ledger.Evicted() > 0 &&
		a.cfg.Archive.Writable() && !slices.ContainsFunc(a.cfg.Ledger.Archives(), a.mayTakeOver)
}

// pass goes on from the place in the ledger, and reports whether it came to the end.
func (a *archiveScrubber) pass(ctx context.Context) bool {
	var after *media.Key
	noted, _ := a.cfg.Ledger.Setting(cursorPrefix + a.name)
	if c, err := disk.ParseCopy(string(noted)); err == nil {
		after = &c.Key
	}
	pacer, whole, notedAt := newPacer(1), true, time.Now()
	err := a.cfg.Ledger.Scan(after, func(key media.Key, record ledger.Record) bool {
		whole = pacer.step(ctx)
		if whole && record.Evicted() {
			whole = a.due()
		}
		if !whole || !record.Evicted() {
			return whole
		}
		pacer.excuse(func() {
			c := disk.Copy{Key: key, Digest: record.Digest}
			a.visit(ctx, c, record.Size)
			if time.Since(notedAt) > cursorPolls*a.cfg.Poll {
				a.noteCursor(ctx, []byte(c.String()))
				notedAt = time.Now()
			}
		})
		return true
	})
	_ = a.checking.Wait()
	_ = a.mending.Wait() // each logs its own failure
	if err != nil {
		a.log.Warn("could not go through the evicted segments", "error", err)
		return false
	}
	if whole {
		a.noteCursor(ctx, nil)
	}
	return whole
}

// noteCursor first lets the checks that are under way end, so that the next keeper skips none.
func (a *archiveScrubber) noteCursor(ctx context.Context, place []byte) {
	_ = a.checking.Wait()
	if ctx.Err() == nil {
		_ = a.set(ctx, ledger.Setting{Name: cursorPrefix + a.name, Value: place}) // without it, some objects are checked twice
	}
}

// visit waits for an object's turn, and begins its check. The bucket's latency thus sets no pace. After an
// object that needs mending it goes on at once, so that a clone soon has its own.
func (a *archiveScrubber) visit(ctx context.Context, c disk.Copy, size uint32) {
	if !a.lastWasBad.Load() {
		sleep.For(ctx, checkInterval(a.charge(size), a.cfg.ScrubRate, a.cfg.Ledger.Evicted()))
	}
	a.checking.Go(func() error {
		sound := a.isSound(ctx, c, size)
		a.lastWasBad.Store(!sound)
		if !sound {
			a.beginMending(ctx, c)
		}
		return nil
	})
}

func (a *archiveScrubber) beginMending(ctx context.Context, c disk.Copy) {
	a.mending.Go(func() error {
		if err := a.mend(ctx, c); err != nil && ctx.Err() == nil {
			a.complain.Do(func() { a.log.Error("an evicted segment has no sound object in this cluster's folders", "error", err) })
			sleep.For(ctx, mendsAtOnce*checkInterval(lookupCharge, a.cfg.ScrubRate, 1))
		}
		return nil
	})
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
