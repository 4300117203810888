//go:build libav

package probe

import (
	"math"
	"slices"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/fmp4"
	"github.com/wick-cluster/wick/internal/encode/profile"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/demux"
	"github.com/wick-cluster/wick/internal/engine/video"
	"github.com/wick-cluster/wick/internal/media"
)

const (
	// finer is taken off for each rung that the source is too small to make larger than the last.
	finer = 2
	// margin is how much harder than the hardest sample a part may be, and keep its quality.
	margin = 1.15
)

// bestQuantizer is that of a title whose pictures fit the ladder's bitrates at it.
var bestQuantizer = map[recipe.Tuning]int{recipe.Even: 27, recipe.Flat: 28, recipe.Scrolling: 28}

// planRungs sizes each rung, and encodes samples of the title to fix its quality and its bitrates.
func planRungs(scan *demux.Scan, plan *media.Plan, r *recipe.Recipe, f *film, ladder profile.Ladder) ([]media.Track, error) {
	r.Rungs = make([]recipe.Rung, len(ladder))
	for i, rung := range ladder {
		r.Rungs[i].Width, r.Rungs[i].Height = fit(f.look, rung.Rendition)
		r.Rungs[i].Method.Every = strideFor(plan, rung.MaxFrameRate)
	}
	r.Video.Unfiltered = mayGoUnfiltered(scan.Video.Codec, f.look, r.Rungs[len(r.Rungs)-1])
	t := newTrial(scan, plan, r, ladder)
	defer t.decoder.Close()
	s := chooseSamples(scan, plan, r)
	tuning := recipe.Even
	if f.flat {
		tuning = t.flatTuning(s.middle())
	}
	best := t.tune(tuning)
	hasOnePart := r.Options.PartFrames == plan.SegmentFrames
	if r.Options.PartFrames == 0 {
		hasOnePart = tuning != recipe.Even && t.mostlyKeyframe(s.middle())
	}
	if hasOnePart {
		plan.PartFrames = plan.SegmentFrames
		s = chooseSamples(scan, plan, r)
	}
	// One part comes near the quantizer of a grainy title, at less cost than all of them.
	t.settle([]media.Span{s.middle()}, best, t.all)
	t.settle(s.even, best, t.all)
	t.keepOrder(s.even, best)
	measured := t.findScenes(s)
	if t.err != nil {
		return nil, t.err
	}
	r.Video.Steered = len(measured) < len(s.parts)
	for i, rendition := range t.all {
		t.declare(rendition, s, measured)
		if i > 0 { // players tell variants apart by their peaks
			r.Rungs[i].Peak = max(r.Rungs[i].Peak, r.Rungs[i-1].Peak+1000)
		}
		if limit := ladder[i].MaxBitrate; limit > 0 && r.Rungs[i].Peak > limit {
			return nil, encode.Fault("its rung %s can't keep to its cap at any quality: it needs %dk", ladder[i], r.Rungs[i].Peak/990+1)
		}
	}
	return prices(scan, plan, r, f, ladder), nil
}

// fit is the largest picture of a source's shape that fits in a rung's 16:9 frame, and is no larger
// than the source. The frame stands upright if the source does.
func fit(source video.Look, r media.Rendition) (width, height int) {
	const least = 16
	full := float64(r.Height())
	short, long := min(source.Width, source.Height), max(source.Width, source.Height)
	scale := min(1, full/short, float64(video.Even(full*16/9))/long)
	if short < least { // few decoders take less
		scale = min(2*least/short, full/long)
	}
	size := func(whole float64) int {
		return max(least, min(video.Even(whole*scale), int(whole*max(1, scale)+0.7)&^1))
	}
	return size(source.Width), size(source.Height)
}

// strideFor is the number by which to divide a title's frame rate to keep to a cap. It is 0 if there is no need.
func strideFor(plan *media.Plan, maxFrameRate int) int {
	const tolerance = 1.005 // a camera's 30 frames a second may be 30.03
	allowed := tolerance * float64(maxFrameRate)
	if maxFrameRate == 0 || plan.FrameRate() <= allowed {
		return 0
	}
	least := int(math.Ceil(plan.FrameRate() / allowed))
	for stride := least; stride < 2*least; stride++ {
		if int(plan.SegmentFrames/2)%stride == 0 { // or each part would end in a shorter picture
			return stride
		}
	}
	return least
}

