package demand_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/demand"
	"github.com/wick-cluster/wick/internal/storage/room"
)

// admissionRig is a table whose coordinator sends one view over and over, and no verdict.
type admissionRig struct {
	*demand.Table
	born, now time.Time
	view      wire.View
	told      []wire.Arrival
	verdicts  []wire.Verdict
}

func newAdmissionRig(view wire.View) *admissionRig {
	p := &admissionRig{born: time.Unix(1000, 0), now: time.Unix(1001, 0), view: view}
	p.view.Epoch = 1
	p.Table = demand.NewTable(p.born, func(d *wire.Demand, _ bool) bool {
		p.told = append(p.told, d.Arrivals...)
		return true
	})
	p.pass(demand.TickEvery)
	return p
}

func (p *admissionRig) pass(d time.Duration) {
	for end := p.now.Add(d); p.now.Before(end); p.Tick(p.now) {
		p.now = p.now.Add(demand.TickEvery)
		p.Hear(p.now, &wire.Answers{Epoch: p.view.Epoch, View: &p.view, Confirmed: p.now.Sub(p.born)})
	}
}

func (p *admissionRig) pendingViewer(id media.TitleID, unsaved float64) {
	a := wire.Arrival{Title: id, Unsaved: wire.Unsaved{unsaved, unsaved, unsaved, unsaved}, Cold: unsaved == 1, Waits: unsaved == 1}
	p.Admit(p.now, title, a, func(v wire.Verdict) {
		p.verdicts = append(p.verdicts, wire.Verdict{Rungs: v.Rungs, Refusal: v.Refusal})
	})
}

var whole, refused = wire.Verdict{Rungs: len(media.Ladder)}, wire.Verdict{Refusal: wire.NoSlots}

func TestViewerWaitsItsPatienceForRoomOnTheDisks(t *testing.T) {
	p := newAdmissionRig(wire.View{Credit: time.Minute, Room: room.Outlook{Closed: true}})
	p.pendingViewer("saved", 0)
	p.pendingViewer("early", 1)
	require.Equal(t, []wire.Verdict{whole}, p.verdicts)
	p.pass(demand.VerdictWithin(true))
	require.Equal(t, []wire.Verdict{whole, {Refusal: wire.NoRoom}}, p.verdicts)

	p.pendingViewer("just before the disks recover", 1)
	p.pass(wire.DemandEvery)
	p.view.Room.Closed = false
	p.pass(demand.TickEvery)
	require.Equal(t, []wire.Verdict{whole}, p.verdicts[2:])
}

// A new coordinator may judge a viewer before it has heard that the disks work again.
func TestACoordinatorsWordOfFullDisksTurnsAViewerAwayOnlyIfItLasts(t *testing.T) {
	answer := func(p *admissionRig, v wire.Verdict) {
		v.Number = p.told[len(p.told)-1].Number
		p.Hear(p.now, &wire.Answers{Epoch: p.view.Epoch, Verdicts: []wire.Verdict{v}})
	}
	noRoom := wire.Verdict{Refusal: wire.NoRoom}

	p := newAdmissionRig(wire.View{})
	p.pendingViewer("just after the disks recover", 1)
	answer(p, noRoom)
	require.Empty(t, p.verdicts)
	p.pass(demand.TickEvery)
	require.Len(t, p.told, 2)
	answer(p, whole)
	require.Equal(t, []wire.Verdict{whole}, p.verdicts)

	p = newAdmissionRig(wire.View{})
	p.pendingViewer("while they stay full", 1)
	for came := p.now; len(p.verdicts) == 0; p.pass(demand.TickEvery) {
		require.LessOrEqual(t, p.now.Sub(came), demand.VerdictWithin(true))
		answer(p, noRoom)
	}
	require.Equal(t, []wire.Verdict{noRoom}, p.verdicts)
}

func TestOriginWithNoCoordinatorRisksColdViewersOnlyAtFirst(t *testing.T) {
	born := time.Unix(1000, 0)
	p := &admissionRig{now: born.Add(time.Second), Table: demand.NewTable(born, func(*wire.Demand, bool) bool { return false })}
	p.pendingViewer("just after its start", 1)
	p.now = born.Add(demand.RefuseAfter)
	p.pendingViewer("later", 1)
	require.Equal(t, []wire.Verdict{whole}, p.verdicts, "a node that has just woken may yet hear of one")
	p.Tick(p.now.Add(demand.VerdictWithin(false)))
	require.Equal(t, []wire.Verdict{whole, {Refusal: wire.NoVerdict}}, p.verdicts)
}

