//go:build libav

package audio

import (
	"math"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/engine/libav"
)

// content is what a channel of a master holds. Its labels often don't say.
type content int

const (
	programme content = iota // any sound, or nobody knows
	silent
	bass // only what a subwoofer plays
	data // bursts of SMPTE 337, such as Dolby E or AC-3, which are loud noise if they are played
)

// uncompressed reports whether a codec is one that masters use.
func uncompressed(codec string) bool { return strings.HasPrefix(codec, "pcm_") || codec == "s302m" }

// meter measures one channel.
type meter struct {
	energy float64
	slope  float64 // the energy of its changes, for each second
	bursts int
	before [2]float32 // the last two samples

	sketch []float32 // a sample now and then, by which to compare it with a channel of another stream
	next   int       // where the next of those lies, from the start of the next frame
}

// A sketch covers the first 45 minutes. Its step is a prime, so that no usual tone is always met at one phase.
const sketchStep, maxSketch = 499, 1 << 18

// preambles are the two words that open a burst, at 16, 20 and 24 bits, as samples.
var preambles = map[float32]bool{
	(0xf872 - 1<<16) / float32(1<<15): true, 0x4e1f / float32(1<<15): true,
	0x6f872 / float32(1<<19): true, 0x54e1f / float32(1<<19): true,
	(0x96f872 - 1<<24) / float32(1<<23): true, (0xa54e1f - 1<<24) / float32(1<<23): true,
}

// measure has a meter for each of a frame's channels hear it.
func measure(meters []meter, f *libav.Frame) []meter {
	samples, rate := make([]float32, f.Samples()), float64(f.SampleRate())
	meters = append(meters, make([]meter, max(0, f.Channels()-len(meters)))...)
	for c := range f.Channels() {
		f.Floats(c, samples)
		m := &meters[c]
		var energy, slope float32
		for _, x := range samples {
			if m.before == [2]float32{} && x != 0 && preambles[x] {
				m.bursts++
			}
			change := x - m.before[1]
			energy, slope, m.before = energy+float32(x*x), slope+float32(change*change), [2]float32{m.before[1], x}
		}
		for ; m.next < len(samples) && len(m.sketch) < maxSketch; m.next += sketchStep {
			m.sketch = append(m.sketch, samples[m.next])
		}
		m.next -= len(samples)
		m.energy, m.slope = m.energy+float64(energy), m.slope+float64(float64(slope)*rate*rate)
	}
	return meters
}

// audible finds the first of a frame's samples that is not silence, and the end of the last. The end is 0 if all are.
func audible(f *libav.Frame) (first, end int) {
	const floor = 1e-4 // -80 dB
	isSound := func(x float32) bool { return x > floor || x < -floor }
	samples := make([]float32, f.Samples())
	first = len(samples)
	for c := 0; c < f.Channels() && end-first < len(samples); c++ {
		f.Floats(c, samples)
		if i := slices.IndexFunc(samples[:first], isSound); i >= 0 {
			first = i
		}
		for i := len(samples); i > end; i-- {
			if isSound(samples[i-1]) {
				end = i
			}
		}
	}
	return first, end
}

// content judges a channel of which so many seconds were heard.
func (m meter) content(seconds float64) content {
	const (
		floor   = 48_000 * 1e-8 // the energy of a second at -80 dB
		highest = 180           // Hz, of the mean of a subwoofer's audio
	)
	switch {
	case m.bursts >= 4:
		return data
	case m.energy <= floor*seconds:
		return silent
	case math.Sqrt(m.slope/m.energy) < 2*math.Pi*highest:
		return bass
	}
	return programme
}

// level is how much sound a channel has in each second.
type level struct {
	energy, slope float64
	sketch        []float32
}

func (m meter) level(seconds float64) level {
	return level{m.energy / seconds, m.slope / seconds, m.sketch}
}

// farApart is 15 dB, as a ratio of energies.
const farApart = 32

// farBelow reports whether a channel is so much quieter or duller than another that the two are no pair of stereo.
func (l level) farBelow(other level) bool {
	return farApart*l.energy < other.energy || farApart*l.slope < other.slope
}
