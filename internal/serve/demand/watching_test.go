package demand_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/demand"
)

// fate is what becomes of a request while nothing can be saved.
type fate string

const (
	plays     fate = "it gets unsaved bytes in time"
	isRefused fate = "it is refused in time"
	waits     fate = "it waits"
)

// fateOf gives a request 20 s, which is less than a watcher may outlast its majority.
func fateOf(t *testing.T, r *rig, q demand.Request) fate {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	q.Arrived = time.Now()
	outcome, err := r.Await(ctx, q)
	switch took := time.Since(q.Arrived); {
	case errors.Is(err, context.DeadlineExceeded):
		return waits
	case took > 3*time.Second:
		return fate(fmt.Sprintf("it is answered after %v: %v", took, err))
	case err != nil:
		return isRefused
	}
	require.True(t, outcome.Unsaved)
	return plays
}

// inEachTrouble runs a test on full disks, and with a node that it is to cut off.
func inEachTrouble(t *testing.T, test func(t *testing.T, r *rig, begin func())) {
	synctest.Test(t, func(t *testing.T) {
		r, _ := newEncodingRig(t, full)
		test(t, r, func() {})
	})
	synctest.Test(t, func(t *testing.T) {
		r, _ := newEncodingRig(t, withUp(1, 2, 3))
		test(t, r, func() { r.peers.Partition(1) })
	})
}

// justAfterSaved asks for a segment whose predecessor is saved, with a ticket of some age.
func justAfterSaved(age time.Duration) demand.Request {
	q := request()
	q.Key.Title, q.Viewer, q.Admitted = "warm", 7, time.Now().Add(-age)
	return q
}

func TestWhatARequestShowsDecidesWhetherItGetsBytesWithoutCopies(t *testing.T) {
	const never = -1
	for seed := range uint64(150) {
		inEachTrouble(t, func(t *testing.T, r *rig, beginTrouble func()) {
			random := rand.New(rand.NewPCG(seed, 1))
			hint := []demand.Hint{{}, {}, {Startup: true}, {Startup: true}, {Startup: true, Starved: true}, {Startup: true, Buffer: time.Second}, {Buffer: time.Second}}[random.IntN(7)]
			fetched := []time.Duration{never, never, 0, 3 * time.Second, 5 * time.Second}[random.IntN(5)] // the segment before, from this node
			age := max(0, fetched) + []time.Duration{0, time.Second, 3 * time.Second, 5 * time.Second, time.Minute}[random.IntN(5)]
			q := justAfterSaved(age - max(0, fetched))
			if fetched != never {
				before := q
				before.Key.Index--
				r.Seen(before)
				time.Sleep(fetched)
			}
			beginTrouble()
			q.Hint = hint

			want := plays
			switch isEmpty := hint == (demand.Hint{Startup: true}); {
			case isEmpty && fetched != never && fetched < media.SegmentLength:
				want = waits
			case isEmpty:
				want = isRefused
			case hint == (demand.Hint{}) && fetched == never && age < 4*time.Second:
				want = waits
			}
			assert.Equal(t, want, fateOf(t, r, q), "seed %d: a ticket of %v says %+v, and fetched the segment before %v ago", seed, age, hint, fetched)
		})
	}
}

func TestAResumeJustAfterASavedSegmentGetsNoUnsavedBytes(t *testing.T) {
	for _, viewer := range []wire.ViewerID{0, 7} {
		inEachTrouble(t, func(t *testing.T, r *rig, beginTrouble func()) {
			beginTrouble()
			resume := justAfterSaved(0)
			resume.Viewer = viewer
			if viewer == 0 {
				resume.Admitted = time.Time{}
			}
			r.Admit(t.Context(), &media.Title{ID: "warm", Plan: title.Plan}, demand.Visitor{Viewer: viewer})
			assert.Equal(t, waits, fateOf(t, r, resume))
		})
	}
}

func TestASeekToJustAfterAFetchedSegmentIsRefusedInTime(t *testing.T) {
	p, r := newAdmissionRig(wire.View{}), request()
	r.Arrived, r.Admitted, r.Viewer, r.Hint.Startup = p.now, p.now, 7, true
	p.Seen(p.now, r, demand.Surroundings{})
	p.pass(media.SegmentLength)
	r.Arrived, r.Key = p.now, key.At(key.Index+1)
	var answer error
	p.Await(p.now, r, demand.Surroundings{Follows: true}, func(_ demand.Outcome, err error) { answer = err })
	p.pass(3 * time.Second)
	require.ErrorIs(t, answer, demand.ErrHeldUp)
}

func TestANewTicketIsAWatchersIfTheSegmentBeforeWasSavedSinceItWasIssued(t *testing.T) {
	for age, want := range map[time.Duration]fate{time.Second / 2: waits, 2 * time.Second: plays} {
		inEachTrouble(t, func(t *testing.T, r *rig, beginTrouble func()) {
			r.NoteSaved([]media.Key{{Title: "warm", Rendition: media.R360, Index: key.Index - 1}})
			time.Sleep(time.Second)
			beginTrouble()
			assert.Equal(t, want, fateOf(t, r, justAfterSaved(age)), "a ticket of %v", age)
		})
	}
}

