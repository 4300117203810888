package queue_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/queue"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// newLargeRig stays large even if only one of its workers is left.
func newLargeRig(t *testing.T) *rig { return newRig(t, 3, queue.DefaultPolicy().LargeFrom) }

// beginRun makes the segment before a key, has a viewer fetch that, and gives its worker.
func (r *rig) beginRun(next media.Key) member.ID {
	first := next.At(next.Index - 1)
	r.ask(1, playOn(first, 20*time.Second))
	runner := r.holders(first)[0]
	r.finish(runner, first, "bytes")
	r.pass(100 * time.Millisecond)
	r.ask(1, hitBefore(next))
	return runner
}

func (r *rig) finishExtension(worker member.ID, key media.Key) {
	r.result(worker, wire.Result{Claim: ledger.Claim{Key: key, Epoch: epoch, Receipts: []ledger.Receipt{{Node: 1}, {Node: 2}}}, Extended: true})
}

func TestLookaheadHasNoJobOnlyIfTheClusterIsLargeAndItsWorkerNew(t *testing.T) {
	k, old := key("film", 21), newLargeRig(t)
	old.oldRelease = true
	for _, r := range []*rig{newRig(t, 3, 8), old} {
		runner := r.beginRun(k)
		require.Equal(t, []member.ID{runner}, r.holders(k))
		require.Empty(t, r.extensions)
	}

	r := newLargeRig(t)
	runner := r.beginRun(k)
	r.ask(2, hitBefore(k))
	r.prewarm(media.Prewarm, []media.Key{k})
	require.Empty(t, r.Jobs(k.Title))
	require.Len(t, r.extensions, 1)
	require.Equal(t, runner, r.extensions[0].To)

	r.finishExtension(runner, k)
	r.pass(100 * time.Millisecond)
	require.Contains(t, r.books, k)
	require.Equal(t, 2, r.counts.Saved)
}

func TestARequestTakesAnExtensionOverUnlessItsWorkerIsSilent(t *testing.T) {
	for _, silent := range []bool{false, true} {
		r, k := newLargeRig(t), key("film", 21)
		runner := r.beginRun(k)
		if silent {
			r.silent.Add(runner)
		}
		r.pass(time.Second)
		r.ask(1, playOn(k, 20*time.Second))
		require.Len(t, r.holders(k), 1)
		require.Equal(t, !silent, r.holders(k)[0] == runner)
		require.Equal(t, !silent, r.grants[len(r.grants)-1].Message.TakesOver)
	}
}

func TestARequestThatCrossesAnExtensionsClaimIsAnswered(t *testing.T) {
	for _, claimFirst := range []bool{false, true} {
		r, k := newLargeRig(t), key("film", 21)
		runner := r.beginRun(k)
		if claimFirst {
			r.finishExtension(runner, k)
		}
		r.ask(1, playOn(k, 20*time.Second))
		if !claimFirst {
			r.finishExtension(runner, k)
		}
		r.pass(100 * time.Millisecond)
		require.Equal(t, k, r.answers[len(r.answers)-1].Message.Key)
		require.Empty(t, r.holders(k))
	}
}

func TestAClaimWithNoJobIsTakenOnlyFromAWorkerThatHasRuns(t *testing.T) {
	r, k := newLargeRig(t), key("film", 21)
	r.finishExtension(2, k)
	r.pass(100 * time.Millisecond)
	require.NotContains(t, r.books, k)

	inherited := []wire.Run{{Span: wire.Span{First: k, Count: 1}, Price: time.Second}}
	r.hear(2, wire.Uplink{Report: &wire.Report{Slots: r.slots, Runs: inherited}})
	r.finishExtension(2, k)
	r.pass(100 * time.Millisecond)
	require.Contains(t, r.books, k)

	r.ask(1, hitBefore(k.At(22)))
	require.EqualValues(t, 2, r.extensions[0].To, "the adopted run goes on")
	require.NotNil(t, r.extensions[0].Message.Plan, "this coordinator can't know which plan the worker has")
}

func TestALargeClusterLeasesAudioInBlocks(t *testing.T) {
	r, video := newLargeRig(t), key("film-dubbed", 21)
	runner := r.beginRun(video)
	hit := hitBefore(media.Key{Title: video.Title, Rendition: media.Audio.Track(0), Index: 21})
	hit.Ahead = 0b1111_1100
	r.ask(1, hit)
	last := r.extensions[len(r.extensions)-1]
	require.Equal(t, runner, last.To)
	require.Equal(t, wire.Span{First: hit.Key.At(23), Count: 6}, last.Message.Span)
}

// watch is a request with a ticket, from an origin that watches the log.
func (r *rig) watch(key media.Key, need wire.Need, buffer, waited time.Duration) {
	r.inbox.Publish(r.pulse)
	ask := wire.Ask{Key: key, Need: need, Start: wire.Continues, Due: buffer, Ahead: 1, Again: waited > 0}
	r.demand(1, &wire.Demand{Requests: []wire.Request{{Viewer: 7, Ask: ask, Stated: true, WatchesLog: true, Waited: waited}}})
	r.pass(2 * queue.TickEvery)
}

func TestARequestMovesItsRunOnUnreadUnlessItsWorkerIsGone(t *testing.T) {
	r, k := newLargeRig(t), key("film", 21)
	runner := r.beginRun(k)
	r.watch(k, wire.Nothing, 10*time.Second, 0)
	require.Equal(t, k.At(22), r.extensions[1].Message.Span.First)
	require.Zero(t, r.handedBack)

	r.silent.Add(runner)
	r.pass(time.Second)
	r.watch(k.At(22), wire.Nothing, 10*time.Second, 0)
	require.Equal(t, 1, r.handedBack)
	require.Equal(t, k.At(23), r.extensions[2].Message.Span.First)
	require.NotEqual(t, runner, r.extensions[2].To)
}

func TestAWaitForARunGetsAJobOnlyOnceItIsPressing(t *testing.T) {
	for name, c := range map[string]struct {
		buffer, waited time.Duration
		jobs           int
	}{
		"it has time":          {buffer: 10 * time.Second},
		"and is restated":      {buffer: 8 * time.Second, waited: 2 * time.Second},
		"its buffer runs out":  {buffer: 3 * time.Second, waited: 2 * time.Second, jobs: 1},
		"its player may leave": {buffer: 10 * time.Second, waited: 10 * time.Second, jobs: 1},
	} {
		r, k := newLargeRig(t), key("film", 21)
		r.beginRun(k)
		r.watch(k, wire.Segment, c.buffer, c.waited)
		require.Len(t, r.holders(k), c.jobs, name)
	}
}

func TestAViewerWhoChangesItsRungEndsItsRunUnlessAnotherSharesThat(t *testing.T) {
	for _, shared := range []bool{false, true} {
		r, k := newLargeRig(t), key("film", 21)
		r.beginRun(k)
		r.watch(k, wire.Nothing, 10*time.Second, 0)
		if shared {
			r.ask(1, hitBefore(k.At(22)))
		}
		r.watch(media.Key{Title: k.Title, Rendition: media.R360, Index: 22}, wire.Segment, 10*time.Second, 0)
		r.ask(1, playOn(k.At(22), time.Second))
		require.Equal(t, shared, r.grants[len(r.grants)-1].Message.TakesOver)
	}
}
