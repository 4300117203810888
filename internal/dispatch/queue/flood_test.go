package queue_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/admission"
	"github.com/wick-cluster/wick/internal/dispatch/queue"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// finishAll ends each job once it is leased, and lists them in that order.
func (r *rig) finishAll() (order []media.Key) {
	for done := 0; done < len(r.grants); done++ {
		g := r.grants[done]
		order = append(order, g.Message.Key)
		r.finish(g.To, g.Message.Key, "bytes")
	}
	return order
}

func TestSeekGoesBeforeAFloodOfViewersWhoMoved(t *testing.T) {
	r, seek := newRig(t, 3, 8), key("seek", 500)
	for i := range 60 { // 5 s of all slots
		played := key(fmt.Sprint("t", i), 100)
		r.books[played] = ledger.Record{}
		r.ask(1, need(played.At(101)))
	}
	r.ask(2, need(seek))
	require.Contains(t, r.finishAll()[:24], seek, "among the work of the first 2 s")
}

func TestSeekDuringABurstOfNewViewersIsStillAStart(t *testing.T) {
	r, seek := newRig(t, 3, 8), key("seek", 500)
	for i := range 20 {
		first := key(fmt.Sprint("t", i), 0)
		r.demand(1, &wire.Demand{Arrivals: []wire.Arrival{{Title: first.Title}}})
		r.ask(1, need(first))
	}
	r.ask(2, need(seek))
	r.finishAll()
	last := r.grants[len(r.grants)-1].Message
	require.Equal(t, seek, last.Key)
	require.Equal(t, media.Start, last.Terms.Priority)
}

func TestFloodOfRebuildsIsNarrow(t *testing.T) {
	r := newRig(t, 20, 10)
	r.pass(time.Second)
	for i := range 60 {
		r.demand(1, &wire.Demand{Asks: []wire.Ask{r.lose(key(fmt.Sprint("t", i), 7), wire.Rebuild)}})
	}
	r.step()
	require.Equal(t, 2, r.widths[0], "the least that makes 1080p in 0.6 s")
}

func TestNewViewerWhoResumesBehindAnotherIsAStart(t *testing.T) {
	r, resumed := newRig(t, 3, 8), key("t", 76)
	for _, rung := range media.Ladder {
		r.books[media.Key{Title: "t", Rendition: rung}] = ledger.Record{}
	}
	r.demand(2, &wire.Demand{Arrivals: []wire.Arrival{{Title: "t"}}})
	taken := func(origin member.ID, k media.Key) media.Priority {
		r.ask(origin, wire.Ask{Key: k, Need: wire.Segment, Start: wire.Continues, Due: time.Minute})
		return r.grants[len(r.grants)-1].Message.Terms.Priority
	}
	require.Equal(t, media.Playback, taken(1, key("t", 30)), "at another origin")
	require.Equal(t, media.Start, taken(2, resumed))
	require.Equal(t, media.Playback, taken(2, key("t", 90)), "once that viewer has come")
}

func TestBurstThatResumesPastSavedOpeningsIsAdmittedOnlyAsFarAsItFits(t *testing.T) {
	for unsaved, all := range map[float64]bool{0.9: false, 0.05: true} {
		r, work, admitted := newRig(t, 5, 7), time.Duration(0), 0
		r.pass(time.Second)
		title := func(number uint64) media.TitleID { return media.TitleID(fmt.Sprint("t", number)) }
		for number := uint64(1); number <= 400; number++ {
			for _, rung := range media.Ladder {
				r.books[media.Key{Title: title(number), Rendition: rung}] = ledger.Record{}
			}
			arrival := wire.Arrival{Title: title(number), Number: number, Unsaved: wire.Unsaved{unsaved, unsaved, unsaved, unsaved}}
			r.demand(1, &wire.Demand{Arrivals: []wire.Arrival{arrival}})
		}
		r.pass(admission.Patience(false) + queue.TickEvery)
		require.Len(t, r.verdicts, 400, "before origins go by their own")
		for _, v := range r.verdicts {
			if v.Rungs > 0 {
				work, admitted = work+media.Ladder[v.Rungs-1].Price(), admitted+1
			}
		}
		if all {
			require.Equal(t, 400*media.R1080.Price(), work, "titles that are nearly all saved")
		} else {
			require.LessOrEqual(t, work/35, wire.AnswerWithin)
			require.Greater(t, admitted, 120)
		}
	}
}

func TestFetchesOfSavedOpeningsShortenNoLadderUntilTheyPlayOn(t *testing.T) {
	for start, whole := range map[wire.Start]bool{wire.Unsure: true, wire.Continues: false} {
		r := newRig(t, 3, 8)
		r.pass(time.Second)
		for i := range 100 {
			r.ask(1, wire.Ask{Key: key(fmt.Sprint("t", i), 0), Start: start, Ahead: 1})
		}
		r.pass(time.Second)
		require.Equal(t, whole, r.View(r.now).BitrateCap == nil)
	}
}

func TestFetchesInSavedStretchesShortenNoLadderUntilTheyComeNearer(t *testing.T) {
	r := newRig(t, 3, 8)
	for _, in := range []int{5, 5, 4} {
		for i := range 100 {
			r.demand(1, &wire.Demand{Nearing: []wire.Nearing{{Key: key(fmt.Sprint("t", i), 6), In: in}}})
		}
		r.pass(time.Second)
		require.Equal(t, in == 5, r.View(r.now).BitrateCap == nil)
	}
}