// The premiere's own crowd has used up the credit, and nothing of it is saved yet.
func TestANewViewerIsHeldThroughAnElection(t *testing.T) {
	for election, want := range map[time.Duration]wire.Verdict{time.Second: whole, time.Hour: {Refusal: wire.NoVerdict}} {
		p := newAdmissionRig(wire.View{})
		p.Admit(p.now, title, wire.Arrival{Title: "premiere", Unsaved: wire.Unsaved{1, 1, 1, 1}, Cold: true, Waits: true}, func(v wire.Verdict) {
			p.verdicts = append(p.verdicts, wire.Verdict{Rungs: v.Rungs, Refusal: v.Refusal})
		})
		came := p.now
		for ; p.now.Sub(came) < election && len(p.verdicts) == 0; p.Tick(p.now) {
			p.now = p.now.Add(demand.TickEvery)
		}
		if len(p.verdicts) == 0 {
			p.view.Epoch++
			p.pass(demand.TickEvery)
			require.Len(t, p.told, 2)
			p.Hear(p.now, &wire.Answers{Epoch: p.view.Epoch, Verdicts: []wire.Verdict{{Number: p.told[1].Number, Rungs: whole.Rungs}}})
		}
		require.Equal(t, []wire.Verdict{want}, p.verdicts)
		require.WithinRange(t, p.now, came.Add(time.Second), came.Add(demand.RefuseAfter))
	}
}

// The crowd has used up the credit, and the premiere's opening is saved in some rung. So the viewer may start warm,
// and can't wait out an election.
func TestANewViewerOfABegunPremiereGoesInDuringAnElection(t *testing.T) {
	p := newAdmissionRig(wire.View{})
	verdict, waited := p.verdictDuringElection(wire.Arrival{Title: "premiere", Unsaved: wire.Unsaved{1, 1, 1, 1}, Cold: true}, time.Hour)
	require.Equal(t, wire.Verdict{Rungs: whole.Rungs, Delayed: true}, verdict)
	require.Greater(t, waited, demand.VerdictWithin(false), "a quick election would have given it a verdict")
	require.LessOrEqual(t, waited, time.Second-2*demand.TickEvery)
}

// verdictDuringElection gives the verdict on a viewer who comes as the coordinator is lost, and how long it took.
// The next coordinator leaves the viewer the ladder that it had.
func (p *admissionRig) verdictDuringElection(a wire.Arrival, election time.Duration) (wire.Verdict, time.Duration) {
	p.Admit(p.now, title, a, func(v wire.Verdict) { p.verdicts = append(p.verdicts, v) })
	came := p.now
	for ; p.now.Sub(came) < election && len(p.verdicts) == 0; p.Tick(p.now) {
		p.now = p.now.Add(time.Millisecond)
	}
	if len(p.verdicts) == 0 {
		p.view.Epoch++
		p.pass(demand.TickEvery)
		for _, restated := range p.told[1:] {
			p.Hear(p.now, &wire.Answers{Epoch: p.view.Epoch, Verdicts: []wire.Verdict{{Number: restated.Number, Rungs: restated.Had}}})
		}
	}
	return p.verdicts[0], p.now.Sub(came)
}

// returning is a viewer of a partly saved title, with a ticket that this node has not seen.
func returning(cold bool) wire.Arrival {
	return wire.Arrival{Title: title.ID, Unsaved: wire.Unsaved{0.9, 1, 1, 1}, Cold: cold, Viewer: 7, Had: 3}
}

func TestAReloadFromAnotherNodeIsHeldThroughAnElection(t *testing.T) {
	for _, cold := range []bool{true, false} {
		verdict, _ := newAdmissionRig(wire.View{Full: true}).verdictDuringElection(returning(cold), time.Second)
		require.Equal(t, wire.Admitted, verdict.Refusal)
		require.Equal(t, 3, verdict.Rungs)
	}
	verdict, waited := newAdmissionRig(wire.View{Full: true}).verdictDuringElection(returning(true), time.Hour)
	require.Equal(t, wire.NoVerdict, verdict.Refusal)
	require.LessOrEqual(t, waited, demand.VerdictWithin(true))
}

