// Package present says whether a node's ledger holds what operators have decided.
//
// A node that starts or wakes is in doubt until a majority has confirmed its ledger, and no timer ends
// that. A node that keeps running and lags learns the others' last decision, from heartbeats and by asking,
// and is behind until it has applied that. If it reaches nobody who knows more, it can't tell a cut from a dead
// majority, and its ledger stands.
package present

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/raft"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/sleep"
)

const (
	// MaxLag is how far a node may trail the coordinator without word that it has missed no decision.
	MaxLag = 2 * time.Second
	// tick is how often a node notes that it runs, and asks for news while it lags.
	tick = 250 * time.Millisecond
	poll = 5 * time.Millisecond
)

// Consensus is the replicated log.
type Consensus interface {
	Barrier(context.Context) error
	Standing() raft.Standing
	Lag() time.Duration
	NoteDecision(member.LogIndex)
	LeadersDecision() (member.LogIndex, time.Time)
	Leader() (member.ID, member.Epoch)
	Members() []member.Member
	History() member.History
}

// Config wires a Watch.
type Config struct {
	Self      member.ID
	Consensus Consensus
	Ledger    *ledger.Ledger
	// Access has the prefixes of the settings that say who may do what.
	Access []string
	// Forgetful, if set, reports whether the node's disk remembers decisions that the ledger has yet to take in.
	Forgetful func() bool
	// Ask calls another node's Tell.
	Ask func(ctx context.Context, node member.ID, awaited member.LogIndex) (News, error)
}

// Watch follows one node. Its tasks, Beat and Confirm, must run for as long as the node does.
type Watch struct {
	Config
	beatAt      atomic.Pointer[time.Time]
	wokeAt      atomic.Pointer[time.Time] // from the last pause
	longWokeAt  atomic.Pointer[time.Time] // from the last long one
	confirmedAt atomic.Pointer[time.Time] // when the last barrier that passed began
	cutOffAt    atomic.Pointer[time.Time] // when it last lagged as a node does that is cut off
	woke        chan struct{}

	noting  sync.Mutex
	decided atomic.Uint64             // the index of the last decision in this node's ledger, or a later one
	heardOf atomic.Uint64             // the same, in any ledger that it has heard of
	toldAt  atomic.Pointer[time.Time] // when it last asked the coordinator, and was answered
}

// New returns the watch of a node that has just started.
func New(cfg Config) *Watch {
	w := &Watch{Config: cfg, woke: make(chan struct{}, 1)}
	w.beatAt.Store(new(time.Now()))
	for _, never := range []*atomic.Pointer[time.Time]{&w.wokeAt, &w.longWokeAt, &w.confirmedAt, &w.cutOffAt, &w.toldAt} {
		never.Store(new(time.Time))
	}
	w.followDecisions()
	return w
}

// Await reports whether the node can vouch for its ledger, by a time at the latest. Decisions that
// it hears of meanwhile came after the call, so a long import does not hold it for ever.
func (w *Watch) Await(ctx context.Context, until time.Time) bool {
	heardOf := w.heardOf.Load()
	return await(ctx, until, func() bool { return w.vouches(heardOf) })
}

// AwaitSettled is Await for those who take no account of the unsettled commands of a node that is raft.Alone.
func (w *Watch) AwaitSettled(ctx context.Context, until time.Time) bool {
	return await(ctx, until, func() bool { return w.Consensus.Standing() == raft.Current }) && w.Await(ctx, until)
}

// AwaitStatus is Await for what an operator needs most when the node can't vouch. It waits only while the
// node replays its log, copies another's, or has only just woken.
func (w *Watch) AwaitStatus(ctx context.Context, until time.Time) bool {
	return await(ctx, until, func() bool {
		return w.Consensus.Standing() != raft.Behind && (!w.Unconfirmed() || !w.wokeWithin(MaxLag))
	})
}

func await(ctx context.Context, until time.Time, holds func() bool) bool {
	for !holds() {
		if time.Now().After(until) || !sleep.For(ctx, poll) {
			return false
		}
	}
	return true
}

func (w *Watch) vouches(heardOf uint64) bool {
	if w.Consensus.Standing() < raft.Alone || w.Unconfirmed() || uint64(w.Ledger.Applied()) < heardOf || w.Forgetful != nil && w.Forgetful() {
		return false
	}
	if leader, _ := w.Consensus.Leader(); leader == member.None || min(w.Consensus.Lag(), time.Since(*w.toldAt.Load())) <= MaxLag {
		return true
	}
	decided, heardAt := w.Consensus.LeadersDecision()
	return time.Since(heardAt) <= MaxLag && w.Ledger.Applied() >= decided
}

// Confirm ends the doubt after each pause, and asks for news while the node lags.
func (w *Watch) Confirm(ctx context.Context) {
	for round := 0; ctx.Err() == nil; round++ {
		began := time.Now()
		attempt, cancel := context.WithTimeout(ctx, MaxLag/2)
		switch {
		case w.Unconfirmed():
			if w.Consensus.Barrier(attempt) == nil {
				w.confirmedAt.Store(&began)
			}
		case w.Consensus.Standing() >= raft.Alone && w.Consensus.Lag() > MaxLag/2:
			w.survey(attempt, round)
		}
		cancel()
		select {
		case <-time.After(tick - time.Since(began)):
		case <-w.woke:
		case <-ctx.Done():
		}
	}
}
