package queue_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// lose records a segment whose holders are gone.
func (r *rig) lose(k media.Key, need wire.Need) wire.Ask {
	r.books[k] = ledger.Record{Digest: media.Sum([]byte("right")), Holders: []member.ID{8, 9}}
	return wire.Ask{Key: k, Need: need, Again: true, Start: wire.Starts, Holders: []member.ID{8, 9}}
}

func (r *rig) fail(k media.Key, f wire.Failure) {
	r.result(r.holders(k)[0], wire.Result{Claim: ledger.Claim{Key: k, Epoch: epoch}, Failure: &f})
	r.step()
}

func (r *rig) benched() (ids []member.ID) {
	for _, node := range r.Overview(r.now).Nodes {
		if node.Fault != "" {
			ids = append(ids, node.ID)
		}
	}
	return ids
}

func TestRestoreRunsOnDisksThatAreTooTightForPrewarm(t *testing.T) {
	r, lost, fresh := newRig(t, 3, 8), key("t", 0), key("t", 1)
	r.tight = true
	r.pass(time.Second)
	r.prewarm(media.Prewarm, []media.Key{fresh})
	r.ask(1, r.lose(lost, wire.RebuildLater))
	require.Empty(t, r.holders(fresh))
	require.Equal(t, media.Restore, r.grants[0].Message.Terms.Priority)
	r.finish(r.grants[0].To, lost, "right")
	require.Equal(t, []member.ID{2, 3}, r.answers[0].Message.Record.Holders)
}

func TestPinnedWorkRunsOnDisksThatAreTooTightForPrewarm(t *testing.T) {
	r, pinned := newRig(t, 3, 8), key("pinned", 0)
	r.tight = true
	r.pass(time.Second)
	for index := range uint32(r.PrewarmRoom(media.Prewarm)) {
		r.prewarm(media.Prewarm, []media.Key{key("t", index)})
	}
	require.Zero(t, r.PrewarmRoom(media.Prewarm))
	require.Positive(t, r.PrewarmRoom(media.Pinned))
	r.prewarm(media.Pinned, []media.Key{pinned})
	r.pass(20 * time.Millisecond)
	require.Len(t, r.grants, 1)

	var sent wire.Grant
	require.NoError(t, wire.Decode(wire.Encode(r.grants[0].Message), &sent))
	require.Equal(t, pinned, sent.Key)
	require.Equal(t, media.Pinned, sent.Terms.Priority)
	require.Equal(t, wire.Prewarm, wire.ClassOf(sent.Terms.Priority))
}

func TestRebuildForAStartIsWideAndGoesBeforeColdStarts(t *testing.T) {
	r, k := newRig(t, 5, 16), key("t", 0)
	for i := range 20 {
		r.ask(1, need(key(fmt.Sprint("cold", i), 0)))
	}
	r.ask(1, r.lose(k, wire.Rebuild))
	for _, g := range r.grants {
		r.finish(g.To, g.Message.Key, "right")
		if holders := r.holders(k); len(holders) > 0 {
			require.Equal(t, media.MaxWidth, r.held[holders[0]][k].Terms.Width)
			require.Negative(t, r.held[holders[0]][k].Terms.Due)
			return
		}
	}
	t.Fatal("the rebuild was never leased")
}

func TestLaggingOriginIsToldTheNewHolders(t *testing.T) {
	r, k := newRig(t, 3, 8), key("t", 0)
	ask := r.lose(k, wire.Rebuild)
	ask.Holders = []member.ID{6, 7}
	r.ask(1, ask)
	require.Empty(t, r.grants)
	require.Equal(t, r.books[k], r.answers[0].Message.Record)
}

func TestLeadIsNotBenchedForItsHelpersBytes(t *testing.T) {
	r, k := newRig(t, 6, 8), key("t", 0)
	r.ask(7, r.lose(k, wire.Rebuild))
	require.True(t, r.grants[0].Message.Shared)
	r.finish(r.grants[0].To, k, "half wrong")
	require.False(t, r.grants[1].Message.Shared)
	r.finish(r.grants[1].To, k, "right")
	require.Len(t, r.answers, 1)
	require.Empty(t, r.benched())
}

