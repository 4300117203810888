package queue_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/dispatch/queue"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// jump sends a request with a ticket that its origin can't place, and gives the terms of its lease.
func (r *rig) jump(index uint32) wire.Terms {
	k := key("t", index)
	r.request(wire.Request{Viewer: 7, Ask: need(k)})
	return r.held[r.holders(k)[0]][k].Terms
}

func TestATicketPaysForAFewSeeksAMinute(t *testing.T) {
	r := newRig(t, 3, 64)
	for n := range uint32(6) {
		require.Equal(t, media.Start, r.jump(100*n).Priority)
	}
	require.Equal(t, media.Playback, r.jump(700).Priority)
	r.pass(10 * time.Second)
	require.Equal(t, media.Start, r.jump(800).Priority)
}

func TestSeeksThatAreGivenUpCostNothing(t *testing.T) {
	r := newRig(t, 3, 64)
	for n := range uint32(20) {
		require.Equal(t, media.Start, r.jump(40*n).Priority)
		r.demand(1, &wire.Demand{Left: []media.Key{key("t", 40*n)}})
	}
}

func TestAStartThatItsSecondSegmentOvertakesIsStillAStart(t *testing.T) {
	r := newRig(t, 3, 64)
	r.jump(101)
	require.Equal(t, media.Start, r.jump(100).Priority)
}

func TestLanesAreDueInTheOrderAskedAndAtThePaceOfPlay(t *testing.T) {
	r := newRig(t, 3, 64)
	r.jump(0)
	r.jump(1)
	last := r.jump(2)
	for _, index := range []uint32{5, 3, 4, 9, 7} {
		terms := r.jump(index)
		require.Equal(t, media.Playback, terms.Priority)
		require.Equal(t, media.SegmentLength, terms.Due-last.Due, "segment %d", index)
		last = terms
	}
}

func TestASeekIntoADownloadWithoutATicketIsAStart(t *testing.T) {
	r := newRig(t, 3, 64)
	for index := range uint32(40) {
		r.ask(1, need(key("t", index)))
	}
	for _, seek := range []media.Key{key("t", 30), key("t", 42)} {
		r.ask(2, need(seek))
		terms := r.held[r.holders(seek)[0]][seek].Terms
		require.LessOrEqual(t, terms.Due, time.Duration(0), "segment %d", seek.Index)
	}
}

// termsOf gives the terms on which a worker holds a segment.
func (r *rig) termsOf(index uint32) wire.Terms {
	k := key("t", index)
	return r.held[r.holders(k)[0]][k].Terms
}

func TestALaneThatFetchesEveryFifthSegmentDoesNotRunAhead(t *testing.T) {
	for rest, priority := range map[time.Duration]media.Priority{queue.TickEvery: media.Playback, time.Second: media.Start} {
		r := newRig(t, 3, 64)
		for _, index := range []uint32{104, 100, 101, 102, 103} {
			r.ask(1, need(key("t", index)))
		}
		r.finish(r.holders(key("t", 104))[0], key("t", 104), "bytes")
		r.pass(rest)
		r.ask(1, need(key("t", 109)))
		require.Equal(t, priority, r.termsOf(109).Priority, "after %s", rest)
	}
}

func TestALaneKeepsItsTurnWhenEarlierSegmentsAreAskedFor(t *testing.T) {
	r := newRig(t, 3, 64)
	for _, index := range []uint32{108, 110, 112, 114} {
		r.ask(1, need(key("t", index)))
	}
	turn := r.termsOf(114).Due
	r.ask(1, need(key("t", 111)))
	r.ask(1, need(key("t", 113)))
	require.Equal(t, turn, r.termsOf(114).Due)
}
