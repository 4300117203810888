package queue_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

func (r *rig) speculative(g wire.Guess) {
	r.demand(2, &wire.Demand{Guesses: []wire.Guess{g}})
	r.step()
}

func (r *rig) isStart(k media.Key) bool {
	holders := r.holders(k)
	return len(holders) > 0 && r.held[holders[0]][k].Terms.Priority == media.Start
}

func inRung(k media.Key, rung media.Rendition) media.Key {
	k.Rendition = rung
	return k
}

func starting(k media.Key) wire.Request {
	return wire.Request{Viewer: 1, Ask: wire.Ask{Key: k, Need: wire.Segment, Start: wire.Starts}}
}

func TestARequestFindsItsGuessUnderWay(t *testing.T) {
	r, first := newRig(t, 4, 8), key("film", 0)
	r.speculative(wire.Guess{Viewer: 1, Key: first})
	require.Equal(t, []int{8, 8}, r.widths)
	r.pass(100 * time.Millisecond)
	r.request(starting(first))
	require.Equal(t, []int{8, 8}, r.widths, "it needs no further grant")
	r.finish(r.holders(first)[0], first, "bytes")
	require.Len(t, r.answers, 1)
}

func TestAWrongGuessGivesUpItsSlots(t *testing.T) {
	r, opening, resumed := newRig(t, 2, 8), key("film", 0), key("film", 70)
	r.speculative(wire.Guess{Viewer: 1, Key: opening})
	r.request(starting(resumed))
	require.False(t, r.isStart(opening))
	require.Equal(t, []int{8, 8}, []int{r.held[r.holders(resumed)[0]][resumed].Terms.Width, r.widths[len(r.widths)-1]})
}

func TestAGuessOutlivesARequestForTheSegmentBefore(t *testing.T) {
	r := newRig(t, 4, 8)
	r.speculative(wire.Guess{Viewer: 1, Key: key("film", 70)})
	r.request(starting(key("film", 69)))
	require.True(t, r.isStart(key("film", 69)))
	require.True(t, r.isStart(key("film", 70)))
}

func TestAChosenRungIsBegunWhereItsViewerIs(t *testing.T) {
	r, first := newRig(t, 2, 8), key("film", 70)
	choose := func(rung media.Rendition) {
		r.speculative(wire.Guess{Viewer: 1, Key: inRung(first.At(0), rung), RungOnly: true})
	}
	choose(media.R360)
	require.Empty(t, r.grants, "nobody has said where that is")

	r.speculative(wire.Guess{Viewer: 1, Key: inRung(first, media.R720)})
	choose(media.R1080)
	require.False(t, r.isStart(inRung(first, media.R720)))
	require.True(t, r.isStart(first))

	r.request(starting(first))
	r.finish(r.holders(first)[0], first, "bytes")
	choose(media.R480)
	require.True(t, r.isStart(inRung(first.At(71), media.R480)))
	choose(media.R360)
	require.Empty(t, r.holders(inRung(first.At(71), media.R360)), "one ticket buys only so many guesses")
}

func TestAPlayerThatKeepsBeginningInAnotherRungIsGuessedThere(t *testing.T) {
	const player, otherPlayer = 7, 8
	r := newRig(t, 100, 8)
	var guessedRight []bool
	for n, of := range []uint32{player, player, player, otherPlayer} {
		viewer, wanted := wire.ViewerID(n+1), key(fmt.Sprint("film", n), 0)
		r.speculative(wire.Guess{Viewer: viewer, Key: inRung(wanted, media.R720), Player: of})
		guessedRight = append(guessedRight, r.isStart(wanted))
		request := starting(wanted)
		request.Viewer = viewer
		r.request(request)
	}
	require.Equal(t, []bool{false, false, true, false}, guessedRight)
}

func TestABusyClusterMakesNoGuess(t *testing.T) {
	r := newRig(t, 2, 2)
	r.request(playsOn(2, 50, time.Second), playsOn(3, 50, time.Second))
	r.speculative(wire.Guess{Viewer: 1, Key: key("film", 0)})
	require.Empty(t, r.holders(key("film", 0)))
}
