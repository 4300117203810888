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

// playsOn is a viewer's request for an unsaved segment of a title of its own, by an origin that knows its buffer.
func playsOn(viewer wire.ViewerID, index uint32, buffer time.Duration) wire.Request {
	ask := need(key(fmt.Sprint("t", viewer), index))
	ask.Start, ask.Due, ask.Ahead = wire.Continues, buffer, 0xff
	return wire.Request{Viewer: viewer, Ask: ask}
}

func (r *rig) request(requests ...wire.Request) {
	r.demand(1, &wire.Demand{Requests: requests})
	r.step()
}

// verdictOn is the one that a new viewer of a title whose opening is saved gets.
func (r *rig) verdictOn(a wire.Arrival) wire.Verdict {
	a.Number, a.Unsaved = 1, wire.Unsaved{1, 1, 1, 1}
	r.verdicts = nil
	r.demand(1, &wire.Demand{Arrivals: []wire.Arrival{a}})
	r.pass(300 * time.Millisecond)
	require.Len(r, r.verdicts, 1)
	return r.verdicts[0]
}

func TestADeepBufferWaitsBehindAShallowOne(t *testing.T) {
	r := newRig(t, 1, 1)
	deep, shallow := playsOn(1, 50, 200*time.Second), playsOn(2, 50, 5*time.Second)
	r.request(deep, shallow)
	require.Equal(t, []media.Key{shallow.Ask.Key, shallow.Ask.Key.At(51), deep.Ask.Key}, r.finishAll()[:3])
}

func TestEvenADeepBuffersRequestIsDueBeforeItsPlayerGivesUp(t *testing.T) {
	r, deep := newRig(t, 1, 1), playsOn(1, 50, 200*time.Second)
	for range 7 {
		r.request(deep)
		r.pass(time.Second)
		deep.Ask.Again = true
	}
	require.LessOrEqual(t, r.held[1][deep.Ask.Key].Terms.Due, 2*time.Second)
}

func TestADownloadGetsIdleSlotsAndOnlyThose(t *testing.T) {
	for others, spreads := range map[wire.ViewerID]bool{0: true, 40: false} {
		r := newRig(t, 3, 8)
		for viewer := range others {
			r.request(playsOn(2+viewer, 50, 5*time.Second))
		}
		r.pass(200 * time.Millisecond)
		r.request(playsOn(1, 49, 200*time.Second))
		r.request(playsOn(1, 50, 204*time.Second))
		made := r.finishAll()
		if spreads {
			require.Contains(t, made, key("t1", 58))
		} else {
			require.Equal(t, key("t1", 51), made[len(made)-1])
		}
	}
}

func TestAFullClusterTakesBackOnlyAViewerWhoIsBooked(t *testing.T) {
	r := newRig(t, 3, 2)
	for viewer := range wire.ViewerID(20) {
		r.request(playsOn(1+viewer, 50, 30*time.Second))
	}
	r.pass(200 * time.Millisecond)
	require.Equal(t, 3, r.verdictOn(wire.Arrival{Title: "t1", Viewer: 1, Had: 3}).Rungs)
	require.Equal(t, wire.NoSlots, r.verdictOn(wire.Arrival{Title: "t99", Viewer: 99, Had: 3}).Refusal)
}

func TestAViewerWhoSeeksBooksOneStream(t *testing.T) {
	r := newRig(t, 3, 8)
	for index := uint32(0); index < 500; index += 50 {
		r.request(playsOn(1, index, 0))
	}
	r.pass(200 * time.Millisecond)
	require.InDelta(t, 0.5, r.View(r.now).Booked, 0.01)
}

func TestBookingsSurviveAChangeOfCoordinator(t *testing.T) {
	r := newRig(t, 3, 2)
	r.demand(1, &wire.Demand{Booked: 8})
	require.Equal(t, wire.NoSlots, r.verdictOn(wire.Arrival{Title: "t1"}).Refusal)
	r.pass(media.SegmentLength)
	require.Equal(t, wire.Admitted, r.verdictOn(wire.Arrival{Title: "t2"}).Refusal, "once none of those viewers has shown up")
}

func TestAViewerWithQualityToLoseGoesFirstUnlessSlotsAreTight(t *testing.T) {
	for booked, first := range map[float64]media.TitleID{0: "t1", 2: "t2"} {
		r := newRig(t, 1, 1)
		r.demand(1, &wire.Demand{Booked: booked})
		r.pass(200 * time.Millisecond)
		high, low := playsOn(1, 50, 28*time.Second), playsOn(2, 50, 20*time.Second)
		low.Ask.Key.Rendition = media.R360
		r.request(low, high)
		require.Equal(t, first, r.finishAll()[0].Title)
	}
}

