package demand_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/dispatch/inbox"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/saved"
	"github.com/wick-cluster/wick/internal/serve/demand"
	"github.com/wick-cluster/wick/internal/storage/room"
)

var (
	ownBytes = []byte("made here")
	full     = wire.View{Room: room.Outlook{Refusal: "the disks are full"}}
)

// withUp is a view of the rig's three nodes.
func withUp(ids ...member.ID) (v wire.View) {
	for _, id := range ids {
		v.Up.Add(id)
	}
	return v
}

// newEncodingRig is a rig whose node makes a segment in half a second.
func newEncodingRig(t *testing.T, view wire.View) (_ *rig, encodes *atomic.Int32) {
	r, encodes := newRig(t, view), new(atomic.Int32)
	r.MakeLocally = func(context.Context, *media.Plan, media.Key, media.Priority) <-chan []byte {
		encodes.Add(1)
		made := make(chan []byte, 1)
		time.AfterFunc(time.Second/2, func() { made <- ownBytes })
		return made
	}
	time.Sleep(time.Second)
	return r, encodes
}

func watching() demand.Request {
	r := request()
	r.Hint.Buffer = 20 * time.Second
	return r
}

// requireUnsaved requires unsaved bytes, only once a save has been waited for, and before a refusal would be due.
func requireUnsaved(t *testing.T, r *rig, q demand.Request) demand.Outcome {
	t.Helper()
	outcome, err := r.Await(t.Context(), q)
	require.NoError(t, err)
	require.True(t, outcome.Unsaved)
	require.GreaterOrEqual(t, max(time.Since(q.Arrived), r.UnservedFor()), demand.UnsavedAfter)
	require.LessOrEqual(t, time.Since(q.Arrived), demand.RefuseAfter)
	return outcome
}

func TestAViewerWhoIsWatchingOutwaitsDisksThatStayFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _ := newEncodingRig(t, full)
		outcome := requireUnsaved(t, r, watching())
		require.Equal(t, ownBytes, outcome.Bytes)
		require.Equal(t, media.Sum(ownBytes), outcome.Record.Digest)
		require.Zero(t, outcome.LateBy)

		fromElsewhere := request()
		fromElsewhere.Viewer, fromElsewhere.Admitted = 7, time.Now().Add(-time.Minute)
		requireUnsaved(t, r, fromElsewhere)

		_, err := r.Await(t.Context(), request())
		require.ErrorIs(t, err, demand.ErrNoWorker, "a newcomer")
	})
}

func TestALostSegmentIsMadeOnFullDisksOnlyWithItsRecordedBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _ := newEncodingRig(t, full)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		outcome, err := r.Rebuild(ctx, watching(), ledger.Record{Digest: media.Sum(ownBytes)}, media.Playback)
		require.NoError(t, err)
		require.Equal(t, ownBytes, outcome.Bytes)
		require.False(t, outcome.Unsaved)

		_, err = r.Rebuild(ctx, watching(), record, media.Playback)
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}

// stall has the coordinator go on answering like this, with no majority behind it.
func (r *rig) stall(answer wire.Answers) {
	r.peers.Net(2).Handle(peer.Uplink, func(member.ID, []byte) { r.send(2, answer) })
}

func TestAWatcherGetsAClaimThatWaitsForItsCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _ := newEncodingRig(t, withUp(1, 2))
		r.MakeLocally = func(context.Context, *media.Plan, media.Key, media.Priority) <-chan []byte {
			assert.Fail(t, "the segment was made twice")
			return nil
		}
		claim := saved.Claim{Key: key, Epoch: 2, Digest: media.Sum(nil), Size: 9, Receipts: []saved.Receipt{{Node: 1}, {Node: 2}}}
		r.stall(wire.Answers{Unrecorded: []saved.Claim{claim}})
		want := ledger.Record{Digest: claim.Digest, Size: 9, Epoch: 2, Holders: []member.ID{1, 2}}
		q := watching()
		outcome, err := r.Await(t.Context(), q)
		require.NoError(t, err)
		require.Equal(t, demand.Outcome{Record: want, Unsaved: true, LateBy: r.UnconfirmedFor()}, outcome)
		require.InDelta(t, wire.LateCommit, time.Since(q.Arrived), float64(wire.DemandEvery))
	})
}

