package demand_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/known"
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
	known.Bug(t, func(t require.TestingT) {
		require.True(t, answeredInTime(demand.Hint{}, demand.Surroundings{Follows: true}, standsStill))
	})
}
