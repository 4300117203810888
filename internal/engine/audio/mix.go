//go:build libav

package audio

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/encode/recipe"
)

// Every product here is rounded before it is added. Go would otherwise fuse the two on some
// processors, which rounds differently.

const (
	halfPower = 0.70710678
	// foldLevel leaves speech in the centre at 0.57 of its strength in each of two channels, and leaves
	// the limiter little to do.
	foldLevel = 0.8
	// ceiling leaves room for a codec's overshoot.
	ceiling = 0.85
)

// speakerOf places a labelled channel. FFmpeg's labels say the side in their last letter, and have
// an F or a W for those in front. DL and DR are a finished stereo mix.
func speakerOf(name string) recipe.Speaker {
	front := strings.ContainsAny(name, "FW") || name == "DL" || name == "DR"
	switch side := strings.TrimSuffix(name, "C"); {
	case strings.HasPrefix(name, "LFE"):
		return recipe.Bass
	case strings.HasSuffix(side, "L") && front:
		return recipe.Left
	case strings.HasSuffix(side, "R") && front:
		return recipe.Right
	case strings.HasSuffix(side, "L"):
		return recipe.LeftSurround
	case strings.HasSuffix(side, "R"):
		return recipe.RightSurround
	case name == "BC" || name == "TBC":
		return recipe.BackCentre
	}
	return recipe.Centre
}

// guessSpeaker places the nth of so many channels that have no labels. The order is that of stereo,
// 5.1 and 7.1, and whatever else the channels hold, each is heard in a stereo mix.
func guessSpeaker(n, count int) recipe.Speaker {
	switch {
	case count == 1:
		return recipe.Centre
	case n == 3:
		return recipe.MaybeBass
	case n < 3:
		return recipe.Left + recipe.Speaker(n)
	}
	return recipe.LeftSurround + recipe.Speaker(n%2)
}

// speakersOf places a stream's channels by their labels. With none it goes by their order.
func speakersOf(names []string) []recipe.Speaker {
	speakers := make([]recipe.Speaker, len(names))
	for n, name := range names {
		speakers[n] = speakerOf(name)
		if name == "" || len(names) <= 2 {
			speakers[n] = guessSpeaker(n, len(names))
		}
	}
	return speakers
}

// surrounds reports whether channels are worth a track of 5.1: some lie behind the listener. Without labels,
// only 5.1 and 7.1 are known by their number.
func surrounds(speakers []recipe.Speaker) bool {
	has := func(s recipe.Speaker) bool { return slices.Contains(speakers, s) }
	hasPair := has(recipe.LeftSurround) && has(recipe.RightSurround)
	hasRear := hasPair || has(recipe.BackCentre)
	known := !has(recipe.MaybeBass) || len(speakers) == 6 || len(speakers) == 8
	return hasRear && known
}

// The gains from each speaker to the channels of a track.
var (
	toStereo = map[recipe.Speaker][6]float32{
		recipe.Left: {1, 0}, recipe.LeftSurround: {halfPower, 0},
		recipe.Right: {0, 1}, recipe.RightSurround: {0, halfPower},
		recipe.Centre: {halfPower, halfPower}, recipe.MaybeBass: {halfPower, halfPower}, recipe.BackCentre: {0.5, 0.5},
	}
	toSurround = map[recipe.Speaker][6]float32{
		recipe.Left: {0: 1}, recipe.Right: {1: 1}, recipe.Centre: {2: 1}, recipe.Bass: {3: 1}, recipe.MaybeBass: {3: 1},
		recipe.LeftSurround: {4: 1}, recipe.RightSurround: {5: 1}, recipe.BackCentre: {4: halfPower, 5: halfPower},
	}
)

// gains says how much of a speaker goes to each channel of a track that is made of so many.
func gains(s recipe.Speaker, sources int, surround bool) [6]float32 {
	g := toStereo[s]
	switch {
	case surround:
		return toSurround[s]
	case sources == 1:
		return [6]float32{1, 1}
	case sources > 2:
		g[0], g[1] = g[0]*foldLevel, g[1]*foldLevel
	}
	return g
}

// pcm is samples, channel by channel.
type pcm [][]float32

func silence(channels, samples int) pcm {
	p := make(pcm, channels)
	for c := range p {
		p[c] = make([]float32, samples)
	}
	return p
}

func add(to, from []float32, gain float32) {
	if gain != 0 {
		for i, x := range from {
			to[i] += float32(x * gain)
		}
	}
}

// limit turns down, smoothly, what would pass a ceiling. The gain at the edge of an AAC frame
// depends only on the two frames on each side, so segments that are made apart agree at their join.
func limit(p pcm, ceiling float32) {
	const size = recipe.AudioFrame
	allowed := make([]float32, len(p[0])/size)
	for n := range allowed {
		peak := ceiling
		for _, channel := range p {
			peak = max(peak, peakOf(channel[n*size:][:size]))
		}
		allowed[n] = ceiling / peak
	}
	edge := func(n int) float32 { return slices.Min(allowed[max(0, n-2):min(len(allowed), n+2)]) }
	for n := range allowed {
		from, to := edge(n), edge(n+1)
		if from == 1 && to == 1 {
			continue
		}
		for _, channel := range p {
			for i := range size {
				channel[n*size+i] *= from + float32((to-from)*(float32(i)/size))
			}
		}
	}
}

// peakOf is the largest magnitude. Without their signs, floats are in the order of their bits, which are quicker to compare.
func peakOf(samples []float32) float32 {
	var peak uint32
	for _, x := range samples {
		peak = max(peak, math.Float32bits(x)&^(1<<31))
	}
	return math.Float32frombits(peak)
}

// dither adds noise at -65 dB to loud AAC frames and their neighbours, of which p starts with the one
// numbered first. A loud note that sounds alone leaves FFmpeg's encoder so many bits that it picks steps
// too fine to reach the note's height, and clips it by up to a half. The noise uses those bits up.
func dither(p pcm, first int64) {
	const size, loud, level = recipe.AudioFrame, 0.3, 0.001
	for c, channel := range p {
		isLoud := make([]bool, len(channel)/size)
		for n := range isLoud {
			isLoud[n] = peakOf(channel[n*size:][:size]) > loud
		}
		for n := range isLoud {
			if !slices.Contains(isLoud[max(0, n-1):min(len(isLoud), n+2)], true) {
				continue
			}
			noise := rand.NewPCG(uint64(first+int64(n)), uint64(c))
			for i := range size {
				channel[n*size+i] += float32(float32(int16(noise.Uint64())) * (level / (1 << 15)))
			}
		}
	}
}