func TestLeaseThatWaitsForItsSourceTakesNoRoom(t *testing.T) {
	r := newRig(t, 3, 8)
	r.stalled = "film"
	for index := range uint32(12) {
		r.ask(1, need(key("film", 10*index)))
		r.pass(100 * time.Millisecond)
	}
	r.ask(1, need(key("t", 0)))
	require.Len(t, r.holders(key("t", 0)), 1)
	require.Contains(t, r.Overview(r.now).Failures[0].Reason, "source")
}

func TestUnavailableSourceIsTriedWhileAViewerWaitsAndIsNoWorkersFault(t *testing.T) {
	r, k := newRig(t, 3, 8), key("film", 0)
	for range 20 {
		r.ask(1, need(k))
		r.fail(k, wire.Failure{Reason: "503", Unavailable: true})
		r.pass(300 * time.Millisecond)
	}
	require.Empty(t, r.answers)
	r.finish(r.holders(k)[0], k, "bytes")
	require.Empty(t, r.answers[0].Message.Failure)
	require.Empty(t, r.benched())
}

func TestAMemberThatCanNotReadASourceHandsItsJobOn(t *testing.T) {
	r, k := newRig(t, 3, 1), key("film", 0)
	r.prewarm(media.Pinned, []media.Key{k})
	for range 3 {
		require.Empty(t, r.Overview(r.now).Failures, "a member has yet to try")
		r.step()
		r.fail(k, wire.Failure{Reason: "no such folder", Unavailable: true})
	}
	failures := r.Overview(r.now).Failures
	require.Len(t, failures, 1)
	require.True(t, failures[0].MayPass)
}

func TestTitleThatFailsRestsForLongerEachTime(t *testing.T) {
	r, tries := newRig(t, 1, 1), 0
	for range 10 * 60 {
		r.prewarm(media.Prewarm, []media.Key{key("film", 0), key("film", 1), key("film", 2), key("film", 3)})
		for r.step(); len(r.held[1]) > 0; tries++ {
			for k := range r.held[1] {
				r.fail(k, wire.Failure{Reason: "no such folder", Unavailable: true})
				break
			}
		}
		r.pass(time.Second)
	}
	require.InDelta(t, 18, tries, 2, "in ten minutes, nine tries of the two segments that a worker holds")
	require.Less(t, r.alarms, 10)
}

func TestAbandonedRequestGivesUpItsClaim(t *testing.T) {
	r, k := newRig(t, 3, 8), key("t", 0)
	r.ask(1, wire.Ask{Key: k, Need: wire.Segment, Ahead: 1})
	r.ask(2, need(k))
	r.pass(100 * time.Millisecond)
	r.demand(1, &wire.Demand{Left: []media.Key{k}})
	r.pass(100 * time.Millisecond)
	require.Equal(t, media.Start, r.held[r.holders(k)[0]][k].Terms.Priority, "another origin still waits")
	r.demand(2, &wire.Demand{Left: []media.Key{k}})
	r.pass(400 * time.Millisecond)
	require.Zero(t, r.View(r.now).Leases)
}

func TestViewerWhoIsWatchingDoesNotWaitOutAFloodOfStarts(t *testing.T) {
	r, k := newRig(t, 3, 8), key("watched", 5)
	for i := range 120 { // 10 s of all slots
		r.ask(1, need(key(fmt.Sprint("flood", i), 0)))
	}
	r.ask(1, wire.Ask{Key: k, Need: wire.Segment, Start: wire.Continues, Due: time.Second})
	require.Contains(t, r.finishAll()[:36], k, "among the work of the first 3 s")
}

