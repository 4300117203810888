package bench

import (
	"math"
	"time"

	"github.com/wick-cluster/wick/internal/media"
)

// hls.js, as it ships, fetches ahead until it holds 60 MB or ten minutes.
const (
	deepBufferBits  = 8 * 60e6
	deepBufferLimit = 10 * time.Minute
)

// among reports whether a session belongs to a share of all sessions. Multiples of an irrational step spread evenly
// over the shards and the kinds of player, and shares with different steps are independent. No random number is
// drawn, so a share leaves the rest of the script as it was.
func among(session int, share, step float64) bool {
	_, place := math.Modf(float64(session) * step)
	return place < share
}

func (c *Config) impatient(session int) bool  { return among(session, c.Impatient, math.Phi) }
func (c *Config) deep(session int) bool       { return among(session+1, c.Deep, math.Sqrt2) }
func (c *Config) ticketless(session int) bool { return among(session+1, c.Ticketless, math.E) }

// bufferOf is how far ahead a session fetches while it plays a rendition.
func (c *Config) bufferOf(session int, r media.Rendition) time.Duration {
	if !c.deep(session) {
		return c.Buffer
	}
	return max(c.Buffer, min(deepBufferLimit, seconds(deepBufferBits/float64(r.Bitrate()))))
}

// skipped is how much of its first segment a start does not play, because it lands inside it.
func (v *viewer) skipped(l *leg, segment time.Duration) time.Duration {
	if !v.script.MidSegment || l.first == 0 {
		return 0
	}
	random := v.script.random(landingStream + int64(v.number)<<14 + int64(l.first))
	return time.Duration(random.Float64() * float64(segment))
}
