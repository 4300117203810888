// Package media has the types by which all other packages speak of titles and segments.
//
// A Title is one revision of an entry in the catalogue. Its Plan, which the import fixes, gives its tracks
// and the boundaries of its segments. A Rendition picks one Track of the plan: a rung of the video ladder,
// an audio track or subtitles. A Key names one segment of one track, and a Digest is the hash of its bytes.
package media

import "time"

// The renditions of video. Their numbers are stored in keys, so a new one goes at the end. Only Height orders them.
const (
	R360 Rendition = iota
	R480
	R720
	R1080
	R144
	R240
	R540
	R1440
	R2160
	RLite   // see offered.go
	RSource // likewise
)

// Ladder is the standard ladder, lowest first, which an import plans. The rungs that one title has are in its plan.
var Ladder = []Rendition{R360, R480, R720, R1080}

// Tiers counts the qualities by which viewers are told apart and admitted, whatever a title's ladder:
// up to 360p, up to 480p, up to 720p, and above. Messages between nodes depend on the number.
const Tiers = 4

// Tier counts from 0. The nth rung of the standard ladder is in tier n.
func (r Rendition) Tier() int {
	for tier, top := range Ladder {
		if r.Height() <= top.Height() {
			return tier
		}
	}
	return Tiers - 1
}

// SegmentLength is the nominal play time of a segment.
const SegmentLength = 4 * time.Second

// MaxWidth is the most slots that one part of a segment can run on.
const MaxWidth = 8

var rungs = [...]struct {
	name            string
	height, bitrate int
	price           time.Duration
	share           float64
}{
	R360:  {"360p", 360, 800_000, 500 * time.Millisecond, 0.10},
	R480:  {"480p", 480, 1_400_000, 700 * time.Millisecond, 0.15},
	R720:  {"720p", 720, 2_800_000, 1200 * time.Millisecond, 0.35},
	R1080: {"1080p", 1080, 5_000_000, 2000 * time.Millisecond, 0.40},
	R144:  {"144p", 144, 150_000, 250 * time.Millisecond, 0},
	R240:  {"240p", 240, 400_000, 350 * time.Millisecond, 0},
	R540:  {"540p", 540, 1_800_000, 800 * time.Millisecond, 0},
	R1440: {"1440p", 1440, 9_000_000, 3500 * time.Millisecond, 0},
	R2160: {"2160p", 2160, 16_000_000, 7500 * time.Millisecond, 0},
	// These two are as large as each title makes them. Their heights only put them first and last.
	RLite:   {"lite", 100, 400_000, 250 * time.Millisecond, 0},
	RSource: {"source", 4320, 8_000_000, 30 * time.Millisecond, 0},
}

// MaxRungs bounds a ladder.
const MaxRungs = len(rungs)

// Height is a rung's height in pixels.
func (r Rendition) Height() int { return rungs[r.Quick()].height }

// Bitrate is a rung's average bitrate in bits a second.
func (r Rendition) Bitrate() int { return int(float64(rungs[r.Quick()].bitrate) * r.Form().Bits()) }

// Price is the list price of a quick rung's whole segment: its CPU time on one reference core.
func (r Rendition) Price() time.Duration { return rungs[r.Quick()].price }

// Share is the fraction of a standard audience that watches this rung.
func (r Rendition) Share() float64 { return rungs[r.Quick()].share }

// TimeAt is how long work of the given price takes on width slots. A fifth of it is serial.
func TimeAt(price time.Duration, width int) time.Duration {
	return price/5 + price*4/5/time.Duration(width)
}
