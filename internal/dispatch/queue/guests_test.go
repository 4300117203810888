package queue_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/queue"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

const guestSlots = 32

type guest struct {
	id       member.ID
	held     map[media.Key]wire.Held
	silent   bool
	presence wire.Presence
	// All of its leases are stuck, or wait for their source.
	stuck, waiting bool
}

func (r *rig) addGuest() *guest {
	g := &guest{id: member.WorkerIDOf(fmt.Append(nil, len(r.guests))), held: map[media.Key]wire.Held{}}
	r.guests = append(r.guests, g)
	return g
}

func (r *rig) heldBy(id member.ID) map[media.Key]wire.Held {
	for _, g := range r.guests {
		if g.id == id {
			return g.held
		}
	}
	return r.held[id]
}

func (r *rig) reportGuests() {
	for _, g := range r.guests {
		report := wire.Report{Slots: guestSlots, Builds: []string{media.StandInBuild, filmBuild}, Presence: g.presence}
		for _, held := range g.held {
			report.Held = append(report.Held, held)
			if g.stuck {
				report.Stuck = append(report.Stuck, held.Key)
			}
			if g.waiting {
				report.Waiting = append(report.Waiting, held.Key)
			}
		}
		if !g.silent {
			r.hear(g.id, wire.Uplink{Report: &report})
		}
	}
}

// guestWith is a guest that is heard from and holds a lease on a segment, or nil.
func (r *rig) guestWith(key media.Key) *guest {
	for _, g := range r.guests {
		if _, holds := g.held[key]; holds && !g.silent {
			return g
		}
	}
	return nil
}

func TestGuestsComeAndGoAndLeaveNoTrace(t *testing.T) {
	r, random := newRig(t, 3, 1), rand.New(rand.NewPCG(1, 2))
	r.tight = true // so the members take no prewarm
	for round := range uint32(20) {
		for range 15 {
			r.addGuest()
		}
		up := 1
		for _, g := range r.guests[:len(r.guests)-1] { // some vanish, and some that were paused wake
			g.silent = random.IntN(3) > 0
			if !g.silent {
				up++
			}
		}
		r.pass(2 * time.Second)
		view := r.View(r.now)
		require.Equal(t, up, view.Fleet.Workers)
		require.Equal(t, 3+up*guestSlots, view.Fleet.Slots)
		require.Equal(t, 3, view.Up.Len())
		require.Len(t, r.Overview(r.now).Nodes, 3)

		r.prewarm(media.Prewarm, []media.Key{key("a", round)})
		r.step()
		for index := range round + 1 {
			require.NotNil(t, r.guestWith(key("a", index)), "every job has moved to a guest that is up")
		}
	}
}

func TestAGuestKeepsItsBuildsUntilItNamesOthers(t *testing.T) {
	r := newRig(t, 3, 1)
	g := r.addGuest()
	has := func(report wire.Report) bool {
		report.Slots = guestSlots
		r.hear(g.id, wire.Uplink{Report: &report})
		r.step()
		return r.Builds(r.now, "rare")
	}
	require.True(t, has(wire.Report{Builds: []string{"rare"}}))
	require.True(t, has(wire.Report{Brief: true, SameBuilds: true}))
	require.True(t, has(wire.Report{Brief: true, SameBuilds: true}))
	require.False(t, has(wire.Report{Fault: "no encoder works"}))
	require.False(t, has(wire.Report{Brief: true, SameBuilds: true}))
}

func TestAGuestThatLeavesFinishesItsWorkAndTakesNoMore(t *testing.T) {
	r := newRig(t, 3, 1)
	g := r.addGuest()
	r.tight = true
	r.pass(queue.TickEvery)
	r.prewarm(media.Prewarm, []media.Key{key("a", 0), key("b", 0)})
	r.step()
	g.presence, r.tight = wire.Leaving, false
	r.pass(time.Second)
	r.prewarm(media.Prewarm, []media.Key{key("c", 0)})
	r.finish(g.id, key("a", 0), "bytes")
	require.Equal(t, 1, r.counts.Saved)
	require.Len(t, r.holders(key("c", 0)), 1)

	g.presence = wire.Gone
	r.report()
	g.silent = true
	r.pass(200 * time.Millisecond)
	require.Len(t, r.holders(key("b", 0)), 1)
	require.Zero(t, r.View(r.now).Fleet.Workers)
}

