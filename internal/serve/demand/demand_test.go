package demand_test

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/cluster/peer/peertest"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/demand"
)

var (
	title  = &media.Title{ID: "t", Plan: media.StandInPlan(time.Minute, media.StandIn{})}
	key    = media.Key{Title: "t", Rendition: media.R720, Index: 10}
	record = ledger.Record{Digest: media.Sum(nil), Holders: []member.ID{2, 3}}
)

func request() demand.Request { return demand.Request{Title: title, Key: key, Arrived: time.Now()} }

// rig is an origin on node 1, with a coordinator that the test plays on node 2 or 3.
type rig struct {
	*demand.Client
	peers    *peertest.Cluster
	leader   atomic.Uint32
	pause    func()
	asks     [4]chan wire.Ask
	arrivals chan wire.Arrival
}

func (r *rig) Leader() (member.ID, member.Epoch) { return member.ID(r.leader.Load()), 1 }

func (*rig) Record(media.Key) (ledger.Record, bool, error) { return record, true, nil }

// Saved says that the title "warm" is saved, and of "begun" the first seven segments and the 30th.
func (*rig) Saved(first media.Key, count uint32) ([]bool, error) {
	saved := make([]bool, count)
	for i := range saved {
		isOpening := first.Title == "begun" && int(first.Index)+i < 7
		isResumed := first.Title == "begun" && int(first.Index)+i == 30
		saved[i] = isOpening || isResumed || first.Title == "warm"
	}
	return saved, nil
}

func (*rig) Setting(string) ([]byte, bool) { return nil, false }

func newRig(t *testing.T, view wire.View) *rig {
	r := &rig{peers: peertest.InMemory(t, 3), arrivals: make(chan wire.Arrival, 10_000)}
	r.leader.Store(2)
	for id := member.ID(2); id <= 3; id++ {
		r.asks[id] = make(chan wire.Ask, 10_000)
		r.peers.Net(id).Handle(peer.Uplink, func(_ member.ID, data []byte) {
			var m wire.Uplink
			assert.NoError(t, wire.Decode(data, &m))
			for _, a := range m.Demand.Arrivals {
				r.arrivals <- a
			}
			for _, ask := range m.Demand.Asks {
				r.asks[id] <- ask
			}
			r.send(id, wire.Answers{View: &view, Confirmed: m.Demand.Sent})
		})
	}
	r.Client = demand.New(demand.Config{Net: r.peers.Net(1), Consensus: r, Ledger: r, Log: slog.New(slog.DiscardHandler)})
	r.run(t)
	return r
}

// run has the node tick until r.pause is called.
func (r *rig) run(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	r.pause = cancel
	go r.Run(ctx)
}

func (r *rig) send(from member.ID, m wire.Answers) {
	m.Epoch = member.Epoch(from)
	r.peers.Net(from).Send(1, peer.Answers, wire.Encode(m))
}

func TestAnUnsteeredViewerIsNotOfferedTheLiteRung(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, withLite := newRig(t, wire.View{}), *title
		withLite.Plan.Listed = append(slices.Clone(title.Plan.Tracks()), media.Track{Rendition: media.RLite, Price: time.Millisecond, Standby: true})
		for _, unsteered := range []bool{false, true} {
			r.Admit(t.Context(), &withLite, demand.Visitor{Unsteered: unsteered})
			require.Equal(t, unsteered, (<-r.arrivals).LiteShare == 0)
			synctest.Wait()
			for len(r.arrivals) > 0 { // it may be told again
				<-r.arrivals
			}
		}
	})
}

