package demand_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/saved"
	"github.com/wick-cluster/wick/internal/serve/demand"
)

var lateClaim = saved.Claim{Key: key, Epoch: 2, Digest: record.Digest, Size: 9, Receipts: []saved.Receipt{{Node: 1}, {Node: 2}}}

// stopCommitting has the coordinator tell of a claim in place of a record. It expects its majority for some time.
func (r *rig) stopCommitting(t *testing.T, expectsFor time.Duration, claims ...saved.Claim) {
	stopped := time.Now()
	r.peers.Net(2).Handle(peer.Uplink, func(_ member.ID, data []byte) {
		var m wire.Uplink
		assert.NoError(t, wire.Decode(data, &m))
		answer := wire.Answers{Unrecorded: claims}
		if time.Since(stopped) < expectsFor {
			answer.Running = m.Demand.Sent
		}
		r.send(2, answer)
	})
}

func TestAColdStartIsServedWhileABareMajorityStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, encodes := newEncodingRig(t, withUp(1, 2))
		r.stopCommitting(t, time.Hour, lateClaim)
		for stalled := time.Now(); time.Since(stalled) < 20*time.Second; time.Sleep(300 * time.Millisecond) {
			start := request()
			start.Hint.Startup = true
			outcome, err := r.Await(t.Context(), start)
			switch came := start.Arrived.Sub(stalled); {
			case came >= 10*time.Second:
				require.Error(t, err, came)
				require.Less(t, time.Since(start.Arrived), 3*time.Second)
			case came < 9500*time.Millisecond:
				require.Equal(t, demand.Outcome{Record: lateClaim.Record(), Start: true, Begins: true, Unsaved: true, LateBy: r.UnconfirmedFor()}, outcome, came)
				require.Less(t, time.Since(start.Arrived), max(0, wire.LateCommit-came)+wire.DemandEvery)
				require.Less(t, r.UnservedFor(), time.Second/2, "so the node stays ready")
			}
		}
		require.Greater(t, r.UnservedFor(), 5*time.Second)
		require.Zero(t, encodes.Load())
	})
}

func TestAStartGetsNothingUnsavedButTwoCopiesFromACoordinatorThatExpectsAMajority(t *testing.T) {
	deposed := lateClaim
	deposed.Epoch--
	for name, c := range map[string]struct {
		expectsFor time.Duration
		claims     []saved.Claim
		probe      bool
	}{
		"the majority is gone":             {claims: []saved.Claim{lateClaim}},
		"it takes a moment to notice that": {expectsFor: time.Second / 2, claims: []saved.Claim{lateClaim}},
		"the segment has no copies":        {expectsFor: time.Hour},
		"the claim is of an earlier epoch": {expectsFor: time.Hour, claims: []saved.Claim{deposed}},
		"nobody will watch it":             {expectsFor: time.Hour, claims: []saved.Claim{lateClaim}, probe: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			r, _ := newEncodingRig(t, withUp(1, 2))
			r.stopCommitting(t, c.expectsFor, c.claims...)
			start := request()
			start.Hint.Probe = c.probe
			_, err := r.Await(t.Context(), start)
			require.Error(t, err, name)
		})
	}
}

func TestALostSegmentsNewCopiesAreServedBeforeTheyAreRecorded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _ := newEncodingRig(t, withUp(1, 2))
		r.stopCommitting(t, 0, lateClaim)
		outcome, err := r.Rebuild(t.Context(), watching(), record, media.Playback)
		require.NoError(t, err)
		require.Equal(t, demand.Outcome{Record: lateClaim.Record()}, outcome, "with the recorded hash, so it is not unsaved")
	})
}
