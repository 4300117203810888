package demand_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/demand"
	"github.com/wick-cluster/wick/internal/storage/room"
)

func TestOnlyAStartIsRefusedAndWithItsTrueReason(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		hint        demand.Hint
		from, until time.Duration // of the fault
		silent      bool          // the coordinator says nothing of the job meanwhile
		follows     bool          // the segment before is saved
		inRun       bool          // the coordinator says that it is waited for
		refused     error
	}{
		"a slow encode": {refused: demand.ErrEncoding},
		"a slow encode for a viewer who is watching":         {hint: demand.Hint{Buffer: time.Second}},
		"a slow encode for one who may be watching":          {follows: true},
		"a hold-up of a player that skips":                   {hint: demand.Hint{Skips: true}, until: time.Hour, refused: demand.ErrHeldUp},
		"a slight hold-up":                                   {until: 400 * ms, refused: demand.ErrEncoding},
		"one that ends too late":                             {until: time.Second, refused: demand.ErrHeldUp},
		"one that lasts":                                     {until: time.Hour, refused: demand.ErrHeldUp},
		"one after the promised time":                        {hint: demand.Hint{Skips: true}, from: 4 * time.Second, until: time.Hour},
		"a viewer who is watching":                           {hint: demand.Hint{Buffer: time.Second}, until: time.Hour},
		"one who may be watching, beside a stranger's start": {follows: true, until: time.Hour},
		"one who has stalled":                                {hint: demand.Hint{Startup: true, Starved: true}, follows: true, until: time.Hour},
		"one who has asked for several segments at once":     {inRun: true, until: time.Hour},
		"a player that starts behind another's request":      {hint: demand.Hint{Startup: true}, inRun: true, until: time.Hour, refused: demand.ErrHeldUp},
		"a coordinator that is silent":                       {until: time.Hour, silent: true, refused: demand.ErrHeldUp},
		"and a player that says that it starts":              {hint: demand.Hint{Startup: true}, follows: true, until: time.Hour, silent: true, refused: demand.ErrHeldUp},
		"and one who may be watching":                        {follows: true, until: time.Hour, silent: true},
		"and one who is watching":                            {hint: demand.Hint{Buffer: time.Second}, until: time.Hour, silent: true},
	} {
		t.Run(name, func(t *testing.T) {
			r, born := request(), time.Now().Add(-time.Second)
			r.Hint = c.hint
			table := demand.NewTable(born, func(d *wire.Demand, _ bool) bool {
				require.Empty(t, d.Left, "the job must go on")
				return true
			})
			table.Hear(r.Arrived, &wire.Answers{Confirmed: r.Arrived.Sub(born)})
			var waited, refusedAfter time.Duration
			table.Await(r.Arrived, r, demand.Surroundings{Follows: c.follows}, func(_ demand.Outcome, err error) {
				require.ErrorIs(t, err, c.refused)
				refusedAfter = waited
			})
			for ; waited < 10*time.Second; waited += demand.TickEvery {
				now := r.Arrived.Add(waited)
				word := wire.Answers{Confirmed: now.Sub(born)}
				ago, faulty := waited, waited >= c.from && waited < c.until
				if waited >= c.from {
					ago = max(0, waited-c.until)
				}
				if !faulty || !c.silent {
					word.HoldUps = []wire.HoldUp{{Key: key, Ago: ago}}
				}
				if c.inRun && waited == time.Second {
					word.Follow = []media.Key{key}
				}
				table.Hear(now, &word)
				table.Tick(now)
			}
			require.Equal(t, c.refused != nil, refusedAfter > 0)
			require.Less(t, refusedAfter, 2900*ms)
		})
	}
}

