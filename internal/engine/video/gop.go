//go:build libav

package video

import (
	"fmt"
	"math"
	"slices"

	"github.com/wick-cluster/wick/internal/encode/fmp4"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/colour"
	"github.com/wick-cluster/wick/internal/engine/libav"
	"github.com/wick-cluster/wick/internal/media"
)

// x264 has no lookahead here, which would cost a quarter of the time. Nor has it B-frames, since
// players disagree on how to take away the delay that they add.
const (
	preset   = "veryfast"
	settings = "me=dia:partitions=i8x8,i4x4:weightp=0:bframes=0:keyint=infinite:scenecut=0:rc-lookahead=0:sync-lookahead=0:" +
		"dct-decimate=0:chroma-qp-offset=-3:mvrange-thread=56:cpu-independent=1:stitchable=1:sar=1/1"
	quickSettings = "subme=1:partitions=i8x8" // of recipe.Method.Quick
)

// tuning is what a recipe.Tuning stands for. None may change once it is released.
type tuning struct {
	settings string
	key      int // how much finer a keyframe is
	// x264 keeps pictures within some steps of the quantizer that it opens with, which the ratios
	// in the settings widen to 12 or 19. It opens with this much more than a part's finest.
	opening int
}

var tunings = [...]tuning{
	recipe.Tapered: {"ipratio=4:pbratio=4", 4, 0},
	// A narrower dead zone keeps detail from fading between keyframes, and so from leaping back at each.
	recipe.Even: {"ipratio=10:pbratio=10:deadzone-inter=13", 3, 16},
	// Most blocks are skipped at once, so it costs little to look harder at the few with edges. What
	// scrolls by a half or a third of a line is whole again two or three pictures on.
	recipe.Flat: {"ipratio=10:pbratio=10:partitions=p8x8,i8x8,i4x4:trellis=1:ref=3", 5, 14},
	// With finer subpixels, x264 looks at a block before it skips it. That takes a third more time.
	recipe.Scrolling: {"ipratio=10:pbratio=10:partitions=p8x8,i8x8,i4x4:trellis=1:ref=3:subme=4", 5, 14},
}

// gop is one rung's part.
type gop struct {
	job       *Job
	span      media.Span
	rendition media.Rendition
	rung      *recipe.Rung

	quantizers []int // of each picture, as planned for this try
	steered    []int // what was added to each so far

	x264     *libav.X264
	samples  []fmp4.Sample
	size     int
	sps, pps []byte
	kept     *pictures // those of this try, if the job wants them
}

func newGOP(j *Job, p Part) *gop {
	return &gop{job: j, span: p.Span, rendition: p.Rendition, rung: &j.Recipe.Rungs[p.Rendition], quantizers: Quantizers(j.Recipe, p), kept: j.kept[p]}
}

// IsShortEnding reports whether a part is a title's last, and shorter than the others. It may be too short to make up
// for its keyframe, so it has no budget. The import encodes it instead, and so knows its size.
func IsShortEnding(plan *media.Plan, part media.Span) bool {
	return part.First+part.Count == plan.Frames && part.Count < plan.PartFrames
}

// budget is the most bytes that the GOP may have, or 0 for any.
func (g *gop) budget() int {
	if IsShortEnding(g.job.Plan, g.span) {
		return 0
	}
	return g.rung.Budget * int(g.span.Count)
}

func (g *gop) over() bool { return g.budget() > 0 && g.size > g.budget() }

// open begins a try at the GOP.
func (g *gop) open() (err error) {
	g.samples, g.size, g.steered = nil, 0, nil
	if g.kept != nil {
		g.kept.free()
	}
	g.x264, err = openX264(g.job.Plan, &g.job.Recipe.Video, g.rung, slices.Min(g.quantizers), g.job.threads().x264)
	if err == nil {
		g.sps, g.pps = g.x264.ParameterSets()
	}
	return err
}

// add encodes the next picture, which stays the caller's.
func (g *gop) add(f *libav.Frame) error {
	data, err := g.x264.Encode(f, g.quantizerOf(len(g.steered)))
	g.keep(data)
	if err == nil && g.kept != nil {
		return g.kept.keep(f)
	}
	return err
}

// drain takes the pictures that x264 still holds, and gives up at the first that takes the GOP over its budget.
func (g *gop) drain() error {
	for !g.over() {
		data, err := g.x264.Drain()
		if data == nil {
			return err
		}
		g.keep(data)
	}
	return nil
}

func (g *gop) keep(data []byte) {
	if data != nil {
		g.samples = append(g.samples, fmp4.Sample{Data: data, Duration: g.durationOf(len(g.samples)), Sync: g.size == 0})
		g.size += len(data)
	}
}

// close ends a try.
func (g *gop) close() {
	if g.x264 != nil {
		go g.x264.Close() // the reply need not wait for its threads to end
	}
	g.x264 = nil
}

// durationOf is the ticks for which the nth picture is shown.
func (g *gop) durationOf(n int) uint32 {
	frames := min(g.rung.Stride(), int(g.span.Count)-n*g.rung.Stride())
	return uint32(frames) * g.job.Plan.FrameTicks
}

// openX264 opens the encoder. Any number of threads gives the same bytes.
func openX264(plan *media.Plan, p *recipe.Video, rung *recipe.Rung, finest, threads int) (*libav.X264, error) {
	if p.Steered {
		threads = min(threads, lag)
	}
	t := tunings[p.Tuning]
	if rung.Method.References > 0 {
		t.settings += fmt.Sprint(":ref=", rung.Method.References)
	}
	if rung.Method.Quick {
		t.settings += ":" + quickSettings
	}
	return libav.NewX264(rung.Width, rung.Height, threads, preset, fmt.Sprintf("%s:%s:%s:fps=%d/%d:level=%d:qp=%d",
		settings, t.settings, colour.Labels(p.Output), plan.Timescale, int(plan.FrameTicks)*rung.Stride(), level(rung, plan.FrameRate()/float64(rung.Stride())),
		min(WorstQuantizer, finest+t.opening)))
}

// ParameterSets gives those of a rung, which depend on neither its pictures nor its quantizer.
func ParameterSets(plan *media.Plan, p *recipe.Video, rung *recipe.Rung) (sps, pps []byte, err error) {
	x264, err := openX264(plan, p, rung, rung.Quantizer, 1)
	if err != nil {
		return nil, nil, err
	}
	defer x264.Close()
	sps, pps = x264.ParameterSets()
	return sps, pps, nil
}

// level is the lowest of H.264 that holds a rung, times ten. Those below 3 allow too few bits.
func level(rung *recipe.Rung, rate float64) int {
	across, down := float64((rung.Width+15)/16), float64((rung.Height+15)/16)
	for _, l := range []struct {
		level                  int
		frame, perSecond, kept float64 // macroblocks
	}{
		{30, 1620, 40500, 8100}, {31, 3600, 108000, 18000}, {32, 5120, 216000, 20480}, {40, 8192, 245760, 32768},
		{42, 8704, 522240, 34816}, {50, 22080, 589824, 110400}, {51, 36864, 983040, 184320},
	} {
		holdsFrame := across*down <= l.frame && max(across, down) <= math.Sqrt(8*l.frame)
		if holdsFrame && across*down*rate <= l.perSecond && across*down*float64(rung.Method.References) <= l.kept {
			return l.level
		}
	}
	return 52
}
