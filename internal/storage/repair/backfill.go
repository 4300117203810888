package repair

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

// The keeper compares the ledger with listings of the archive, and has the holders upload what is missing: segments
// from before the cluster had an archive, those whose uploader died or forgot them, and those that the bucket has
// lost. That takes one request for each track, and one for every 1,000 objects.
//
// A pass runs once a day, and sooner after anything that may have left a gap.

const (
	backfillCursor = cursorPrefix + "missing"
	// backfillsPerNode is how many uploads a pass keeps under way for each live node. They share viewers' links.
	backfillsPerNode = 4
	maxBackfills     = 256
)

// backfill is the keeper's part.
type backfill struct {
	*Service
	uploads  errgroup.Group
	uploaded atomic.Int64
	failed   atomic.Int64

	track media.TitleID
	sizes map[disk.Copy]int64 // of that track's objects
	idle  bool                // nothing of it was missing
}

func (s *Service) backfillArchive(ctx context.Context) {
	var covered string // the circumstances in which the last pass began, if it left nothing out
	var ended time.Time
	for rest := s.cfg.Poll; sleep.For(ctx, rest); {
		view, began := s.clusterView.Load(), time.Now()
		rest = s.cfg.Poll
		if view == nil || !s.mayBackfill() {
			covered = ""
			continue
		}
		now := s.circumstances(view)
		if now == covered && time.Since(ended) < longestRest {
			continue
		}
		covered = ""
		if (&backfill{Service: s}).pass(ctx, view) {
			covered, ended = now, time.Now()
		}
		rest = min(longestRest, max(s.restAfter(0), time.Since(began)))
	}
}

// circumstances changes with whatever may leave a gap: a node's death or restart, a fault, or another folder.
func (s *Service) circumstances(view *clusterView) string {
	var boots member.Boot
	for _, m := range view.members {
		boots += s.cfg.Ledger.Boot(m.ID)
	}
	return fmt.Sprintf("%x %x %d %t %s", view.up, view.noArchive, boots, s.cfg.Copies.Room().ArchiveFault != "", s.cfg.Archive.Folder())
}

func (s *Service) mayBackfill() bool {
	view := s.clusterView.Load()
	return view != nil && view.keeper() == view.self && !view.restoring &&
		s.cfg.Archive.Writable() && !slices.ContainsFunc(s.cfg.Ledger.Archives(), s.mayTakeOver)
}

// pass goes on from the place in the ledger. It reports whether it went through all of it, and left nothing out.
func (b *backfill) pass(ctx context.Context, view *clusterView) (whole bool) {
	var after *media.Key
	noted, _ := b.cfg.Ledger.Setting(backfillCursor)
	if c, err := disk.ParseCopy(string(noted)); err == nil {
		after = &c.Key
	}
	b.uploads.SetLimit(min(backfillsPerNode*view.up.Len(), maxBackfills))
	pacer, goesOn, notedAt := newPacer(1), true, time.Now()
	err := b.cfg.Ledger.Scan(after, func(key media.Key, record ledger.Record) bool {
		goesOn = pacer.step(ctx) && b.failed.Load() < hopeless+b.uploaded.Load()
		if !goesOn || record.Evicted() { // the archive's scrub sees to those
			return goesOn
		}
		pacer.excuse(func() {
			c := disk.Copy{Key: key, Digest: record.Digest}
			goesOn = b.visit(ctx, c, record)
			if goesOn && time.Since(notedAt) > cursorPolls*b.cfg.Poll {
				b.noteCursor(ctx, []byte(c.String()))
				notedAt = time.Now()
			}
		})
		return goesOn
	})
	_ = b.uploads.Wait() // they count their failures
	if uploaded, failed := b.uploaded.Load(), b.failed.Load(); uploaded+failed > 0 {
		b.log.Info("uploaded segments that the archive lacked", "uploaded", uploaded, "failed", failed)
	}
	if err != nil {
		b.log.Warn("could not compare the ledger with the archive", "error", err)
	}
	if err != nil || !goesOn {
		return false
	}
	if _, isNoted := b.cfg.Ledger.Setting(backfillCursor); isNoted {
		b.noteCursor(ctx, nil)
	}
	return after == nil && b.failed.Load() == 0
}

// noteCursor first lets the uploads that are under way end, so that the next keeper skips none.
func (b *backfill) noteCursor(ctx context.Context, place []byte) {
	_ = b.uploads.Wait()
	if ctx.Err() == nil {
		_ = b.set(ctx, ledger.Setting{Name: backfillCursor, Value: place}) // without it, some tracks are listed twice
	}
}

// visit begins a segment's upload if the archive lacks it, and reports whether the pass may go on.
func (b *backfill) visit(ctx context.Context, c disk.Copy, record ledger.Record) bool {
	if c.Key.Title != b.track && !b.list(ctx, c.Key.Title) {
		return false
	}
	view := b.clusterView.Load()
	if view == nil {
		return false
	}
	if b.sizes[c] == int64(record.Size) || !slices.ContainsFunc(record.Holders, view.up.Has) {
		return true
	}
	b.idle = false
	b.uploads.Go(func() error {
		if b.cfg.Rate > 0 {
			sleep.For(ctx, backfillsPerNode*time.Duration(record.Size)*time.Second/time.Duration(b.cfg.Rate))
		}
		if b.haveUploaded(ctx, view, c, record, false) == nil {
			b.uploaded.Add(1)
		} else if !b.cfg.Ledger.Deleted(c.Key.Title) {
			b.failed.Add(1)
		}
		return nil
	})
	return true
}

// list moves on to the next track. A bucket charges for listings, so those that find nothing keep to the scrub's pace.
func (b *backfill) list(ctx context.Context, track media.TitleID) bool {
	if b.idle {
		sleep.For(ctx, checkInterval(lookupCharge, b.cfg.ScrubRate, 1))
	}
	if !b.mayBackfill() {
		return false
	}
	sizes, err := b.cfg.Archive.Sizes(ctx, track)
	if err != nil && ctx.Err() == nil {
		b.log.Warn("could not list the archive", "error", err)
	}
	b.track, b.sizes, b.idle = track, sizes, true
	return err == nil
}
