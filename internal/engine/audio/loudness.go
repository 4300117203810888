//go:build libav

package audio

import (
	"cmp"
	"fmt"
	"math"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/demux"
	"github.com/wick-cluster/wick/internal/engine/libav"
	"github.com/wick-cluster/wick/internal/media"
)

// Segments are made apart, so no filter that adapts over time can set a track's loudness. The import measures the
// whole track instead, by ITU-R BS.1770, and stores one gain. Peaks that the gain lifts too high go through the
// limiter, which looks only a few frames to each side.

const (
	// gainedCeiling is -3 dB. That leaves room for the peaks between samples, and for those that AAC adds.
	gainedCeiling = 0.7
	// heardCeiling is -1 dB. If AAC takes a track's peaks past it, the track's own ceiling is lowered.
	heardCeiling = 0.89
	maxDecibels  = 40
)

// SetLoudness gives each of a recipe's tracks the gain that brings it to a target in LUFS. It refuses a target
// that the limiter keeps a track from.
func SetLoudness(source demux.Source, plan *media.Plan, r *recipe.Recipe, target float64) (notes []string, _ error) {
	const tolerance = 1 // LU, as in EBU R 128
	defer libav.Portable()()
	files := &demux.Files{Source: source}
	defer files.Close()
	for n := range r.AudioTracks {
		track := &r.AudioTracks[n]
		original, reached, err := setGain(files, plan, r, track, target)
		if err != nil {
			return nil, err
		}
		note := fmt.Sprintf("Its audio of %d channels goes from %.1f to %.1f LUFS.", track.Channels(), original, reached)
		switch {
		case math.IsInf(original, -1): // it is silent
			continue
		case math.Abs(target-reached) <= tolerance:
		case original+maxDecibels < target:
			note += fmt.Sprintf(" It misses the target, since no track gains more than %d dB.", maxDecibels)
		default:
			return nil, encode.UnmetFault("its audio of %d channels can't have a loudness of %g LUFS without clipping: ask for %g or less",
				track.Channels(), target, math.Floor(reached))
		}
		notes = append(notes, note)
	}
	return notes, nil
}

// setGain brings a track as near to a target as it can. It gives the loudness before, and that which a listener then gets.
func setGain(files *demux.Files, plan *media.Plan, r *recipe.Recipe, track *recipe.Audio, target float64) (original, reached float64, _ error) {
	const nearEnough, tries = 0.15, 8
	track.Gain = 1
	original, peak, err := loudnessOf(files, plan, r, track)
	if err != nil || math.IsInf(original, -1) {
		return original, original, err
	}
	reached = original
	decibels, yield := 0.0, 1.0 // the yield is the loudness that a decibel adds, of which the limiter takes a part
	for try := range tries {
		before, decibelsBefore := reached, decibels
		// Rounding keeps the last bits of one machine's arithmetic out of the track's name.
		decibels = min(maxDecibels, math.Round(10*(decibels+(target-reached)/yield))/10)
		track.Gain = float32(math.Round(1e4*math.Pow(10, decibels/20)) / 1e4)
		reached = original + decibels
		if peak*max(1, track.Gain) > 0.99*ceilingOf(track) { // with the limiter at work, only a measurement can tell
			reached, _, err = loudnessOf(files, plan, r, track)
			if err != nil {
				return 0, 0, err
			}
		}
		loss, heardPeak, err := compressionLoss(files, plan, r, track, reached)
		if err != nil {
			return 0, 0, err
		}
		reached -= loss
		if heardPeak > heardCeiling && try < tries-2 {
			track.Ceiling = float32(math.Floor(float64(95*ceilingOf(track)*heardCeiling/heardPeak)) / 100)
			continue
		}
		isAtMost := decibels == maxDecibels && reached < target
		if isAtMost || math.Abs(target-reached) <= nearEnough {
			break
		}
		yield = 1
		if step := decibels - decibelsBefore; try > 0 && math.Abs(step) >= 1 {
			yield = min(1, max(0.2, (reached-before)/step))
		}
	}
	return original, reached, nil
}

func ceilingOf(track *recipe.Audio) float32 { return cmp.Or(track.Ceiling, gainedCeiling) }

// amplify applies a track's gain.
func amplify(p pcm, track *recipe.Audio) {
	for _, channel := range p {
		for i := range channel {
			channel[i] *= track.Gain
		}
	}
	limit(p, ceilingOf(track))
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
