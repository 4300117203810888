//go:build libav

package audio

import (
	"fmt"
	"math"

	"github.com/wick-cluster/wick/internal/encode/engine/demux"
	"github.com/wick-cluster/wick/internal/encode/engine/libav"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/media"
)

// Segments are made apart, so no filter that adapts over time can set a track's loudness. The import measures the
// whole track instead, by ITU-R BS.1770, and stores one gain. Peaks that the gain lifts too high go through the
// limiter, which looks only a few frames to each side.

const (
	// gainedCeiling is -3 dB. That leaves room for the peaks between samples, and for those that AAC adds.
	gainedCeiling = 0.7
	maxDecibels   = 40
)

// SetLoudness gives each of a recipe's tracks the gain that brings it to a target in LUFS.
func SetLoudness(source demux.Source, plan *media.Plan, r *recipe.Recipe, target float64) (notes []string, _ error) {
	const nearEnough, tries = 0.15, 4
	defer libav.Portable()()
	files := &demux.Files{Source: source}
	defer files.Close()
	for n := range r.AudioTracks {
		track := &r.AudioTracks[n]
		track.Gain = 1
		original, peak, err := loudnessOf(files, plan, r, track)
		if err != nil {
			return nil, err
		}
		if math.IsInf(original, -1) { // it is silent
			continue
		}
		loss, err := compressionLoss(files, plan, r, track)
		if err != nil {
			return nil, err
		}
		reached, decibels := original-loss, 0.0
		for try := range tries {
			if try > 0 && math.Abs(target-reached) <= nearEnough {
				break
			}
			// Rounding keeps the last bits of one machine's arithmetic out of the track's name.
			decibels = min(maxDecibels, math.Round(10*(decibels+target-reached))/10)
			track.Gain = float32(math.Round(1e4*math.Pow(10, decibels/20)) / 1e4)
			reached = original + decibels
			if peak*max(1, track.Gain) > 0.99*gainedCeiling { // with the limiter at work, only a measurement can tell
				reached, _, err = loudnessOf(files, plan, r, track)
				if err != nil {
					return nil, err
				}
			}
			reached -= loss
		}
		notes = append(notes, fmt.Sprintf("Its audio of %d channels goes from %.1f to %.1f LUFS.", track.Channels(), original, reached))
	}
	return notes, nil
}

// amplify applies a track's gain.
func amplify(p pcm, gain float32) {
	for _, channel := range p {
		for i := range channel {
			channel[i] *= gain
		}
	}
	limit(p, gainedCeiling)
}

// loudnessOf gives a track's integrated loudness as it would be encoded, and its highest sample.
func loudnessOf(files *demux.Files, plan *media.Plan, r *recipe.Recipe, track *recipe.Audio) (lufs float64, peak float32, _ error) {
	meter := newLoudnessMeter(track.Channels())
	for index := range plan.Segments() {
		first, count := recipe.AudioFrames(plan, index)
		mixed, _, err := render(files, &r.Container, track, windowOf(r, first, count))
		if err != nil {
			return 0, 0, err
		}
		mixed = samplesOf(mixed, spareFrames, count)
		for c := range mixed {
			peak = max(peak, peakOf(mixed[c]))
		}
		meter.add(mixed)
	}
	return meter.integrated(), peak, nil
}

// biquad is a filter of the second order.
type biquad struct{ b0, b1, b2, a1, a2, state1, state2 float64 }

func (f *biquad) next(in float64) float64 {
	out := f.b0*in + f.state1
	f.state1 = f.b1*in - f.a1*out + f.state2
	f.state2 = f.b2*in - f.a2*out
	return out
}

// kWeighting is the standard's shelf and high-pass filter, for 48 kHz.
var kWeighting = [2]biquad{
	{b0: 1.53512485958697, b1: -2.69169618940638, b2: 1.19839281085285, a1: -1.69065929318241, a2: 0.73248077421585},
	{b0: 1, b1: -2, b2: 1, a1: -1.99004745483398, a2: 0.99007225036621},
}

// channelWeights are in the order of 5.1.
var channelWeights = [6]float64{1, 1, 1, 0, 1.41, 1.41}

// A block of 400 ms begins at every step of 100 ms.
const stepSamples, blockSteps = recipe.AudioRate / 10, 4

type loudnessMeter struct {
	filters [][2]biquad
	steps   []float64 // the weighted energy of each
	samples int
}

func newLoudnessMeter(channels int) *loudnessMeter {
	m := &loudnessMeter{}
	for range channels {
		m.filters = append(m.filters, kWeighting)
	}
	return m
}

func (m *loudnessMeter) add(p pcm) {
	// In true silence a filter's state would decay to numbers so small that processors are slow with them.
	const offset = 1e-12
	for i := range p[0] {
		if m.samples%stepSamples == 0 {
			m.steps = append(m.steps, 0)
		}
		m.samples++
		for c, channel := range p {
			weighted := m.filters[c][1].next(m.filters[c][0].next(float64(channel[i]) + offset))
			m.steps[len(m.steps)-1] += channelWeights[c] * weighted * weighted
		}
	}
}

// integrated leaves out the blocks that are nearly silent, and then those that are far quieter than the rest.
func (m *loudnessMeter) integrated() float64 {
	const absoluteGate, relativeGate = -70, -10
	return m.loudnessAbove(max(absoluteGate, m.loudnessAbove(absoluteGate)+relativeGate))
}

// loudnessAbove is that of all the blocks which pass a gate. With none, it is minus infinity.
func (m *loudnessMeter) loudnessAbove(gate float64) float64 {
	lufs := func(power float64) float64 { return 10*math.Log10(power) - 0.691 }
	var total, blocks float64
	for end := blockSteps; end <= m.samples/stepSamples; end++ {
		var power float64
		for _, energy := range m.steps[end-blockSteps : end] {
			power += energy / (blockSteps * stepSamples)
		}
		if lufs(power) > gate {
			total += power
			blocks++
		}
	}
	return lufs(total / max(1, blocks))
}