// The viewer stopped watching long ago, but its ticket does not say so.
func TestAWarmStartWithAnOldTicketIsAnsweredInASecondOfAnElection(t *testing.T) {
	_, waited := newAdmissionRig(wire.View{Full: true}).verdictDuringElection(returning(true), time.Hour)
	known.Excess(t, waited, time.Second, demand.VerdictWithin(true))
}

func TestAWarmStartIsHeldThroughAnElectionOnlyWhileItHasTime(t *testing.T) {
	for full, want := range map[bool]wire.Verdict{false: whole, true: {Refusal: wire.NoVerdict}} {
		p := newAdmissionRig(wire.View{Full: full})
		p.pendingViewer("its opening is saved", 0.9)
		came := p.now
		for ; len(p.verdicts) == 0; p.Tick(p.now) {
			p.now = p.now.Add(time.Millisecond)
		}
		require.Equal(t, []wire.Verdict{want}, p.verdicts)
		require.WithinRange(t, p.now, came.Add(600*time.Millisecond), came.Add(time.Second-2*demand.TickEvery))
	}
}

// The origin can't know which rung the player will take, or where it will begin.
func TestAViewerOfAPartlySavedTitleIsHeldOnlyAsLongAsAWarmStart(t *testing.T) {
	letIn := wire.Verdict{Rungs: whole.Rungs, Delayed: true}
	for full, want := range map[bool]wire.Verdict{false: letIn, true: {Refusal: wire.NoVerdict}} {
		p := newAdmissionRig(wire.View{Full: full})
		onlyLowestRung := wire.Arrival{Title: "film", Unsaved: wire.Unsaved{0.9, 1, 1, 1}, Cold: true}
		p.Admit(p.now, title, onlyLowestRung, func(v wire.Verdict) { p.verdicts = append(p.verdicts, v) })
		came := p.now
		for ; len(p.verdicts) == 0; p.Tick(p.now) {
			p.now = p.now.Add(time.Millisecond)
		}
		require.LessOrEqual(t, p.now.Sub(came), time.Second-2*demand.TickEvery)
		require.Equal(t, []wire.Verdict{want}, p.verdicts)
	}
}

func TestAWarmStartIsRefusedInTimeIfItsCoordinatorIsOnlySlow(t *testing.T) {
	p := newAdmissionRig(wire.View{})
	p.pendingViewer("its opening is saved", 0.9)
	p.now = p.now.Add(5 * demand.TickEvery)
	p.Hear(p.now, &wire.Answers{Epoch: p.view.Epoch})
	p.Tick(p.now)
	require.Equal(t, []wire.Verdict{refused}, p.verdicts)
}

func TestOriginAsksOnlyOnceItsCreditIsSpent(t *testing.T) {
	p := newAdmissionRig(wire.View{Credit: 2 * media.R1080.Price()})
	for range 3 {
		p.pendingViewer("cold", 1)
	}
	require.Equal(t, []wire.Verdict{whole, whole}, p.verdicts)
	p.Hear(p.now, &wire.Answers{Epoch: 1, Verdicts: []wire.Verdict{{Number: p.told[2].Number, Rungs: 2}}})
	require.Equal(t, wire.Verdict{Rungs: 2}, p.verdicts[2])
}

func TestFullClusterAdmitsSavedTitlesUnlessTheirSegmentsAreOutOfReach(t *testing.T) {
	p := newAdmissionRig(wire.View{Full: true, Credit: time.Minute})
	p.pendingViewer("saved", 0)
	p.pendingViewer("cold", 1)
	p.pass(time.Second)
	require.Equal(t, []wire.Verdict{whole, refused}, p.verdicts)
	for range 20 {
		p.Leave(p.Rebuild(p.now, request(), demand.Surroundings{}, record, media.Playback, nil))
	}
	p.pendingViewer("saved", 0)
	p.pass(time.Second)
	require.Equal(t, refused, p.verdicts[2])
}

