// Package abr chooses renditions as hls.js and Shaka Player do with their default settings.
//
// Both judge the line by how long a segment took, so to them a slow origin is a slow line. They differ in how much
// of the wait for the first byte they forgive, and in whether they give a request up. test/adapt holds these
// models against recordings of the real players.
package abr

import (
	"math"
	"time"
)

// Variant is what a playlist declares, in bits a second.
type Variant struct{ Peak, Average float64 }

// State is what a player knows when it chooses. A rung is a place in Variants.
type State struct {
	Variants []Variant // those that suit its screen, lowest first
	Listed   int       // the rung that the playlist lists first, or the nearest to it
	Line     float64   // bits a second, which a browser can tell roughly
	Advised  float64   // the throughput in the CMSD of its last steering poll, or 0
	Segment  time.Duration
	Buffer   time.Duration
}

// Download is a segment that has arrived.
type Download struct {
	Bits           float64
	Sent           time.Time
	Wait, Transfer time.Duration // until the first byte, and from then until the last
}

// Player adapts for one session.
type Player interface {
	// Choose gives the rung of the next segment.
	Choose(s State) int
	// Patience is how long the player waits for that segment's first byte before it gives up for a lower rung, or 0 for ever.
	Patience(s State) time.Duration
	// GaveUp says that the patience ran out. The state is that of this moment.
	GaveUp(s State, waited time.Duration)
	// Loaded says that the segment came.
	Loaded(s State, d Download)
}

// Fixed always takes the best variant that suits its screen.
type Fixed struct{}

// Choose implements Player.
func (Fixed) Choose(s State) int { return len(s.Variants) - 1 }

// Patience implements Player.
func (Fixed) Patience(State) time.Duration { return 0 }

// GaveUp implements Player.
func (Fixed) GaveUp(State, time.Duration) {}

// Loaded implements Player.
func (Fixed) Loaded(State, Download) {}

// average is an exponentially weighted mean, in which a sample's weight is the time that it covers.
type average struct{ halfLife, sum, weight float64 }

func (a *average) add(weight, value float64) {
	kept := math.Exp2(-weight / a.halfLife)
	a.sum, a.weight = a.sum*kept+value*(1-kept), a.weight*kept+(1-kept)
}

func (a *average) or(prior float64) float64 {
	if a.weight == 0 {
		return prior
	}
	return a.sum / a.weight
}

// throughput is the lower of a quick and a slow mean, so it falls quickly and recovers slowly.
type throughput struct{ quick, slow average }

func newThroughput(quick, slow float64) throughput {
	return throughput{average{halfLife: quick}, average{halfLife: slow}}
}

func (t *throughput) add(bits float64, took time.Duration) {
	seconds := max(took, time.Millisecond).Seconds()
	t.quick.add(seconds, bits/seconds)
	t.slow.add(seconds, bits/seconds)
}

func (t *throughput) or(prior float64) float64 { return min(t.quick.or(prior), t.slow.or(prior)) }
