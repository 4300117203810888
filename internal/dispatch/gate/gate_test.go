package gate_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/gate"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/standin"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

var (
	plan  = media.StandInPlan(time.Hour, media.StandIn{Burn: 1, BytesScale: 1})
	start = time.Unix(1000, 0)

	prewarm = wire.Terms{Priority: media.Prewarm, Width: 1}
)

// cost is the stand-in's, with a gigabyte for each part.
func cost(p encode.Part) encode.Cost {
	c := new(standin.Encoder).Cost(p)
	c.Memory = 1 << 30
	return c
}

func newGate(slots int) *gate.Gate { return gate.New(gate.Config{Slots: slots, Cost: cost}) }

func urgent(width int) wire.Terms {
	return wire.Terms{Priority: media.Start, Width: width}
}

func ahead(due time.Duration) wire.Terms {
	return wire.Terms{Priority: media.Lookahead, Due: due, Width: 1}
}

func key(index uint32) media.Key { return media.Key{Title: "t", Rendition: media.R1080, Index: index} }

func grant(index uint32, serial wire.Serial, terms wire.Terms) wire.Grant {
	return wire.Grant{Key: key(index), Plan: &plan, Serial: serial, Terms: terms}
}

func obey(t *testing.T, g *gate.Gate, epoch member.Epoch, grants ...wire.Grant) gate.Effects {
	t.Helper()
	require.True(t, g.Obey(start, wire.Orders{Epoch: epoch, Grants: grants}))
	return g.Effects()
}

// widths lists index, part and width of each change of pace.
func widths(e gate.Effects) (all [][3]int) {
	for _, p := range e.Paces {
		all = append(all, [3]int{int(p.Key.Index), p.Part, p.Width})
	}
	return all
}

func TestStartSuspendsPrewarmThenTheLatestLookahead(t *testing.T) {
	g := newGate(6)
	obey(t, g, 1, grant(0, 1, prewarm), grant(1, 2, ahead(20*time.Second)), grant(2, 3, ahead(4*time.Second)))
	require.Equal(t, wire.ByClass{0, 4, 2}, g.Running())

	e := obey(t, g, 1, grant(3, 4, urgent(2)))
	require.Equal(t, [][3]int{{1, 0, 0}, {1, 1, 0}, {0, 0, 0}, {0, 1, 0}, {3, 0, 2}, {3, 1, 2}}, widths(e))
	require.True(t, e.Report)

	g.Encoded(start, e.Paces[4].Task, []byte("a"))
	require.Equal(t, [][3]int{{1, 0, 1}, {1, 1, 1}}, widths(g.Effects()), "lookahead resumes before prewarm")
}

func TestPromotionKeepsTheTasks(t *testing.T) {
	g := newGate(8)
	before := obey(t, g, 1, grant(0, 1, prewarm))
	after := obey(t, g, 1, grant(0, 2, urgent(8)))
	require.Equal(t, [][3]int{{0, 0, 4}, {0, 1, 4}}, widths(after))
	for i := range 2 {
		require.Equal(t, before.Paces[i].Task, after.Paces[i].Task)
		require.True(t, before.Paces[i].Priority.Background())
		require.False(t, after.Paces[i].Priority.Background())
	}
	require.Equal(t, []int{1, 0}, []int{before.Started, after.Started})
	require.Empty(t, obey(t, g, 1, grant(0, 1, prewarm)).Paces, "a late copy of the first grant")
}

func TestDeposedEpochChangesNothing(t *testing.T) {
	g := newGate(4)
	obey(t, g, 1, grant(0, 1, prewarm))
	g.Observe(2)
	require.False(t, g.Obey(start, wire.Orders{
		Epoch: 1, Grants: []wire.Grant{grant(1, 2, urgent(2))}, Releases: []wire.Release{{Key: key(0), Serial: 9}},
	}))
	require.Zero(t, g.Effects())
	require.Len(t, g.Held(start), 1)
}

func TestFinishedWorkIsClaimedAgainUnderTheNewEpoch(t *testing.T) {
	g := newGate(2)
	for _, p := range obey(t, g, 1, grant(0, 7, ahead(time.Second))).Paces {
		g.Encoded(start.Add(1500*time.Millisecond), p.Task, []byte{byte(p.Part)})
	}
	save := g.Effects().Saves[0]
	require.Equal(t, [][]byte{{0}, {1}}, save.Parts)
	g.Saved(start.Add(2*time.Second), save.Task, ledger.Claim{Size: 2})
	first := g.Effects().Results[0]
	require.Equal(t, ledger.Claim{Key: key(0), Epoch: 1, Size: 2}, first.Claim)
	require.InDelta(t, 1.5, first.Cost, 0.001)
	require.Equal(t, 3*time.Second, g.Used(start.Add(time.Minute), wire.Lookahead))

	e := obey(t, g, 2, grant(0, 1, ahead(time.Second)))
	require.Empty(t, e.Paces)
	require.Equal(t, ledger.Claim{Key: key(0), Epoch: 2, Size: 2}, e.Results[0].Claim)
}

