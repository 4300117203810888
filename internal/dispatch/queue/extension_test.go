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
	r.ask(1, hitBefore(first))
	runner := r.holders(first)[0]
	r.finish(runner, first, "bytes")
	r.pass(100 * time.Millisecond)
	r.ask(1, hitBefore(next))
	return runner
}

func (r *rig) finishExtension(worker member.ID, key media.Key) {
	r.result(worker, wire.Result{Claim: ledger.Claim{Key: key, Epoch: epoch}, Extended: true})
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
		require.Len(t, r.answers, 1)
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
	hit := hitBefore(media.Key{Title: video.Title, Rendition: media.Sound.Track(0), Index: 21})
	hit.Ahead = 0b1111_1100
	r.ask(1, hit)
	last := r.extensions[len(r.extensions)-1]
	require.Equal(t, runner, last.To)
	require.Equal(t, wire.Span{First: hit.Key.At(23), Count: 6}, last.Message.Span)
}
