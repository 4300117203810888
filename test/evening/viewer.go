package evening

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/audience"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/measure/bench"
	"github.com/wick-cluster/wick/internal/measure/bench/abr"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/demand"
)

// The promised times of a start.
const warmLimit, coldLimit = time.Second, 3 * time.Second

// A viewer plays one visit.
type viewer struct {
	*world
	bench.Visit
	number   int
	ticket   wire.ViewerID
	admitted time.Time
	delayed  time.Duration // as its ticket says
	cap      wire.Cap
	advised  float64
	deep     bool
	title    *media.Title
	node     *node
	ladder   []media.Track // that it was offered
	wants    media.Rendition
	next     uint32
	dry      time.Duration // when the buffer runs out
	skipped  time.Duration // of its last segment, by starting inside it. It may wait as long for the next.

	leg      int  // the next of its legs
	starting bool // it has nothing to watch, since began
	seeks    bool
	began    time.Duration

	turn      int // counts its requests, so that what comes of an earlier one is ignored
	waiter    *demand.Waiter
	receiving demand.Request // whose reply is on its way
	retry     func()         // what it waits for at its node
}

func (w *world) newViewer(visit bench.Visit) *viewer {
	w.arrived++
	title, _, _ := w.Title(visit.Title) // a Library never fails
	return &viewer{world: w, Visit: visit, number: w.arrived, title: title, node: w.anyNode(), began: w.Now, starting: true}
}

// ask begins a request, at another node if its own has died.
func (v *viewer) ask(retry func()) {
	v.hangUp()
	if v.node.dead {
		v.node = v.anyNode()
	}
	v.retry, v.node.waiting[v.number] = retry, v
}

func (v *viewer) hangUp() {
	if v.waiter != nil {
		v.node.origin.Leave(v.waiter)
	}
	if v.receiving.Viewer != 0 {
		v.node.origin.Of(v.title.ID).HangUp(v.Time(), v.receiving)
		v.receiving = demand.Request{}
	}
	v.turn, v.waiter, v.retry = v.turn+1, nil, func() {}
	delete(v.node.waiting, v.number)
}

// after runs something in a while, unless the viewer has moved on.
func (v *viewer) after(d time.Duration, run func()) {
	turn := v.turn
	v.In(d, func() {
		if turn == v.turn {
			run()
		}
	})
}

func (v *viewer) arrive() {
	v.ask(v.arrive)
	arrival := demand.ArrivalAt(v.Library, v.title, audience.ReadHabits(v.Library))
	prepared := v.preparedLadder(v.title)
	if prepared != nil {
		arrival = wire.Arrival{Title: v.title.ID}
	}
	arrival.Viewer = wire.ViewerID(v.number)
	v.rankArrival(&arrival)
	v.node.origin.Of(v.title.ID).Admit(v.Time(), v.title, arrival, func(verdict wire.Verdict) {
		v.hangUp()
		m := v.minute()
		m.Arrivals[verdict.Rungs]++
		m.Ranks[v.rank()].Arrivals[verdict.Rungs]++
		if verdict.Rungs > 0 {
			v.ladder = v.title.Plan.Offered(verdict.Rungs)
			if verdict.Lite {
				v.ladder = v.title.Plan.Offered(media.LastResort)
			}
			if prepared != nil {
				v.ladder = prepared
			}
			v.takeTicket()
			if verdict.Delayed && v.ticket != 0 {
				v.delayed = v.Now - v.began
			}
			v.In(approach, v.nextLeg)
			return
		}
		if v.Now-v.began > coldLimit {
			m.LateRefusals++
		}
		for _, l := range v.Legs {
			for t := l.From; t < l.To && t < v.Ramp+v.Duration; t += media.SegmentLength {
				v.minutes[t/time.Minute].Wanted += bits(l.Rendition)
			}
		}
	})
}

func (v *viewer) takeTicket() {
	v.deep = v.Deep > 0 && v.random.Float64() < v.Deep
	if v.Nameless > 0 && v.random.Float64() < v.Nameless {
		return
	}
	v.ticket, v.admitted = wire.ViewerID(v.number), v.Time().Add(v.began-v.Now)
	v.cap.Viewer = v.ticket
	if v.Steered > 0 && v.random.Float64() < v.Steered {
		v.In(wire.PollEvery, v.poll)
	}
}

