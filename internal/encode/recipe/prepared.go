package recipe

import (
	"github.com/wick-cluster/wick/internal/encode/av1"
	"github.com/wick-cluster/wick/internal/encode/h264"
	"github.com/wick-cluster/wick/internal/media"
)

// A recipe says nothing of prepared tracks. All that players are told of one follows from its quick rung, by the
// functions here, so none of them may change once it is released.

// bt709Transfer labels the brightness of every rung.
const bt709Transfer = 1

// PreparedPeak is the bitrate that a rung keeps to in any prepared form. It is lower than the quick rung's, but only by
// so much that a scene which gains nothing from a slow encode loses about one step of the quantizer.
//
// At the lowest bitrates a slow encoder's headers are much of the whole, so those are not lowered, and the very lowest
// are raised. No profile can set a cap below that.
func PreparedPeak(rung *Rung) int {
	const least, kept, percent = 40_000, 100_000, 85
	return max(least, min(rung.Peak, kept+(rung.Peak-kept)*percent/100))
}

// SlowH264 describes a rung in that form. It has the quick rung's level, whose buffers always hold its references.
func (r *Recipe) SlowH264(plan *media.Plan, rung *Rung) h264.Reordered {
	ticks, timescale := int64(plan.FrameTicks)*int64(rung.Stride()), int64(plan.Timescale)
	common := GCD(ticks, timescale)
	return h264.Reordered{
		Width: rung.Width, Height: rung.Height, Level: int(rung.SPS[3]),
		Primaries: r.Video.Output.Primaries, Transfer: bt709Transfer, Matrix: r.Video.Output.Matrix,
		Ticks: int(ticks / common), Timescale: int(timescale / common),
	}
}

// ReorderDelay is the ticks by which the samples of a rung's slow H.264 are late, and which its edit list takes away.
//
// hls.js reads no edit list, so it takes each segment to lie that much later than its browser puts it. From about a fifth
// of a second, it loads segments twice. So a rung of under 20 pictures a second has no delay, and is decoded unevenly.
func ReorderDelay(plan *media.Plan, rung *Rung) uint32 {
	delay := uint32(h264.Reordering*rung.Stride()) * plan.FrameTicks
	const divisible = 30 // ticks; a few odd rates have only one a frame
	if delay > plan.Timescale/10 && plan.FrameTicks >= divisible {
		return 0
	}
	return delay
}

// AV1 describes a rung in that form. SVT-AV1 takes no side under 64 pixels, so a smaller rung's pixels are repeated.
func (r *Recipe) AV1(plan *media.Plan, rung *Rung) av1.Sequence {
	const leastSide = 64
	side := min(rung.Width, rung.Height)
	times := (leastSide + side - 1) / side
	width, height := times*rung.Width, times*rung.Height
	return av1.Sequence{
		Width: width, Height: height, Level: av1.LevelFor(width, height, plan.FrameRate()/float64(rung.Stride()), rung.Peak),
		Primaries: r.Video.Output.Primaries, Transfer: bt709Transfer, Matrix: r.Video.Output.Matrix,
	}
}
