package queue_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/queue"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

func TestDearSourceGetsTheSlotsToKeepUp(t *testing.T) {
	for cost, want := range map[float64]int{2: 1, 3.5: 2, 5.5: 4} {
		r := newRig(t, 1, 8)
		r.ask(1, wire.Ask{Key: key("film", 0), Need: wire.Segment, Ahead: 0xff})
		r.result(1, wire.Result{Claim: ledger.Claim{Key: key("film", 0), Epoch: epoch}, Cost: cost})
		r.step()
		ahead := r.grants[len(r.grants)-1].Message
		require.Equal(t, key("film", 1), ahead.Key)
		require.Equal(t, media.Lookahead, ahead.Terms.Priority)
		require.Equal(t, want, ahead.Terms.Width, "at %v times the list price", cost)
	}
}

// made has a segment of the film encoded, at so many times its list price.
func (r *rig) made(k media.Key, cost float64) {
	r.ask(1, wire.Ask{Key: k, Need: wire.Segment, Start: wire.Continues, Due: 4 * time.Second})
	r.result(r.holders(k)[0], wire.Result{Claim: ledger.Claim{Key: k, Epoch: epoch}, Cost: cost})
	r.step()
}

func TestUnseenFilmsAreAdmittedAtWhatOthersCost(t *testing.T) {
	const slots, dear = 32, 6 // twice the guess
	r := newRig(t, 4, slots/4)
	r.made(key("film", 0), dear)
	r.pass(time.Second)
	for v := range 40 {
		r.demand(1, &wire.Demand{Arrivals: []wire.Arrival{
			{Title: media.TitleID(fmt.Sprint("film", v)), Number: uint64(v + 1), Cold: true, Unsaved: wire.Unsaved{1, 1, 1, 1}},
		}})
	}
	r.pass(100 * time.Millisecond)
	var work time.Duration
	for _, v := range r.verdicts {
		if v.Rungs > 0 {
			work += dear * media.Ladder[v.Rungs-1].Price()
		}
	}
	require.Positive(t, work)
	require.LessOrEqual(t, work/slots, 3*time.Second, "the time in which all slots make the openings")
}

func TestSegmentGetsSlotsForItsLeadIn(t *testing.T) {
	r := newRig(t, 1, 8)
	r.made(key("film", 0), 2)
	var widths []int
	for _, index := range []uint32{20, 21} {
		r.ask(1, wire.Ask{Key: key("film-long-gops", index), Need: wire.Segment, Start: wire.Continues, Due: 4 * time.Second})
		widths = append(widths, r.grants[len(r.grants)-1].Message.Terms.Width)
		r.finish(1, key("film-long-gops", index), "bytes")
	}
	require.Equal(t, []int{4, 1}, widths, "only the first must decode from a keyframe")
}

func TestSoundIsMadeFurtherAheadThanPicture(t *testing.T) {
	r, picture, sound := newRig(t, 4, 8), key("dubbed", 5), media.Key{Title: "dubbed", Rendition: media.Audio.Track(0), Index: 5}
	r.ask(1, wire.Ask{Key: picture, Need: wire.Segment, Ahead: 0xff}, wire.Ask{Key: sound, Need: wire.Segment, Ahead: 0xff})
	var leased []media.Key
	for _, g := range r.grants {
		leased = append(leased, g.Message.Key)
	}
	require.ElementsMatch(t, []media.Key{picture, picture.At(6), sound, sound.At(6), sound.At(7), sound.At(8)}, leased)
	require.Equal(t, media.Start, r.held[r.holders(sound.At(6))[0]][sound.At(6)].Terms.Priority, "the picture would suspend it")
}

func TestSeekAmongManyIsInTimeIfItCostsTwiceTheGuess(t *testing.T) {
	const overList = 2
	r := newRig(t, 4, 8)
	r.made(key("film", 0), overList)
	var seeks []wire.Ask
	for v := range 9 {
		seeks = append(seeks, need(key(fmt.Sprint("film", v), 50)))
	}
	r.ask(1, seeks...)
	require.Greater(t, len(r.grants), 1)
	for _, g := range r.grants[1:] {
		if terms := g.Message.Terms; terms.Priority == media.Start {
			require.Less(t, media.TimeAt(2*overList*media.R1080.Price()/2, terms.Width), 2500*time.Millisecond)
		}
	}
}

