package raft

import (
	"sync/atomic"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/raft/wal"
)

// Standing says how far a node that has started can vouch for its state machine.
//
// Replaying a log leads through every past state, and the folder may be old. So the machine speaks
// for the present only once the node has caught up, or once a roll call that could elect a
// leader has found no better log. Silence proves nothing, however long it lasts.
type Standing uint8

// The standings.
const (
	Behind  Standing = iota // it replays its log, listens for the others, or knows that they have more
	Adrift                  // it hears of nothing newer, but from too few nodes, or its folder has lost some of what it knew
	Alone                   // a majority has nothing newer than its own log, which may end in Unsettled commands
	Current                 // it has applied all that was committed before it started
)

// listenFor is how long a node waits for news after its turn to call the roll.
const listenFor = time.Second

type standing struct {
	own      atomic.Pointer[ownLog] // nil until the log is replayed
	outdated atomic.Bool
}

type ownLog struct {
	whole     bool
	measured  bool // against a roll call
	unsettled [][]byte
	aloneAt   time.Time
}

// Standing is the node's standing now.
func (n *Node) Standing() Standing {
	if n.diverged.Load() {
		return Adrift
	}
	if n.outOfStep() {
		return min(n.standingOfLog(), Adrift)
	}
	return n.standingOfLog()
}

func (n *Node) standingOfLog() Standing {
	select {
	case <-n.ready:
		return Current
	default:
	}
	switch own := n.standing.own.Load(); {
	case own == nil || n.standing.outdated.Load() || time.Now().Before(own.aloneAt):
		return Behind
	case !own.whole || !own.measured:
		return Adrift
	}
	return Alone
}

// Unsettled gives a node that is Alone the commands at the end of its log that it has not applied.
// A commit index is stored only with later entries, so they may well have been committed.
func (n *Node) Unsettled() [][]byte { return n.standing.own.Load().unsettled }

// listen follows the replay of the log.
func (v *rejoiner) listen() error {
	own := &ownLog{whole: v.state.Witness, aloneAt: v.conveneAt.Add(listenFor)}
	base, last := v.disk.Bounds()
	err := v.disk.Read(max(base.Index, v.applied.get()), last.Index, func(e wal.Entry) error {
		if command := payload(e, entryCommand); command != nil {
			own.unsettled = append(own.unsettled, command)
		}
		return nil
	})
	if err == nil {
		v.standing.own.Store(own)
	}
	return err
}

// measureAgainst compares the node's log with the best that enough nodes of a roll call have. That
// spares one whose log is as good the wait for absent nodes, and for the election.
func (v *rejoiner) measureAgainst(best wal.Position) {
	if _, last := v.disk.Bounds(); last.Before(best) {
		v.standing.outdated.Store(true)
	} else if own := *v.standing.own.Load(); best.Index > 0 && !own.measured {
		own.measured, own.aloneAt = true, v.now
		v.standing.own.Store(&own)
	}
}

// forgetSilentLeader leaves a node that has lost its folder Adrift once the leader that it heard of is gone,
// as if it had started a moment later. If a majority lost theirs, no other will come until an operator acts.
func (v *rejoiner) forgetSilentLeader() {
	if v.leaderID != member.None && v.now.Sub(v.leaderAt) >= silence+listenFor && !v.standing.own.Load().whole {
		v.leaderID = member.None
		v.standing.outdated.Store(false)
	}
}
