// Package playhead works out from a viewer's requests whether it starts or plays on, and how much it has buffered.
//
// Players say neither unless they are set up to. But a player consumes one segment in each segment's time, so
// one that began at segment 10 twenty seconds ago, and now asks for segment 60, holds 180 s. A pause only makes
// the true buffer longer than this estimate. A skip inside the buffer makes it shorter, unseen, so whoever uses
// an estimate must still answer every request within a bounded time.
//
// A table need not see every request: a CDN hides some, and a balancer spreads them over origins.
package playhead

import (
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/fading"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// eagerWithin is the time between consecutive requests below which a viewer fetches faster than it plays.
const eagerWithin = media.SegmentLength * 3 / 4

// heardWithin is how lately a viewer must have asked for a segment to count as playing, whatever it holds.
const heardWithin = 3 * media.SegmentLength

// Table follows the viewers that it has heard of lately.
type Table struct {
	// Some clients share one ticket among several players, so a viewer can be at several positions.
	// All who have no ticket are like one such viewer. A ticket's latest request is not among the positions.
	positions fading.Map[position, request]
	latest    fading.Map[timeline, request]
	openings  openings
}

// NewTable returns a table that remembers a viewer for so long. The coordinator's must outlast a rest. An origin
// behind a balancer sees another viewer with each request, and can't afford that.
func NewTable(memory time.Duration) *Table {
	t := &Table{}
	t.positions.Memory, t.latest.Memory = memory, memory
	return t
}

// timeline is one viewer's video in whichever rung, or its audio, or its subtitles.
type timeline struct {
	viewer wire.ViewerID
	title  media.TitleID
	kind   media.Kind
}

type position struct {
	timeline
	index uint32
}

func positionOf(r *wire.Request) position {
	key := r.Ask.Key
	return position{timeline{r.Viewer, key.Title.Base(), key.Rendition.Kind()}, key.Index}
}

// request is one that the table has judged.
type request struct {
	index   uint32
	rung    media.Rendition
	at      time.Time
	due     time.Time // when the playhead reaches the segment
	starts  bool
	eager   bool
	follows bool // the table has seen the request before it
	warm    bool // its segment was saved, so that the next request comes when the player chooses
	pace    pace

	hungUp, afterHangUp bool
}

// dueOf is when the playhead reaches a later segment.
func (r request) dueOf(index uint32) time.Time {
	return r.due.Add(time.Duration(index-r.index) * r.pace.perSegment())
}

// next judges a request for the following segment.
func (r request) next(now time.Time) request {
	judged := request{index: r.index + 1, at: now, due: r.dueOf(r.index + 1), eager: now.Sub(r.at) < eagerWithin, follows: true, pace: r.pace}
	if judged.due.Before(now) { // it has stalled or paused
		judged.due = now
	}
	return judged
}

// Estimate is what is known of a request's viewer.
type Estimate struct {
	// Start is wire.Unsure if the table has not heard of the viewer, and the request does not say.
	Start wire.Start
	// Buffer is the time until the playhead reaches the segment.
	Buffer time.Duration
	// Eager says that the viewer fetches faster than it plays.
	Eager bool
	// Skipped says that it seems to play on only if this table has missed some of its requests. It may have sought.
	Skipped bool
	// Faster is by how much it plays faster than the usual speed: 1 at twice that.
	Faster float64
}

// Follow takes a request, and tells a start from playing on.
func (t *Table) Follow(now time.Time, r *wire.Request) Estimate {
	here := positionOf(r)
	last, hasLast := t.latest.Get(now, here.timeline)
	var judged request
	skipped := hasLast && here.index > last.index+1
	if last.index == here.index && last.rung != r.Ask.Key.Rendition { // it has given up waiting, and tries a lower rung
		last.hungUp = false
	}
	known := hasLast && !last.hungUp
	if known && last.index+1 != here.index && now.Sub(last.at) > heardWithin { // only the next segment ends a rest
		t.latest.Delete(here.timeline)
		known = false
	}
	switch { // the first two cases are nearly all requests, and need no other lookup
	case known && last.index+1 == here.index:
		judged = last.next(now)
		judged.learnPace(now, last, r)
	case known && last.index == here.index:
		judged, known = last, !r.Ask.Again
	case known:
		t.positions.Put(now, position{here.timeline, last.index}, last)
		fallthrough
	default:
		judged, known = t.recall(now, here, r)
		if hasLast {
			judged.pace = last.pace
		}
	}
	// An origin may have seen requests that this table has not, so its word that a viewer plays on is taken too.
	originKnowsBetter := r.Ask.Start == wire.Continues && judged.starts && !judged.afterHangUp
	if r.Stated || originKnowsBetter {
		judged.starts = r.Ask.Start == wire.Starts
		judged.due = now.Add(r.Ask.Due)
	}
	judged.rung, judged.warm = r.Ask.Key.Rendition, r.Ask.Need == wire.Nothing
	if r.Viewer != 0 {
		t.latest.Put(now, here.timeline, judged)
	} else {
		t.positions.Put(now, here, judged)
	}

	switch {
	case !judged.starts:
		return Estimate{Start: wire.Continues, Buffer: max(0, judged.due.Sub(now)), Eager: judged.eager, Skipped: skipped && !r.Stated && !judged.follows, Faster: judged.pace.faster()}
	case known, r.Ask.Start == wire.Starts:
		return Estimate{Start: wire.Starts, Faster: judged.pace.faster()}
	default:
		return Estimate{Start: wire.Unsure}
	}
}

// LastAsked gives the index of a viewer's latest request for a track's kind.
func (t *Table) LastAsked(now time.Time, viewer wire.ViewerID, track media.Key) (index uint32, known bool) {
	last, known := t.latest.Get(now, timeline{viewer, track.Title.Base(), track.Rendition.Kind()})
	return last.index, known && now.Sub(last.at) <= heardWithin
}

// HangUp takes the end of a request that got no answer. A player does that when it seeks, so whatever it asks for
// next is a start, unless it is the same segment in another rung.
func (t *Table) HangUp(now time.Time, r *wire.Request) {
	here := positionOf(r)
	t.positions.Delete(here)
	last, known := t.latest.Get(now, here.timeline)
	if known && last.index == here.index && last.rung == r.Ask.Key.Rendition { // or else the next request has come already
		last.hungUp = true
		t.latest.Put(now, here.timeline, last)
	}
}

// recall judges a request by the viewer's earlier ones. It is a start unless one of those leads up to it.
func (t *Table) recall(now time.Time, here position, r *wire.Request) (judged request, known bool) {
	restated := r.Ask.Again
	same, repeated := t.positions.Get(now, here)
	if repeated && now.Sub(same.at) <= heardWithin { // a retry, perhaps in another rung. A restatement must not turn a doubt into a certainty.
		return same, !restated
	}

	before := position{here.timeline, here.index - 1}
	previous, follows := t.positions.Get(now, before)
	if follows {
		t.positions.Delete(before)
		judged = previous.next(now)
		judged.learnPace(now, previous, r)
		return judged, true
	}

	last, known := t.latest.Get(now, here.timeline)
	if known && !last.hungUp && here.index > last.index {
		// It played through the segments in between, if about their length has passed.
		skipped := time.Duration(here.index-last.index) * media.SegmentLength
		gained := skipped - now.Sub(last.at)
		due := last.dueOf(here.index)
		if gained <= media.SegmentLength && due.After(now) {
			return request{index: here.index, at: now, due: due}, true
		}
	}

	due, playedThrough := t.openings.leave(now, here, r.Ask.Key.Rendition)
	if playedThrough {
		return request{index: here.index, at: now, due: due}, true
	}

	judged = request{index: here.index, at: now, due: now, starts: true, afterHangUp: last.hungUp}
	if here.index > 0 { // it may resume at the very end of the segment
		judged.due = now.Add(-media.SegmentLength)
	}
	return judged, known && !restated
}
