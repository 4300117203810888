// Package media defines titles, the quality ladder, segment keys and digests.
package media

import (
	"fmt"
	"time"
)

// Rendition is one rung of the quality ladder.
type Rendition uint8

// The ladder, from the lowest quality to the highest.
const (
	R360 Rendition = iota
	R480
	R720
	R1080
)

// Ladder lists every rendition, lowest first.
var Ladder = [...]Rendition{R360, R480, R720, R1080}

// SegmentLength is the nominal play time of a segment.
const SegmentLength = 4 * time.Second

// MaxWidth is the most slots that one part of a segment can run on.
const MaxWidth = 8

var rungs = [len(Ladder)]struct {
	name            string
	height, bitrate int
	price           time.Duration
	share           float64
}{
	R360:  {"360p", 360, 800_000, 500 * time.Millisecond, 0.10},
	R480:  {"480p", 480, 1_400_000, 700 * time.Millisecond, 0.15},
	R720:  {"720p", 720, 2_800_000, 1200 * time.Millisecond, 0.35},
	R1080: {"1080p", 1080, 5_000_000, 2000 * time.Millisecond, 0.40},
}

// ParseRendition reads a name such as 720p.
func ParseRendition(s string) (Rendition, error) {
	for _, r := range Ladder {
		if rungs[r].name == s {
			return r, nil
		}
	}
	return 0, fmt.Errorf("%q is not a rendition: use 360p, 480p, 720p or 1080p", s)
}

// Valid reports whether r is on the ladder.
func (r Rendition) Valid() bool { return int(r) < len(rungs) }

func (r Rendition) String() string { return rungs[r].name }

// Height is the picture's height in pixels.
func (r Rendition) Height() int { return rungs[r].height }

// Bitrate is the average video bitrate in bits a second.
func (r Rendition) Bitrate() int { return rungs[r].bitrate }

// Price is the list price of a whole segment: its CPU time on one reference core.
func (r Rendition) Price() time.Duration { return rungs[r].price }

// Share is the fraction of a standard audience that watches this rendition.
func (r Rendition) Share() float64 { return rungs[r].share }

// TimeAt is how long work of the given price takes on width slots. A fifth of it is serial.
func TimeAt(price time.Duration, width int) time.Duration {
	return price/5 + price*4/5/time.Duration(width)
}

// Variant is what a playlist declares about a rendition.
type Variant struct {
	Width, Height    int
	Codecs           string
	Bandwidth        int // peak, in bits a second
	AverageBandwidth int
}