func TestSoundOfAStartTakesNoSlotFromItsPicture(t *testing.T) {
	alone, dubbed := newRig(t, 1, 8), newRig(t, 1, 8)
	picture, sound := key("dubbed", 0), media.Key{Title: "dubbed", Rendition: media.Audio.Track(0)}
	alone.ask(1, need(picture))
	dubbed.ask(1, need(sound), need(picture))
	require.Equal(t, alone.held[1][picture].Terms, dubbed.held[1][picture].Terms)
	require.Less(t, dubbed.held[1][sound].Terms.Due, dubbed.held[1][picture].Terms.Due)
}

func TestNextSegmentGoesToTheEncoderThatMadeTheLast(t *testing.T) {
	r := newRig(t, 4, 8)
	r.ask(1, need(key("t", 0)), playOn(key("film", 0), 4*time.Second))
	last := r.holders(key("film", 0))[0]
	r.finish(r.holders(key("t", 0))[0], key("t", 0), "bytes")
	r.finish(last, key("film", 0), "bytes")
	require.NotEqualValues(t, 1, last, "any job would go there")
	r.ask(1, wire.Ask{Key: key("film", 1), Need: wire.Segment, Start: wire.Continues, Due: 4 * time.Second})
	require.Equal(t, []member.ID{last}, r.holders(key("film", 1)))
}

func TestSourceThatIsMovedIsReadAtItsNewPlaceAtOnce(t *testing.T) {
	r, given, waiting := newRig(t, 3, 8), key("film", 0), key("film", 10)
	for _, k := range []media.Key{given, waiting} {
		r.ask(1, wire.Ask{Key: k, Need: wire.Segment, Start: wire.Continues})
	}
	for range 3 {
		r.fail(given, wire.Failure{Reason: "no such file"})
	}
	require.Equal(t, "no such file", r.answers[0].Message.Failure)
	other := key("film", 20) // its bytes were at hand
	r.ask(1, need(other))
	r.finish(r.holders(other)[0], other, "made")
	require.Contains(t, r.books, other)

	r.books[whereabouts] = ledger.Record{Digest: media.Sum([]byte("elsewhere"))}
	r.grants = nil
	r.fail(waiting, wire.Failure{Reason: "no such file"})
	r.ask(1, need(given))
	require.Len(t, r.grants, 2)
	for _, g := range r.grants {
		require.Equal(t, r.books[whereabouts].Digest.String(), g.Message.Plan.Source.Location)
	}
}

func TestAnEvictedSegmentIsNotLostWhileTheArchiveMayReturn(t *testing.T) {
	r, k := newRig(t, 3, 8), key("t", 0)
	r.books[k] = ledger.Record{Digest: media.Sum([]byte("right")), Facts: ledger.Facts{Archived: true}}
	r.ask(1, wire.Ask{Key: k, Need: wire.Rebuild, Again: true})
	for len(r.answers) == 0 {
		r.fail(k, wire.Failure{Reason: "the source has changed"})
	}
	require.True(t, r.answers[0].Message.Retry)
}

func TestRequestOutwaitsADiskFaultThatHasJustEnded(t *testing.T) {
	r, k := newRig(t, 3, 8), key("t", 0)
	r.disk.Fault = "the disk is stalled"
	r.pass(time.Second)
	r.ask(1, need(k))
	r.disk.Fault = ""
	r.pass(300 * time.Millisecond)
	require.Empty(t, r.answers)
	require.Len(t, r.holders(k), 1)
}

func TestAViewerWhoIsWatchingIsNotRefusedForFullDisks(t *testing.T) {
	r := newRig(t, 3, 8)
	r.disk.Fault = "the disk is full"
	r.pass(time.Second)
	watching := wire.Ask{Key: key("t", 5), Need: wire.Segment, Start: wire.Continues, Due: 20 * time.Second}
	r.ask(1, watching)
	r.restate(watching, 10*time.Second)
	require.NotEmpty(t, r.View(r.now).Room.Refusal, "by which origins refuse newcomers")
	r.disk.Fault = ""
	r.restate(watching, time.Second)
	require.Empty(t, r.answers)
	r.finish(r.holders(watching.Key)[0], watching.Key, "bytes")
	require.Len(t, r.answers, 1)
	require.Empty(t, r.answers[0].Message.Failure)
}