func TestAStalledPlayersRetryIsNoSeek(t *testing.T) {
	for _, first := range []demand.Hint{{Buffer: time.Second}, {Startup: true, Starved: true}} {
		inEachTrouble(t, func(t *testing.T, r *rig, beginTrouble func()) {
			q := justAfterSaved(time.Minute)
			q.Hint = first
			ctx, giveUp := context.WithTimeout(t.Context(), time.Second)
			defer giveUp()
			_, err := r.Await(ctx, q)
			require.ErrorIs(t, err, context.DeadlineExceeded)
			beginTrouble()
			q.Hint = demand.Hint{Startup: true}
			assert.Equal(t, plays, fateOf(t, r, q))
		})
	}
}

func TestTheWeakerTheLedgersEvidenceTheOlderATicketMustBe(t *testing.T) {
	const noTicket, inOutage = time.Hour, -time.Second
	film := &media.Title{ID: "begun", Plan: media.StandInPlan(time.Hour, media.StandIn{})}
	for index, byAge := range map[uint32]map[time.Duration]fate{
		7:  {noTicket: plays, inOutage: waits, 5 * time.Second: plays},
		31: {noTicket: plays, inOutage: waits, 3 * time.Second: waits, 5 * time.Second: plays},
		33: {noTicket: plays, time.Second: waits, 5 * time.Second: plays},
		44: {noTicket: isRefused, time.Second: isRefused},
		99: {noTicket: isRefused, 10 * time.Second: isRefused, time.Minute: plays},
	} {
		for age, want := range byAge {
			synctest.Test(t, func(t *testing.T) {
				r, _ := newEncodingRig(t, withUp(1, 2, 3))
				r.peers.Partition(1)
				q := request()
				q.Title, q.Key.Title, q.Key.Index = film, film.ID, index
				if age != noTicket {
					q.Viewer, q.Admitted = 7, time.Now().Add(-age)
				}
				time.Sleep(3 * time.Second)
				assert.Equal(t, want, fateOf(t, r, q), "segment %d, with a ticket from %v before the outage", index, age)
			})
		}
	}
}

func TestOnFullDisksTheCoordinatorVouchesForANewViewerWhoHasChangedNodes(t *testing.T) {
	for vouched, want := range map[wire.ViewerID]fate{7: plays, 8: waits} {
		synctest.Test(t, func(t *testing.T) {
			r, _ := newEncodingRig(t, full)
			q := justAfterSaved(time.Second)
			time.AfterFunc(time.Second, func() { r.send(2, wire.Answers{PlayOn: []wire.Continuation{{Viewer: vouched, Key: q.Key}}}) })
			assert.Equal(t, want, fateOf(t, r, q))
		})
	}
}

// The same request comes from a viewer who has had the segment before from a cache.
func TestASilentSeekWithAnOldTicketGetsNoUnsavedBytes(t *testing.T) {
	inEachTrouble(t, func(t *testing.T, r *rig, beginTrouble func()) {
		beginTrouble()
		got := fateOf(t, r, justAfterSaved(time.Minute))
		known.Bug(t, string(plays), func(t require.TestingT) { require.Equal(t, isRefused, got) })
	})
}

// The same request comes from a resume.
func TestAViewerWhoBeganJustBeforeAnOutagePlaysOnAtAnotherNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _ := newEncodingRig(t, withUp(1, 2, 3))
		r.peers.Partition(1)
		got := fateOf(t, r, justAfterSaved(time.Second))
		known.Bug(t, string(waits), func(t require.TestingT) { require.Equal(t, plays, got) })
	})
}

// The same request comes from a player that fetches its second segment while the first is on its way.
func TestASeekToJustAfterASegmentThatIsStillOnItsWayIsRefusedInTime(t *testing.T) {
	inEachTrouble(t, func(t *testing.T, r *rig, beginTrouble func()) {
		q := justAfterSaved(0)
		q.Hint.Startup = true
		r.Seen(q)
		beginTrouble()
		q.Key.Index++
		got := fateOf(t, r, q)
		known.Bug(t, string(waits), func(t require.TestingT) { require.Equal(t, isRefused, got) })
	})
}

// Its first segment is saved, but this node's ledger has not heard so.
func TestAViewerWhoseOnlySegmentLeftNoTraceIsNotRefusedAtAnotherNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _ := newEncodingRig(t, withUp(1, 2, 3))
		r.peers.Partition(1)
		q := request()
		q.Viewer, q.Admitted = 7, time.Now().Add(-time.Second)
		got := fateOf(t, r, q)
		known.Bug(t, string(isRefused), func(t require.TestingT) { require.Equal(t, plays, got) })
	})
}

func TestOnlyAViewerWhoseJobIsQueuedOnAFullClusterWaitsForASlot(t *testing.T) {
	for _, c := range []struct {
		view        wire.View
		probe, told bool
		want        bool
	}{
		{view: wire.View{Full: true}, told: true, want: true},
		{view: wire.View{Full: true}},
		{view: wire.View{Full: true}, told: true, probe: true},
		{told: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			r, q := newRig(t, c.view), watching()
			q.Hint.Probe = c.probe
			go func() { _, _ = r.Await(t.Context(), q) }()
			time.Sleep(28 * time.Second)
			if c.told {
				r.send(2, wire.Answers{HoldUps: []wire.HoldUp{{Key: key}}})
			}
			time.Sleep(2 * time.Second)
			assert.Equal(t, c.want, r.WaitsForSlot(key), "%+v", c)
		})
	}
}
