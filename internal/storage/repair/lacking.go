package repair

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

// A record names its holders, but proves no copy: a restore brings records back without them, and a disk may have been
// emptied. So whatever tells an operator that a title is saved asks the holders. That costs little while all is well,
// since a holder whose last survey missed nothing vouches for all its copies at once.

const (
	vouchPath = "/v10/repair/vouch"
	// vouchWithin is how long a holder gets to answer, and how long its answer is used.
	vouchWithin = time.Second
	sizesAtOnce = 4096
)

// soundness is what a node knows about whether its disk has all the copies that the ledger names.
type soundness struct {
	surveyed atomic.Uint64 // the log's index at the start of the last survey, or zero if that missed a copy
	restored atomic.Uint64 // the last index that may have brought records without copies
}

func (s *Service) followRestores() {
	s.cfg.Ledger.Watch(func(c ledger.Change) {
		adopts := len(c.Saved) > 0 && s.cfg.Ledger.Restorer() != member.None
		if c.Restored || adopts {
			s.soundness.restored.Store(uint64(c.Index))
		}
	})
}

// soundThrough is an index at which the disk had every copy, or zero if it may lack some now.
func (s *Service) soundThrough() uint64 {
	if surveyed := s.soundness.surveyed.Load(); surveyed >= s.soundness.restored.Load() {
		return surveyed
	}
	return 0
}

// Inquiry finds out which of a title's recorded copies are missing.
type Inquiry struct {
	repair *Service
	net    *peer.Network

	mu      sync.Mutex
	answers map[member.ID]vouched
}

// vouched is a holder's soundThrough, unless it gave none.
type vouched struct {
	through  uint64
	answered bool
	at       time.Time
}

// NewInquiry also answers those of the other nodes.
func NewInquiry(net *peer.Network, repair *Service) *Inquiry {
	peer.HandleCall(net, vouchPath, func(context.Context, member.ID, struct{}) (uint64, error) { return repair.soundThrough(), nil })
	return &Inquiry{repair: repair, net: net, answers: map[member.ID]vouched{}}
}

// Holders gives the holders that remain, for each segment of a revision of which some lack their copies. Nothing is
// known against a member that is down, or silent, or of the last release.
func (q *Inquiry) Holders(ctx context.Context, revision *media.Title) (map[media.Key][]member.ID, error) {
	records, err := q.repair.recordsOf(revision)
	owed, named := map[member.ID][]disk.Copy{}, map[media.Key][]member.ID{}
	for _, r := range records {
		named[r.Key] = r.record.Holders
		for _, id := range r.record.Holders {
			owed[id] = append(owed[id], r.Copy)
		}
	}
	var mu sync.Mutex
	var asking sync.WaitGroup
	remaining := map[media.Key][]member.ID{}
	for id, copies := range owed {
		asking.Go(func() {
			missing := q.missingAt(ctx, id, copies)
			mu.Lock()
			defer mu.Unlock()
			for _, c := range missing {
				if _, has := remaining[c.Key]; !has {
					remaining[c.Key] = slices.Clone(named[c.Key])
				}
				remaining[c.Key] = slices.DeleteFunc(remaining[c.Key], func(holder member.ID) bool { return holder == id })
			}
		})
	}
	asking.Wait()
	return remaining, err
}

// HasCopies reports whether each saved segment of a title's newest revision still has two copies. The prepared ones count
// only if they are asked for.
func (q *Inquiry) HasCopies(ctx context.Context, id media.TitleID, prepared bool) bool {
	revision, known, err := q.repair.cfg.Ledger.Newest(id)
	if !known {
		return err == nil
	}
	remaining, err := q.Holders(ctx, revision)
	maps.DeleteFunc(remaining, func(key media.Key, holders []member.ID) bool {
		record, _, _ := q.repair.cfg.Ledger.Record(key) // one that can't be read is in no archive
		isLeftOut := key.Rendition.IsPrepared() && !prepared
		return len(holders) > 1 || record.Facts.Archived || isLeftOut
	})
	return err == nil && len(remaining) == 0
}

func (q *Inquiry) missingAt(ctx context.Context, holder member.ID, owed []disk.Copy) (missing []disk.Copy) {
	if _, isMember := q.net.Member(holder); !isMember {
		return owed
	}
	if !q.repair.cfg.Demand.UpNodes().Has(holder) || !q.mayLackCopies(ctx, holder) {
		return nil
	}
	for from := 0; from < len(owed); from += sizesAtOnce {
		some := owed[from:min(from+sizesAtOnce, len(owed))]
		sizes, err := q.repair.cfg.Copies.Sizes(ctx, holder, some)
		if err != nil { // it can neither vouch for them nor show them
			return append(missing, owed[from:]...)
		}
		for i, c := range some {
			if sizes[i] == 0 {
				missing = append(missing, c)
			}
		}
	}
	return missing
}

func (q *Inquiry) mayLackCopies(ctx context.Context, holder member.ID) bool {
	if holder == q.net.Self() {
		return q.repair.soundThrough() == 0
	}
	q.mu.Lock()
	answer := q.answers[holder]
	q.mu.Unlock()
	if time.Since(answer.at) > vouchWithin {
		asking, cancel := context.WithTimeout(context.WithoutCancel(ctx), vouchWithin) // others go by the answer too
		defer cancel()
		answer.answered = q.net.Call(asking, holder, vouchPath, struct{}{}, &answer.through) == nil
		answer.at = time.Now()
		q.mu.Lock()
		q.answers[holder] = answer
		q.mu.Unlock()
	}
	// The holder's ledger may have yet to come to a restore that this one shows.
	return answer.answered && answer.through < max(1, q.repair.soundness.restored.Load())
}

// recordsOf lists the saved segments of a revision's tracks.
func (s *Service) recordsOf(revision *media.Title) (records []found, _ error) {
	for _, name := range revision.Names() {
		err := s.cfg.Ledger.EachRecord(name, func(key media.Key, record ledger.Record) {
			if track := revision.Plan.Track(key.Rendition); track != nil && revision.NameOf(track) == name { // tracks may share a name
				records = append(records, found{Copy: disk.Copy{Key: key, Digest: record.Digest}, record: record})
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return records, nil
}
