package demand_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/known"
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

func TestASeekToJustAfterASavedSegmentIsRefusedInTime(t *testing.T) {
	known.Bug(t, "Should be true", func(t require.TestingT) {
		require.True(t, answeredInTime(demand.Hint{}, demand.Surroundings{Follows: true}, standsStill))
	})
}

func TestAWaitForRoomCountsAtAnotherNodeToo(t *testing.T) {
	took := startAfterWaitingForRoom(t, false)
	known.Excess(t, took, 3*time.Second, 4500*time.Millisecond)
}

func TestAStartOfAPlayerThatSkipsIsAnsweredInTime(t *testing.T) {
	answered := answeredInTime(demand.Hint{Skips: true}, demand.Surroundings{}, goesOn)
	known.Bug(t, "Should be true", func(t require.TestingT) { require.True(t, answered) })
}

func TestANodeThatPausesTwiceBeforeItReadsItsLinkRefusesNobodyWhoIsWatching(t *testing.T) {
	p, answer := pauseWithRequest(watching().Hint, 2*time.Second)
	p.now = p.now.Add(2 * time.Second)
	p.Tick(p.now)
	p.pass(time.Second) // the coordinator's answers were there all along
	known.Bug(t, "no majority", func(t require.TestingT) { require.NoError(t, *answer) })
}

func TestAViewerPlaysOnThroughFullDisksAtANodeThatCanNotEncode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _ := newEncodingRig(t, full)
		r.MakeLocally = func(context.Context, *media.Plan, media.Key, media.Priority) <-chan []byte { return nil }
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		_, err := r.Await(ctx, watching())
		known.Bug(t, "deadline exceeded", func(t require.TestingT) { require.NoError(t, err) })
	})
}

func TestAResumeThatAnotherNodeRefusedGetsNothingUnsaved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, _ := newEncodingRig(t, full)
		second, _ := newEncodingRig(t, full)
		resume := request()
		resume.Viewer, resume.Admitted = 7, time.Now()
		_, err := first.Await(t.Context(), resume)
		require.ErrorIs(t, err, demand.ErrNoWorker)

		resume.Arrived = time.Now()
		outcome, _ := second.Await(t.Context(), resume)
		known.Bug(t, "Should be false", func(t require.TestingT) { require.False(t, outcome.Unsaved) })
	})
}

// The coordinator ranks such a viewer as if it held nothing, and so before those who really are running dry.
func TestAViewerWhoComesFromACDNsOpeningIsNoStart(t *testing.T) {
	p, r := newAdmissionRig(wire.View{}), request()
	r.Viewer, r.Admitted, r.Key.Index = 7, p.now, 0
	p.Opens(r, demand.Surroundings{In: 15})
	p.pass(34 * time.Second)
	r.Key.Index = 15
	starts := p.Seen(p.now, r, demand.Surroundings{Ahead: 1})
	known.Bug(t, "Should be false", func(t require.TestingT) { require.False(t, starts) })
}