func TestGuestsThatLackTheSourcesFailNoViewer(t *testing.T) {
	for _, failure := range []wire.Failure{{Reason: "no such file"}, {Reason: "connection refused", Unavailable: true}} {
		r := newRig(t, 3, 1)
		const guests, titles = 10, 60
		for range guests {
			r.addGuest()
		}
		for n := range titles {
			r.pass(100 * time.Millisecond)
			k := key(fmt.Sprint("t", n), 0)
			r.ask(1, need(k))
			if g := r.guestWith(k); g != nil {
				r.result(g.id, wire.Result{Claim: ledger.Claim{Key: k, Epoch: epoch}, Failure: &failure})
				r.step()
			}
			require.Len(t, r.holders(k), 1, "the next try is a member's")
			r.finish(r.holders(k)[0], k, "bytes")
		}
		r.pass(100 * time.Millisecond)
		require.Equal(t, titles, r.counts.Saved)
		workers := r.Overview(r.now).Workers
		require.Equal(t, guests, workers.OutOfService)
		require.Contains(t, workers.Examples[0].Fault, failure.Reason)
	}
}

func TestANewCoordinatorJudgesNoViewerBeforeTheGuestsAreBack(t *testing.T) {
	r := newTerm(t, 1, 1)
	last := wire.Fleet{Workers: 2, SlotsWanted: 50}
	r.Queue = queue.New(r.now, queue.Config{Self: 1, Epoch: epoch, Policy: queue.DefaultPolicy(), Fleet: last})
	r.SetMembers([]member.Member{{ID: 1}})
	r.demand(1, &wire.Demand{Arrivals: []wire.Arrival{{Title: "a", Number: 1, Unsaved: wire.Unsaved{1, 1, 1, 1}, Cold: true, Waits: true}}})
	r.pass(300 * time.Millisecond)
	require.Empty(t, r.verdicts)
	require.Nil(t, r.pulse.View)

	r.addGuest()
	r.addGuest()
	r.pass(queue.TickEvery)
	require.Len(t, r.verdicts, 1)
	require.Equal(t, media.Tiers, r.verdicts[0].Rungs)
	require.Equal(t, last.SlotsWanted, r.pulse.View.Fleet.SlotsWanted, "an election is no lull")
}

func TestAJobThatGuestsHoldUpGoesToAMemberNext(t *testing.T) {
	for name, c := range map[string]struct {
		stuck, lateAck bool
		within         time.Duration
	}{
		"they can't save":                            {stuck: true, within: 100 * time.Millisecond},
		"they can't reach the source":                {within: 1200 * time.Millisecond},
		"and the first was hedged for a late answer": {lateAck: true, within: 1500 * time.Millisecond},
	} {
		r, k := newRig(t, 3, 1), key("t", 0)
		for range 10 {
			g := r.addGuest()
			g.stuck, g.waiting = c.stuck, !c.stuck
		}
		r.pass(time.Second)
		r.ask(1, need(k))
		first := r.guestWith(k)
		require.NotNil(t, first, name)
		if c.lateAck {
			first.silent = true
			r.pass(250 * time.Millisecond)
			require.NotNil(t, r.guestWith(k), name)
			first.silent = false
		}
		r.pass(c.within)
		require.Len(t, r.holders(k), 1, name)

		for range 5 {
			r.restate(need(k), time.Second)
		}
		require.Len(t, r.holders(k), 1, name)
		require.Empty(t, r.View(r.now).Unreadable, name)
	}
}

func TestAGuestThatCanNotReachASourceDoesNotHaveItBlamed(t *testing.T) {
	r, k := newRig(t, 3, 1), key("t", 0)
	r.addGuest().waiting = true
	r.tight = true // so the members take no prewarm
	r.pass(queue.TickEvery)
	r.prewarm(media.Prewarm, []media.Key{k})
	r.pass(5 * time.Second)
	require.NotNil(t, r.guestWith(k))
	require.Empty(t, r.Overview(r.now).Failures)
}

func TestANewCoordinatorJudgesNoViewerByItsOwnSlotsAlone(t *testing.T) {
	r := newTerm(t, 1, 1)
	r.SetMembers([]member.Member{{ID: 1}, {ID: 2}, {ID: 3}})
	r.demand(1, &wire.Demand{Arrivals: []wire.Arrival{{Title: "a", Number: 1, Unsaved: wire.Unsaved{1, 1, 1, 1}, Cold: true, Waits: true}}})
	r.pass(400 * time.Millisecond)
	require.Empty(t, r.verdicts)

	r.slots, r.held = 16, append(r.held, map[media.Key]wire.Held{}) // a second member reports
	r.report()
	r.pass(queue.TickEvery)
	require.Len(t, r.verdicts, 1)
	require.Equal(t, media.Tiers, r.verdicts[0].Rungs)
}