func TestSharedPart(t *testing.T) {
	lead := func() (*gate.Gate, time.Duration) {
		g, shared := newGate(10), grant(0, 1, urgent(8))
		shared.Shared = true
		e := obey(t, g, 1, shared)
		require.Equal(t, [][3]int{{0, 0, 8}}, widths(e))
		g.Encoded(start, e.Paces[0].Task, []byte("a"))
		return g, g.Effects().Wake
	}
	t.Run("is delivered", func(t *testing.T) {
		helper, help := newGate(10), grant(0, 2, urgent(8))
		help.For = 3
		e := obey(t, helper, 1, help)
		require.Equal(t, [][3]int{{0, 1, 8}}, widths(e))
		require.Zero(t, e.Started)
		helper.Encoded(start, e.Paces[0].Task, []byte("b"))
		require.Equal(t, []gate.Deliver{{To: 3, Key: key(0), Output: []byte("b")}}, helper.Effects().Delivers)

		g, _ := lead()
		g.Arrived(start, key(0), []byte("b"))
		save := g.Effects().Saves[0]
		require.Equal(t, [][]byte{[]byte("a"), []byte("b")}, save.Parts)
		require.True(t, save.Helped)
	})
	t.Run("goes by way of the origin to a lead that is no member", func(t *testing.T) {
		const origin = 7
		helper, help := newGate(10), grant(0, 2, urgent(8))
		help.For, help.Origin = member.WorkerIDOf([]byte("lead")), origin
		helper.Encoded(start, obey(t, helper, 1, help).Paces[0].Task, []byte("b"))
		e := helper.Effects()
		require.Equal(t, []gate.Deliver{{To: origin, Key: key(0), Output: []byte("b"), ToBeCollected: true}}, e.Delivers)
		require.Empty(t, e.Aheads)

		g, shared := gate.New(gate.Config{Slots: 10, Cost: cost, Uncallable: true}), grant(0, 1, urgent(8))
		shared.Shared, shared.Origin = true, origin
		g.Encoded(start, obey(t, g, 1, shared).Paces[0].Task, []byte("a"))
		require.Equal(t, []gate.Collect{{From: origin, Key: key(0)}}, g.Effects().Collects)
	})
	t.Run("is made here when late", func(t *testing.T) {
		g, wake := lead()
		g.Tick(start.Add(wake))
		e := g.Effects()
		require.Equal(t, [][3]int{{0, 1, 8}}, widths(e))
		g.Arrived(start.Add(wake), key(0), []byte("b"))
		after := g.Effects()
		require.Equal(t, []gate.TaskID{e.Paces[0].Task}, after.Cancel)
		require.Len(t, after.Saves, 1)
	})
}

func TestASharedPartHasTimeToDecodeItsWayThroughTheFirst(t *testing.T) {
	for took, wait := range map[time.Duration]time.Duration{300 * time.Millisecond: 280 * time.Millisecond, 1200 * time.Millisecond: 580 * time.Millisecond} {
		g, shared := gate.New(gate.Config{Slots: 10, Cost: cost}), grant(0, 1, urgent(8))
		shared.Shared = true
		g.Encoded(start.Add(took), obey(t, g, 1, shared).Paces[0].Task, []byte("a"))
		require.Equal(t, wait, g.Effects().Wake)
	}
}

func TestPartsNeverHoldMoreMemoryThanTheNodeHas(t *testing.T) {
	g := gate.New(gate.Config{Slots: 16, Memory: 2 << 30, Cost: cost})
	first := obey(t, g, 1, grant(0, 1, prewarm), grant(1, 2, prewarm))
	require.Equal(t, [][3]int{{0, 0, 1}, {0, 1, 1}}, widths(first))

	e := obey(t, g, 1, grant(2, 3, urgent(4)))
	require.Equal(t, []gate.TaskID{first.Paces[0].Task, first.Paces[1].Task}, e.Cancel, "a suspended part would keep its memory")
	require.Equal(t, [][3]int{{2, 0, 4}, {2, 1, 4}}, widths(e))
}

func TestPartThatAloneNeedsMoreMemoryStillRuns(t *testing.T) {
	g := gate.New(gate.Config{Slots: 16, Memory: 1 << 20, Cost: cost})
	require.Equal(t, [][3]int{{0, 0, 4}}, widths(obey(t, g, 1, grant(0, 1, urgent(4)))))
}

func TestRemakeGoesBeforeAColdStart(t *testing.T) {
	g := newGate(16)
	obey(t, g, 1, grant(0, 1, urgent(8)))
	g.MakeLocally(start.Add(100*time.Millisecond), key(1), &plan, media.Start)
	require.Equal(t, [][3]int{{0, 0, 0}, {0, 1, 0}, {1, 0, 8}, {1, 1, 8}}, widths(g.Effects()))
}

