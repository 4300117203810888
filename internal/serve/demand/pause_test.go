package demand_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/serve/demand"
)

// pauseWithRequest has a request wait at a node that then stands still, and ticks before it reads its link.
func pauseWithRequest(hint demand.Hint, pause time.Duration) (p *admissionRig, answer *error) {
	p, answer = newAdmissionRig(wire.View{}), new(error)
	r := request()
	r.Arrived, r.Hint = p.now, hint
	p.Await(p.now, r, demand.Surroundings{}, func(_ demand.Outcome, err error) { *answer = err })
	p.pass(time.Second)
	p.now = p.now.Add(pause)
	p.Tick(p.now)
	return p, answer
}

func TestANodesOwnPauseRefusesNobodyWhoIsWatching(t *testing.T) {
	for _, pause := range []time.Duration{1500 * time.Millisecond, 3 * time.Second, 20 * time.Second} {
		p, answer := pauseWithRequest(watching().Hint, pause)
		p.pass(5 * time.Second)
		require.NoError(t, *answer, "after %v", pause)
	}
}

func TestANodeThatPausedStillRefusesAStartAtOnce(t *testing.T) {
	_, answer := pauseWithRequest(demand.Hint{Startup: true}, 2*time.Second)
	require.Error(t, *answer)
}

func TestANodeThatPausedStillNoticesAnOutage(t *testing.T) {
	for _, tickEvery := range []time.Duration{demand.TickEvery, 2 * time.Second} {
		p, answer := pauseWithRequest(watching().Hint, 3*time.Second)
		for end := p.now.Add(demand.WatchersOutlast - 3*time.Second); p.now.Before(end); {
			p.now = p.now.Add(tickEvery)
			p.Tick(p.now)
		}
		require.ErrorIs(t, *answer, demand.ErrNoMajority, "with a tick every %v", tickEvery)
	}
}

func TestANodeThatPausedDoesNotTakeASlowMajorityForALostOne(t *testing.T) {
	for _, pause := range []time.Duration{3 * time.Second, 20 * time.Second} {
		p, answer := pauseWithRequest(watching().Hint, pause)
		for end := p.now.Add(2 * demand.WatchersOutlast); p.now.Before(end); p.Tick(p.now) {
			p.now = p.now.Add(demand.TickEvery)
			p.Hear(p.now, &wire.Answers{Epoch: p.view.Epoch, Followed: p.now.Sub(p.born)})
		}
		require.NoError(t, *answer, "after %v", pause)
	}
}

func TestANodeThatPausesTwiceBeforeItReadsItsLinkRefusesNobodyWhoIsWatching(t *testing.T) {
	for isCutOff, want := range map[bool]error{false: context.DeadlineExceeded, true: demand.ErrNoMajority} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t, wire.View{})
			go func() {
				time.Sleep(time.Second)
				r.peers.Partition(1) // so that it reads nothing between its pauses
				for second := range 2 {
					r.pause()
					time.Sleep(2 * time.Second)
					if second == 1 && !isCutOff {
						r.peers.Heal()
					}
					r.run(t)
					time.Sleep(demand.TickEvery * 5 / 2)
				}
			}()
			ctx, cancel := context.WithTimeout(t.Context(), demand.WatchersOutlast+2*time.Second)
			defer cancel()
			_, err := r.Await(ctx, watching())
			<-ctx.Done()
			require.ErrorIs(t, err, want)
		})
	}
}

func TestARequestThatCameDuringANodesOwnPauseWaitsOn(t *testing.T) {
	p, r := newAdmissionRig(wire.View{}), request()
	p.pass(time.Second)
	p.now = p.now.Add(5 * time.Second)
	r.Arrived = p.now
	var answer error
	p.Await(p.now, r, demand.Surroundings{Follows: true}, func(_ demand.Outcome, err error) { answer = err })
	p.pass(5 * time.Second)
	require.NoError(t, answer)
}
