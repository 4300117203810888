// Package merger brings into the ledger the decisions that only a backup or a node's disk remembers, and keeps each
// node's disk up to date with the ledger. Package ledger/merge has the rules by which two decisions are joined.
package merger

import (
	"context"
	"log/slog"
	"sync"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/recovery/decisions"
	"github.com/wick-cluster/wick/internal/serve/signing"
)

// Consensus is the replicated log.
type Consensus interface {
	Barrier(ctx context.Context) error
	Leader() (member.ID, member.Epoch)
	Members() []member.Member
	History() member.History
}

// Merger merges for one node.
type Merger struct {
	Self      member.ID
	Ledger    *ledger.Ledger
	Decisions *decisions.File // on this node's disk
	Consensus Consensus
	Net       *peer.Network
	CallPeer  func(ctx context.Context, to member.ID, path string, request, reply any) error
	Life      context.Context // ends when the node stops
	Log       *slog.Logger

	// Current returns once the ledger holds all that was committed before the call.
	Current func(context.Context) error
	// Commit commits what is no decision, and leaves a refusal in its result.
	Commit func(context.Context, ledger.Command) (*ledger.Result, error)
	// Submit commits a decision for the context's caller, if it has one. It works that out again while its conditions fail.
	Submit func(ctx context.Context, work func(*ledger.Command) error) (*ledger.Result, error)

	// Up gives the members that the coordinator hears from, and Apart the ids of those that follow another history.
	Up    func() member.Set
	Apart func() []string
	// Superseded reports whether the cluster has gone on in another history than this node's.
	Superseded func() bool
	// Fork is the index of the log at which its last recovery began.
	Fork func() uint64

	Keyring func() (signing.Keyring, error)
	// WorkingAdminToken gives a merged setting of the admin token, or a new one if that has no token that works.
	WorkingAdminToken func(merged ledger.Setting) ledger.Setting
}

// Run keeps this node's file and its ledger in step until ctx ends. On the coordinator, it also reads the files of
// nodes that a recovery gave up or left out.
func (m *Merger) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	tasks.Go(func() { m.keepDecisions(ctx) })
	tasks.Go(func() { m.mergeGivenUpDisks(ctx) })
	tasks.Go(func() { m.keepReadingLeftOutDisks(ctx) })
	tasks.Wait()
}