func TestEachPartOfAStartGoesToItsOriginOnce(t *testing.T) {
	const origin, lead = 7, 3
	sent := func(part int, output string) gate.Ahead {
		return gate.Ahead{Deliver: gate.Deliver{To: origin, Key: key(0), Output: []byte(output)}, Part: part}
	}
	begin := func(terms wire.Terms, shared bool, helps member.ID) (*gate.Gate, []gate.Pace) {
		g := newGate(10)
		return g, obey(t, g, 1, wire.Grant{Key: key(0), Plan: &plan, Serial: 1, Terms: terms, Origin: origin, Shared: shared, For: helps}).Paces
	}
	finish := func(g *gate.Gate, p gate.Pace, output string) []gate.Ahead {
		g.Encoded(start, p.Task, []byte(output))
		return g.Effects().Aheads
	}

	g, paces := begin(urgent(8), false, lead)
	require.Equal(t, []gate.Ahead{sent(1, "b")}, finish(g, paces[0], "b"), "from a helper")
	g, paces = begin(urgent(8), false, origin)
	require.Empty(t, finish(g, paces[0], "b"), "the origin holds the lease")
	g, paces = begin(urgent(8), true, member.None)
	g.Arrived(start, key(0), []byte("b"))
	require.Equal(t, []gate.Ahead{sent(0, "a")}, finish(g, paces[0], "a"), "the helper has sent its own")

	g, paces = begin(ahead(time.Minute), false, member.None)
	require.Empty(t, finish(g, paces[0], "a"), "nobody waits")
	obey(t, g, 1, wire.Grant{Key: key(0), Plan: &plan, Serial: 2, Terms: urgent(8), Origin: origin})
	require.Equal(t, []gate.Ahead{sent(0, "a"), sent(1, "b")}, finish(g, paces[1], "b"), "once it has become a start")
}

func TestATaskThatEndsBeforeItsPaceIsTakenGetsNone(t *testing.T) {
	g := newGate(2)
	require.True(t, g.Obey(start, wire.Orders{Epoch: 1, Grants: []wire.Grant{grant(0, 1, prewarm)}}))
	require.True(t, g.Obey(start, wire.Orders{Epoch: 1, Releases: []wire.Release{{Key: key(0), Serial: 1}}}))
	require.Empty(t, g.Effects().Paces)
}

func TestBothPartsArePreparedWhenOnlyOneHasASlot(t *testing.T) {
	e := obey(t, newGate(1), 1, grant(0, 1, ahead(time.Second)), grant(9, 2, ahead(time.Minute)))
	require.ElementsMatch(t, [][3]int{{0, 0, 1}, {0, 1, 0}}, widths(e), "so that one decoder makes them")
}

func TestALeaseForOneSlotLeavesTheOthersFree(t *testing.T) {
	narrow := grant(0, 1, ahead(time.Minute))
	narrow.OneSlot = true
	require.ElementsMatch(t, [][3]int{{0, 0, 1}, {0, 1, 0}}, widths(obey(t, newGate(8), 1, narrow)))
}

func TestABriefReportListsNewLeasesButANewCoordinatorHearsOfAll(t *testing.T) {
	g := newGate(8)
	give := func(index uint32) {
		g.Obey(start, wire.Orders{Epoch: 1, Linger: time.Millisecond, Grants: []wire.Grant{grant(index, wire.Serial(index), prewarm)}})
	}
	listed := func(after time.Duration) int {
		var r wire.Report
		g.Describe(start.Add(after), &r)
		return len(r.Held)
	}
	give(1)
	require.Equal(t, 1, listed(0))
	give(2)
	require.Equal(t, 1, listed(0))
	require.Equal(t, 0, listed(time.Second))
	require.Equal(t, 2, listed(2*time.Second))
	g.Observe(2)
	require.Equal(t, 2, listed(2*time.Second))
}

func TestABriefReportLeavesOutBuildsThatTheQueueHas(t *testing.T) {
	g := newGate(8)
	sent := func(after time.Duration, builds ...string) bool {
		r := wire.Report{Builds: builds}
		g.Describe(start.Add(after), &r)
		require.Equal(t, r.SameBuilds, r.Builds == nil)
		return !r.SameBuilds
	}
	g.Obey(start, wire.Orders{Epoch: 1, Linger: time.Millisecond})
	require.True(t, sent(0, "a"))
	require.True(t, sent(0, "a"), "an older queue needs them every time")
	g.Obey(start, wire.Orders{Epoch: 1, Linger: time.Millisecond, KeepsBuilds: true})
	require.False(t, sent(0, "a"))
	require.True(t, sent(0, "a", "b"), "they have changed")
	require.False(t, sent(time.Second, "a", "b"))
	require.True(t, sent(2*time.Second, "a", "b"), "a lost report is made up for")
	g.Observe(2)
	require.True(t, sent(2*time.Second, "a", "b"), "the coordinator is new")
}

func TestAGrantWithoutAPlanIsTakenOnlyAfterTheSegmentBefore(t *testing.T) {
	g, bare := newGate(8), grant(6, 2, prewarm)
	bare.Plan = nil
	require.Empty(t, obey(t, g, 1, bare).Paces)
	obey(t, g, 1, grant(5, 1, prewarm))
	require.Same(t, &plan, obey(t, g, 1, bare).Paces[0].Plan)
}
