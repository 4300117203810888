package queue_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/queue"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

func TestPremiereIsOneJobAndOneAnswerAnOrigin(t *testing.T) {
	r, k := newRig(t, 3, 8), key("premiere", 0)
	for viewer := range 3000 {
		r.ask(member.ID(viewer%3+1), need(k))
	}
	require.Len(t, r.grants, 1)
	r.finish(r.grants[0].To, k, "bytes")
	require.Len(t, r.answers, 3)
	require.Equal(t, 1, r.counts.Saved)
	require.Empty(t, r.holders(k))

	r.ask(1, need(k))
	require.True(t, r.answers[3].Message.Warm)
	require.Len(t, r.grants, 1)
}

func TestWidthOfAStart(t *testing.T) {
	for rendition, want := range map[media.Rendition][]int{media.R360: {1}, media.R480: {2}, media.R720: {4}, media.R1080: {8, 8}} {
		r := newRig(t, 20, 10)
		r.ask(1, need(media.Key{Title: "t", Rendition: rendition}))
		require.Equal(t, want, r.widths, rendition)
	}
}

func TestSmallClusterSharesAStartOnlyWhenQuiet(t *testing.T) {
	r := newRig(t, 3, 8)
	r.ask(1, need(key("first", 0)))
	require.Equal(t, []int{8, 8}, r.widths)
	r.finish(r.grants[0].To, key("first", 0), "bytes")
	r.grants, r.widths = nil, nil
	r.ask(1, need(key("a", 0)), need(key("b", 7)), need(key("c", 0)))
	require.ElementsMatch(t, []member.ID{1, 2, 3}, []member.ID{r.grants[0].To, r.grants[1].To, r.grants[2].To})
	require.Equal(t, []int{4, 4, 4}, r.widths)
}

func TestNodesOfOneSlotAlwaysShareAStart(t *testing.T) {
	r := newRig(t, 3, 1)
	for _, title := range []string{"first", "second"} {
		r.grants, r.widths = nil, nil
		r.ask(1, need(key(title, 0)))
		require.Equal(t, []int{1, 1}, r.widths)
		r.finish(r.grants[0].To, key(title, 0), "bytes")
	}
}

func TestRequestsMovedBetweenOriginsAreStillOneStream(t *testing.T) {
	for name, first := range map[string]wire.Need{"from a saved segment": wire.Nothing, "from a seek": wire.Segment} {
		r := newRig(t, 3, 8)
		r.ask(1, wire.Ask{Key: key("t", 4), Need: first, Ahead: 0xff})
		ahead := r.grants[len(r.grants)-1]
		require.Equal(t, media.Lookahead, ahead.Message.Terms.Priority, name)
		r.ask(2, need(key("t", 5)))
		promoted := r.grants[len(r.grants)-1]
		require.Equal(t, ahead.To, promoted.To, name)
		require.Equal(t, wire.Terms{Priority: media.Playback, Due: 2 * time.Second, Width: ahead.Message.Terms.Width}, promoted.Message.Terms, name)
	}
}

// It may be a seek that landed there, so it goes before those who are sure to have a buffer.
func TestSwitchOfRungIsDueAtOnceAndIsNoStart(t *testing.T) {
	r, lower := newRig(t, 3, 8), media.Key{Title: "t", Rendition: media.R720, Index: 5}
	r.ask(1, wire.Ask{Key: key("t", 4), Start: wire.Continues, Due: 30 * time.Second, Ahead: 0xff})
	r.ask(1, need(lower))
	require.Equal(t, wire.Terms{Priority: media.Playback, Width: 1}, r.held[r.holders(lower)[0]][lower].Terms)
}

func TestEveryRequestIsDueWithinThePromisedTime(t *testing.T) {
	r, k := newRig(t, 3, 8), key("t", 5)
	r.ask(1, wire.Ask{Key: k, Need: wire.Segment, Start: wire.Continues, Due: time.Minute})
	require.Less(t, r.grants[0].Message.Terms.Due, wire.AnswerWithin)
}

