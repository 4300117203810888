//go:build libav

package video

import (
	"math"
	"slices"

	"github.com/wick-cluster/wick/internal/encode/recipe"
)

// x264 has no rate control here, since its bytes would then depend on its number of threads or on
// their timing. A rung has one quantizer, and a part keeps to its budget in three ways, best first:
//
//  1. The recipe lists the hard scenes that the import found, and how much coarser they are.
//  2. A part that is heading past its budget is steered: its remaining pictures are made coarser.
//  3. One that passes its budget all the same is made again.
//
// Each depends only on the sizes of pictures that any number of threads would have finished.

// WorstQuantizer is x264's coarsest. Past H.264's 51 it drops ever more detail, and at last all.
const WorstQuantizer = 69

// lag is how many pictures may be inside x264 in a steered part, and so the most threads that it has.
const lag = 8

// Steps is what to add to a quantizer to divide a size by a ratio. Six halve it.
func Steps(ratio float64) int { return max(0, int(math.Round(6*math.Log2(ratio)))) }

// coarsened is a size after so many steps.
func coarsened(size, steps int) int {
	for range steps {
		size = size * 8 / 9
	}
	return size
}

// Quantizers gives the one that a recipe asks for in each picture of a part.
func Quantizers(r *recipe.Recipe, p Part) []int {
	own, span := r.Rungs[p.Rendition].Quantizer, p.Span
	quantizers := slices.Repeat([]int{own}, int(span.Count))
	for _, s := range r.Scenes {
		for frame := max(s.First, span.First); frame < min(s.First+s.Count, span.First+span.Count); frame++ {
			quantizers[frame-span.First] = min(WorstQuantizer, own+int(s.Steps[p.Rendition]))
		}
	}
	var ofPictures []int
	for frames := range slices.Chunk(quantizers, r.Rungs[p.Rendition].Stride()) {
		ofPictures = append(ofPictures, frames[0])
	}
	return ofPictures
}

// quantizerOf is that of the nth picture. It must be asked for each in turn.
func (g *gop) quantizerOf(n int) int {
	g.steered = append(g.steered[:n], g.steer(n))
	quantizer, tuning := g.quantizers[n]+g.steered[n], g.job.Recipe.Video.Tuning
	switch {
	case quantizer >= WorstQuantizer:
		return WorstQuantizer
	case n == 0:
		return quantizer - tunings[tuning].key
	case tuning == recipe.Tapered:
		const coarsest = 40 // beyond it, a picture that is made coarser may fail to show what has changed
		count := len(g.quantizers)
		tail := count / 7
		return min(max(coarsest, quantizer), quantizer+[...]int{-1, 2, 1, 2}[n%4]+4*max(0, n+1+tail-count)/max(1, tail))
	}
	return quantizer
}

// steer gives the steps that the pictures from the nth on need, if they go on as the last few that
// are finished. It waits until they need several, so that it leaves alone a part that only has a busy moment.
func (g *gop) steer(n int) (steps int) {
	const recent, several = 5, 3
	done := n - lag + 1
	if !g.job.Recipe.Video.Steered || g.budget() == 0 || done < 3 {
		return 0
	}
	room := g.budget() * 97 / 100
	var sizes []int // as they would have been unsteered
	for i, sample := range g.samples[:done] {
		room -= len(sample.Data)
		if i >= max(1, done-recent) {
			const unit = 1 << 20
			sizes = append(sizes, len(sample.Data)*unit/coarsened(unit, g.steered[i]))
		}
	}
	slices.Sort(sizes)
	usual := sizes[(len(sizes)-1)/2]
	for _, steps := range g.steered[done:n] {
		room -= coarsened(usual, steps)
	}
	// What it sees is always late, so it moves back only a step at a time.
	const most = 18
	last := g.steered[n-1]
	steps = max(0, last-1)
	for steps < most && coarsened(usual, steps)*(len(g.quantizers)-n) > room {
		steps++
	}
	if last == 0 && steps < several {
		return 0
	}
	return steps
}

// coarsen readies another try at a part that has passed its budget, or reports that none can do better.
func (g *gop) coarsen() bool {
	if slices.Min(g.quantizers) == WorstQuantizer {
		return false
	}
	count, done := len(g.quantizers), len(g.samples)
	from, over := 0, float64(count)/float64(done)
	steps := Steps(over)
	if g.job.Recipe.Video.Steered {
		// If a harder scene began in the part, what came before it keeps its quality.
		start, size, share := done, 0, g.rung.Budget*g.rung.Stride()
		for ; start > 0 && len(g.samples[start-1].Data) > share; start-- {
			size += len(g.samples[start-1].Data)
		}
		room := g.budget() - (g.size - size)
		if start < done && 2*room > share*(count-start) && slices.Min(g.quantizers[start:]) < WorstQuantizer {
			from, over = start, float64(size*(count-start))/float64(room*(done-start))
		}
		steps = Steps(over) * 3 / 4 // noise falls away faster than detail does, and steering makes up the rest
	}
	for n := from; n < count; n++ {
		g.quantizers[n] = min(WorstQuantizer, g.quantizers[n]+1+steps)
	}
	return true
}