func TestAReloadInASavedStretchKeepsItsLadder(t *testing.T) {
	require.Equal(t, media.Tiers, rungsAfterReload(t, true))
}

func TestAReloadAtAnotherNodeKeepsItsLadder(t *testing.T) {
	require.Equal(t, media.Tiers, rungsAfterReload(t, false, 7))
	require.Zero(t, rungsAfterReload(t, false, 8), "a ticket alone does not show that its viewer is watching")
}

// rungsAfterReload is what a full cluster gives a viewer who had the whole ladder, and is playing saved segments.
func rungsAfterReload(t *testing.T, atItsOwnNode bool, playingElsewhere ...wire.ViewerID) int {
	r := newRig(t, 1, 1)
	arrival := wire.Arrival{Title: "a", Number: 1, Unsaved: wire.Unsaved{1, 1, 1, 1}, Viewer: 7, Had: media.Tiers, Playing: atItsOwnNode}
	for index := range uint32(20) {
		r.ask(1, wire.Ask{Key: key("other", 10*index), Need: wire.Segment, Start: wire.Continues, Ahead: 1})
	}
	r.demand(2, &wire.Demand{Playing: playingElsewhere})
	r.pass(time.Second)
	r.demand(1, &wire.Demand{Arrivals: []wire.Arrival{arrival}})
	r.pass(time.Second)
	require.Len(t, r.verdicts, 1)
	return r.verdicts[0].Rungs
}

// newlyElected is the coordinator of a full cluster, which has heard from one origin so far. That one has passed on the
// reload of viewer 7, who had the whole ladder.
func newlyElected(t *testing.T) *rig {
	r := newRig(t, 3, 2)
	reload := wire.Arrival{Title: "a", Number: 1, Unsaved: wire.Unsaved{1, 1, 1, 1}, Viewer: 7, Had: media.Tiers}
	r.demand(1, &wire.Demand{Booked: 8, Arrivals: []wire.Arrival{reload}})
	r.step()
	return r
}

func TestAReloadKeepsItsLadderThoughItReachesANewCoordinatorFirst(t *testing.T) {
	r := newlyElected(t)
	r.demand(2, &wire.Demand{Playing: []wire.ViewerID{7}})
	r.pass(time.Second)
	require.Len(t, r.verdicts, 1)
	require.Equal(t, media.Tiers, r.verdicts[0].Rungs)
}

// Only the node that died had served the viewer.
func TestAViewerOfADeadCoordinatorKeepsItsLadderOnAReload(t *testing.T) {
	r := newlyElected(t)
	r.pass(time.Second)
	require.Len(t, r.verdicts, 1)
	require.Equal(t, media.Tiers, r.verdicts[0].Rungs)
}

func TestANewCoordinatorTakesAnyTicketsWordOnlyUntilItHasHeardItsViewers(t *testing.T) {
	r := newlyElected(t)
	r.pass(10 * time.Second)
	for i := range 40 {
		r.ask(1, wire.Ask{Key: key(fmt.Sprint("t", i), 5), Need: wire.Segment, Start: wire.Continues, Ahead: 1})
	}
	r.pass(time.Second)
	r.demand(1, &wire.Demand{Arrivals: []wire.Arrival{{Title: "a", Number: 2, Unsaved: wire.Unsaved{1, 1, 1, 1}, Viewer: 8, Had: media.Tiers}}})
	r.pass(time.Second)
	require.Len(t, r.verdicts, 2)
	require.Zero(t, r.verdicts[1].Rungs)
}

// crawlOpenings takes a ticket for 25 titles a second, and fetches the saved first segment of each.
func (r *rig) crawlOpenings(titles wire.ViewerID) {
	for viewer := wire.ViewerID(1); viewer <= titles; viewer++ {
		opening := wire.Ask{Key: key(fmt.Sprint("t", viewer), 0), Start: wire.Starts}
		r.demand(1, &wire.Demand{Requests: []wire.Request{{Viewer: viewer, Ask: opening, In: 19}}})
		r.pass(40 * time.Millisecond)
	}
}

func TestACrawlerOfSavedSegmentsThatTakesTicketsShutsNobodyOut(t *testing.T) {
	r := newRig(t, 3, 8)
	r.crawlOpenings(300)
	require.False(t, r.View(r.now).Full)
}

func TestACrawlerOfSavedSegmentsShutsNobodyOutAsItBegins(t *testing.T) {
	r := newRig(t, 3, 8)
	r.crawlOpenings(125)
	known.Bug(t, "Should be false", func(t require.TestingT) { require.False(t, r.View(r.now).Full) })
}