func TestAWatcherOutwaitsAnAmpleMajorityThatAnswersButCanNotWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _ := newEncodingRig(t, withUp(1, 2, 3))
		r.peers.Net(2).Handle(peer.Uplink, func(_ member.ID, data []byte) {
			var m wire.Uplink
			assert.NoError(t, wire.Decode(data, &m))
			r.send(2, wire.Answers{Followed: m.Demand.Sent})
		})
		requireUnsaved(t, r, watching())
		time.Sleep(2 * demand.WatchersOutlast)
		requireUnsaved(t, r, watching())
	})
}

func TestAWatcherOutwaitsHungDisksOnlyWhileTheirMajorityAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		view := withUp(1, 2, 3)
		view.Room.Refusal = "disk stalled"
		r, _ := newEncodingRig(t, view)
		r.peers.Net(2).Handle(peer.Uplink, func(_ member.ID, data []byte) {
			var m wire.Uplink
			assert.NoError(t, wire.Decode(data, &m))
			r.send(2, wire.Answers{Followed: m.Demand.Sent})
		})
		time.Sleep(2 * demand.WatchersOutlast)
		outcome := requireUnsaved(t, r, watching())
		require.Equal(t, ownBytes, outcome.Bytes)
		require.GreaterOrEqual(t, outcome.LateBy, 2*demand.WatchersOutlast, "the reply must not pass for one on full disks")

		requireRefused := func(q demand.Request) {
			_, err := r.Await(t.Context(), q)
			require.ErrorIs(t, err, demand.ErrNoMajority)
			require.LessOrEqual(t, time.Since(q.Arrived), demand.RefuseAfter)
		}
		opening := request()
		opening.Key.Index = 0
		requireRefused(opening)

		r.stall(wire.Answers{})
		time.Sleep(demand.WatchersOutlast)
		requireRefused(watching())
	})
}

func TestADeposedCoordinatorsClaimIsNotServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _ := newEncodingRig(t, withUp(1, 2, 3))
		r.stall(wire.Answers{Unrecorded: []saved.Claim{{Key: key, Epoch: 2, Size: 9}}})
		time.AfterFunc(time.Second/2, func() { r.leader.Store(3) })
		time.AfterFunc(5*time.Second, func() { r.send(3, wire.Answers{Answers: []wire.Answer{{Key: key, Record: record}}}) })
		outcome, err := r.Await(t.Context(), watching())
		require.NoError(t, err)
		require.Equal(t, demand.Outcome{Record: record}, outcome)
	})
}

func TestAWatcherWhoOnlyWaitsForASlotCausesNoSecondEncode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, encodes := newEncodingRig(t, withUp(1, 2))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := r.Await(ctx, watching())
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Zero(t, encodes.Load())
	})
}

func TestAClaimIsNotServedWhileCommitsAreQuick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _ := newEncodingRig(t, withUp(1, 2, 3))
		const waitForSlot, commit = 3 * time.Second, 300 * time.Millisecond
		time.AfterFunc(waitForSlot, func() { r.send(2, wire.Answers{Unrecorded: []saved.Claim{{Key: key, Epoch: 2, Size: 9}}}) })
		time.AfterFunc(waitForSlot+commit, func() { r.send(2, wire.Answers{Answers: []wire.Answer{{Key: key, Record: record}}}) })
		outcome, err := r.Await(t.Context(), watching())
		require.NoError(t, err)
		require.False(t, outcome.Unsaved)
	})
}