// maxPeak is the cap on a rung's declared bitrate, or infinity. A rung stays well under the caps of those above it.
func (t *trial) maxPeak(r media.Rendition) float64 {
	switch {
	case t.ladder[r].MaxBitrate > 0:
		return float64(t.ladder[r].MaxBitrate)
	case r == t.top():
		return math.Inf(1)
	}
	return 0.8 * t.maxPeak(r+1)
}

// allowed is the bitrate that maxPeak leaves for pictures, beside their boxes.
func (t *trial) allowed(r media.Rendition) float64 {
	return t.maxPeak(r) - float64(8*t.boxes(r, t.plan.SegmentFrames))/t.plan.Time(t.plan.SegmentFrames).Seconds()
}

// boxes is the most bytes that a segment of so many frames has beside its pictures.
func (t *trial) boxes(r media.Rendition, frames uint32) int {
	const parts = 2 // each may end in a short picture
	return fmp4.Overhead(min(int(frames), int(frames)/t.recipe.Rungs[r].Stride()+parts))
}

// ceiling is the average bitrate that a rung should keep under.
func (t *trial) ceiling(r media.Rendition) float64 {
	const shareOfCap = 0.75 // which leaves room for harder scenes
	if t.ladder[r].MaxBitrate > 0 {
		return shareOfCap * t.allowed(r)
	}
	bitrate := float64(t.ladder[r].Rendition.Bitrate())
	if t.plan.FrameRate()/float64(t.recipe.Rungs[r].Stride()) > 32 {
		bitrate *= 1.5
	}
	return min(bitrate, shareOfCap*t.allowed(r))
}

// tune gives the recipe a tuning, and each rung its best quantizer in that.
func (t *trial) tune(tuning recipe.Tuning) (best quantizers) {
	t.recipe.Video.Tuning = tuning
	for i := range t.recipe.Rungs {
		rung, below := &t.recipe.Rungs[i], &t.recipe.Rungs[max(0, i-1)]
		best[i] = bestQuantizer[tuning]
		if i > 0 && rung.Width == below.Width && rung.Height == below.Height {
			best[i] = best[i-1] - finer
		}
		rung.Method.References = referencesFor(tuning, rung)
		rung.Quantizer = best[i]
		if t.err == nil {
			rung.SPS, rung.PPS, t.err = video.ParameterSets(t.plan, &t.recipe.Video, rung)
		}
	}
	return best
}

// flatTuning picks one for a title that looks flat. A slower one must save enough of the top rung to be worth its time.
func (t *trial) flatTuning(span media.Span) recipe.Tuning {
	size := func(tuning recipe.Tuning) (whole, afterKeyframe int) {
		t.tune(tuning)
		t.encode([]media.Span{span}, []media.Rendition{t.top()})
		sizes := t.sizesOf(span, t.top())
		return sum(sizes), sum(sizes[min(1, len(sizes)):])
	}
	even, _ := size(recipe.Even)
	_, flat := size(recipe.Flat)
	tuning := recipe.Flat
	if _, scrolling := size(recipe.Scrolling); 100*scrolling < 85*flat {
		tuning = recipe.Scrolling
	}
	if whole, _ := size(tuning); 5*whole < 4*even || t.mostlyKeyframe(span) {
		return tuning
	}
	return recipe.Even
}

// mostlyKeyframe reports whether a part spends so much on its keyframe that segments should have only one.
func (t *trial) mostlyKeyframe(span media.Span) bool {
	const negligible = 8 << 10
	sizes := t.sizesOf(span, t.top())
	return len(sizes) > 0 && sizes[0] > negligible && 4*sizes[0] > sum(sizes)
}

// settle gives some rungs each the finest quantizer, from its best on, at which the typical part keeps to its ceiling.
func (t *trial) settle(spans []media.Span, best quantizers, rungs []media.Rendition) {
	const halfStep = 1.06
	var start quantizers
	for r, rung := range t.recipe.Rungs {
		start[r] = rung.Quantizer
	}
	t.search(spans, rungs, best, start,
		func(r media.Rendition, quantizer int) { t.recipe.Rungs[r].Quantizer = quantizer },
		func(r media.Rendition) float64 { return t.typical(spans, r) / (halfStep * t.ceiling(r)) })
}