// Its source is sound, and a node or a worker with that build can start at any time.
func TestATitleWhoseEncoderNoNodeHasIsRefusedWithARetryHint(t *testing.T) {
	r := newRig(t, 3, 8)
	watching := wire.Ask{Key: key("film-of-a-lost-build", 5), Need: wire.Segment, Start: wire.Continues}
	r.ask(1, watching)
	r.restate(watching, 4*time.Second)
	require.NotEmpty(t, r.answers)
	require.Contains(t, r.answers[0].Message.Failure, `has the encoder "ffmpeg/0"`)
	require.True(t, r.answers[0].Message.Retry)
}

func TestTheOverviewListsTheEncodersOfLiveNodes(t *testing.T) {
	r := newRig(t, 3, 8)
	require.ElementsMatch(t, []string{media.StandInBuild, filmBuild}, r.Overview(r.now).Builds)
	require.Empty(t, r.Overview(r.now.Add(time.Minute)).Builds, "every node has fallen silent")
}

func TestJobThatNoWorkerCanTakeIsRefusedAnewUntilOneCan(t *testing.T) {
	r, k := newRig(t, 3, 8), key("t", 0)
	r.fault = "the disk is stalled"
	r.pass(time.Second)
	r.ask(1, need(k))
	r.pass(2200 * time.Millisecond)
	again := wire.Ask{Key: k, Need: wire.Segment, Again: true}
	r.ask(1, again)
	require.Len(t, r.answers, 1)

	r.ask(1, again) // for a request that came later
	r.pass(200 * time.Millisecond)
	require.Len(t, r.answers, 2, "a second wait would outlast the promised time")
	require.True(t, r.answers[1].Message.Retry)

	r.fault = ""
	r.pass(300 * time.Millisecond)
	r.ask(1, again)
	r.finish(r.holders(k)[0], k, "bytes")
	require.Len(t, r.answers, 3)
	require.Empty(t, r.answers[2].Message.Failure)
}

func TestViewersKeepTheirWidthUnderCrawlers(t *testing.T) {
	r := newRig(t, 10, 10)
	for turn := range 20 { // each second, 20 crawlers get a segment and ask for another
		for _, g := range r.grants {
			r.finish(g.To, g.Message.Key, "bytes")
		}
		r.pass(time.Second)
		r.grants = nil
		for i := range 20 {
			r.ask(1, need(key(fmt.Sprint("crawled", i), uint32(10*turn))))
		}
	}
	width := func(k media.Key) int {
		r.ask(2, need(k))
		width := r.held[r.holders(k)[0]][k].Terms.Width
		r.finish(r.holders(k)[0], k, "bytes")
		return width
	}
	require.Equal(t, 1, width(key("crawled", 0)))

	r.demand(2, &wire.Demand{Arrivals: []wire.Arrival{{Title: "opened"}}})
	require.Greater(t, width(key("opened", 100)), 1, "a viewer who resumes")
	r.ask(2, wire.Ask{Key: key("played", 5), Start: wire.Continues, Due: 20 * time.Second})
	require.Greater(t, width(key("played", 100)), 1, "a viewer who seeks")
	require.Equal(t, 1, width(key("played", 200)), "a scrubber")
}

func TestARestoreGoesOnUndisturbedWhenRepairStopsWaiting(t *testing.T) {
	r, k := newRig(t, 3, 8), key("t", 7)
	r.ask(1, r.lose(k, wire.RebuildLater))
	r.pass(30 * time.Second)
	before := r.Jobs(k.Title)
	r.demand(1, &wire.Demand{Left: []media.Key{k}})
	r.step()
	require.Equal(t, before, r.Jobs(k.Title))
	r.pass(time.Minute)
	require.Equal(t, before, r.Jobs(k.Title))
	require.Len(t, r.grants, 1)
}
