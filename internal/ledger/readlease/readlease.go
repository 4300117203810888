// Package readlease makes a takedown hold on every node, including one that is cut off.
//
// A node that is cut off can't tell that from a dead majority, and never hears of a withdrawal or a
// revocation. Two rules close that gap:
//
//   - A node answers viewers and tokens only while it holds a read lease (holder.go). The lease runs from
//     the moment at which the node asked the leader for it, and counts only once the node has applied the
//     last decision that the leader then knew.
//   - A takedown returns only once every node has applied it, or has run out of lease (takedown.go).
//
// A decision is a change of the catalogue, of the credentials or of the lease's length. Records of
// segments are not decisions, so a node that lags only on those keeps its lease.
//
// The leader remembers when each node last asked (grants.go), so that no takedown waits for a node
// that has been dead for longer than a lease. The only assumption about clocks is that the leader's
// runs at most 1% faster than the faster of a node's two.
package readlease

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/sleep"
)

const (
	// pollEvery is how often a wait looks at the ledger.
	pollEvery = 5 * time.Millisecond
	// callTimeout bounds one call to another node, and retryAfter is the pause before the next.
	callTimeout = 2 * time.Second
	retryAfter  = 25 * time.Millisecond
)

// Consensus is the replicated log.
type Consensus interface {
	Barrier(context.Context) error
	Leader() (member.ID, member.Epoch)
	Members() []member.Member
	History() member.History
}

// Config wires a Keeper.
type Config struct {
	Self      member.ID
	Consensus Consensus
	Ledger    *ledger.Ledger
	Commit    func(context.Context, ledger.Command) (*ledger.Result, error)
	// Credentials has the prefixes of the settings that say who may do what.
	Credentials []string
	// BehindProxy says that a cache may stand in front of the node.
	BehindProxy bool
}

// Keeper is one node's part: it holds a lease, grants the others theirs while it leads, and waits out takedowns.
type Keeper struct {
	Config
	// dial gives the Keeper of another node.
	dial func(member.ID) remote
	// process tells this run of the node from earlier and later ones.
	process uint64

	lease    atomic.Pointer[lease] // nil until the first renewal
	isLeased *sleep.Poller
	grants   grants
	loan     loan
	// cachedLength spares every viewer's request the decoding of the setting.
	cachedLength atomic.Pointer[Length]
	lengthMu     sync.Mutex // held while the length changes, or a renewal takes it
	renewal      *lease     // the last that was begun

	decisionMu   sync.Mutex
	lastDecision member.LogIndex // or a later entry
}

func newKeeper(cfg Config, dial func(member.ID) remote) *Keeper {
	k := &Keeper{Config: cfg, dial: dial, process: rand.Uint64()}
	k.isLeased = sleep.NewPoller(pollEvery, func() bool { return k.Left() > 0 })
	if cfg.BehindProxy {
		k.loan.end = time.Now().Add(LongestLoan)
	}
	k.followDecisions()
	return k
}

func (k *Keeper) followDecisions() {
	prefixes := append([]string{ledger.ReadLease}, k.Credentials...)
	isDecision := func(s ledger.Setting) bool {
		return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(s.Name, prefix) })
	}
	k.Ledger.Watch(func(change ledger.Change) {
		if change.Settings || change.Restored {
			k.adoptLength(LengthIn(k.Ledger))
		}
		if change.Catalog || change.Restored || slices.ContainsFunc(change.Altered, isDecision) {
			k.noteDecision(change.Index)
		}
	})
	k.noteDecision(k.Ledger.Applied())
	k.cachedLength.CompareAndSwap(nil, new(LengthIn(k.Ledger)))
}

func (k *Keeper) length() Length { return *k.cachedLength.Load() }

func (k *Keeper) noteDecision(index member.LogIndex) {
	k.decisionMu.Lock()
	defer k.decisionMu.Unlock()
	k.lastDecision = max(k.lastDecision, index)
}

func (k *Keeper) decided() member.LogIndex {
	k.decisionMu.Lock()
	defer k.decisionMu.Unlock()
	return k.lastDecision
}

// awaitApplied reports whether the ledger reaches an index before ctx ends.
func (k *Keeper) awaitApplied(ctx context.Context, index member.LogIndex) bool {
	for k.Ledger.Applied() < index {
		if !sleep.For(ctx, pollEvery) {
			return false
		}
	}
	return true
}

// reach gives the Keeper of any node, this one included.
func (k *Keeper) reach(id member.ID) remote {
	if id == k.Self {
		return k
	}
	return k.dial(id)
}
