package commit

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer/peertest"
	"github.com/wick-cluster/wick/internal/ledger"
)

// election is a leadership that the test hands around. Each node answers with its own id as Added.
type election struct {
	mu       sync.Mutex
	leader   member.ID
	watchers []func(member.ID, member.Epoch)
	paused   member.ID
	stuck    chan struct{} // gets a value when the paused node is asked
}

func (e *election) elect(leader member.ID) {
	e.mu.Lock()
	e.leader = leader
	e.mu.Unlock()
	for _, watch := range e.watchers {
		watch(leader, 1)
	}
}

type voter struct {
	*election
	id member.ID
}

func (v voter) Leader() (member.ID, member.Epoch) {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.leader, 1
}

func (v voter) OnLeader(f func(member.ID, member.Epoch)) { v.watchers = append(v.watchers, f) }

func (v voter) Propose(ctx context.Context, _ []byte) (any, error) {
	if v.id == v.paused {
		v.stuck <- struct{}{}
		<-ctx.Done()
		return nil, ctx.Err()
	}
	if leader, _ := v.Leader(); leader != v.id {
		return nil, errors.New("not the leader")
	}
	return &ledger.Result{Added: int(v.id)}, nil
}

func firstOfThree(t *testing.T, e *election) (first *Client) {
	nets := peertest.New(t, 3)
	for id := member.ID(3); id >= 1; id-- {
		founded := ledger.OpenMemory()
		_, err := founded.Apply(1, 1, ledger.Command{}.Encode())
		require.NoError(t, err)
		first = New(voter{e, id}, nets.Net(id), founded)
	}
	return first
}

func TestCommitReachesWhicheverNodeLeads(t *testing.T) {
	e := &election{}
	client := firstOfThree(t, e)
	for leader := member.ID(1); leader <= 3; leader++ {
		e.elect(leader)
		result, err := client.Commit(t.Context(), ledger.Command{})
		require.NoError(t, err)
		require.EqualValues(t, leader, result.Added)
	}
}

func TestCommitLeavesAPausedLeaderForItsSuccessor(t *testing.T) {
	e := &election{leader: 2, paused: 2, stuck: make(chan struct{})}
	client := firstOfThree(t, e)
	go func() {
		<-e.stuck
		e.elect(member.None)
		e.elect(3)
	}()
	result, err := client.Commit(t.Context(), ledger.Command{})
	require.NoError(t, err)
	require.Equal(t, 3, result.Added)
}

func TestCommitWithoutALeaderSaysSo(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	_, err := firstOfThree(t, &election{}).Commit(ctx, ledger.Command{})
	require.ErrorIs(t, err, errNoLeader)
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

// forgetful is a leader that applies the first command and loses its answer.
type forgetful struct {
	voter
	ledger    *ledger.Ledger
	meanwhile *ledger.Command
}

func (f *forgetful) Propose(_ context.Context, data []byte) (any, error) {
	result, err := f.ledger.Apply(f.ledger.Applied()+1, 1, data)
	if later := f.meanwhile; later != nil && err == nil {
		f.meanwhile = nil
		_, err = f.ledger.Apply(f.ledger.Applied()+1, 1, later.Encode())
		return nil, errors.Join(err, errors.New("the answer was lost"))
	}
	return result, err
}

func TestARetriedSettingDoesNotUndoALaterOne(t *testing.T) {
	pause := func(on bool) ledger.Command {
		return ledger.Command{Settings: []ledger.Setting{ledger.Switch(ledger.PrewarmPaused, on)}}
	}
	leader := &forgetful{voter: voter{&election{leader: 1}, 1}, ledger: ledger.OpenMemory(), meanwhile: new(pause(false))}
	_, err := leader.ledger.Apply(1, 1, ledger.Command{}.Encode())
	require.NoError(t, err)
	_, err = New(leader, peertest.New(t, 1).Net(1), leader.ledger).Commit(t.Context(), pause(true))
	require.NoError(t, err)
	require.EqualValues(t, 4, leader.ledger.Applied(), "the pause was sent twice")
	_, paused := leader.ledger.Setting(ledger.PrewarmPaused)
	require.False(t, paused)
}

func TestRestrictionsCanBeNotedAsSoonAsTheVersionHasRisen(t *testing.T) {
	leader := &forgetful{voter: voter{&election{leader: 1}, 1}, ledger: ledger.OpenMemory()}
	note, err := leader.ledger.Encode(leader.ledger.NoteBoot(1, 1))
	require.NoError(t, err)
	_, err = leader.Propose(t.Context(), note)
	require.NoError(t, err)
	require.NoError(t, New(leader, peertest.New(t, 1).Net(1), leader.ledger).Raise(t.Context(), nil))
	require.Equal(t, member.Newest, leader.ledger.Version())
	head, err := leader.ledger.Head()
	require.NoError(t, err)
	require.NotZero(t, head)
}

func TestCommitMakesNoFurtherAttemptOnceItsProvisoFails(t *testing.T) {
	e := &election{leader: 2, paused: 2, stuck: make(chan struct{})}
	client := firstOfThree(t, e)
	var verdict atomic.Pointer[error]
	verdict.Store(new(error))
	tooLate := errors.New("too late")
	go func() {
		<-e.stuck
		verdict.Store(&tooLate)
		e.elect(3)
	}()
	_, err := client.Commit(Provided(t.Context(), func() error { return *verdict.Load() }), ledger.Command{})
	require.ErrorIs(t, err, tooLate)
}
