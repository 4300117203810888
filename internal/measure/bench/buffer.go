package bench

import (
	"time"

	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/media"
)

// A buffer is the segments that a viewer has and has not yet played. It logs what is played, and every stall.
type buffer struct {
	log    *logbook
	habit  record.Habit
	dry    time.Time // when it runs out; zero until a start's first segment
	queued []queued
	// allowance is how long the buffer may be empty before that counts as a stall. A viewer who skipped
	// part of its first segment may wait as long for its second.
	allowance time.Duration
	viewing   record.Viewing
}

type queued struct {
	plays       record.Interval
	got, wanted media.Rendition
}

// lasts is how long it takes to play the buffer.
func (b *buffer) lasts() time.Duration { return max(0, time.Until(b.dry)) }

// length is the length of the video in the buffer.
func (b *buffer) length() time.Duration { return Kinds[b.habit].videoIn(b.lasts()) }

// refillAt is when a player fetches again that fills its buffer to most, and then rests until least is left.
func (b *buffer) refillAt(least, most time.Duration) time.Time {
	if b.length() < most {
		return time.Now()
	}
	return b.dry.Add(-Kinds[b.habit].playTime(least))
}

// add takes a segment that has just come, of which the beginning may be skipped.
func (b *buffer) add(length, skipped time.Duration, got, wanted media.Rendition) {
	now := time.Now()
	b.stallUntil(now, wanted)
	b.playUntil(now)
	if b.log.window.Has(b.log.at(now)) {
		b.viewing.Fetched += record.TimeOf(length)
	}
	b.log.fetched(b.habit, length)
	kind := &Kinds[b.habit]
	ends := b.dry.Add(kind.playTime(length - skipped))
	b.queued = append(b.queued, queued{record.Interval{From: b.log.at(b.dry), To: b.log.at(ends)}, got, wanted})
	b.dry, b.allowance = ends, kind.playTime(skipped)
}

// drop empties the buffer, as a seek or the session's end does.
func (b *buffer) drop(now time.Time) {
	b.playUntil(now)
	b.dry, b.queued = time.Time{}, nil
}

func (b *buffer) playUntil(now time.Time) {
	for at := b.log.at(now); len(b.queued) > 0 && b.queued[0].plays.From < at; b.queued = b.queued[1:] {
		q := &b.queued[0]
		b.log.spread(b.habit, record.Interval{From: q.plays.From, To: min(at, q.plays.To)}, func(t record.Time) record.Moment {
			return record.Moment{Played: t, Got: min(bits(q.got, t), bits(q.wanted, t)), Wanted: bits(q.wanted, t)} // its screen shows no more
		})
		played := b.log.window.Overlap(q.plays.From, min(at, q.plays.To))
		if q.got == media.RLite {
			b.viewing.Lite += played
		}
		if q.got == media.RSource {
			b.viewing.Source += played
		}
		if q.plays.To > at {
			q.plays.From = at
			return
		}
	}
}

// stallUntil counts the time since the buffer ran out, if it has.
func (b *buffer) stallUntil(now time.Time, wanted media.Rendition) {
	if !now.After(b.dry) {
		return
	}
	if !b.dry.IsZero() {
		excused := min(b.allowance, now.Sub(b.dry))
		stall := record.Interval{From: b.log.at(b.dry.Add(excused)), To: b.log.at(now)}
		b.viewing.Excused += b.log.window.Overlap(b.log.at(b.dry), stall.From)
		b.log.spread(b.habit, stall, func(t record.Time) record.Moment { return record.Moment{Stalled: t, Wanted: bits(wanted, t)} })
		if stalled := b.log.window.Overlap(stall.From, stall.To); stalled > 0 {
			b.viewing.Stalled += stalled
			b.viewing.Stalls++
		}
	}
	b.dry = now
}

// bits stands for the quality of some video, which is the same in every form of a rung.
func bits(r media.Rendition, t record.Time) float64 {
	return float64(r.Quick().Bitrate()) * t.Seconds()
}
