package present

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/raft"
	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// node is one of five, all of which have had one entry of the log.
type node struct {
	*Watch
	cluster                map[member.ID]*node
	majority, cut, lagging atomic.Bool
	leader                 atomic.Uint32
	hearsLeader, alone     atomic.Bool
	noted                  atomic.Uint64
}

func inCluster(t *testing.T, test func(t *testing.T, n, other *node)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := map[member.ID]*node{}
		for id := member.ID(1); id <= 5; id++ {
			n := &node{cluster: cluster}
			n.Watch = New(Config{Self: id, Consensus: n, Ledger: ledger.OpenMemory(), Access: []string{"token/"}, Ask: n.ask})
			n.apply(t, ledger.Command{Titles: []media.Title{{ID: "film", Plan: media.StandInPlan(time.Minute, media.StandIn{Burn: 1, BytesScale: 1})}}})
			require.Equal(t, 1, n.Ledger.TitleCount())
			cluster[id] = n
		}
		test(t, cluster[1], cluster[5])
	})
}

func (n *node) run(t *testing.T) {
	go n.Beat(t.Context())
	go n.Confirm(t.Context())
}

func (n *node) apply(t *testing.T, c ledger.Command) {
	_, err := n.Ledger.Apply(n.Ledger.Applied()+1, 1, c.Encode())
	require.NoError(t, err)
}

func (n *node) serves() bool { return n.Await(context.Background(), time.Now()) }

func (n *node) ask(ctx context.Context, to member.ID, awaited member.LogIndex) (News, error) {
	if n.cut.Load() {
		return News{}, errors.New("no route")
	}
	return n.cluster[to].Tell(ctx, awaited), nil
}

func (n *node) Barrier(ctx context.Context) error {
	if !n.majority.Load() {
		<-ctx.Done()
	}
	return ctx.Err()
}

func (n *node) Lag() time.Duration {
	if n.lagging.Load() {
		return time.Hour
	}
	return 0
}

func (n *node) Standing() raft.Standing {
	if n.alone.Load() {
		return raft.Alone
	}
	return raft.Current
}

func (n *node) NoteDecision(index member.LogIndex) { n.noted.Store(uint64(index)) }

func (n *node) LeadersDecision() (member.LogIndex, time.Time) {
	if !n.hearsLeader.Load() {
		return 0, time.Time{}
	}
	return member.LogIndex(n.cluster[member.ID(n.leader.Load())].noted.Load()), time.Now()
}

func (n *node) Leader() (member.ID, member.Epoch) { return member.ID(n.leader.Load()), 1 }
func (*node) History() member.History             { return 1 }
func (*node) Members() []member.Member {
	return []member.Member{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}, {ID: 5}}
}

var (
	withdrawal = ledger.Command{Edits: []ledger.Edit{{ID: "film", Withdrawn: new(true)}}}
	revocation = ledger.Command{Settings: []ledger.Setting{{Name: "token/v1", Value: []byte("next")}}}
	routine    = ledger.Command{Settings: []ledger.Setting{{Name: "habits", Value: []byte("new")}}}
)

func TestNoTimerEndsTheDoubtOfANodeThatWoke(t *testing.T) {
	inCluster(t, func(t *testing.T, n, _ *node) {
		time.Sleep(2 * longPause) // with none of its tasks running
		read := time.Now()
		require.False(t, n.serves())
		require.True(t, n.Overslept(read))
		n.run(t)
		require.False(t, n.Await(t.Context(), time.Now().Add(time.Minute)))
		n.majority.Store(true)
		require.True(t, n.Await(t.Context(), time.Now().Add(MaxLag)))
		require.Equal(t, []bool{true, false}, []bool{n.Overslept(read), n.Overslept(time.Now())})
	})
}