func TestPrewarmLeavesRoomForPlayback(t *testing.T) {
	r := newRig(t, 2, 4)
	for index := range uint32(100) {
		r.prewarm(media.Prewarm, []media.Key{key("top", index)})
	}
	r.step()
	require.Len(t, r.grants, 6)
	r.ask(1, need(key("other", 0)), need(key("top", 99)))
	require.Len(t, r.holders(key("other", 0)), 1)
	require.Len(t, r.holders(key("top", 99)), 1)
}

func TestSilentWorker(t *testing.T) {
	r, start, later := newRig(t, 2, 8), key("t", 0), key("u", 1)
	r.silent.Add(2)
	r.pass(time.Second)
	r.ask(1, need(start), wire.Ask{Key: key("u", 0), Ahead: 1})
	r.silent = nil
	r.silent.Add(1)
	r.pass(200 * time.Millisecond)
	require.Equal(t, []member.ID{1, 2}, r.holders(start), "a start is hedged")
	require.Equal(t, []member.ID{1}, r.holders(later))
	r.pass(1500 * time.Millisecond)
	require.Equal(t, []member.ID{2}, r.holders(later), "the rest moves when the lease expires")
}

func TestSuccessorAdoptsRunningWork(t *testing.T) {
	r, running, saved := newRig(t, 3, 8), key("t", 3), key("t", 2)
	r.books[saved] = ledger.Record{}
	for _, k := range []media.Key{running, saved} {
		r.held[2][k] = wire.Held{Key: k, Queue: epoch - 1, Serial: 900, Terms: wire.Terms{Priority: media.Lookahead, Width: 1}}
	}
	r.ask(1, wire.Ask{Key: key("other", 0)})
	r.result(2, wire.Result{Claim: ledger.Claim{Key: running, Epoch: epoch - 1}})
	r.pass(100 * time.Millisecond)
	r.ask(1, need(running))
	require.Equal(t, 1, r.counts.Stale)
	require.Zero(t, r.counts.Saved)
	require.Equal(t, []member.ID{2}, r.holders(running))
	require.EqualValues(t, epoch, r.held[2][running].Queue)
	require.Empty(t, r.holders(saved))
}

func TestBadSourceFailsClearlyAndIsLeftAlone(t *testing.T) {
	r, k := newRig(t, 3, 8), key("t", 0)
	r.ask(1, need(k))
	for range 3 {
		r.result(r.holders(k)[0], wire.Result{
			Claim: ledger.Claim{Key: k, Epoch: epoch}, Failure: &wire.Failure{Reason: "truncated"},
		})
		r.step()
	}
	r.ask(2, need(k))
	require.Len(t, r.grants, 3)
	require.ElementsMatch(t, []member.ID{1, 2, 3}, []member.ID{r.grants[0].To, r.grants[1].To, r.grants[2].To})
	require.Equal(t, []string{"truncated", "truncated"}, []string{r.answers[0].Message.Failure, r.answers[1].Message.Failure})
	require.Len(t, r.Overview(r.now).Failures, 1)

	r.pass(31 * time.Second)
	r.ask(1, need(k))
	require.Len(t, r.grants, 4)
}

// One title's bytes may differ by its own fault.
func TestRebuildsThatDifferInTwoTitlesBenchOnlyTheirWorker(t *testing.T) {
	const bad = 2
	r := newRig(t, 3, 8)
	for turn, k := range []media.Key{key("t", 0), key("t", 10), key("u", 0)} {
		require.Empty(t, r.benched())
		r.ask(bad, r.lose(k, wire.Rebuild))
		if turn == 1 {
			require.NotContains(t, r.holders(k), member.ID(bad), "it is kept from that title")
		} else {
			r.finish(bad, k, "wrong")
		}
		require.Len(t, r.answers, turn)
		r.pass(100 * time.Millisecond)
		r.finish(r.holders(k)[0], k, "right")
		require.Equal(t, ledger.Record{Digest: media.Sum([]byte("right")), Holders: []member.ID{2, 3}}, r.answers[turn].Message.Record)
		r.pass(100 * time.Millisecond)
	}
	require.Equal(t, []member.ID{bad}, r.benched())
}