// keepOrder mends each rung that would look worse than the one below. That happens with grain, which
// scaling takes out of the lower rung for nothing. A larger picture is the better one if its quantizer is
// only a little coarser, or if its pixels get nearly as many bits each and those don't go on grain.
//
// So grain is taken out of the largest size too. A rung that still falls short is refined, even past its ceiling, but not past a cap.
func (t *trial) keepOrder(spans []media.Span, best quantizers) {
	const nearly = 0.7
	rungs := t.recipe.Rungs
	for _, r := range t.all[1:] {
		rung, below := &rungs[r], &rungs[r-1]
		larger := float64(rung.Width*rung.Height) / float64(below.Width*below.Height)
		coarse := func() bool { return t.err == nil && rung.Quantizer > below.Quantizer+int(2*math.Log2(larger)) }
		if coarse() && rung.Width == rungs[t.top()].Width && rung.Width > rungs[0].Width && t.grainy(spans, r) {
			t.recipe.SoftenedRungs = append(t.recipe.SoftenedRungs, r)
			t.settle(spans, best, []media.Rendition{r})
		}
		const finerStep = 1.5 // more than a step adds
		for coarse() && t.typical(spans, r) < min(nearly*larger*t.typical(spans, r-1), t.allowed(r)/finerStep) {
			rung.Quantizer--
			t.encode(spans, []media.Rendition{r})
		}
	}
}

// grainy reports whether a rung's size leaps at the next finer quantizer. With detail it rises by about an eighth.
func (t *trial) grainy(spans []media.Span, r media.Rendition) bool {
	const leap = 1.3
	rung, bitrate := &t.recipe.Rungs[r], t.typical(spans, r)
	rung.Quantizer--
	defer func() { rung.Quantizer++ }()
	t.encode(spans, []media.Rendition{r})
	return t.typical(spans, r) > leap*bitrate
}

// declare sets a rung's budget and the bitrates that playlists state.
func (t *trial) declare(r media.Rendition, s samples, measured []media.Span) {
	plan, rung := t.plan, &t.recipe.Rungs[r]
	var mean, highest float64
	for _, span := range s.even {
		mean += t.bitrate(span, r) / float64(len(s.even))
	}
	for _, span := range measured {
		highest = max(highest, t.bitrate(span, r))
	}
	if t.recipe.Video.Steered {
		if s.blind { // a harder stretch may lie anywhere, and be the harder the more the samples differ
			height := t.ladder[r].Rendition.Height()
			area := float64(rung.Width*rung.Height) / (float64(height*height) * 16 / 9)
			highest = max(highest, min(highest*highest/mean, 2*t.ceiling(r)), area*t.ceiling(r)/4/margin)
			// A source that spends far more than its samples need has room for a scene that takes the rung's whole limit.
			const generous = 4
			top := t.recipe.Rungs[t.top()]
			room := 8 * s.usual * plan.FrameRate() / generous * float64(rung.Width*rung.Height) / float64(top.Width*top.Height)
			highest = max(highest, min(room, area*t.ceiling(r)/margin))
		}
		highest *= margin
	}
	rung.Budget = max(int(highest/8/plan.FrameRate())+1, video.LeastBudget(plan, rung))

	size := func(index uint32) (bytes int) {
		key := media.Key{Rendition: r, Index: index}
		for n := range plan.Parts(key) {
			switch span := plan.Part(key, n); {
			case video.IsShortEnding(plan, span):
				bytes += t.bytes(span, r)
			case t.recipe.Video.Steered:
				bytes += rung.Budget * int(span.Count)
			default:
				bytes += min(t.bytes(span, r), rung.Budget*int(span.Count))
			}
		}
		return bytes + t.boxes(r, plan.Segment(index).Count)
	}
	rung.Peak = plan.Peak(size)
	least := video.LeastBudget(plan, rung)
	for float64(rung.Peak) > t.maxPeak(r) && rung.Budget > least {
		rung.Budget = max(least, rung.Budget*98/100)
		rung.Peak = plan.Peak(size)
	}
	rung.Average = min(rung.Peak, int(t.average(r, s, measured, mean, highest)+float64(8*t.boxes(r, plan.SegmentFrames))/plan.Time(plan.SegmentFrames).Seconds()))
}

// average is the bitrate of a whole rung. A part that was not encoded is taken to be like the even samples,
// unless the source has far fewer bytes there, or far more.
func (t *trial) average(r media.Rendition, s samples, measured []media.Span, mean, highest float64) (average float64) {
	for _, span := range s.parts {
		bitrate := mean
		if slices.Contains(measured, span) {
			bitrate = t.bitrate(span, r)
		} else if s.usual > 0 {
			if ratio := s.weights[span] / max(1, s.usual); ratio < 0.5 || ratio > 2 {
				bitrate = min(highest, mean*ratio)
			}
		}
		average += bitrate / float64(len(s.parts))
	}
	return average
}
