package queue_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/media"
)

// They ask for no segment in their first minute, just as a crawler of playlists never does.
func TestViewersWhoseOpeningsACDNHoldsAreAdmittedOnlyAsFarAsTheyFit(t *testing.T) {
	r := newRig(t, 3, 4)
	r.pass(time.Second)
	for number := uint64(1); number <= 60; number++ {
		arrival := wire.Arrival{Title: media.TitleID(fmt.Sprint("t", number)), Number: number, Unsaved: wire.Unsaved{0.9, 0.9, 0.9, 0.9}}
		r.demand(1, &wire.Demand{Arrivals: []wire.Arrival{arrival}})
		r.pass(600 * time.Millisecond)
	}
	require.Len(t, r.verdicts, 60)
	var work time.Duration
	for _, v := range r.verdicts {
		if v.Rungs > 0 {
			work += media.Ladder[v.Rungs-1].Price()
		}
	}
	known.Bug(t, func(t require.TestingT) { require.LessOrEqual(t, work, 12*media.SegmentLength) })
}