func TestAPrunedSegmentIsTriedAgainUntilItHasItsHashOrFails(t *testing.T) {
	for _, later := range []string{"right", "wrong"} {
		r, k := newRig(t, 3, 8), key("t", 0)
		r.books[k] = ledger.Record{Digest: media.Sum([]byte("right")), Facts: ledger.Facts{Pruned: true}}
		r.ask(1, need(k))
		r.finish(r.holders(k)[0], k, "wrong")
		require.Empty(t, r.answers)
		for tries := 0; len(r.answers) == 0; tries++ {
			require.Less(t, tries, 4)
			r.pass(100 * time.Millisecond)
			r.finish(r.holders(k)[0], k, later)
		}
		require.Equal(t, later == "right", r.answers[0].Message.Record.Digest == media.Sum([]byte(later)))
		require.Equal(t, later == "wrong", r.answers[0].Message.Failure != "")
	}
}

func TestFullCluster(t *testing.T) {
	r := newRig(t, 2, 4)
	watch := func(viewers int, need wire.Need) {
		for v := range viewers {
			r.ask(1, wire.Ask{Key: key(fmt.Sprint("t", v), 1), Need: need, Start: wire.Continues, Due: 20 * time.Second, Ahead: 1})
		}
		r.pass(300 * time.Millisecond)
	}
	watch(13, wire.Nothing)
	require.False(t, r.View(r.now).Full, "8 slots carry 16 viewers of 1080p")
	watch(20, wire.Nothing)
	require.NotNil(t, r.View(r.now).BitrateCap)
	watch(20, wire.Segment)
	require.True(t, r.View(r.now).Full)

	r.pass(13 * time.Second)
	require.False(t, r.View(r.now).Full)
	require.Zero(t, r.Overview(r.now).Queued, "lookahead lapses when its viewers leave")
}

func TestViewerIsToldToRetryWhileEveryWorkerIsOutOfService(t *testing.T) {
	r, k := newRig(t, 2, 4), key("t", 0)
	r.fault = "the disk is stalled"
	r.pass(time.Second)
	r.ask(1, need(k))
	r.restate(need(k), 2*time.Second)
	require.Equal(t, wire.Answer{Key: k, Retry: true, Failure: "n1: the disk is stalled"}, r.answers[0].Message)
	r.fault = ""
	r.pass(100 * time.Millisecond)
	r.ask(1, need(k))
	require.Len(t, r.holders(k), 1)
}

func TestWorkerThatCrashesWhereOthersSucceedIsBenched(t *testing.T) {
	r := newRig(t, 2, 4)
	for index := range uint32(3) {
		k := key(fmt.Sprint("t", index), 0)
		r.ask(1, need(k))
		require.Equal(t, []member.ID{1}, r.holders(k))
		r.result(1, wire.Result{Claim: ledger.Claim{Key: k, Epoch: epoch}, Failure: &wire.Failure{Reason: "crashed", Crashed: true}})
		r.pass(100 * time.Millisecond)
		r.finish(2, k, "bytes")
	}
	nodes := r.Overview(r.now).Nodes
	require.Equal(t, []string{"its encoder keeps failing: crashed", ""}, []string{nodes[0].Fault, nodes[1].Fault})
}

func TestSourcesThatOnlyOneNodeCanReadTakeNoWorkerOutOfService(t *testing.T) {
	const reader = 3
	r := newRig(t, 3, 4)
	for title := range 5 {
		k := key(fmt.Sprint("film", title), 0)
		for r.ask(1, need(k)); r.holders(k)[0] != reader; r.pass(100 * time.Millisecond) {
			r.fail(k, wire.Failure{Reason: "no such file"})
		}
		r.finish(reader, k, "bytes")
		r.pass(100 * time.Millisecond)
		r.ask(1, need(k.At(20)))
		require.Equal(t, []member.ID{reader}, r.holders(k.At(20)))
		r.finish(reader, k.At(20), "bytes")
	}
	require.Empty(t, r.benched())
}