func TestANewViewerGetsNothingUnsavedHoweverOftenItRetries(t *testing.T) {
	for name, c := range map[string]struct {
		index     uint32
		ticketAge time.Duration
	}{
		"an opening that another node refused": {0, 4 * time.Second},
		"a resume":                             {10, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			r, _ := newEncodingRig(t, full)
			admitted := time.Now().Add(-c.ticketAge)
			for range 10 {
				q := request()
				q.Key.Index, q.Viewer, q.Admitted = c.index, 7, admitted
				_, err := r.Await(t.Context(), q)
				require.ErrorIs(t, err, demand.ErrNoWorker, name)
				time.Sleep(2 * time.Second)
			}
		})
	}
}

func TestAnElectionOnFullDisksDropsNoViewerWhoHasNoTicket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _ := newEncodingRig(t, full)
		r.leader.Store(3)
		requireUnsaved(t, r, request())

		opening := request()
		opening.Key.Index = 0
		_, err := r.Await(t.Context(), opening)
		require.ErrorIs(t, err, demand.ErrNoWorker)

		time.Sleep(wire.UnsavedMemory)
		_, err = r.Await(t.Context(), request())
		require.ErrorIs(t, err, demand.ErrNoWorker, "the new coordinator knows who is watching by now")
	})
}

func TestAResumeThatAnotherNodeRefusedGetsNothingUnsaved(t *testing.T) {
	for _, retryAfter := range []time.Duration{0, 2 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			coordinator := inbox.New(time.Now(), 2, nil, nil)
			var nodes [3]*rig
			for i := range nodes {
				r, _ := newEncodingRig(t, full)
				r.peers.Net(2).Handle(peer.Uplink, func(_ member.ID, data []byte) {
					var m wire.Uplink
					assert.NoError(t, wire.Decode(data, &m))
					coordinator.Publish(inbox.Pulse{At: time.Now(), View: &full})
					r.send(2, coordinator.Heartbeat(time.Now(), m.Demand, 0))
				})
				nodes[i] = r
			}
			resume := request()
			resume.Viewer, resume.Admitted = 7, time.Now()
			for _, r := range nodes {
				resume.Arrived = time.Now()
				_, err := r.Await(t.Context(), resume)
				require.ErrorIs(t, err, demand.ErrNoWorker)
				time.Sleep(retryAfter)
			}

			resume.Viewer, resume.Arrived = 8, time.Now() // whom nobody has refused
			requireUnsaved(t, nodes[2], resume)
		})
	}
}

// Its last segment came unsaved from another node, which only the last coordinator knew.
func TestAViewerOfUnsavedSegmentsPlaysOnWhenRoomReturnsUnderANewCoordinator(t *testing.T) {
	refusalOf := func(ticketsAge time.Duration, hint demand.Hint) error {
		r, born := request(), time.Now().Add(-time.Minute)
		r.Viewer, r.Admitted, r.Hint = 7, r.Arrived.Add(-ticketsAge), hint
		table := demand.NewTable(born, func(*wire.Demand, bool) bool { return true })
		table.Hear(r.Arrived.Add(-2*time.Second), &wire.Answers{View: &full})
		table.Hear(r.Arrived, &wire.Answers{View: &wire.View{}, Confirmed: r.Arrived.Sub(born)})
		var refusal error
		table.Await(r.Arrived, r, demand.Surroundings{}, func(_ demand.Outcome, err error) { refusal = err })
		for now := r.Arrived; now.Sub(r.Arrived) <= 3*time.Second; now = now.Add(demand.TickEvery) {
			table.Hear(now, &wire.Answers{Confirmed: now.Sub(born), HoldUps: []wire.HoldUp{standsStill(0)}})
			table.Tick(now)
		}
		return refusal
	}
	require.NoError(t, refusalOf(time.Minute, demand.Hint{}))
	require.ErrorIs(t, refusalOf(time.Minute, demand.Hint{Startup: true}), demand.ErrHeldUp, "it says that it seeks")
	require.ErrorIs(t, refusalOf(0, demand.Hint{}), demand.ErrHeldUp, "it has only just come")
}
