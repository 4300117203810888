package repair

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/internal/storage/archive"
	"github.com/wick-cluster/wick/internal/storage/copies"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

// One holder of each segment uploads it, and the digest says which. A node that wants a segment in the archive asks
// that holder, which makes one upload of a segment at a time. Two uploads of one object would cost twice, and some
// stores make them wait for each other.

// standbyPolls is how long a holder remembers a copy that is another's to upload. If that one's archive fails, the
// keeper may hear of it first, and its pass does not cover what is saved afterwards.
const standbyPolls = 5

var (
	errCannotUpload = errors.New("this node can't write to the archive now")
	errNotSaved     = errors.New("this node's ledger has no such segment")
)

// uploader is the holder that uploads a segment, or None if no holder can.
func (p *clusterView) uploader(record ledger.Record) member.ID {
	able := slices.DeleteFunc(slices.Clone(record.Holders), func(id member.ID) bool { return !p.up.Has(id) || p.noArchive.Has(id) })
	if len(able) == 0 {
		return member.None
	}
	slices.Sort(able)
	return able[int(record.Digest[1])%len(able)]
}

// haveUploaded asks a segment's uploader. An eviction does not depend on that node, so then this one stands in.
func (s *Service) haveUploaded(ctx context.Context, view *clusterView, c disk.Copy, record ledger.Record, verify bool) error {
	if to := view.uploader(record); to != member.None && to != view.self && s.cfg.Ledger.Upgraded() {
		asking, cancel := context.WithTimeout(ctx, 3*archive.Timeout(int(record.Size))) // a read, a write and a read
		defer cancel()
		if err := s.cfg.Archive.AskToUpload(asking, to, c, verify); err == nil || !verify {
			return err
		}
	}
	return s.upload(ctx, c, verify)
}

// mayWriteThrough leaves a slow link to evictions, since a full disk turns viewers away.
func (s *Service) mayWriteThrough() bool {
	linkIsSlow := s.transfers.crowding.read() >= 2
	isNeeded := linkIsSlow && s.excess() > 0
	return s.cfg.Archive.Writable() && !isNeeded
}

// upload is this node's archive.Uploader. It refuses a copy that the ledger does not know as saved.
func (s *Service) upload(ctx context.Context, c disk.Copy, verify bool) error {
	endTurn := s.awaitUploadTurn(ctx, c)
	if endTurn == nil {
		return ctx.Err()
	}
	defer endTurn()
	record, saved, err := s.cfg.Ledger.Record(c.Key)
	switch {
	case !saved || record.Digest != c.Digest:
		return errors.Join(err, errNotSaved)
	case !s.cfg.Archive.Writable(), !verify && !s.mayWriteThrough():
		return errCannotUpload
	case verify && s.cfg.Archive.Confirm(ctx, c, record.Size) == nil:
		return nil
	}
	body, err := s.cfg.Copies.FetchInBackground(ctx, c.Key, record)
	if err != nil {
		return err
	}
	if verify {
		return s.cfg.Archive.Put(ctx, c, body)
	}
	return s.cfg.Archive.WriteThrough(ctx, c, body)
}

// awaitUploadTurn waits for any other upload of a segment from this node. It gives no function if ctx ends first.
func (s *Service) awaitUploadTurn(ctx context.Context, c disk.Copy) (endTurn func()) {
	own := make(chan struct{})
	for {
		other, busy := s.uploading.LoadOrStore(c, own)
		if !busy {
			return func() {
				s.uploading.Delete(c)
				close(own)
			}
		}
		select {
		case <-other.(chan struct{}):
		case <-ctx.Done():
			return nil
		}
	}
}

// writeThrough uploads the segments that were just saved on this node, off every viewer's path. What it forgets, by
// a restart or in a long outage of the bucket, is left to the keeper (backfill.go).
func (s *Service) writeThrough(ctx context.Context) {
	waiting := map[disk.Copy]time.Time{}
	for rest := s.cfg.Poll; sleep.UntilTick(ctx, rest); {
		for _, c := range s.cfg.Archive.Arrivals() {
			if len(waiting) < archive.MaxArrivals {
				waiting[c] = time.Now()
			}
		}
		view, before := s.clusterView.Load(), rest
		rest = s.cfg.Poll
		if view == nil {
			continue
		}
		due, stranded := s.dueForUpload(view, waiting)
		s.awaitingUpload.Store(int64(len(due) + stranded))
		if len(due) == 0 || !s.mayWriteThrough() {
			continue
		}
		uploaded := 0
		s.manyAtOnce(ctx, due, func(c disk.Copy) func() {
			err := s.upload(ctx, c, false) // the archive reports its faults, and a survey a bad copy
			return func() {
				if err == nil {
					uploaded++
					s.awaitingUpload.Add(-1)
					delete(waiting, c)
				}
			}
		})
		if uploaded == 0 {
			rest = min(2*before, retryShare*s.cfg.Poll)
		}
	}
}

// dueForUpload also forgets the copies that are another's to upload, or that no record has come to name. stranded
// counts those that no holder can upload, if this node is their first live one.
func (s *Service) dueForUpload(view *clusterView, waiting map[disk.Copy]time.Time) (due []disk.Copy, stranded int) {
	for c, stored := range waiting {
		record, mine, _ := s.cfg.Copies.Owes(c) // a survey reports a ledger that can't be read
		uploader, age := view.uploader(record), time.Since(stored)
		mayFallToThisNode := uploader == member.None || age < standbyPolls*s.cfg.Poll
		switch {
		case mine && uploader == view.self:
			due = append(due, c)
		case mine && mayFallToThisNode:
			if uploader == member.None && record.Holders[slices.IndexFunc(record.Holders, view.up.Has)] == view.self {
				stranded++
			}
		case mine, age > s.cfg.SweepAfter && !s.mayYetBeSaved(c):
			delete(waiting, c)
		}
	}
	return due, stranded
}

// mayYetBeSaved reports whether a copy has no record and is still here. A late claim of it is accepted until it is swept.
func (s *Service) mayYetBeSaved(c disk.Copy) bool {
	_, verdict, _ := s.cfg.Copies.Judge(c) // a survey reports a ledger that can't be read
	if verdict != copies.Unsaved {
		return verdict == copies.Owed // since the caller looked
	}
	_, err := s.cfg.Store.Size(c)
	return err == nil
}