func TestASoundEncoderDoesNotHideABrokenOne(t *testing.T) {
	for _, working := range []media.Key{key("t", 0), {Title: "film-dubbed", Rendition: media.Audio.Track(0)}} {
		r := newRig(t, 2, 4)
		for index := range uint32(3) {
			other, film := working.At(index*10), key(fmt.Sprint("film", index), 0)
			r.ask(1, need(other))
			require.Equal(t, []member.ID{1}, r.holders(other))
			r.finish(1, other, "bytes")
			r.ask(1, need(film))
			r.result(1, wire.Result{Claim: ledger.Claim{Key: film, Epoch: epoch}, Failure: &wire.Failure{Reason: "crashed", Crashed: true}})
			r.pass(100 * time.Millisecond)
			r.finish(2, film, "bytes")
		}
		require.Equal(t, "its encoder keeps failing: crashed", r.Overview(r.now).Nodes[0].Fault, working)
	}
}

func TestStartIsHedgedOnlyOnceItMakesNoProgress(t *testing.T) {
	r, k := newRig(t, 3, 1), key("t", 0) // each half should take a second
	r.ask(1, need(k))
	r.pass(2500 * time.Millisecond)
	require.Len(t, r.holders(k), 1)
	r.hung.Add(r.holders(k)[0])
	r.pass(2 * queue.TickEvery)
	require.Len(t, r.holders(k), 2)
}

func TestStartOnAHungWorkerDoesNotWaitBehindLaterStarts(t *testing.T) {
	r := newRig(t, 2, 2)
	r.ask(1, need(key("t", 0)), need(key("t", 10)), need(key("t", 20)), need(key("t", 30)))
	stuck := r.grants[0]
	r.hung.Add(stuck.To)
	for range 5 { // the other node finishes a start every half second, and is given the next at once
		r.pass(500 * time.Millisecond)
		r.ask(1, need(key("t", uint32(100+10*len(r.grants)))))
		for k := range r.held[3-stuck.To] {
			if k != stuck.Message.Key {
				r.finish(3-stuck.To, k, "bytes")
				break
			}
		}
	}
	require.Len(t, r.holders(stuck.Message.Key), 2)
}

func TestRealStartsThatWaitTogetherTakeANodeEach(t *testing.T) {
	r := newRig(t, 2, 4)
	r.ask(1, need(key("t", 0)))
	r.finish(r.holders(key("t", 0))[0], key("t", 0), "bytes")
	r.ask(1, need(key("film", 0)), need(key("film", 10)))
	require.ElementsMatch(t, []member.ID{1, 2}, append(r.holders(key("film", 0)), r.holders(key("film", 10))...))
}

func TestJobOutlivesOneCrashOnEachNodeButNotTwo(t *testing.T) {
	r, k := newRig(t, 3, 8), key("t", 0)
	r.ask(1, need(k))
	for range 6 {
		require.Empty(t, r.answers)
		r.result(r.holders(k)[0], wire.Result{
			Claim: ledger.Claim{Key: k, Epoch: epoch}, Failure: &wire.Failure{Reason: "killed", Crashed: true},
		})
		r.pass(200 * time.Millisecond)
	}
	require.Equal(t, wire.Answer{Key: k, Failure: "killed", Retry: true}, r.answers[0].Message, "the source may be sound")
}

func TestSavedVideoIsCountedApartFromSound(t *testing.T) {
	r := newRig(t, 2, 4)
	for _, k := range []media.Key{key("film", 0), {Title: "film-dubbed", Rendition: media.Audio.Track(0)}} {
		r.ask(1, need(k))
		r.finish(r.holders(k)[0], k, "bytes")
	}
	require.Equal(t, []int{2, 1}, []int{r.counts.Saved, r.counts.SavedVideo})
}

