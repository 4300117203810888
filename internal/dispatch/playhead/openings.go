package playhead

import (
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// A CDN may hold the saved opening of a title. Its viewer then fetches a playlist, and is next heard of a minute into
// the title. Taken for a start, it would seem to hold nothing from then on, and go before those who are running dry.

// usualLead is the furthest that an ordinary player's requests are ahead of its playhead.
const usualLead = 10 * media.SegmentLength

// openings holds when viewers fetched their playlists, until they ask for a segment or must have played all that was saved.
type openings struct {
	of    map[timeline]opening
	swept time.Time
}

type opening struct {
	began        time.Time
	firstUnsaved map[media.Rendition]uint32
	longest      uint32 // of those
}

func (o opening) dueOf(index uint32) time.Time {
	return o.began.Add(time.Duration(index) * media.SegmentLength)
}

// Opens takes a viewer's request for the playlist of a rung whose opening is saved.
func (t *Table) Opens(now time.Time, r *wire.Request) {
	t.openings.sweep(now)
	line := positionOf(r).timeline
	_, isPlaying := t.latest.Get(now, line)
	if isPlaying {
		return
	}
	o, changesRung := t.openings.of[line]
	if !changesRung {
		o.began, o.firstUnsaved = now, map[media.Rendition]uint32{}
	}
	o.firstUnsaved[r.Ask.Key.Rendition] = uint32(r.In) + 1
	o.longest = max(o.longest, uint32(r.In)+1)
	t.openings.of[line] = o
}

func (all *openings) sweep(now time.Time) {
	if all.of == nil {
		all.of = map[timeline]opening{}
	}
	if now.Sub(all.swept) < media.SegmentLength {
		return
	}
	all.swept = now
	for line, o := range all.of {
		if now.After(o.dueOf(o.longest)) {
			delete(all.of, line)
		}
	}
}

// leave forgets a viewer's opening, and reports whether playing it would have led to a request just now.
func (all *openings) leave(now time.Time, here position, rung media.Rendition) (due time.Time, playedThrough bool) {
	o, opened := all.of[here.timeline]
	if !opened {
		return due, false
	}
	delete(all.of, here.timeline)
	due = o.dueOf(here.index)
	mayResume := now.Sub(o.began) < media.SegmentLength
	inStep := due.After(now) && due.Sub(now) <= usualLead
	return due, inStep && !mayResume && here.index <= o.firstUnsaved[rung]
}