func TestViewerOfAnUnreadableTitleIsRefusedAndItsOpeningTried(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		warm := &media.Title{ID: "warm", Plan: title.Plan}
		r := newRig(t, wire.View{Unreadable: []media.TitleID{title.ID, warm.ID}})
		require.Eventually(t, func() bool { return r.View().Unreadable != nil }, time.Minute, time.Millisecond)
		require.Equal(t, wire.NoSource, r.Admit(t.Context(), title, demand.Visitor{}).Refusal)
		require.Equal(t, wire.Ask{Key: media.Key{Title: title.ID}, Need: wire.Segment, Start: wire.Probes}, <-r.asks[2])
		require.Equal(t, wire.Admitted, r.Admit(t.Context(), warm, demand.Visitor{}).Refusal)
	})
}

func TestStartIsRebuiltWithoutACoordinatorIfTheBytesAreRight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, lost := newRig(t, wire.View{}), record
		r.leader.Store(0)
		lost.Digest = media.Sum([]byte("right"))
		for bytes, want := range map[string]error{"right": nil, "wrong": demand.ErrNoMajority} {
			r.MakeLocally = func(context.Context, *media.Plan, media.Key, media.Priority) <-chan []byte {
				made := make(chan []byte, 1)
				made <- []byte(bytes)
				return made
			}
			outcome, err := r.Rebuild(t.Context(), request(), lost, media.Start)
			require.ErrorIs(t, err, want)
			require.Equal(t, want == nil, string(outcome.Bytes) == bytes)
		}
	})
}

func TestAWaitIsRestatedEachSecondAndOnceMoreForItsDeadline(t *testing.T) {
	r, restated := request(), 0
	table := demand.NewTable(r.Arrived, func(d *wire.Demand, _ bool) bool {
		restated += len(d.Asks)
		return true
	})
	table.Await(r.Arrived, r, demand.Surroundings{}, func(demand.Outcome, error) {})
	restated = 0
	for waited := demand.TickEvery; waited < demand.RefuseAfter; waited += demand.TickEvery {
		table.Tick(r.Arrived.Add(waited))
	}
	require.Equal(t, 3, restated)
}

func TestASeekToALostSegmentIsRefusedIfItIsHeldUp(t *testing.T) {
	for follows, want := range map[bool]error{false: demand.ErrHeldUp, true: nil} {
		p, r := newAdmissionRig(wire.View{}), request()
		r.Arrived = p.now
		var got error
		p.Rebuild(p.now, r, demand.Surroundings{Follows: follows}, record, media.Start, func(_ demand.Outcome, err error) { got = err })
		p.pass(3*time.Second - demand.TickEvery)
		require.Equal(t, want, got)
	}
}

func TestAStartAtANodeThatGetsNoCPUIsRefusedOnceItRuns(t *testing.T) {
	for name, c := range map[string]struct {
		hint    demand.Hint
		follows bool
		inLine  time.Duration // before it reached the table
		refused error
	}{
		"a start":                             {refused: demand.ErrHeldUp},
		"one who may be watching":             {follows: true},
		"a player that skips":                 {hint: demand.Hint{Skips: true}},
		"a request that waited for allowance": {inLine: 3 * time.Second},
	} {
		p, r := newAdmissionRig(wire.View{}), request()
		r.Arrived, r.Hint = p.now.Add(-c.inLine), c.hint
		var got error
		p.Await(p.now, r, demand.Surroundings{Follows: c.follows}, func(_ demand.Outcome, err error) { got = err })
		p.now = p.now.Add(3 * time.Second)
		p.pass(demand.TickEvery)
		require.Equal(t, c.refused, got, name)
		p.pass(20 * time.Second)
		require.Equal(t, c.refused, got, name)
	}
}

// In a bare majority each confirmation waits for the slowest node.
func TestABareMajorityWithOneSlowNodeRefusesNobodyWhoIsWatching(t *testing.T) {
	require.Zero(t, refusedAfter(t, true, time.Hour, 6*time.Second))
	require.Equal(t, demand.RefuseAfter, refusedAfter(t, false, time.Hour, 6*time.Second), "a start is still refused in time")
	require.Equal(t, 30*time.Second, refusedAfter(t, true, 750*time.Millisecond, time.Hour), "the coordinator is gone")
	require.Equal(t, 30*time.Second, refusedAfter(t, true, time.Hour, time.Hour), "the coordinator stays, with no majority")
}