func TestHelperOfAHungWorkerTakesTheHedge(t *testing.T) {
	r, k := newRig(t, 2, 4), key("film", 0)
	r.ask(1, need(k))
	require.Len(t, r.widths, 2, "the start is shared")
	r.hung.Add(r.holders(k)[0])
	r.pass(100 * time.Millisecond)
	require.Len(t, r.holders(k), 2)
}

func TestSeekJustPastAnAbandonedRequestIsAStart(t *testing.T) {
	r := newRig(t, 3, 8)
	for index := range uint32(2) {
		r.ask(1, wire.Ask{Key: key("t", index), Need: wire.Segment, Start: []wire.Start{wire.Continues, wire.Unsure}[index], Due: 8 * time.Second})
	}
	require.Equal(t, []media.Priority{media.Playback, media.Start}, []media.Priority{r.grants[0].Message.Terms.Priority, r.grants[1].Message.Terms.Priority})
}

func TestStartShowsThatTheLogIsStuck(t *testing.T) {
	r := newRig(t, 3, 8)
	r.demand(1, &wire.Demand{Asks: []wire.Ask{need(key("t", 0))}})
	probe := r.Step(r.now).Commit
	require.NotNil(t, probe)
	require.Equal(t, r.now, r.Tick(r.now.Add(time.Second)).Proposed)
	r.Committed(r.now, probe, nil, nil)
	require.Zero(t, r.Tick(r.now.Add(time.Second)).Proposed)
}

func TestStartAvoidsAWorkerThatIsSlowToAnswer(t *testing.T) {
	r := newRig(t, 2, 8)
	first, second := media.Key{Title: "a"}, media.Key{Title: "b"}
	r.ask(1, need(first))
	require.Equal(t, []member.ID{1}, r.holders(first))
	r.now = r.now.Add(40 * time.Millisecond)
	r.report()
	r.finish(1, first, "bytes")
	r.ask(1, need(second))
	require.Equal(t, []member.ID{2}, r.holders(second))
}

func TestRebuildRunsOnTheOriginThatAsks(t *testing.T) {
	r, k := newRig(t, 6, 8), key("t", 0)
	r.books[k] = ledger.Record{Holders: []member.ID{1, 2}}
	r.ask(5, wire.Ask{Key: k, Need: wire.Rebuild, Again: true, Holders: []member.ID{1, 2}})
	require.Equal(t, []member.ID{5}, r.holders(k))
}

func TestViewersInSavedStretchesCountBeforeTheyGetThere(t *testing.T) {
	for in, full := range map[int]bool{8: true, wire.Horizon - 1: true, 0: false} {
		r := newRig(t, 2, 4)
		for v := range 30 {
			r.demand(1, &wire.Demand{Nearing: []wire.Nearing{{Key: key(fmt.Sprint("t", v), 100), In: in, Sure: true}}})
		}
		r.pass(300 * time.Millisecond)
		require.Equal(t, full, r.View(r.now).Full, in)
		require.Empty(t, r.grants)
	}
}

func TestAWorkerThatIsOnlySlowIsNotSaidToHang(t *testing.T) {
	for crawling, want := range map[bool]string{
		false: "its encoder keeps failing: it hangs",
		true:  "its work keeps falling behind: its cores may be busy, or its disk or links slow",
	} {
		r := newRig(t, 2, 4)
		r.crawling = crawling
		r.hung.Add(1)
		for index := range 3 {
			k := key(fmt.Sprint("t", index), 0)
			r.pass(6 * time.Second) // until starts trust it again
			r.ask(1, need(k))
			require.Equal(t, []member.ID{1}, r.holders(k))
			r.pass(100 * time.Millisecond)
			r.finish(2, k, "bytes")
		}
		require.Equal(t, want, r.Overview(r.now).Nodes[0].Fault)
	}
}
