package repair

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

const (
	batchSize = 512 // copies in one log entry, or in one question to a holder

	// Every node syncs and applies every entry. So after each, a node rests for every live node's
	// turn: restFactor times as long as its own took, and at least entryGap. Repair then takes a
	// bounded share of the log however large or busy the cluster is. Nodes begin together, so each
	// rest is drawn at random around that, or all their entries would come at once and hold up viewers'.
	entryGap   = 25 * time.Millisecond
	restFactor = 3
	firstGap   = 4 * entryGap // before any entry has shown what one takes
	// turnMoves is the most that all nodes' entries hold in one such turn, so that even the longest rest leaves the log room.
	turnMoves = 32 * batchSize
	// pressedMoves is the most that all nodes commit in a second while slots are short. After a large loss the survivors
	// have millions to make, each of which every node reads and writes, just when viewers' commits need them all.
	pressedMoves = 1000

	commitTimeout = 10 * time.Second
)

// move is a change of holders whose new copy is in place.
type move struct {
	duty
	ledger.Move
	successor member.ID // of a reassignment, which has no new copy
}

// movesInEntry is the most that one of this node's entries holds.
func (p *clusterView) movesInEntry() int { return min(batchSize, turnMoves/max(1, p.up.Len())) }

// commitMoves batches the round's moves until the channel closes.
func (r *round) commitMoves(ctx context.Context) {
	live := time.Duration(r.view.up.Len())
	maxRest := r.cfg.SweepAfter / 2 // since a new copy whose record comes later is swept, and its move refused
	for rest, open := live*firstGap, true; open; {
		var batch []move
		batch, open = r.gather(ctx, rand.N(min(2*rest, maxRest)+1))
		if began := time.Now(); len(batch) > 0 {
			r.commitBatch(ctx, batch)
			rest = live * r.turnOf(batch, time.Since(began))
		}
	}
}

// turnOf is how much of the log's time one node's entry counts for.
func (s *Service) turnOf(batch []move, took time.Duration) time.Duration {
	turn := max(entryGap, restFactor*took)
	if s.cfg.SlotsAreShort == nil || !s.cfg.SlotsAreShort() {
		return turn
	}
	var pressed time.Duration
	for _, m := range batch {
		if m.action == replace || m.action == spread || m.action == topUp { // evictions and the like must keep up with viewers
			pressed += time.Second / pressedMoves
		}
	}
	return max(turn, pressed)
}

// gather takes moves for the given time. The last ones wait for it too, since all nodes' surveys end together.
func (r *round) gather(ctx context.Context, rest time.Duration) (batch []move, open bool) {
	began, due := time.Now(), time.After(max(rest, r.cfg.Poll))
	for len(batch) < cap(r.moves) {
		select {
		case m, open := <-r.moves:
			if !open {
				if len(batch) > 0 {
					sleep.For(ctx, rest-r.cfg.Poll-time.Since(began))
				}
				return batch, false
			}
			batch = append(batch, m)
		case <-due:
			return batch, true
		}
	}
	sleep.For(ctx, rest-time.Since(began))
	return batch, true
}

// commitBatch leaves a move that fails to the next survey, and its new copy to the sweep.
func (r *round) commitBatch(ctx context.Context, batch []move) {
	var command ledger.Command
	var moves, evicted, reassigned []move
	for _, m := range batch {
		switch {
		case m.action == reassign:
			command.Reassign = append(command.Reassign, ledger.Reassignment{Key: m.Key, Digest: m.Digest, From: m.From, Leaver: r.view.self, Successor: m.successor})
			reassigned = append(reassigned, m)
		case m.action != evict:
			command.Moves, moves = append(command.Moves, m.Move), append(moves, m)
		case !m.lost || !r.regainedCopy(m):
			command.Evict = append(command.Evict, ledger.Eviction{Key: m.Key, Digest: m.Digest, From: m.From})
			evicted = append(evicted, m)
		}
	}
	if len(moves)+len(evicted)+len(reassigned) == 0 {
		return
	}
	result, err := r.commit(ctx, command)
	if err != nil {
		r.fail(ctx, err)
		r.failing.Store(hopeless)
		return
	}
	r.count(ctx, moves, result.Moves)
	r.count(ctx, evicted, result.Evicted)
	r.count(ctx, reassigned, result.Reassigned)
	if len(reassigned) > 0 {
		r.log.Warn("the drain passes on segments that have no copy, and can't be encoded again", "segments", len(reassigned), "first", reassigned[0].Key.String())
	}
}

// regainedCopy reports whether this node has a sound copy after all. While a move waits for its turn, the
// other holder may leave the segment to the archive, and a viewer bring it back to the same two nodes.
// The ledger compares only holders, so it would not see that.
func (r *round) regainedCopy(m move) bool {
	_, err := r.cfg.Store.Get(disk.Copy{Key: m.Key, Digest: m.Digest})
	return err == nil
}

func (r *round) count(ctx context.Context, batch []move, verdicts []ledger.Verdict) {
	for i, verdict := range verdicts {
		switch m := batch[i]; {
		case verdict == ledger.Accepted:
			r.succeed(m.duty)
		case verdict == ledger.BadCopies && m.action == recall: // which no survey would try again
			r.voided = append(r.voided, disk.Copy{Key: m.Key, Digest: m.Digest})
		case verdict != ledger.Moved: // by someone else, which is as good
			r.fail(ctx, fmt.Errorf("move %s: %s", m.Key, verdict))
		}
	}
}

func (s *Service) commit(ctx context.Context, command ledger.Command) (*ledger.Result, error) {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	return s.cfg.Commit.Commit(ctx, command)
}

// set is apply for a setting, and does nothing if it has that value already.
func (s *Service) set(ctx context.Context, setting ledger.Setting) error {
	shows := func() bool {
		value, _ := s.cfg.Ledger.Setting(setting.Name)
		return bytes.Equal(value, setting.Value)
	}
	if shows() {
		return nil
	}
	return s.apply(ctx, ledger.Command{Settings: []ledger.Setting{setting}}, shows)
}

// apply commits a command, and returns once this node's own replica shows it.
func (s *Service) apply(ctx context.Context, command ledger.Command, shows func() bool) error {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	if _, err := s.commit(ctx, command); err != nil {
		return err
	}
	for !shows() {
		if !sleep.For(ctx, entryGap/5) {
			return ctx.Err()
		}
	}
	return nil
}
