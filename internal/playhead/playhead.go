// Package playhead infers where viewers are from their requests, which name no viewer.
//
// A request for a segment continues a stream if some earlier request for the segment before it,
// in the same rendition, has not been continued yet. Any other request is a start, a seek or a
// switch. A switch is treated as a start: nothing was made ahead for it, and it can't be told from
// a second viewer who resumes at that place.
package playhead

import (
	"time"

	"github.com/wick-cluster/wick/internal/media"
)

const (
	// memory is the least time for which a silent stream is remembered. The most is twice that.
	memory = 15 * time.Second
	// maxBuffer bounds how far ahead of its playhead a player is believed to fetch.
	maxBuffer = 10 * time.Minute
)

// streams holds, for each segment, when the streams that will ask for it next will play it.
type streams map[media.Key][]time.Time

// Tracker follows streams. The zero value is ready to use.
type Tracker struct {
	recent, older streams
	turned        time.Time
}

// Follow ends the stream that a request continues, and returns how long its viewer can wait for
// the segment. It reports false for a start or a seek.
func (t *Tracker) Follow(now time.Time, key media.Key) (due time.Duration, continues bool) {
	t.forget(now)
	// A recent stream is less likely to have been abandoned.
	for _, s := range [...]streams{t.recent, t.older} {
		plays := s[key]
		if len(plays) == 0 {
			continue
		}
		if s[key] = plays[1:]; len(plays) == 1 {
			delete(s, key)
		}
		return max(0, plays[0].Sub(now)), true
	}
	return 0, false
}

// Expect notes a request for a segment that plays after due, so that the next one continues it.
func (t *Tracker) Expect(now time.Time, key media.Key, due time.Duration) {
	t.forget(now)
	next := key.At(key.Index + 1)
	t.recent[next] = append(t.recent[next], now.Add(min(due, maxBuffer)+media.SegmentLength))
}

// Due is the time left until the viewer who last asked for a segment plays it.
func (t *Tracker) Due(now time.Time, key media.Key) time.Duration {
	plays := t.recent[key.At(key.Index + 1)]
	if len(plays) == 0 {
		return 0
	}
	return max(0, plays[len(plays)-1].Sub(now)-media.SegmentLength)
}

func (t *Tracker) forget(now time.Time) {
	age := now.Sub(t.turned)
	if t.recent != nil && age < memory {
		return
	}
	t.older, t.recent, t.turned = t.recent, streams{}, now
	if age >= 2*memory {
		t.older = nil
	}
}