func TestLookaheadWaitsForTheDecoderOfTheSegmentBefore(t *testing.T) {
	r, k := newRig(t, 4, 8), key("film-long-gops", 20)
	r.made(key("film", 0), 2)
	r.ask(1, wire.Ask{Key: k, Need: wire.Segment, Start: wire.Continues, Due: 4 * time.Second, Ahead: 0xff})
	r.pass(time.Second)
	require.Empty(t, r.holders(k.At(21)))
	require.Equal(t, 4+32/8, r.PrewarmRoom(media.Prewarm), "it takes no room from prewarm")
	first := r.holders(k)
	r.finish(first[0], k, "bytes")
	r.pass(200 * time.Millisecond)
	require.Equal(t, first, r.holders(k.At(21)))
}

func TestFullClusterKeepsViewersWithTheirDecoders(t *testing.T) {
	const viewers = 24
	r, homes := newRig(t, 4, 4), map[media.TitleID]member.ID{}
	r.made(key("film", 0), 2)
	next := func(k media.Key) {
		r.ask(1, wire.Ask{Key: k, Need: wire.Segment, Start: wire.Continues, Due: 4 * time.Second})
	}
	for v := range viewers {
		next(key(fmt.Sprint("film", v), 0))
	}
	stayed, moved := 0, 0
	for random := rand.New(rand.NewPCG(1, 1)); stayed+moved < 500; {
		running := slices.DeleteFunc(slices.Clone(r.grants), func(g queue.Addressed[wire.Grant]) bool { return len(r.holders(g.Message.Key)) == 0 })
		g := running[random.IntN(len(running))]
		k := g.Message.Key
		if home, ok := homes[k.Title]; ok && home == g.To {
			stayed++
		} else if ok {
			moved++
		}
		homes[k.Title] = g.To
		r.finish(g.To, k, "bytes")
		r.pass(queue.TickEvery)
		next(k.At(k.Index + 1))
	}
	require.Greater(t, stayed, 3*moved, "by chance, a quarter would stay")
}

func TestSoundThatSeemsToContinueGoesBeforeABacklogOfPictures(t *testing.T) {
	r, sound := newRig(t, 1, 2), media.Key{Title: "dubbed", Rendition: media.Audio.Track(0), Index: 7}
	for v := range 10 {
		r.ask(1, wire.Ask{Key: key(fmt.Sprint("t", v), 5), Need: wire.Segment, Start: wire.Continues})
	}
	r.pass(time.Second)
	r.ask(1, wire.Ask{Key: sound, Need: wire.Segment, Start: wire.Continues, Due: 4 * time.Second})
	r.finish(1, key("t0", 5), "bytes")
	require.NotEmpty(t, r.holders(sound), "it gets the first free slot")
}

func TestViewerOfASourceWithNoBufferGetsIdleSlots(t *testing.T) {
	for due, want := range map[time.Duration]int{time.Second: 4, 20 * time.Second: 1} {
		r := newRig(t, 4, 8)
		r.made(key("film", 0), 2)
		r.ask(1, wire.Ask{Key: key("film", 5), Need: wire.Segment, Start: wire.Continues, Due: due})
		require.Equal(t, want, r.grants[len(r.grants)-1].Message.Terms.Width, due)
	}
}

// Status divides the reference slots by the prices in the titles' plans, to say how many viewers they could carry.
func TestStatusCountsFewerViewersWhenEveryEncodeIsDear(t *testing.T) {
	const slots, dear = 8, 2.5
	r := newRig(t, 1, slots)
	for i := range uint32(20) {
		r.made(key("film", i), dear)
	}
	require.InEpsilon(t, slots/dear, r.ReferenceSlots(), 0.25)
}
