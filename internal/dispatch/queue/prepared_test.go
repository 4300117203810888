package queue_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

func slow(k media.Key) media.Key {
	k.Rendition = k.Rendition.In(media.SlowH264)
	return k
}

func preparingRig(t *testing.T) *rig {
	r := newTerm(t, 3, 8)
	r.moreBuilds = []string{media.SlowH264.Build(media.StandInBuild)}
	r.report()
	r.pass(time.Second)
	return r
}

func TestAFailingSlowEncoderRestsOnlyItsOwnLadder(t *testing.T) {
	r, failing := preparingRig(t), slow(key("t", 0))
	r.prewarm(media.Prewarm, []media.Key{failing})
	for r.pass(time.Second); len(r.holders(failing)) > 0; r.pass(time.Second) {
		r.fail(failing, wire.Failure{Reason: "the slow encoder gave up"})
	}
	require.Equal(t, failing, r.Overview(r.now).Failures[0].Key)

	r.prewarm(media.Prewarm, []media.Key{failing.At(1), key("t", 1)})
	r.pass(time.Second)
	require.Empty(t, r.holders(failing.At(1)))
	r.finish(r.holders(key("t", 1))[0], key("t", 1), "quick")
	r.prewarm(media.Prewarm, []media.Key{failing.At(1)})
	r.pass(time.Second)
	require.Empty(t, r.holders(failing.At(1)), "a quick segment shows nothing of the slow encoder")
}

func TestALostPreparedSegmentBooksOneSlot(t *testing.T) {
	r := preparingRig(t)
	ask := r.lose(slow(media.Key{Title: "t", Rendition: media.R1080, Index: 5}), wire.Rebuild)
	ask.Again, ask.Start, ask.Due = false, wire.Continues, 3*media.SegmentLength
	r.ask(1, ask)
	r.pass(time.Second)
	require.InDelta(t, 1, 3*8*r.Overview(r.now).Need, 0.1)
}
