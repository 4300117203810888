package queue

// A player takes the wait for an encode for a slow line, and steps down to a rung that saves the cluster little. Only
// the queue knows how much of a download was that wait. So it times the rest, from when a segment was ready until its
// viewer asked for more, and a steering poll passes the result on as CMSD's estimated throughput.
//
// That is only advice to a player's own adaptation, so it can't override a rung that was chosen by hand. And it is never
// more than the line has just carried, since the time includes whatever else the player did. See journal/viewers-a-core.md.

import (
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/fading"
	"github.com/wick-cluster/wick/internal/dispatch/inbox"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

const (
	// timedLanes is the most open requests of a viewer whose downloads can be timed. Shaka has two.
	timedLanes = 2
	// throughputLasts is how long a measurement holds, if no download is slow meanwhile.
	throughputLasts = 4 * media.SegmentLength
	// Shaka throws a segment away at each switch. So until it holds climbingBuffer, it is told at most keepingMargin times
	// its rung's bitrate, which is enough to keep that rung and too little for the next.
	climbingBuffer = 3 * media.SegmentLength
	keepingMargin  = 2
	// leastMargin is the throughput that is worth telling, over the bitrate of its viewer's rung. Any less may come of a
	// player that rested before it asked again, and would make it step down.
	leastMargin = 1.3
)

// download is a request for a segment of video.
type download struct {
	key   media.Key
	asked time.Time
	cold  bool
}

// line is what one ticket's requests show of its network.
type line struct {
	downloads  [timedLanes]download // the newest first
	buffer     time.Duration        // as the newest was asked for
	extraLanes int                  // the most that were still waiting as one more was asked for
	// rates are those of the last two downloads, in bits a second. A lane that has not yet shown can make one too high.
	rates    [2]int
	measured time.Time
}

// oldest is the download that has to end before the viewer asks for another.
func (l *line) oldest() download { return l.downloads[l.extraLanes] }

// readyAt is when a download's bytes could begin to flow, unless it still waits. Its size is 0 if that is unknown.
func (q *Queue) readyAt(now time.Time, d download) (at time.Time, size uint32, ready bool) {
	if m, known := q.made.Get(now, d.key); known {
		return maxTime(d.asked, m.at), m.record.Size, true
	}
	return d.asked, 0, !d.cold || now.Sub(d.asked) > fading.Memory
}

// timeDownload takes an ask as the end of its viewer's oldest download.
func (q *Queue) timeDownload(now time.Time, a *inbox.Ask) {
	isRequest := a.In == 0 && !a.Left && !a.Again && a.Start != wire.Probes
	isVideo := a.Key.Rendition.Kind() == media.Video && a.Key.Rendition.Valid()
	if !isRequest || a.Viewer == 0 || !isVideo {
		return
	}
	l, known := q.lines.Get(now, a.Viewer)
	if known && l.downloads[0].key == a.Key { // it was put back to be read
		return
	}
	if a.Key.Index == l.downloads[0].key.Index+1 {
		q.measure(now, &l, a)
	} else { // it has sought, or some requests were not seen
		l.downloads = [timedLanes]download{}
	}
	l.buffer = a.Buffer
	copy(l.downloads[1:], l.downloads[:])
	l.downloads[0] = download{key: a.Key, asked: a.At, cold: a.Need == wire.Segment && a.Record == nil}
	q.lines.Put(now, a.Viewer, l)
}

func (q *Queue) measure(now time.Time, l *line, next *inbox.Ask) {
	if l.extraLanes == timedLanes || l.oldest().asked.IsZero() {
		return
	}
	from, size, ready := q.readyAt(now, l.oldest())
	switch took := next.At.Sub(from); {
	case !ready || took <= 0: // so the request was not its end, but one more lane
		l.extraLanes, l.rates = l.extraLanes+1, [2]int{}
	case size > 0:
		l.rates, l.measured = [2]int{int(8 * float64(size) / took.Seconds()), l.rates[0]}, now
	case took > media.SegmentLength:
		l.rates = [2]int{}
	}
}

// throughputOf is the bits a second that a viewer's line carries at least, or 0 if its player had better not be told.
func (q *Queue) throughputOf(now time.Time, viewer wire.ViewerID) int {
	l, _ := q.lines.Get(now, viewer)
	throughput := min(l.rates[0], l.rates[1])
	if throughput == 0 || now.Sub(l.measured) > throughputLasts {
		return 0
	}
	from, _, ready := q.readyAt(now, l.oldest())
	hasSlowed := ready && !from.IsZero() && now.Sub(from) > media.SegmentLength
	bitrate := l.downloads[0].key.Rendition.Bitrate()
	switch {
	case hasSlowed, float64(throughput) < leastMargin*float64(bitrate):
		return 0
	case l.buffer < climbingBuffer:
		return min(throughput, keepingMargin*bitrate)
	}
	return throughput
}
