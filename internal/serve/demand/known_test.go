package demand_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/demand"
)

// answeredInTime reports whether a request gets any answer in 3 s, while the coordinator says this of its job.
func answeredInTime(hint demand.Hint, s demand.Surroundings, word func(waited time.Duration) wire.HoldUp) (answered bool) {
	r, born := request(), time.Now().Add(-time.Second)
	r.Hint = hint
	table := demand.NewTable(born, func(*wire.Demand, bool) bool { return true })
	table.Await(r.Arrived, r, s, func(demand.Outcome, error) { answered = true })
	for waited := time.Duration(0); waited <= 3*time.Second; waited += demand.TickEvery {
		now := r.Arrived.Add(waited)
		table.Hear(now, &wire.Answers{Confirmed: now.Sub(born), HoldUps: []wire.HoldUp{word(waited)}})
		table.Tick(now)
	}
	return answered
}

func standsStill(time.Duration) wire.HoldUp { return wire.HoldUp{Key: key} }

func goesOn(waited time.Duration) wire.HoldUp { return wire.HoldUp{Key: key, Ago: waited} }

func TestAStartWhoseOwnEncodeIsSlowIsRefusedInTime(t *testing.T) {
	require.True(t, answeredInTime(demand.Hint{}, demand.Surroundings{}, goesOn))
}

// The same request comes from a viewer who plays on.
func TestASeekToJustAfterASavedSegmentIsRefusedInTime(t *testing.T) {
	known.Bug(t, "Should be true", func(t require.TestingT) {
		require.True(t, answeredInTime(demand.Hint{}, demand.Surroundings{Follows: true}, standsStill))
	})
}

func TestANodeThatRunsOnlyNowAndThenRefusesAStartInTime(t *testing.T) {
	p, r := newAdmissionRig(wire.View{}), request()
	r.Arrived = p.now
	var answer error
	p.Await(p.now, r, demand.Surroundings{}, func(_ demand.Outcome, err error) { answer = err })
	for answer == nil && p.now.Sub(r.Arrived) < time.Minute {
		p.now = p.now.Add(800 * time.Millisecond)
		p.Tick(p.now)
	}
	known.Excess(t, p.now.Sub(r.Arrived), 3*time.Second, 3200*time.Millisecond)
}

func TestAStartOfAPlayerThatSkipsIsAnsweredInTime(t *testing.T) {
	answered := answeredInTime(demand.Hint{Skips: true}, demand.Surroundings{}, goesOn)
	known.Bug(t, "Should be true", func(t require.TestingT) { require.True(t, answered) })
}

// The coordinator would rank such a viewer as if it held nothing, and so before those who really are running dry.
func TestAViewerWhoComesFromACDNsOpeningIsNoStart(t *testing.T) {
	p, r := newAdmissionRig(wire.View{}), request()
	r.Viewer, r.Admitted, r.Key.Index = 7, p.now, 0
	p.Opens(p.now, r, demand.Surroundings{In: 15})
	p.pass(34 * time.Second)
	r.Key.Index = 15
	starts := p.Seen(p.now, r, demand.Surroundings{Ahead: 1})
	require.False(t, starts)
}

func TestTheNextSegmentIsMadeAheadOnFullDisks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, encodes := newEncodingRig(t, full)
		requireUnsaved(t, r, watching())
		time.Sleep(media.SegmentLength)
		known.Bug(t, "actual *: 1", func(t require.TestingT) { require.Equal(t, 2, int(encodes.Load())) })
	})
}

func TestAWarmStartThatIsEncodedAgainIsAnsweredInASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const encode = 1500 * time.Millisecond
		r, _ := newEncodingRig(t, withUp(1, 2, 3))
		r.MakeLocally = func(context.Context, *media.Plan, media.Key, media.Priority) <-chan []byte {
			made := make(chan []byte, 1)
			time.AfterFunc(encode, func() { made <- ownBytes })
			return made
		}
		q := request()
		_, _ = r.Rebuild(t.Context(), q, ledger.Record{Digest: media.Sum(ownBytes)}, media.Start) // a refusal would do too
		known.Excess(t, time.Since(q.Arrived), time.Second, encode)
	})
}
