package demand_test

import (
	"context"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/demand"
)

func TestAWatcherWithNoBytesIsRefusedOnlyAfter30SecondsWithoutAMajority(t *testing.T) {
	r := watching()
	born, lastHeard := r.Arrived.Add(-time.Minute), r.Arrived.Add(5*time.Second)
	table := demand.NewTable(born, func(*wire.Demand, bool) bool { return true })
	var refusal error
	table.Await(r.Arrived, r, demand.Surroundings{}, func(_ demand.Outcome, err error) { refusal = err })
	now := r.Arrived
	for refusal == nil && now.Sub(r.Arrived) < time.Minute {
		now = now.Add(demand.TickEvery)
		if !now.After(lastHeard) {
			table.Hear(now, &wire.Answers{Confirmed: now.Sub(born)})
		}
		table.Tick(now)
	}
	require.ErrorIs(t, refusal, demand.ErrNoMajority)
	require.Equal(t, 30*time.Second, now.Sub(lastHeard))
}

func TestAViewerWhoseLastSegmentCameUnsavedFromAnotherNodePlaysOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _ := newEncodingRig(t, withUp(1, 2))
		r.stall(wire.Answers{})
		next := request()
		next.Viewer, next.Admitted = 7, time.Now().Add(-time.Minute)
		requireUnsaved(t, r, next)
	})
}

func TestSlowCommitsBringTheCoordinatorFewMoreAsks(t *testing.T) {
	const waits, seconds = 7000, 5
	synctest.Test(t, func(t *testing.T) {
		r, _ := newEncodingRig(t, withUp(1, 2))
		r.MakeLocally = func(context.Context, *media.Plan, media.Key, media.Priority) <-chan []byte { return nil }
		var restated atomic.Int64
		r.peers.Net(2).Handle(peer.Uplink, func(_ member.ID, data []byte) {
			var m wire.Uplink
			assert.NoError(t, wire.Decode(data, &m))
			for _, ask := range m.Demand.Asks {
				if ask.Again {
					restated.Add(1)
				}
			}
		})
		ctx, cancel := context.WithTimeout(t.Context(), seconds*time.Second)
		defer cancel()
		var viewers sync.WaitGroup
		for i := range waits {
			viewers.Go(func() {
				q := watching()
				q.Key.Title = media.TitleID(strconv.Itoa(i))
				_, err := r.Await(ctx, q)
				assert.ErrorIs(t, err, context.DeadlineExceeded)
			})
		}
		viewers.Wait()
		require.Less(t, restated.Load(), int64(1.3*waits*seconds), "each wait is restated once a second anyway")
	})
}

func TestARestartedNodeListensBeforeItRefusesAWatcherThatItInherited(t *testing.T) {
	r := watching()
	table := demand.NewTable(r.Arrived.Add(time.Second), func(*wire.Demand, bool) bool { return true })
	leased := r.Arrived.Add(5 * time.Second)
	var refusal error
	table.Await(leased, r, demand.Surroundings{}, func(_ demand.Outcome, err error) { refusal = err })
	now := leased
	for refusal == nil && now.Sub(leased) < time.Minute {
		now = now.Add(demand.TickEvery)
		table.Tick(now)
	}
	require.ErrorIs(t, refusal, demand.ErrNoMajority)
	require.Equal(t, 1500*time.Millisecond, now.Sub(leased))
}

func TestAWatcherFromAnotherNodeIsNotRefusedAgainOnceAnOutageHasEnded(t *testing.T) {
	require.NoError(t, repeatAsAnOutageEnds(request()))
	require.NoError(t, repeatAsAnOutageEnds(watching()))
}

// repeatAsAnOutageEnds gives the answer after 2.9 s to a request just after a saved segment, which an outage has refused once.
func repeatAsAnOutageEnds(r demand.Request) (answer error) {
	p := newAdmissionRig(wire.View{})
	p.pass(time.Second)
	r.Viewer, r.Admitted, r.Arrived = 7, p.now.Add(-time.Minute), p.now
	p.Await(p.now, r, demand.Surroundings{Follows: true}, func(demand.Outcome, error) {})
	for end := p.now.Add(demand.WatchersOutlast + time.Second); p.now.Before(end); p.Tick(p.now) {
		p.now = p.now.Add(demand.TickEvery)
	}
	r.Arrived = p.now
	p.Await(p.now, r, demand.Surroundings{Follows: true}, func(_ demand.Outcome, err error) { answer = err })
	p.pass(2900 * time.Millisecond)
	return answer
}

// A player fetches its first few segments within a second, while its ticket still tells of its wait for admission.
func TestAWatchersDeadlineOwesNothingToItsAdmission(t *testing.T) {
	for _, delayed := range []time.Duration{0, time.Second} {
		r := watching()
		r.Viewer, r.Admitted, r.Delayed = 7, r.Arrived.Add(-700*time.Millisecond), delayed
		table := demand.NewTable(r.Arrived.Add(-time.Minute), func(*wire.Demand, bool) bool { return true })
		table.Hear(r.Arrived, &wire.Answers{Confirmed: time.Minute - demand.WatchersOutlast})
		var refusal error
		table.Await(r.Arrived, r, demand.Surroundings{}, func(_ demand.Outcome, err error) { refusal = err })
		now := r.Arrived
		for ; refusal == nil && now.Sub(r.Arrived) < time.Minute; table.Tick(now) {
			now = now.Add(demand.TickEvery)
		}
		require.ErrorIs(t, refusal, demand.ErrNoMajority)
		require.Equal(t, demand.RefuseAfter, now.Sub(r.Arrived))
	}
}
