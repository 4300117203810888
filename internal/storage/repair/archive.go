package repair

import (
	"context"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/internal/storage/archive"
	"github.com/wick-cluster/wick/internal/storage/copies/client"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

const (
	// Only the next walk frees the room, so evictions stop after so many times as long as this one took.
	evictionShare = 4

	// recallPolls is how long one round of recalls lasts. It brings a segment back only once.
	recallPolls = 10
)

// excess is how many bytes of copies this node should leave to the archive.
func (s *Service) excess() uint64 {
	return s.cfg.Copies.Disk().Excess(s.cfg.Copies.Room().Sharers[s.cfg.Self])
}

// mustEvict reports whether this node has an excess and somewhere to put it.
func (s *Service) mustEvict() bool {
	return s.excess() > 0 && s.cfg.Archive.Writable()
}

// partner is the live node that has the other copy, or None. Of several, it is the farthest from this one.
func (p *clusterView) partner(holders []member.ID) (partner member.ID) {
	for _, id := range holders {
		if id == p.self || !p.up.Has(id) {
			continue
		}
		if partner == member.None || p.separation(id) > p.separation(partner) {
			partner = id
		}
	}
	return partner
}

// evictIdlest follows a walk that took so long. Copies that wait for the sweep count as gone.
func (v *surveyor) evictIdlest(ctx context.Context, idlest *archive.Idlest, walk time.Duration) {
	excess := v.excess()
	if excess <= v.leaving {
		return
	}
	picked := idlest.Pick(ctx, excess-v.leaving)
	starting, cancel := context.WithTimeout(ctx, evictionShare*max(walk, v.cfg.Poll))
	defer cancel()
	v.manyAtOnce(starting, picked, func(c disk.Copy) func() {
		record, mayGo, err := v.readyToEvict(ctx, c)
		return func() {
			v.fail(ctx, err)
			if mayGo {
				v.leaveToArchive(task{Copy: c}, record)
			}
		}
	})
}

// readyToEvict lets both copies of a segment go, once the archive's has been read back. It has usually been there since
// its save, but the bucket may have lost or damaged it.
func (r *round) readyToEvict(ctx context.Context, c disk.Copy) (_ ledger.Record, mayGo bool, _ error) {
	record, mine, err := r.cfg.Copies.Owes(c)
	if !mine || !r.cfg.Archive.Writable() {
		return record, false, err
	}
	if r.view.uploader(record) == r.view.self || r.cfg.Archive.Confirm(ctx, c, record.Size) != nil { // an uploader reads first
		err = r.haveUploaded(ctx, r.view, c, record, true)
	}
	return record, err == nil, err
}

func (r *round) leaveToArchive(t task, record ledger.Record) {
	r.moves <- move{duty: duty{action: evict, lost: t.lost}, Move: ledger.Move{Key: t.Key, Digest: t.Digest, From: record.Holders}}
}

// recallWatched brings back the evicted segments that this node's viewers ask for.
func (s *Service) recallWatched(ctx context.Context) {
	for {
		var c disk.Copy
		select {
		case c = <-s.cfg.Archive.Recalls():
		case <-ctx.Done():
			return
		}
		view := s.clusterView.Load()
		for ; view == nil; view = s.clusterView.Load() {
			if !sleep.For(ctx, s.cfg.Poll) {
				return
			}
		}
		r, seen, end := s.newRound(view), map[disk.Copy]bool{}, time.After(recallPolls*s.cfg.Poll)
		r.run(ctx, ctx, func() {
			for {
				if !seen[c] {
					seen[c] = true
					r.submit(ctx, task{Copy: c, duty: duty{action: recall}})
				}
				select {
				case c = <-s.cfg.Archive.Recalls():
				case <-end:
					return
				case <-ctx.Done():
					return
				}
			}
		})
		for _, c := range r.voided {
			s.cfg.Archive.Recall(c)
		}
	}
}

// recall may fail unnoticed, for want of room above all: the archive goes on serving the segment.
func (r *round) recall(ctx context.Context, t task) error {
	record, _, err := r.cfg.Ledger.Record(t.Key)
	if !record.Evicted() {
		return err
	}
	body, err := r.cfg.Copies.FetchInBackground(ctx, t.Key, record)
	if err != nil {
		return err
	}
	return r.replicate(ctx, t, body, client.Targets{Here: true})
}