// refusedAfter gives the time at which a request is refused, if it is, by a coordinator that stays for a while, and
// is confirmed now and then.
func refusedAfter(t *testing.T, follows bool, stays, confirmedEvery time.Duration) (after time.Duration) {
	r, born := request(), time.Now().Add(-time.Minute)
	table := demand.NewTable(born, func(*wire.Demand, bool) bool { return true })
	var waited time.Duration
	table.Await(r.Arrived, r, demand.Surroundings{Follows: follows}, func(_ demand.Outcome, err error) {
		require.ErrorIs(t, err, demand.ErrNoMajority)
		after = waited
	})
	for ; waited <= time.Minute; waited += demand.TickEvery {
		now := r.Arrived.Add(waited)
		if waited <= stays {
			table.Hear(now, &wire.Answers{Confirmed: r.Arrived.Add(waited.Truncate(confirmedEvery)).Sub(born), HoldUps: []wire.HoldUp{standsStill(waited)}})
		}
		table.Tick(now)
	}
	return after
}

func TestFullDisksRefuseARequestForHeadersAlone(t *testing.T) {
	p, r := newAdmissionRig(wire.View{Room: room.Outlook{Refusal: "the disks are full"}}), request()
	r.Arrived, r.Hint.Probe = p.now, true
	var got error
	p.Await(p.now, r, demand.Surroundings{}, func(_ demand.Outcome, err error) { got = err })
	p.pass(demand.RefuseAfter)
	require.ErrorIs(t, got, demand.ErrNoWorker)
}

func TestFullDisksRefuseOnlyANewcomerAndAreGivenAsTheReason(t *testing.T) {
	for follows, want := range map[bool]error{false: demand.ErrNoWorker, true: nil} {
		p, r := newAdmissionRig(wire.View{Room: room.Outlook{Refusal: "the disks are full"}}), request()
		r.Arrived = p.now
		var got error
		p.Await(p.now, r, demand.Surroundings{Follows: follows}, func(_ demand.Outcome, err error) { got = err })
		p.pass(demand.RefuseAfter)
		require.ErrorIs(t, got, want)
		p.pass(20 * time.Second)
		require.ErrorIs(t, got, want)
	}
}

func TestADeclaredStartIsJudgedByItsOwnTicket(t *testing.T) {
	const own, another, none = 7, 8, 0
	for served, want := range map[wire.ViewerID]error{own: nil, another: demand.ErrHeldUp, none: demand.ErrHeldUp} {
		p, r := newAdmissionRig(wire.View{}), request()
		r.Arrived, r.Admitted, r.Viewer, r.Hint.Startup = p.now, p.now, served, true
		p.Seen(p.now, r, demand.Surroundings{})

		r.Viewer, r.Key = own, key.At(key.Index+1)
		var got error
		p.Await(p.now, r, demand.Surroundings{Follows: true}, func(_ demand.Outcome, err error) { got = err })
		p.pass(3 * time.Second)
		require.Equal(t, want, got, "the segment before went to viewer %d", served)
	}
}

// startAfterWaitingForRoom has a viewer wait 2 s for admission, and gives the time from its coming until it is refused a segment
// whose encode is slow. It asks for that at the same node, or at another.
func startAfterWaitingForRoom(t *testing.T, sameNode bool) (refusedAfter time.Duration) {
	p, r := newAdmissionRig(wire.View{Credit: time.Minute, Room: room.Outlook{Closed: true}}), request()
	r.Viewer, r.Admitted = 7, p.now
	p.Admit(p.now, title, wire.Arrival{Title: title.ID, Viewer: r.Viewer, Unsaved: wire.Unsaved{1, 1, 1, 1}, Cold: true, Waits: true},
		func(v wire.Verdict) {
			require.Equal(t, wire.Verdict{Rungs: whole.Rungs, Delayed: true}, v)
			r.Delayed = p.now.Sub(r.Admitted)
		})
	p.pass(2*time.Second - demand.TickEvery)
	p.view.Room.Closed = false
	p.pass(demand.TickEvery)

	if !sameNode {
		p = newAdmissionRig(wire.View{})
		p.pass(2 * time.Second)
	}
	r.Arrived = p.now
	p.Await(p.now, r, demand.Surroundings{}, func(demand.Outcome, error) { refusedAfter = p.now.Sub(r.Admitted) })
	p.pass(10 * time.Second)
	require.GreaterOrEqual(t, refusedAfter, demand.RefuseAfter)
	return refusedAfter
}

