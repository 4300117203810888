package copies

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/buffer"
	"github.com/wick-cluster/wick/internal/storage/copies/transfer"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

const (
	// referredPatience is for a node that a holder pointed to, which may itself be waiting for the segment.
	referredPatience = 250 * time.Millisecond
	// slowAfter is how long a source that is sending gets, before a viewer's read tries the next beside it.
	slowAfter = 400 * time.Millisecond
	// A fetch that has heard nothing for giveUpAfter fails.
	giveUpAfter = 5 * time.Second
)

// ErrUnreachable means that no holder can give a saved segment now.
var ErrUnreachable = errors.New("no copy is within reach")

// ErrLostByHolder comes with ErrUnreachable if another node has answered that it has no such copy.
var ErrLostByHolder = errors.New("a holder has lost its copy")

// Read returns a saved segment's bytes, checked against the record, from memory, this node's
// disk, a holder or the archive. Concurrent calls share one read. The caller releases the bytes, and must not modify them.
//
// The source after the last holder is a fresh encode, which is the caller's to order. So once every
// holder has been asked and none is sending, Read calls stuck, if that is set, and listens on.
func (s *Service) Read(ctx context.Context, key media.Key, r ledger.Record, stuck func()) (_ *buffer.Buffer, err error) {
	c := disk.Copy{Key: key, Digest: r.Digest}
	defer func() {
		if err == nil && r.Evicted() {
			s.cfg.Archive.Recall(c)
		} else if slices.Contains(r.Holders, s.cfg.Self) {
			s.cfg.Archive.Used(c)
		}
	}()
	if body := s.cache.get(c); body != nil {
		s.metrics.fetches.WithLabelValues("memory").Inc()
		return body, nil
	}
	f, fresh := s.flights.join(c, r.Holders)
	if fresh {
		go func() {
			body, err := s.newSearch(c, r, media.Start).run(s.ctx, f.stuck)
			s.flights.land(c, f, body, err)
		}()
	}
	return f.wait(ctx, stuck)
}

// Remember keeps in memory a segment that was encoded again for a viewer, and matched its record.
func (s *Service) Remember(key media.Key, r ledger.Record, body *buffer.Buffer) {
	s.cache.add(disk.Copy{Key: key, Digest: r.Digest}, body)
}

// FetchInBackground is Read for repair: it yields to playback, and leaves the cache alone.
func (s *Service) FetchInBackground(ctx context.Context, key media.Key, r ledger.Record) ([]byte, error) {
	c := disk.Copy{Key: key, Digest: r.Digest}
	if body := s.cache.get(c); body != nil {
		return body.Bytes(), nil
	}
	body, err := s.newSearch(c, r, media.Restore).run(ctx, nil)
	if err != nil {
		return nil, err
	}
	return body.Bytes(), nil
}

// search is one hedged read of a segment.
type search struct {
	*Service
	name     disk.Copy
	record   ledger.Record
	priority media.Priority

	untried []source
	pending []source
	results chan reading
	failure error // a holder's lost copy, or else the first
	began   time.Time
	asked   time.Time    // the last source
	heard   atomic.Int64 // when, since began, a source was last asked or sent something
}

type source struct {
	node member.ID
	mode string
}

type reading struct {
	source
	body *buffer.Buffer
	err  error
}

func (s *Service) newSearch(c disk.Copy, r ledger.Record, p media.Priority) *search {
	q := &search{Service: s, name: c, record: r, priority: p}
	mode := transfer.ModeOrRefer
	if p.Background() {
		mode = transfer.ModeOf(p)
	}
	for i := range r.Holders { // rotated, so that the holders share a crowd
		q.untried = append(q.untried, source{r.Holders[(i+int(s.cfg.Self)+int(c.Digest[0]))%len(r.Holders)], mode})
	}
	slices.SortStableFunc(q.untried, func(a, b source) int { return cmp.Compare(s.distance(a.node), s.distance(b.node)) })
	mayBeThere := !p.Background() && s.archiveWorks() // repair leaves such a segment to the archive, and does not read it
	if r.Facts.Archived || mayBeThere {
		q.untried = append(q.untried, theArchive)
	}
	q.results = make(chan reading, 3*len(q.untried)) // a holder, the node that it names, and the holder again
	return q
}

// distance ranks a holder as a source. Lower is better.
func (s *Service) distance(id member.ID) int {
	switch {
	case !s.up(id):
		return 4
	case s.shunned.Has(id):
		return 3
	case id == s.cfg.Self:
		return 0
	case s.cfg.Room().Degraded.Has(id):
		return 3
	case s.zoneOf(id) != s.zoneOf(s.cfg.Self):
		return 2
	default:
		return 1
	}
}

func (s *Service) zoneOf(id member.ID) string {
	m, _ := s.cfg.Net.Member(id)
	return m.Zone
}

