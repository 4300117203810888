package roster

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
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

func (l *leading) AddMember(_ context.Context, m member.Member) error {
	l.members = append(l.members, m)
	return nil
}

func (l *leading) Members() []member.Member             { return slices.Clone(l.members) }
func (*leading) Joining() []member.ID                   { return nil }
func (*leading) Barrier(context.Context) error          { return nil }
func (*leading) Leader() (member.ID, member.Epoch)      { return 1, 1 }
func (*leading) OnLeader(func(member.ID, member.Epoch)) {}

func foundedLedger(t *testing.T) *ledger.Ledger {
	l := ledger.OpenMemory()
	_, err := l.Apply(1, 1, ledger.Command{}.Encode())
	require.NoError(t, err)
	return l
}

// newRoster has four members, of which n4 is down.
func newRoster(t *testing.T, onPropose func()) (*Roster, *leading) {
	peers := peertest.New(t, 4)
	l := &leading{ledger: foundedLedger(t), members: peers.Members(), onPropose: onPropose}
	return leadingRoster(peers, l), l
}

func leadingRoster(peers *peertest.Cluster, l *leading) *Roster {
	return New(Config{
		Net: peers.Net(1), Consensus: l, Commit: commit.New(l, peers.Net(1), l.ledger), Ledger: l.ledger,
		View:          func() wire.View { return wire.View{Coordinator: 1, Up: member.Set{0b1110}} },
		AwaitsRestore: func() bool { return false },
		RotateKeys: func() ([]ledger.Setting, error) {
			return []ledger.Setting{ledger.Switch(ledger.SigningPrefix+rand.Text(), true)}, nil
		},
	})
}

func TestAForcedRemovalRotatesTheKeysOnceWhereverItIsCutShort(t *testing.T) {
	for name, finish := range map[string]func(*Roster){
		"by the next coordinator": func(r *Roster) { r.reconcile(t.Context(), nil) },
		"by a repeat":             func(r *Roster) { require.NoError(t, r.Remove(t.Context(), 4, true)) },
	} {
		for _, hasLeft := range []bool{false, true} {
			r, l := newRoster(t, func() {})
			r.Consensus = deposed{l, hasLeft}
			_, err := r.decide(t.Context(), change{Action: forceRemove, Member: member.Member{ID: 4}})
			require.Error(t, err)
			r.Consensus = l
			for range 2 {
				finish(r)
				require.Equal(t, []member.ID{4}, Revoked(l.ledger), name)
				require.Len(t, l.ledger.Settings(ledger.SigningPrefix), 1, name)
			}
		}
	}
}

// deposed loses its office in the middle of a removal, which may have been committed.
type deposed struct {
	*leading
	commits bool
}

func (d deposed) RemoveMember(ctx context.Context, id member.ID) error {
	if d.commits {
		_ = d.leading.RemoveMember(ctx, id)
	}
	return errors.New("deposed")
}

func TestARemovalThatHasMarkedItsNodeOutlivesItsCaller(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	r, l := newRoster(t, interrupt)
	_ = r.Remove(ctx, 4, true) // nobody waits for the answer
	require.True(t, Leaving(l.ledger, 4))
	require.Len(t, l.members, 3)
}

func TestAChangeOfANodeThatArrivesLateUndoesNoLaterOne(t *testing.T) {
	n4, joiner := member.Member{ID: 4}, member.Member{Host: "h", URL: "http://127.0.0.1:1", PeerAddr: "127.0.0.1:2"}
	undrain4 := func(r *Roster) error { return r.Undrain(t.Context(), 4) }
	for name, c := range map[string]struct {
		late  change
		later func(*Roster) error
	}{
		"a drain":    {change{Action: drain, Member: n4}, undrain4},
		"a removal":  {change{Action: forceRemove, Member: n4}, undrain4},
		"an undrain": {change{Action: undrain, Member: n4}, func(r *Roster) error { return r.Drain(t.Context(), 4) }},
		"an addition": {change{Action: add, Member: joiner}, func(r *Roster) error {
			added, err := r.Add(t.Context(), joiner)
			return errors.Join(err, r.Remove(t.Context(), added.ID, true))
		}},
	} {
		r, l := newRoster(t, func() {})
		_, err := l.Propose(t.Context(), ledger.Command{}.Encode())
		require.NoError(t, err)
		c.late.Since = l.ledger.Applied()
		require.NoError(t, c.later(r), name)
		settings, members := l.ledger.Settings(""), l.Members()

		out, err := r.decide(t.Context(), c.late)
		require.NoError(t, err, name)
		assert.Equal(t, []any{ErrOvertaken, settings, members}, []any{out.Refusal, l.ledger.Settings(""), l.members}, name)
	}
}

func TestADrainThatWasAskedForBeforeItsCancellationYields(t *testing.T) {
	r, l := newRoster(t, func() {})
	_, err := l.Propose(t.Context(), ledger.Command{}.Encode())
	require.NoError(t, err)
	early := AskedAt(t.Context(), l.ledger.Applied())
	require.NoError(t, r.Undrain(t.Context(), 4))
	require.ErrorIs(t, r.Drain(early, 4), ErrOvertaken)
	require.NoError(t, r.Drain(AskedAt(t.Context(), 0), 4))
}

