package abr

import (
	"math"
	"time"
)

// hlsJS starts on the variant that is listed first. It forgives as much of a wait as it is used to, and gives up a
// request that would empty its buffer.
type hlsJS struct {
	line   throughput
	prior  float64 // stands for the line until there is a sample
	wait   average // seconds until the first byte
	rung   int
	loaded int  // the rung of the last segment that came, or -1
	forced bool // the rung was set by giving up
}

// NewHLSJS returns a model of hls.js 1.7.
func NewHLSJS() Player {
	return &hlsJS{line: newThroughput(3, 9), wait: average{halfLife: 9}, loaded: -1}
}

const (
	// The shares of the line that a variant may take: one that is no higher than the last, and a higher one.
	hlsJSKeep, hlsJSRise = 0.95, 0.7
	hlsJSFirstWait       = 0.1 // seconds
)

func (p *hlsJS) usualWait() float64 { return p.wait.or(hlsJSFirstWait) }

// loadTime is how many seconds a segment is expected to take.
func (p *hlsJS) loadTime(s State, bitrate, line float64) float64 {
	return p.usualWait() + bitrate*s.Segment.Seconds()/line
}

func (p *hlsJS) Choose(s State) int {
	switch {
	case p.forced:
		p.rung, p.forced = min(p.rung, len(s.Variants)-1), false
	case p.loaded < 0:
		p.rung, p.prior = s.Listed, s.Variants[s.Listed].Peak
	default:
		// It first looks for a rung that comes before the buffer is empty, and then accepts a short stall.
		p.rung = p.best(s, 0)
		if p.rung < 0 {
			p.rung = max(0, p.best(s, s.Segment))
		}
	}
	return p.rung
}

// best is the highest rung that fits the line and would stall for no longer than given, or -1.
func (p *hlsJS) best(s State, stall time.Duration) int {
	for rung := len(s.Variants) - 1; rung >= 0; rung-- {
		line, bitrate := hlsJSKeep*p.line.or(p.prior), s.Variants[rung].Peak
		if rung > p.loaded {
			line = hlsJSRise * p.line.or(p.prior)
		}
		if stall == 0 && s.Buffer >= 2*s.Segment {
			bitrate = s.Variants[rung].Average
		}
		if bitrate <= line && p.loadTime(s, bitrate, line) < (s.Buffer+stall).Seconds() {
			return rung
		}
	}
	return -1
}

// Patience lasts until the buffer is as short as the segment's expected time. The player keeps a request
// if only the lowest rung is left to go to, and while it has nothing to show.
func (p *hlsJS) Patience(s State) time.Duration {
	if p.rung < 2 || s.Buffer <= 0 {
		return 0
	}
	needs := p.loadTime(s, s.Variants[p.rung].Average, p.line.or(p.prior))
	patience := max(s.Segment/2, s.Buffer-time.Duration(needs*float64(time.Second)))
	s.Buffer -= patience
	if p.fallback(s) == 0 {
		return 0
	}
	return patience
}

func (p *hlsJS) fallback(s State) (rung int) {
	for rung = p.rung - 1; rung > 0; rung-- {
		if p.loadTime(s, s.Variants[rung].Peak, p.line.or(p.prior)) < min(s.Buffer.Seconds(), s.Segment.Seconds()+p.usualWait()) {
			break
		}
	}
	return rung
}

// GaveUp forgets the line, and goes to the lowest rung.
func (p *hlsJS) GaveUp(s State, _ time.Duration) {
	p.line, p.wait = newThroughput(3, 9), average{halfLife: 9}
	p.rung, p.prior, p.forced = 0, s.Variants[0].Peak, true
}

func (p *hlsJS) Loaded(_ State, d Download) {
	// The longer a wait, the less it counts towards the usual one.
	wait := d.Wait.Seconds()
	p.wait.add(math.Sqrt2*math.Exp(-wait*wait/2), max(wait, 0.005))
	forgiven := min(d.Wait, time.Duration(p.usualWait()*float64(time.Second)))
	p.line.add(d.Bits, d.Wait+d.Transfer-forgiven)
	p.loaded = p.rung
}
