package playhead

import (
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// A viewer at twice the speed needs twice the encodes, and holds half of what it seems to. Its speed shows in the
// deadlines that it states. Otherwise it shows only while its buffer is full: it then asks at the pace of play, though
// its last segment came at once. One that is kept waiting shows nothing, and keeps the pace that it had.

const (
	// fastest is the time of a segment at twice the speed. Nobody gets urgent work for more.
	fastest = media.SegmentLength / 2
	// A player that asks again within filling is taken to fill its buffer, and one that takes over resting to have rested.
	filling, resting = fastest * 3 / 4, media.SegmentLength * 3 / 2
	// jitter is the difference that is put down to a player's timers.
	jitter = media.SegmentLength / 10
	// steadyFor is how many segments in a row must take the same time. One that catches up after a wait is quick only once.
	steadyFor = 3
)

// pace is how fast a viewer plays. The zero value is the usual speed.
type pace struct {
	gain   time.Duration // how much less than its length a segment lasts
	took   time.Duration // by each of the last segments
	steady int           // counts those
}

// perSegment is the time in which the viewer plays a segment.
func (p pace) perSegment() time.Duration { return media.SegmentLength - p.gain }

func (p pace) faster() float64 { return float64(media.SegmentLength)/float64(p.perSegment()) - 1 }

// learnPace takes the request that follows another, and corrects the buffer that was estimated at the old pace.
func (r *request) learnPace(now time.Time, before request, asked *wire.Request) {
	p, took, shows := &r.pace, now.Sub(before.at), before.warm
	if asked.Stated && asked.Ask.Start == wire.Continues {
		took, shows = max(filling, now.Add(asked.Ask.Due).Sub(before.due)), true
	}
	switch {
	case !shows, before.starts, took < filling, took > resting:
		p.steady = 0
		return
	case (took - p.took).Abs() > jitter:
		p.steady = 0
	}
	p.steady = min(p.steady+1, steadyFor)
	p.took += (took - p.took) / time.Duration(p.steady)
	gain := media.SegmentLength - max(fastest, p.took)
	if gain <= jitter {
		gain = 0
	}
	if p.steady < steadyFor || (gain-p.gain).Abs() < jitter/2 {
		return
	}
	// It has played at this pace since before that showed.
	held := r.due.Sub(now) - (steadyFor+1)*max(0, gain-p.gain)
	r.due = now.Add(time.Duration(float64(max(0, held)) * float64(media.SegmentLength-gain) / float64(p.perSegment())))
	p.gain = gain
}