func TestAnAdditionDoesNotYieldToTheRemovalOfAnotherMachine(t *testing.T) {
	r, l := newRoster(t, func() {})
	_, err := l.Propose(t.Context(), ledger.Command{}.Encode())
	require.NoError(t, err)
	late := change{Action: add, Member: member.Member{Host: "h", URL: "http://127.0.0.1:1", PeerAddr: "127.0.0.1:2"}, Since: l.ledger.Applied()}
	require.NoError(t, r.Remove(t.Context(), 4, true))

	out, err := r.decide(t.Context(), late)
	require.NoError(t, err)
	require.Empty(t, out.Refusal)
	require.Contains(t, l.members, out.Member)
}

func TestARemovedNodesFolderIsLostUnlessTheNodeFoundItEmpty(t *testing.T) {
	for name, c := range map[string]struct {
		node    member.ID
		emptied bool
	}{"down": {4, false}, "with spare copies": {3, false}, "empty": {3, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			peers := peertest.New(t, 4)
			l := &leading{ledger: foundedLedger(t), members: peers.Members(), onPropose: func() {}}
			New(Config{Net: peers.Net(3), Consensus: l, Ledger: l.ledger, Emptied: func() bool { return c.emptied }})
			r := leadingRoster(peers, l)
			require.NoError(t, r.set(t.Context(), l.ledger.NoteFolder(c.node, "own", true, 1)...))
			require.NoError(t, r.Remove(t.Context(), c.node, false))
			require.Equal(t, c.emptied, len(l.ledger.LostFolders(l.members)) == 0)
		})
	}
}

func TestTheMarkOfADeposedCoordinatorLeadsToARemovalOrIsTakenBack(t *testing.T) {
	for name, up := range map[string]member.Set{"it can be spared": {0b11110}, "it is needed": {0b01010}} {
		synctest.Test(t, func(t *testing.T) {
			peers := peertest.InMemory(t, 4)
			l := &leading{ledger: foundedLedger(t), members: peers.Members(), onPropose: func() {}}
			r := leadingRoster(peers, l)
			r.View = func() wire.View { return wire.View{Coordinator: 1, Up: up} }
			require.NoError(t, r.set(t.Context(), ledger.Switch(ledger.RemovedPrefix+"n3", true)))

			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			r.Run(ctx)
			spared := up.Len() == 4
			require.Equal(t, spared, len(l.members) == 3, name)
			require.Equal(t, spared, Leaving(l.ledger, 3), name)
		})
	}
}

func TestNodesThatHaveJustStartedGetTimeToReportBeforeAChangeIsRefused(t *testing.T) {
	changes := map[string]func(context.Context, *Roster) error{
		"a drain":          func(ctx context.Context, r *Roster) error { return r.Drain(ctx, 4) },
		"a forced removal": func(ctx context.Context, r *Roster) error { return r.Remove(ctx, 4, true) },
	}
	for others, c := range map[string]struct {
		run                 bool
		reportAfter, within time.Duration
		refused             bool
	}{
		"test their encoders": {run: true, reportAfter: 8 * time.Second, within: 12 * time.Second},
		"never report":        {run: true, reportAfter: time.Hour, within: reportsWithin + time.Second, refused: true},
		"are down":            {reportAfter: time.Hour, within: answersWithin, refused: true},
	} {
		for name, change := range changes {
			synctest.Test(t, func(t *testing.T) {
				began, peers := time.Now(), peertest.InMemory(t, 4)
				r := leadingRoster(peers, &leading{ledger: foundedLedger(t), members: peers.Members(), onPropose: func() {}})
				for id := member.ID(2); id <= 3; id++ {
					New(Config{Net: peers.Net(id)})
				}
				if !c.run {
					peers.Partition(1)
				}
				r.View = func() wire.View {
					if time.Since(began) < c.reportAfter {
						return wire.View{Coordinator: 1}
					}
					return wire.View{Coordinator: 1, Up: member.Set{0b1110}}
				}
				err := change(t.Context(), r)
				require.LessOrEqual(t, time.Since(began), c.within, "%s, while the others %s", name, others)
				if c.refused {
					require.ErrorContains(t, err, "fewer than 2 live nodes", "%s, while the others %s", name, others)
				} else {
					require.NoError(t, err, name)
				}
			})
		}
	}
}

func TestARecoveryRemovesNoMemberBeforeItCanHaveLearntItsName(t *testing.T) {
	for name, want := range map[string]int{"": 3, "later": 4} {
		r, l := newRoster(t, func() {})
		r.AwaitsRestore = func() bool { return true }
		require.NoError(t, r.set(t.Context(), ledger.Machine{ID: 4}.Revocation()))
		r.reconcile(t.Context(), nil)
		require.Len(t, l.members, 4)

		require.NoError(t, r.set(t.Context(), l.ledger.RecallJoin(ledger.Machine{ID: 4, Join: name})...))
		r.AwaitsRestore = func() bool { return false }
		r.reconcile(t.Context(), nil)
		require.Len(t, l.members, want)
	}
}