func TestViewersWhoFillTheirBuffersWithinOneMessageCount(t *testing.T) {
	r := newRig(t, 3, 8)
	for i := range 100 {
		k := key(fmt.Sprint("t", i), 10)
		r.demand(1, &wire.Demand{Nearing: []wire.Nearing{{Key: k, In: 9}, {Key: k, In: 8}}})
	}
	r.pass(time.Second)
	require.NotNil(t, r.View(r.now).BitrateCap)
}

func TestOnlyThoseWhoPlayOnThroughSavedSegmentsStayBooked(t *testing.T) {
	for name, c := range map[string]struct {
		titles  int // that are read in turn, 25 a second
		playsOn bool
	}{
		"a crawler":                 {titles: 1000},
		"one that soon comes round": {titles: 80},
		"viewers":                   {titles: 80, playsOn: true},
	} {
		r := newRig(t, 3, 8)
		for i := range 300 {
			k, in := key(fmt.Sprint("t", i%c.titles), 20), 19
			if c.playsOn {
				in -= i / c.titles
			}
			r.demand(1, &wire.Demand{Nearing: []wire.Nearing{{Key: k, In: in}, {Key: k, In: in - 1, Sure: true}}})
			r.pass(40 * time.Millisecond)
		}
		view := r.View(r.now)
		require.Equal(t, c.playsOn, view.Full, name)
		require.Equal(t, c.playsOn, view.BitrateCap != nil, name)
	}
}

func TestWorkersThatAreStillCatchingUpShortenNoLadder(t *testing.T) {
	r := newTerm(t, 5, 4)
	r.fault = "catching up with the cluster"
	r.report()
	for number := uint64(1); number <= 4; number++ {
		arrival := wire.Arrival{Title: media.TitleID(fmt.Sprint("t", number)), Number: number, Unsaved: wire.Unsaved{1, 1, 1, 1}}
		r.demand(1, &wire.Demand{Arrivals: []wire.Arrival{arrival}})
	}
	r.step()
	r.fault = ""
	r.pass(admission.Patience(false))
	require.Len(t, r.verdicts, 4)
	for _, v := range r.verdicts {
		require.Equal(t, len(media.Ladder), v.Rungs)
	}
}

func TestRestatementKeepsARequestAndMakesNothingTwice(t *testing.T) {
	r, k := newRig(t, 3, 8), key("t", 5)
	ask := wire.Ask{Key: k, Need: wire.Segment, Start: wire.Continues, Ahead: 1}
	r.ask(1, ask)
	r.finish(r.holders(k.At(6))[0], k.At(6), "bytes")
	r.pass(time.Second)
	r.ask(2, ask) // from an origin that has yet to hear of that
	require.Empty(t, r.holders(k.At(6)))
	for ask.Again = true; r.now.Before(time.Unix(1010, 0)); r.pass(time.Second) {
		r.ask(1, ask)
	}
	r.finish(r.holders(k)[0], k, "bytes")
	r.pass(time.Second)
	require.Len(t, r.answers, 2)
	require.Len(t, r.grants, 2)
}

// Thirteen starts in 1080p are much work, but take only 26 of the 35 slots.
func TestTheLineMovesWhileSlotsAreIdle(t *testing.T) {
	r := newRig(t, 5, 7)
	r.pass(time.Second)
	var early wire.Demand
	for i := range 13 {
		first := key(fmt.Sprint("early", i), 0)
		early.Arrivals, early.Asks = append(early.Arrivals, wire.Arrival{Title: first.Title}), append(early.Asks, need(first))
	}
	r.demand(1, &early)
	r.step()
	for number := uint64(1); number <= 100; number++ {
		arrival := wire.Arrival{Title: media.TitleID(fmt.Sprint("t", number)), Number: number, Unsaved: wire.Unsaved{1, 1, 1, 1}, Cold: true, Waits: true}
		r.demand(1, &wire.Demand{Arrivals: []wire.Arrival{arrival}})
	}
	r.pass(200 * time.Millisecond)
	require.Len(t, r.verdicts, 5, "two parts each, for the nine slots")
	for _, v := range r.verdicts {
		require.Positive(t, v.Rungs)
	}
}

// Seventeen starts in 1080p have 34 of the 35 slots, and will all end at once.
func TestTheLineMovesBeforeSlotsAreIdleIfViewersAreSlowToAsk(t *testing.T) {
	r := newRig(t, 5, 7)
	r.pass(time.Second)
	arrive := func(from, to uint64) (firsts []wire.Ask) {
		var d wire.Demand
		for number := from; number <= to; number++ {
			first := key(fmt.Sprint("t", number), 0)
			arrival := wire.Arrival{Title: first.Title, Unsaved: wire.Unsaved{1, 1, 1, 1}, Cold: true, Waits: true}
			if from > 1 { // the first ones came in on their origin's credit
				arrival.Number = number
			}
			d.Arrivals, firsts = append(d.Arrivals, arrival), append(firsts, need(first))
		}
		r.demand(1, &d)
		return firsts
	}
	firsts := arrive(1, 17)
	r.pass(100 * time.Millisecond)
	r.ask(1, firsts...)
	arrive(18, 120)
	r.pass(200 * time.Millisecond)
	require.GreaterOrEqual(t, len(r.verdicts), 17, "enough to take over every slot")
	require.Less(t, len(r.verdicts), 50, "and not the whole line")
	for _, v := range r.verdicts {
		require.Positive(t, v.Rungs)
	}
}

func TestARebuildThatSeemsToContinueUsesSpareSlots(t *testing.T) {
	r := newRig(t, 5, 32)
	r.pass(time.Second)
	ask := r.lose(key("t", 7), wire.Rebuild)
	ask.Start, ask.Due = wire.Continues, media.SegmentLength
	r.ask(1, ask)
	require.Less(t, media.TimeAt(media.R1080.Price()/2, r.widths[0]), 500*time.Millisecond)
}
