package queue

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wick-cluster/wick/internal/dispatch/inbox"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// fetcher is a player that keeps some requests open, and receives one segment at a time.
type fetcher struct {
	lanes  int
	buffer time.Duration
	rate   func(index int) float64 // of its line, over its rung's bitrate
	wait   func() time.Duration    // for an encode, after the one before it
}

// poll is what a player was told, over its rung's bitrate.
type poll struct {
	received int // segments
	advice   float64
}

func (f fetcher) play(segments int) (polls []poll) {
	const viewer = 1
	q, began, bitrate := &Queue{}, time.Unix(1e9, 0), float64(media.R1080.Bitrate())
	record := &ledger.Record{Size: uint32(bitrate * media.SegmentLength.Seconds() / 8)}
	events, received := map[time.Duration][]func(time.Time){}, 0
	at := func(when time.Duration, do func(time.Time)) { events[when] = append(events[when], do) }

	var done []time.Duration
	var saved, last time.Duration
	for index := range segments {
		key, asked := media.Key{Title: "film", Rendition: media.R1080, Index: uint32(index)}, time.Duration(index)*time.Millisecond
		if index >= f.lanes {
			asked = done[index-f.lanes]
		}
		saved = max(saved, asked) + f.wait()
		last = max(last, saved) + scale(media.SegmentLength, 1/f.rate(index))
		done = append(done, last)
		at(asked, func(now time.Time) {
			q.timeDownload(now, &inbox.Ask{Ask: wire.Ask{Key: key, Need: wire.Segment, Start: wire.Continues}, At: now, Viewer: viewer, Buffer: f.buffer})
		})
		at(saved, func(now time.Time) { q.made.Put(now, key, &made{now, record}) })
		at(last, func(time.Time) { received++ })
	}
	for when := wire.PollEvery; when < done[segments-f.lanes-1]; when += wire.PollEvery {
		at(when, func(now time.Time) {
			polls = append(polls, poll{received, float64(q.throughputOf(now, viewer)) / bitrate})
		})
	}
	for _, when := range slices.Sorted(maps.Keys(events)) {
		for _, do := range events[when] {
			do(began.Add(when))
		}
	}
	return polls
}

func TestAPlayerIsNeverToldMoreThanItsLineCarries(t *testing.T) {
	told := 0
	for seed := range uint64(500) {
		r := rand.New(rand.NewPCG(seed, 0))
		rate, longest := 0.3+5*r.Float64(), time.Duration(1+r.IntN(6))*time.Second
		f := fetcher{lanes: 1 + r.IntN(4), buffer: 20 * time.Second, rate: func(int) float64 { return rate }}
		f.wait = func() time.Duration { return 100*time.Millisecond + time.Duration(r.Int64N(int64(longest))) }
		for _, p := range f.play(40) {
			assert.LessOrEqual(t, p.advice, rate*1.001, "seed %d", seed)
			if p.advice > 0 {
				told++
			}
		}
	}
	assert.Positive(t, told)
}

func waitingFetcher(lanes int) fetcher {
	return fetcher{lanes: lanes, buffer: 20 * time.Second, rate: func(int) float64 { return 4 }, wait: func() time.Duration { return 3 * time.Second }}
}

func TestAPlayerThatIsKeptWaitingIsToldWhatItsLineCarries(t *testing.T) {
	for lanes := 1; lanes <= timedLanes; lanes++ {
		for _, p := range waitingFetcher(lanes).play(20)[3:] {
			assert.InDelta(t, 4, p.advice, 0.01, "%d lanes", lanes)
		}
	}
}

func TestAPlayerIsLeftToItselfOnceItsLineFails(t *testing.T) {
	const fallsAt = 10
	for lanes := 1; lanes <= timedLanes; lanes++ {
		slowed := waitingFetcher(lanes)
		slowed.rate = func(index int) float64 {
			if index >= fallsAt {
				return 0.2
			}
			return 4
		}
		stale := slices.DeleteFunc(slowed.play(20), func(p poll) bool { return p.received < fallsAt || p.advice == 0 })
		assert.LessOrEqual(t, len(stale), 2, "polls with advice, in the wait for the first slow segment and as it begins to come")
	}
}

func TestAPlayerWithAShortBufferIsToldOnlyEnoughToKeepItsRung(t *testing.T) {
	short := waitingFetcher(1)
	short.buffer = media.SegmentLength
	for _, p := range short.play(20)[3:] {
		assert.InDelta(t, keepingMargin, p.advice, 0.01)
	}
}
