package roster

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer/peertest"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/commit"
)

// leading is the consensus of n1, which leads.
type leading struct {
	Consensus
	ledger    *ledger.Ledger
	members   []member.Member
	onPropose func()
}

func (l *leading) Propose(_ context.Context, data []byte) (any, error) {
	l.onPropose()
	return l.ledger.Apply(l.ledger.Applied()+1, 1, data)
}

func (l *leading) RemoveMember(ctx context.Context, id member.ID) error {
	if ctx.Err() == nil {
		l.members = slices.DeleteFunc(l.members, func(m member.Member) bool { return m.ID == id })
	}
	return ctx.Err()
}

func (l *leading) Members() []member.Member             { return slices.Clone(l.members) }
func (*leading) Joining() []member.ID                   { return nil }
func (*leading) Barrier(context.Context) error          { return nil }
func (*leading) Leader() (member.ID, member.Epoch)      { return 1, 1 }
func (*leading) OnLeader(func(member.ID, member.Epoch)) {}

func TestARemovalThatHasMarkedItsNodeOutlivesItsCaller(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	peers := peertest.New(t, 4)
	l := &leading{ledger: ledger.OpenMemory(), members: peers.Members(), onPropose: interrupt}
	r := New(Config{
		Net: peers.Net(1), Consensus: l, Commit: commit.New(l, peers.Net(1), l.ledger), Ledger: l.ledger,
		View: func() wire.View { return wire.View{Coordinator: 1, Up: member.Set{0b1110}} },
	})
	_ = r.Remove(ctx, 4, true) // nobody waits for the answer
	require.True(t, Leaving(l.ledger, 4))
	require.Len(t, l.members, 3)
}
