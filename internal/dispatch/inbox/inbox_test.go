package inbox_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/dispatch/inbox"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/encode/standin"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

var began = time.Unix(1000, 0)

func newInbox(t *testing.T) *inbox.Inbox {
	l := ledger.OpenMemory()
	_, err := l.Apply(1, 1, ledger.Command{Titles: []media.Title{{ID: "t", Plan: media.StandInPlan(time.Hour, media.StandIn{})}}}.Encode())
	require.NoError(t, err)
	return inbox.New(began, 1, l, new(standin.Encoder).Cost)
}

func ask(index uint32, start wire.Start) wire.Ask {
	return wire.Ask{Key: media.Key{Title: "t", Index: index}, Need: wire.Segment, Start: start}
}

func asks(all ...wire.Ask) *wire.Uplink { return &wire.Uplink{Demand: &wire.Demand{Asks: all}} }

func TestRepeatingThingsAddsNoWork(t *testing.T) {
	in, again := newInbox(t), ask(5, wire.Continues)
	again.Again = true
	in.Put(began, 1, asks(ask(5, wire.Continues), ask(5, wire.Starts)))
	for slots := range 1000 {
		m := asks(again)
		m.Report, m.Results = &wire.Report{Slots: slots}, []wire.Result{{Claim: ledger.Claim{Key: again.Key}}}
		in.Put(began.Add(time.Second), 1, m)
	}
	r := in.Take(began.Add(2 * time.Second))
	require.Equal(t, []int{1, 1, 1}, []int{len(r.Results), len(r.Reports), len(r.Asks)})
	require.Equal(t, 999, r.Reports[0].Slots)
	require.Equal(t, ask(5, wire.Starts), r.Asks[0].Ask)
	require.Equal(t, 2, r.Asks[0].Requests)
	require.Equal(t, 2*time.Second, r.Lag)
	require.Zero(t, in.Take(began.Add(2*time.Second)))
}

func TestAStartAndAResultOvertakeAnyBacklog(t *testing.T) {
	in := newInbox(t)
	for index := range uint32(800) {
		in.Put(began, 1, asks(ask(index, wire.Continues)))
		in.Put(began, 1, &wire.Uplink{Demand: &wire.Demand{Arrivals: []wire.Arrival{{Title: "t"}}}})
	}
	in.Put(began, 2, asks(ask(850, wire.Unsure)))
	in.Put(began, 2, &wire.Uplink{Results: []wire.Result{{}}})
	r := in.Take(began)
	require.EqualValues(t, 850, r.Asks[0].Key.Index)
	require.Len(t, r.Results, 1)
	require.Less(t, len(r.Asks)+len(r.Arrivals), 100)
	taken := len(r.Asks) + len(r.Arrivals)
	for r.More {
		r = in.Take(began)
		taken += len(r.Asks) + len(r.Arrivals)
	}
	require.Equal(t, 1601, taken)
}

func TestTheLaterOfAskingAndLeavingHolds(t *testing.T) {
	leave := &wire.Uplink{Demand: &wire.Demand{Left: []media.Key{ask(5, 0).Key}}}
	for _, order := range [][]*wire.Uplink{{asks(ask(5, wire.Continues)), leave}, {leave, asks(ask(5, wire.Continues))}} {
		in := newInbox(t)
		for _, m := range order {
			in.Put(began, 1, m)
		}
		r := in.Take(began)
		require.Len(t, r.Asks, 1)
		require.Equal(t, order[1] == leave, r.Asks[0].Left)
	}
}

func TestHeartbeatsTellOfAQueueThatHangsOrALogThatIsStuckButNotOfABacklog(t *testing.T) {
	in, now := newInbox(t), began.Add(2*time.Second)
	age := func() time.Duration {
		return time.Minute - in.Heartbeat(now, &wire.Demand{Sent: time.Minute}, 0).Confirmed
	}
	in.Put(began, 1, asks(ask(5, wire.Continues)))
	for _, c := range []struct {
		pulse inbox.Pulse
		age   time.Duration
	}{{inbox.Pulse{At: began}, 2 * time.Second}, {inbox.Pulse{At: now, Proposed: began}, 2 * time.Second}, {inbox.Pulse{At: now}, 0}} {
		in.Publish(c.pulse)
		require.Equal(t, c.age, age(), fmt.Sprint(c.pulse))
		require.Equal(t, c.pulse.At.Equal(began), in.Hung(now))
	}
}

func TestHintsThatWaitAreNoLagSinceStartsOvertakeThem(t *testing.T) {
	in, hit := newInbox(t), ask(5, wire.Continues)
	hit.Need, hit.Ahead = wire.Nothing, 1
	in.Put(began, 1, asks(hit))
	r := in.Take(began.Add(2 * time.Second))
	require.Len(t, r.Asks, 1)
	require.Zero(t, r.Lag)
}
