package repair

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/internal/storage/archive"
	"github.com/wick-cluster/wick/internal/storage/copies/client"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

const (
	// Evictions wait for a distant bucket more than for the disk, so many run at once.
	evictions     = 64
	evictionBytes = 32 << 20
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
	v.manyAtOnce(starting, picked, func(c disk.Copy) {
		v.fail(ctx, v.evict(ctx, task{Copy: c, duty: duty{action: evict}}))
	})
}

// crowding says by how much fewer transfers must run at once than a fast link to the bucket allows. On a slow
// one, many would all time out together. They widen again for as long as they end early.
type crowding struct {
	mu    sync.Mutex
	fewer float64 // than evictions
}

func (c *crowding) read() float64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return evictions / (evictions - c.fewer)
}

func (c *crowding) learn(slow bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if slow {
		c.fewer += (evictions - 1 - c.fewer) / 2
	} else {
		c.fewer = max(0, c.fewer-1)
	}
}

// manyAtOnce does work that waits for the bucket on each of this node's copies, until starting ends.
func (s *Service) manyAtOnce(starting context.Context, names []disk.Copy, do func(disk.Copy)) {
	var running sync.WaitGroup
	defer running.Wait()
	memory := semaphore.NewWeighted(evictionBytes)
	for _, c := range names {
		size := int(s.sizeHere(c))
		weight := min(int64(float64(max(size, evictionBytes/evictions))*s.crowding.read()), evictionBytes)
		if memory.Acquire(starting, weight) != nil {
			return
		}
		running.Go(func() {
			defer memory.Release(weight)
			began := time.Now()
			do(c)
			s.crowding.learn(time.Since(began) > archive.Timeout(size)/3)
		})
	}
}

// evict gives up both copies of a segment, once the archive's has been read back. It has usually been there since
// its save, but the bucket may have lost or damaged it.
func (r *round) evict(ctx context.Context, t task) error {
	record, mine, err := r.cfg.Copies.Owes(t.Copy)
	if !mine || !r.cfg.Archive.Writable() {
		return err
	}
	if r.view.uploader(record) == r.view.self || r.cfg.Archive.Confirm(ctx, t.Copy, record.Size) != nil { // an uploader reads first
		if err := r.haveUploaded(ctx, r.view, t.Copy, record, true); err != nil {
			return err
		}
	}
	r.leaveToArchive(t, record)
	return nil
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