func TestAWaitForRoomCountsTowardsAStartsTime(t *testing.T) {
	require.Less(t, startAfterWaitingForRoom(t, true), 3*time.Second)
}

func TestAWaitForRoomCountsAtAnotherNodeToo(t *testing.T) {
	require.Less(t, startAfterWaitingForRoom(t, false), 3*time.Second)
}

// Its ticket states no delay, since the coordinator lets nobody out of its line who seems to lack the time.
func TestAWaitInLineCountsTowardsAStartsTime(t *testing.T) {
	p, r := newAdmissionRig(wire.View{}), request()
	r.Viewer, r.Admitted = 7, p.now
	p.pass(1500 * time.Millisecond)
	r.Arrived = p.now
	var refusedAfter time.Duration
	p.Await(p.now, r, demand.Surroundings{}, func(demand.Outcome, error) { refusedAfter = p.now.Sub(r.Admitted) })
	p.pass(10 * time.Second)
	require.Positive(t, refusedAfter)
	known.Bug(t, `"4s" is not less than`, func(t require.TestingT) { require.Less(t, refusedAfter, 3*time.Second) })
}

func TestAWaitThroughAnElectionCountsTowardsAStartsTime(t *testing.T) {
	for epoch, want := range map[member.Epoch]bool{1: false, 2: true} {
		p := newAdmissionRig(wire.View{})
		var got wire.Verdict
		arrival := wire.Arrival{Title: title.ID, Unsaved: wire.Unsaved{1, 1, 1, 1}, Cold: true, Waits: true}
		p.Admit(p.now, title, arrival, func(v wire.Verdict) { got = v })
		p.view.Epoch = epoch
		p.pass(time.Second)
		p.Hear(p.now, &wire.Answers{Epoch: epoch, Verdicts: []wire.Verdict{{Number: 1, Rungs: 1}}})
		require.Equal(t, wire.Verdict{Number: 1, Rungs: 1, Delayed: want}, got)
	}
}

// An origin whose ledger lags takes a viewer who plays on for one who seeks, until the coordinator corrects it.
func TestAGuessMakesNoKnownStartUntilTheCoordinatorCouldCorrectIt(t *testing.T) {
	told := []wire.HoldUp{{Key: key}}
	for name, c := range map[string]struct {
		hint   demand.Hint
		after  time.Duration
		hears  wire.Answers
		begins bool
	}{
		"the record comes first":     {},
		"the player says so":         {hint: demand.Hint{Startup: true}, begins: true},
		"the coordinator agrees":     {after: time.Second, hears: wire.Answers{HoldUps: told}, begins: true},
		"the coordinator differs":    {after: time.Second, hears: wire.Answers{HoldUps: told, Follow: []media.Key{key}}},
		"it has had the time to say": {after: demand.RefuseAfter - demand.TickEvery, begins: true},
	} {
		p, r := newAdmissionRig(wire.View{}), request()
		r.Viewer, r.Admitted, r.Arrived, r.Hint = 7, p.now.Add(-time.Minute), p.now, c.hint
		var got demand.Outcome
		p.Await(p.now, r, demand.Surroundings{}, func(o demand.Outcome, _ error) { got = o })
		p.pass(c.after)
		c.hears.Epoch = 1
		p.Hear(p.now, &c.hears)
		p.Hear(p.now, &wire.Answers{Epoch: 1, Answers: []wire.Answer{{Key: key, Record: record}}})
		require.Equal(t, record, got.Record, name)
		require.Equal(t, c.begins, got.Begins, name)
	}
}
