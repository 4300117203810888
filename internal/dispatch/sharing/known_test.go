package sharing_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/known"
)

func TestNoMoreWorkersAreSentToADeputyThatNoneReaches(t *testing.T) {
	f := newFleet(t, 4, 80, 100)
	f.want(1000)
	f.pass(time.Minute)
	require.Equal(t, 2, f.table.Count())
	cutOff := f.table.Shares[1].Deputy
	loseWorkers := func() {
		for id := range f.guests {
			if f.table.Shares[f.table.OfWorker(id)].Deputy == cutOff {
				delete(f.guests, id)
			}
		}
	}
	loseWorkers()
	left := len(f.guests)
	for range 60 {
		f.pass(time.Second)
		loseWorkers()
	}
	known.Excess(t, left-len(f.guests), 0, left)
}

func TestTheLastShareIsDroppedThoughItsDeputyHasSlotsOfItsOwn(t *testing.T) {
	f := newFleet(t, 4, 7, 1000)
	f.pass(time.Minute)
	require.Equal(t, 2, f.table.Count())
	clear(f.guests)
	for id := range member.ID(4) {
		f.guests[id+1] = 4
	}
	f.pass(time.Hour)
	known.Bug(t, "Should be false", func(t require.TestingT) { require.False(t, f.table.Divided()) })
}

func TestAnElectionTakesNoWorkersFromABusyShare(t *testing.T) {
	f := newFleet(t, 4, 80, 100)
	f.pass(2 * time.Minute)
	require.Equal(t, 2, f.table.Count())
	f.wanted[5] = 6500
	f.pass(2 * time.Minute)
	f.requireSlots(1)
	f.elect()
	f.pass(30 * time.Second)
	busy := f.loads()[f.table.Titles[5]].Fleet
	known.Bug(t, `is not greater than or equal to "6500"`, func(t require.TestingT) { require.GreaterOrEqual(t, busy.Slots, busy.SlotsWanted) })
}