func TestWaitersOutliveTheFirstAndTheCoordinator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, wire.View{})
		first, leave := context.WithCancel(t.Context())
		var viewers sync.WaitGroup
		viewers.Go(func() {
			_, err := r.Await(first, request())
			assert.ErrorIs(t, err, context.Canceled)
		})
		require.Equal(t, wire.Ask{Key: key, Need: wire.Segment, Ahead: 0b1111}, <-r.asks[2])
		for range 2999 {
			viewers.Go(func() {
				outcome, err := r.Await(t.Context(), request())
				assert.NoError(t, err)
				assert.Equal(t, record, outcome.Record)
			})
		}
		for joined := 0; joined < 2999; {
			if !(<-r.asks[2]).Again {
				joined++
			}
		}
		leave()
		r.leader.Store(3)
		require.True(t, (<-r.asks[3]).Again)
		r.send(3, wire.Answers{Answers: []wire.Answer{{Key: key, Record: record}}})
		viewers.Wait()
	})
}

func TestRequestIsHeldOnlyWhileThereIsAMajority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, wire.View{Coordinator: 2})
		refused := make(chan error)
		go func() {
			watching := request()
			watching.Hint.Buffer = time.Second
			_, err := r.Await(t.Context(), watching)
			refused <- err
		}()
		select {
		case err := <-refused:
			t.Fatalf("refused with a majority: %v", err)
		case <-time.After(3500 * time.Millisecond):
		}
		r.peers.Partition(1)
		require.ErrorIs(t, <-refused, demand.ErrNoMajority)
		require.Eventually(t, func() bool { return r.View().Coordinator == member.None }, demand.RefuseAfter, 10*time.Millisecond)
	})
}

func TestRebuildWaitsForMoreThanTheOldRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, wire.View{})
		moved := ledger.Record{Digest: record.Digest, Holders: []member.ID{1, 3}}
		go func() {
			assert.Equal(t, record.Holders, (<-r.asks[2]).Holders)
			r.send(2, wire.Answers{Answers: []wire.Answer{{Key: key, Record: record}, {Key: key, Record: moved}}})
		}()
		outcome, err := r.Rebuild(t.Context(), request(), record, media.Playback)
		require.NoError(t, err)
		require.Equal(t, moved, outcome.Record)
	})
}

func TestSegmentThatALaggingNodeLacksIsWarm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, wire.View{})
		r.leader.Store(0)
		go func() {
			time.Sleep(100 * time.Millisecond)
			r.leader.Store(2)
			<-r.asks[2]
			r.send(2, wire.Answers{Answers: []wire.Answer{{Key: key, Record: record}}})
		}()
		outcome, err := r.Await(t.Context(), request())
		require.NoError(t, err)
		require.True(t, outcome.Warm)
	})
}

func TestRebuildTakesNoRecordWithAnotherHash(t *testing.T) {
	now, table := time.Now(), demand.NewTable(time.Now(), func(*wire.Demand, bool) bool { return true })
	var failure error
	table.Rebuild(now, request(), demand.Surroundings{}, record, media.Start, func(_ demand.Outcome, err error) { failure = err })
	table.Hear(now, &wire.Answers{Answers: []wire.Answer{{Key: key, Record: ledger.Record{Digest: media.Sum([]byte("other"))}}}})
	require.ErrorContains(t, failure, "hash")
}

func TestStartThatAnOutageHasDelayedIsRefusedInTime(t *testing.T) {
	for outage, refused := range map[time.Duration]bool{time.Second: false, 2200 * time.Millisecond: true, time.Minute: true} {
		r := request()
		table := demand.NewTable(r.Arrived.Add(-time.Second), func(*wire.Demand, bool) bool { return true })
		table.Hear(r.Arrived, &wire.Answers{Confirmed: time.Second})
		var failure error
		table.Await(r.Arrived, r, demand.Surroundings{}, func(_ demand.Outcome, err error) { failure = err })
		for waited := time.Duration(0); waited <= 2600*time.Millisecond; waited += demand.TickEvery {
			if waited >= outage { // its lease begins when the outage ends, and takes 1.2 s
				word := wire.Answers{Confirmed: time.Second + waited, HoldUps: []wire.HoldUp{{Key: key, Ago: waited - outage}}}
				if waited >= outage+1200*time.Millisecond {
					word.Answers = []wire.Answer{{Key: key, Record: record}}
				}
				table.Hear(r.Arrived.Add(waited), &word)
			}
			table.Tick(r.Arrived.Add(waited))
		}
		require.Equal(t, refused, failure != nil, "an outage of %s", outage)
	}
}

