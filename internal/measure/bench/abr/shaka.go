package abr

import "time"

// shaka starts by the browser's guess at the line. It samples the line while a segment comes, so that all of
// a wait counts as a line that carries nothing. It chooses anew every 8 s at most, and never by its buffer.
// If a server estimates the line too, it takes the mean.
type shaka struct {
	line   throughput
	rung   int
	chosen time.Time // when it last chose by samples
}

// NewShaka returns a model of Shaka Player 5.
func NewShaka() Player { return &shaka{line: newThroughput(2, 5), rung: -1} }

const (
	shakaGuessLimit     = 10e6 // browsers report no faster line
	shakaShare          = 0.95 // of the line that a variant may take
	shakaSwitchInterval = 8 * time.Second
	shakaSampleEvery    = 100 * time.Millisecond
)

func (p *shaka) best(s State) (rung int) {
	line := p.line.or(min(s.Line, shakaGuessLimit))
	if s.Advised > 0 {
		line = (line + s.Advised) / 2
	}
	// Each rung's range of lines overlaps the next one's, and the higher rung wins.
	for rung = len(s.Variants) - 1; rung > 0 && s.Variants[rung].Peak > shakaShare*line; {
		rung--
	}
	return rung
}

func (p *shaka) Choose(s State) int {
	if p.rung < 0 {
		p.rung = p.best(s)
	}
	return min(p.rung, len(s.Variants)-1)
}

func (*shaka) Patience(State) time.Duration { return 0 }

func (*shaka) GaveUp(State, time.Duration) {}

func (p *shaka) Loaded(s State, d Download) {
	samples := max(1, int(d.Transfer/shakaSampleEvery))
	now, took := d.Sent, d.Wait
	for range samples {
		took += d.Transfer / time.Duration(samples)
		p.line.add(d.Bits/float64(samples), took)
		now, took = now.Add(took), 0
		if now.Sub(p.chosen) >= shakaSwitchInterval {
			p.rung, p.chosen = p.best(s), now
		}
	}
}