// run closes stuck, if that is set, when it has no further source to try.
func (q *search) run(ctx context.Context, stuck chan struct{}) (*buffer.Buffer, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer q.traffic.Begin(ctx, q.priority.Background())()
	q.began = time.Now()
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	for {
		wait := giveUpAfter - q.silence()
		switch {
		case len(q.untried) > 0:
			wait = q.untilHedge()
			if wait == 0 {
				q.askNext(ctx)
				continue
			}
		case len(q.pending) == 0 || wait <= 0:
			if !q.priority.Background() {
				q.metrics.fetches.WithLabelValues("unreachable").Inc()
			}
			return nil, fmt.Errorf("fetch %s: %w (%w)", q.name.Key, ErrUnreachable, cmp.Or(q.failure, errSilent))
		case stuck != nil:
			wait = q.untilHedge()
			if wait == 0 {
				q.shun(q.pending)
				close(stuck)
				stuck = nil
			}
		}
		timer.Reset(wait)
		select {
		case r := <-q.results:
			if q.accept(r) {
				return r.body, nil
			}
		case <-timer.C:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

var errSilent = errors.New("no holder answered")

func (q *search) hear() { q.heard.Store(int64(time.Since(q.began))) }

func (q *search) silence() time.Duration { return time.Since(q.began) - time.Duration(q.heard.Load()) }

// untilHedge is how much longer the source that was asked last may be silent.
func (q *search) untilHedge() time.Duration {
	if len(q.pending) == 0 {
		return 0
	}
	// Only within the budget, since every source is slow when this node's own link is full.
	if len(q.untried) > 0 && !q.priority.Background() && time.Since(q.asked) >= slowAfter && q.gets.Allow() {
		return 0
	}
	last, least := q.pending[len(q.pending)-1], transfer.Patience(q.priority)
	switch {
	case last == theArchive && !q.shunned.Has(last.node) && !q.archiveFails():
		least = max(least, archivePatience)
	case last.mode == transfer.ModeReferred:
		least = referredPatience
	case len(q.untried) == 0:
		least = transfer.StuckAfter
	}
	return q.gets.Wait(q.priority, least, q.silence(), q.suspect(last.node))
}

func (q *search) shun(slow []source) {
	for _, s := range slow {
		q.shunned.Add(s.node)
	}
}

func (q *search) askNext(ctx context.Context) {
	if len(q.pending) > 0 {
		q.metrics.FetchHedges.Inc()
	}
	from := q.untried[0]
	q.untried, q.pending = q.untried[1:], append(q.pending, from)
	q.asked = time.Now()
	q.hear()
	go func() {
		r := reading{source: from}
		switch from.node {
		case q.cfg.Self:
			r.body, r.err = q.readOwn(q.name, q.record.Facts.Checksum)
		case theArchive.node:
			body, err := q.cfg.Archive.Get(ctx, q.name, q.record.Size, q.hear)
			r.body, r.err = buffer.Of(body), err
		default:
			r.body, r.err = q.get(ctx, from, q.name, q.record, q.hear)
		}
		q.results <- r
	}()
}

// accept takes in one source's result, and reports whether it is the segment.
func (q *search) accept(r reading) bool {
	at := slices.Index(q.pending, r.source)
	outrun := slices.Clone(q.pending[:at])
	q.pending = slices.Delete(q.pending, at, at+1)

	var referred referral
	switch {
	case errors.As(r.err, &referred) && r.mode == transfer.ModeOrRefer:
		q.untried = slices.Insert(q.untried, 0, source{referred.to, transfer.ModeReferred}, source{r.node, transfer.ModeDirect})
		return false
	case isNotFound(r.err):
		q.failure = fmt.Errorf("%w: %w", ErrLostByHolder, r.err)
		return false
	case r.err != nil:
		q.failure = cmp.Or(q.failure, r.err)
		return false
	}
	// A shunned archive gets less time than a sound one may need, so each read would shun it again.
	q.shun(outrun)
	if r.source == theArchive {
		q.shunned.Forgive(r.node)
	}
	if !q.priority.Background() {
		q.cache.add(q.name, r.body)
		q.metrics.fetches.WithLabelValues(r.label(q.cfg.Self)).Inc()
		if r.source != theArchive && q.zoneOf(r.node) != q.zoneOf(q.cfg.Self) {
			q.metrics.crossZoneFetches.Inc()
		}
	}
	return true
}

func isNotFound(err error) bool {
	remote, ok := errors.AsType[*peer.RemoteError](err)
	return ok && remote.Status == http.StatusNotFound
}

func (s source) label(self member.ID) string {
	switch {
	case s.node == self:
		return "disk"
	case s == theArchive:
		return "archive"
	case s.mode == transfer.ModeReferred:
		return referredLabel
	default:
		return "holder"
	}
}