func TestLookedUpSegmentIsWarmIfItsRecordIsOlderThanTheRequest(t *testing.T) {
	for age, warm := range map[time.Duration]bool{500 * time.Millisecond: false, 1500 * time.Millisecond: true} {
		r := request()
		table := demand.NewTable(r.Arrived.Add(-time.Second), func(*wire.Demand, bool) bool { return true })
		table.Hear(r.Arrived, &wire.Answers{Confirmed: time.Second})
		outcome := demand.Outcome{Warm: !warm}
		table.Await(r.Arrived, r, demand.Surroundings{}, func(o demand.Outcome, _ error) { outcome = o })
		table.Hear(r.Arrived.Add(time.Second), &wire.Answers{Answers: []wire.Answer{{Key: key, Record: record, Age: age}}})
		require.Equal(t, warm, outcome.Warm, age)
	}
}

func TestEachRequestOutwaitsAPassingFailureByItself(t *testing.T) {
	for _, hint := range []demand.Hint{{Startup: true}, {Buffer: time.Second}} {
		for _, passes := range []bool{true, false} {
			began, asked := time.Now(), false
			table := demand.NewTable(began, func(d *wire.Demand, _ bool) bool {
				asked = asked || len(d.Asks) > 0
				return true
			})
			var failures []error
			await := func(at time.Time) {
				table.Await(at, demand.Request{Title: title, Key: key, Hint: hint, Arrived: at}, demand.Surroundings{}, func(_ demand.Outcome, err error) { failures = append(failures, err) })
			}
			answer := wire.Answer{Key: key, Failure: "disk stalled", Retry: true}
			late := began.Add(demand.RefuseAfter)
			await(began)
			await(late)
			table.Hear(late, &wire.Answers{Answers: []wire.Answer{answer}, Confirmed: late.Sub(began)})
			table.Tick(late)
			require.Len(t, failures, 1, "only the first has waited")
			require.ErrorIs(t, failures[0], demand.ErrNoWorker)

			for waited := demand.TickEvery; waited <= demand.RefuseAfter; waited += demand.TickEvery {
				now := late.Add(waited)
				table.Hear(now, &wire.Answers{Confirmed: now.Sub(began)})
				if passes && waited > time.Second {
					answer = wire.Answer{Key: key, Record: record}
				}
				table.Tick(now)
				if asked {
					asked = false
					table.Hear(now, &wire.Answers{Answers: []wire.Answer{answer}})
				}
			}
			require.Len(t, failures, 2)
			if passes {
				require.NoError(t, failures[1])
			} else {
				require.ErrorIs(t, failures[1], demand.ErrNoWorker)
			}
		}
	}
}

func TestRestoreDoesNotOutwaitAPassingFailure(t *testing.T) {
	r, table := request(), demand.NewTable(time.Now(), func(*wire.Demand, bool) bool { return true })
	var failure error
	table.Rebuild(r.Arrived, r, demand.Surroundings{}, record, media.Restore, func(_ demand.Outcome, err error) { failure = err })
	table.Hear(r.Arrived, &wire.Answers{Answers: []wire.Answer{{Key: key, Failure: "no source", Retry: true}}})
	require.ErrorIs(t, failure, demand.ErrNoWorker)
}

func TestOnlyAnUncappedViewerOfASavedTitlePollsSeldom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, warm := newRig(t, wire.View{}), &media.Title{ID: "warm", Plan: title.Plan}
		assert.Greater(t, r.PollEvery(warm, wire.Cap{}), wire.PollEvery)
		assert.Equal(t, wire.PollEvery, r.PollEvery(warm, wire.Cap{Capped: true}))
		assert.Equal(t, wire.PollEvery, r.PollEvery(title, wire.Cap{}))
	})
}