func TestNoTokenIsJudgedWhileTheEndOfTheLogIsUnsettled(t *testing.T) {
	inCluster(t, func(t *testing.T, n, _ *node) {
		n.alone.Store(true)
		n.run(t)
		require.True(t, n.serves())
		require.False(t, n.AwaitSettled(t.Context(), time.Now().Add(time.Minute)))
		time.AfterFunc(time.Second, func() { n.alone.Store(false) })
		require.True(t, n.AwaitSettled(t.Context(), time.Now().Add(time.Minute)))
	})
}

func TestANodeThatReachesALaterDecisionWaitsForIt(t *testing.T) {
	for _, decision := range []ledger.Command{withdrawal, revocation} {
		for _, leader := range []uint32{0, 5} {
			inCluster(t, func(t *testing.T, n, other *node) {
				n.lagging.Store(true)
				n.leader.Store(leader)
				n.run(t)
				other.apply(t, routine)
				time.Sleep(time.Minute)
				require.True(t, n.serves(), "it has missed no decision")

				other.apply(t, decision)
				time.Sleep(MaxLag / 2)
				require.False(t, n.serves())
				n.cut.Store(true)
				n.leader.Store(0)
				require.False(t, n.Await(t.Context(), time.Now().Add(time.Minute)), "it does not forget")
				n.apply(t, routine)
				n.apply(t, decision)
				require.True(t, n.serves())
			})
		}
	}
}

func TestANodeThatTrailsASilentCoordinatorWaits(t *testing.T) {
	inCluster(t, func(t *testing.T, n, _ *node) {
		n.lagging.Store(true)
		n.cut.Store(true)
		n.leader.Store(5)
		n.run(t)
		require.False(t, n.Await(t.Context(), time.Now().Add(time.Minute)))
	})
}

func TestANodeThatIsUnheardServesUntilAHeartbeatTellsOfADecision(t *testing.T) {
	inCluster(t, func(t *testing.T, n, leader *node) {
		n.lagging.Store(true)
		n.cut.Store(true)
		n.leader.Store(5)
		n.hearsLeader.Store(true)
		n.run(t)
		leader.apply(t, routine)
		time.Sleep(time.Minute)
		require.True(t, n.serves())

		leader.apply(t, withdrawal)
		require.False(t, n.serves())
		time.Sleep(MaxLag)
		n.hearsLeader.Store(false)
		n.leader.Store(0)
		require.False(t, n.Await(t.Context(), time.Now().Add(time.Minute)), "it does not forget")
	})
}

func TestTheMembersThatLackADecisionAreNamed(t *testing.T) {
	inCluster(t, func(t *testing.T, n, other *node) {
		n.apply(t, withdrawal)
		n.cluster[2].apply(t, withdrawal)
		time.AfterFunc(time.Second/2, func() { other.apply(t, withdrawal) })
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.Equal(t, []member.ID{3, 4}, n.Lacking(ctx, member.Set{0b101110}))
	})
}

// To this node, a cut looks just like a dead majority, in which it must go on serving.
func TestANodeThatIsCutOffServesNothingThatWasTakenDown(t *testing.T) {
	inCluster(t, func(t *testing.T, n, other *node) {
		n.lagging.Store(true)
		n.cut.Store(true)
		n.run(t)
		time.Sleep(time.Minute)
		require.True(t, n.serves())
		other.apply(t, withdrawal)
		time.Sleep(time.Minute)
		known.Bug(t, func(t require.TestingT) { require.False(t, n.serves()) })
	})
}

func TestANodeExpectsOldRequestsForAWhileAfterACut(t *testing.T) {
	inCluster(t, func(t *testing.T, n, _ *node) {
		n.run(t)
		time.Sleep(time.Second)
		require.False(t, n.WasCutOff())
		n.lagging.Store(true)
		time.Sleep(time.Second)
		n.lagging.Store(false)
		time.Sleep(time.Minute)
		require.True(t, n.WasCutOff())
		time.Sleep(resending)
		require.False(t, n.WasCutOff())
	})
}