func (v *viewer) poll() {
	if v.Now < v.Legs[len(v.Legs)-1].To {
		v.anyNode().origin.Of(v.title.ID).Steer(v.Time(), v.rankedCap(), func(next wire.Cap) {
			v.advised, next.Throughput = float64(next.Throughput), 0 // a poll says only its cap
			v.cap = next
		})
		v.In(wire.PollEvery, v.poll)
	}
}

func bits(r media.Rendition) float64 { return float64(r.Bitrate()) * media.SegmentLength.Seconds() }

// nextLeg starts, seeks, switches or leaves. A start outlasts its leg if need be, so that none is hidden.
func (v *viewer) nextLeg() {
	if v.leg < len(v.Legs) && v.Legs[v.leg].Switched {
		v.wants, v.leg = v.Legs[v.leg].Rendition, v.leg+1
		v.At(v.Legs[v.leg-1].To, v.nextLeg)
		return
	}
	v.stall()
	v.hangUp()
	if v.leg == len(v.Legs) {
		return
	}
	l := v.Legs[v.leg]
	v.seeks = v.leg > 0
	if v.seeks {
		v.began = v.Now
	}
	v.leg, v.wants, v.next, v.starting, v.dry = v.leg+1, l.Rendition, uint32(l.First), true, 0
	v.fetch()
}

func (v *viewer) stall() {
	if v.dry > 0 && v.next < v.title.Plan.Segments() {
		v.minute().Stalled += max(0, v.Now-v.dry-v.skipped).Seconds()
	}
}

func variantOf(r media.Rendition) abr.Variant {
	return abr.Variant{Peak: 1.1 * float64(r.Bitrate()), Average: float64(r.Bitrate())}
}

func (v *viewer) state() abr.State {
	s := abr.State{Line: v.Line * variantOf(v.wants).Peak, Segment: media.SegmentLength, Buffer: max(0, v.dry-v.Now), Advised: v.advised}
	for i, rung := range v.ladder {
		if i > 0 && rung.Rendition.Tier() > v.wants.Tier() {
			break
		}
		s.Variants = append(s.Variants, variantOf(rung.Rendition))
		if rung.Rendition.Tier() <= media.R720.Tier() {
			s.Listed = i
		}
	}
	return s
}

// capped is the rung whose segments the playlist of a chosen one lists.
func (v *viewer) capped(chosen media.Track) media.Rendition {
	if v.cap.Capped && !chosen.Copied && chosen.Rendition.Height() > v.cap.Top.Height() {
		return v.cap.Top.In(chosen.Rendition.Form())
	}
	return chosen.Rendition
}

func (v *viewer) fetch() {
	if v.next >= v.title.Plan.Segments() {
		return
	}
	state := v.state()
	r := demand.Request{Title: v.title, Key: media.Key{Title: v.title.ID, Rendition: v.capped(v.ladder[v.Player.Choose(state)]), Index: v.next}}
	r.Viewer, r.Admitted, r.Delayed = v.ticket, v.admitted, v.delayed
	if v.CMCD {
		r.Hint = demand.Hint{Startup: v.starting, Buffer: state.Buffer}
	}
	v.requestAudio(r)
	v.request(r, v.Now)
	if patience := v.Player.Patience(state); patience > 0 && v.waiter != nil {
		v.after(patience, func() {
			v.Player.GaveUp(v.state(), patience)
			v.fetch()
		})
	}
}

func (v *viewer) request(r demand.Request, sent time.Duration) {
	v.ask(func() { v.request(r, sent) })
	r.Arrived = v.Time()
	origin, warm := v.node.origin, v.Has(r.Key)
	wake := func(_ demand.Outcome, err error) {
		v.waiter = nil
		v.after(0, func() { v.answered(r, sent, warm, err) })
	}
	if v.CDN && r.Key.Index < v.Opened {
		if v.starting && !v.seeks {
			origin.Of(v.title.ID).Opens(v.Time(), r, demand.Around(v.Library, r, false))
		}
		v.answered(r, sent, true, nil)
		return
	}
	v.orderLostAhead(r)
	reply, _ := origin.Request(r, wake) // a Library never fails
	if !reply.Saved {
		v.waiter = reply.Waiter
		return
	}
	if !slices.Equal(reply.Record.Holders, gone) {
		v.answered(r, sent, true, nil)
		return
	}
	priority := media.Playback
	if reply.Start {
		priority = media.Start
	}
	if reply.Start && origin.Of(v.title.ID).MayRebuildLocally() {
		turn := v.turn
		v.node.remake(r, func() {
			if turn == v.turn {
				v.answered(r, sent, true, nil)
			}
		})
	}
	v.waiter = origin.Rebuild(r, reply.Record, priority, wake)
}