func TestOriginWithoutVerdictsLetsInOnlyAFewTitles(t *testing.T) {
	p := newAdmissionRig(wire.View{BitrateCap: &wire.BitrateCap{Limit: 0.5}, Credit: time.Minute})
	for i := range 100 {
		p.pendingViewer(media.TitleID(fmt.Sprint("t", i)), 1)
	}
	p.pendingViewer("t0", 1) // a crowd shares one encode
	p.pass(500 * time.Millisecond)
	admitted := 0
	for _, v := range p.verdicts {
		admitted += min(1, v.Rungs)
	}
	require.Len(t, p.verdicts, 101)
	require.Equal(t, 11, admitted)
}

func TestViewerInLineOutlivesItsCoordinatorAndIsRefusedInTime(t *testing.T) {
	p := newAdmissionRig(wire.View{})
	p.pendingViewer("cold", 1)
	p.view.Epoch++
	p.pass(2 * time.Second)
	require.Len(t, p.told, 2)
	require.Empty(t, p.verdicts)
	p.pass(250 * time.Millisecond)
	require.Equal(t, []wire.Verdict{refused}, p.verdicts)
}

func TestAnOriginVouchesForAReloadOnlyWhileItsViewerPlays(t *testing.T) {
	p, r := newAdmissionRig(wire.View{Full: true}), request()
	r.Viewer = 7
	p.Seen(p.now, r, demand.Surroundings{})
	vouches := func(viewer wire.ViewerID) bool {
		p.Admit(p.now, title, wire.Arrival{Title: title.ID, Unsaved: wire.Unsaved{1, 1, 1, 1}, Viewer: viewer, Had: 4}, func(wire.Verdict) {})
		return p.told[len(p.told)-1].Playing
	}
	require.True(t, vouches(7))
	require.False(t, vouches(8))
	p.pass(time.Minute)
	require.False(t, vouches(7))
}

func TestTheCoordinatorHearsWhoPlaysSavedSegmentsOnlyWhileSlotsAreShort(t *testing.T) {
	for isFull, want := range map[bool][]wire.ViewerID{false: nil, true: {7}} {
		r := watching()
		r.Viewer = 7
		var told []wire.ViewerID
		table := demand.NewTable(r.Arrived, func(d *wire.Demand, _ bool) bool {
			told = append(told, d.Playing...)
			return true
		})
		table.Hear(r.Arrived, &wire.Answers{View: &wire.View{Full: isFull}})
		table.Seen(r.Arrived, r, demand.Surroundings{})
		table.Tick(r.Arrived)
		require.Equal(t, want, told)
	}
}

func TestTheCoordinatorHearsWhoHasBeenPlayingOnceThatMatters(t *testing.T) {
	for name, news := range map[string]wire.Answers{
		"it is a new one":      {Epoch: 2},
		"slots have run short": {Epoch: 1, View: &wire.View{Full: true}},
	} {
		r := watching()
		r.Viewer = 7
		var told []wire.ViewerID
		table := demand.NewTable(r.Arrived, func(d *wire.Demand, _ bool) bool {
			told = append(told, d.Playing...)
			return true
		})
		table.Hear(r.Arrived, &wire.Answers{Epoch: 1, View: &wire.View{}})
		table.Seen(r.Arrived, r, demand.Surroundings{})
		later := r.Arrived.Add(3 * time.Second)
		table.Hear(later, &news)
		table.Tick(later)
		require.Equal(t, []wire.ViewerID{7}, told, name)
	}
}

func TestAViewerWhoIsPlayingKeepsItsLadderThoughNoVerdictComes(t *testing.T) {
	p, r := newAdmissionRig(wire.View{Full: true}), request()
	r.Viewer = 7
	p.Seen(p.now, r, demand.Surroundings{})
	verdictOn := func(viewer wire.ViewerID) (verdict wire.Verdict) {
		p.Admit(p.now, title, wire.Arrival{Title: title.ID, Unsaved: wire.Unsaved{1, 1, 1, 1}, Viewer: viewer, Had: 3}, func(v wire.Verdict) { verdict = v })
		p.pass(3 * time.Second)
		return verdict
	}
	require.Equal(t, 3, verdictOn(7).Rungs)
	require.Zero(t, verdictOn(8).Rungs)
}