func (v *viewer) answered(r demand.Request, sent time.Duration, warm bool, err error) {
	v.hangUp()
	m := v.minute()
	m.Requests++
	if v.Now-sent > coldLimit {
		m.Slow++
	}
	if v.starting {
		v.started(m, warm, err)
	} else if err != nil && v.dry > 0 {
		m.Shed++
	}
	if err != nil {
		v.after(time.Second, v.fetch)
		return
	}
	d := abr.Download{Bits: (1 - v.Sparse) * bits(r.Key.Rendition), Sent: v.Time().Add(sent - v.Now), Wait: v.Now - sent}
	d.Transfer = time.Duration(d.Bits / v.state().Line * float64(time.Second))
	v.receiving = r
	v.after(d.Transfer, func() {
		v.receiving = demand.Request{}
		v.Player.Loaded(v.state(), d)
		v.stall()
		v.play(r.Key.Rendition)
		buffer := v.Buffer
		if v.deep {
			buffer = min(10*time.Minute, time.Duration(8*60e6/bits(r.Key.Rendition)*float64(media.SegmentLength)))
		}
		v.after(v.dry-buffer-v.Now, v.fetch)
	})
}

// play adds a segment to the buffer, and counts as much of it as will be played before the next seek or the end of the visit.
func (v *viewer) play(got media.Rendition) {
	v.minute().Fetched += media.SegmentLength.Seconds()
	v.skipped = 0
	if v.MidSegment && v.dry == 0 && v.next > 0 {
		v.skipped = time.Duration(v.random.Int64N(int64(media.SegmentLength)))
	}
	from := max(v.dry, v.Now)
	v.next, v.dry = v.next+1, from+media.SegmentLength-v.skipped

	for i, l := range v.Legs[v.leg-1:] {
		if i > 0 && !l.Switched {
			break
		}
		begins, ends := max(from, l.From), min(v.dry, l.To, v.Ramp+v.Duration)
		if ends <= begins {
			continue
		}
		m, seconds := &v.minutes[begins/time.Minute], (ends - begins).Seconds()
		v.playByRank(begins, seconds, got, l.Rendition)
		m.Played += seconds
		m.Got += seconds * float64(min(got.Quick().Bitrate(), l.Rendition.Bitrate()))
		m.Wanted += seconds * float64(l.Rendition.Bitrate())
		if got.IsPrepared() {
			m.Prepared += seconds
		}
		if got == media.RLite {
			m.Lite += seconds
		}
		if got == media.RSource {
			m.Source += seconds
		}
	}
}

// requestAudio asks for the audio beside a segment of video. It takes its slots, but nobody waits for it.
func (v *viewer) requestAudio(r demand.Request) {
	r.Key.Rendition, r.Arrived = media.Audio.Track(0), v.Time()
	if v.title.Plan.Has(r.Key) && !v.node.dead {
		_, _ = v.node.origin.Request(r, func(demand.Outcome, error) {}) // a Library never fails
	}
}

func (v *viewer) started(m *Minute, warm bool, err error) {
	took, limit, late := v.Now-v.began, warmLimit, &m.Late
	if !warm {
		limit, m.Cold = coldLimit, append(m.Cold, took)
	}
	if v.seeks {
		late = &m.LateSeeks
	}
	if took > limit {
		*late++
	} else if err != nil {
		m.Dropped++
	}
	v.starting = false
	v.At(v.Legs[v.leg-1].To, v.nextLeg)
}

func (w *world) crawl() {
	title := w.rows[w.random.IntN(len(w.rows))]
	r := demand.Request{Title: title, Key: media.Key{Title: title.ID, Rendition: media.R1080, Index: w.random.Uint32N(title.Plan.Segments())}, Arrived: w.Time()}
	if w.Has(r.Key) {
		w.In(transit, w.crawl)
		return
	}
	_, _ = w.anyNode().origin.Request(r, func(demand.Outcome, error) { w.In(transit, w.crawl) }) // a Library never fails
}
