//go:build libav

package audio

import (
	"math"
	"slices"

	"github.com/wick-cluster/wick/internal/encode/fmp4"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/demux"
	"github.com/wick-cluster/wick/internal/engine/remux"
	"github.com/wick-cluster/wick/internal/media"
)

// Many sources already have the stereo that wick would make. To copy its frames takes a tenth of the time of an
// encode, and loses no quality. See journal/copied-audio.md.

// The average bitrates, with their boxes, between which a stream is near enough to an encode's.
const (
	leastCopiedBitrate = 128_000 // for the reason given at recipe.Sound.Bitrate
	mostCopiedBitrate  = 205_000
)

// CopyAAC has each track of stereo take its source's own frames, if they are what an encode would aim for.
// The tracks are those of the recipe's sounds.
func CopyAAC(scan *demux.Scan, plan *media.Plan, r *recipe.Recipe, tracks []media.Track) {
	for n := range r.AudioTracks {
		s := &r.AudioTracks[n]
		at := slices.IndexFunc(scan.Tracks, func(t *demux.Track) bool { return demux.Name(t.Stream) == s.Feeds[0].Stream })
		if at < 0 || !isPlainStereo(s) {
			continue
		}
		stream := scan.Tracks[at]
		frames, fits := framesOf(stream, plan, r)
		if !fits {
			continue
		}
		rates := bitratesOf(plan, copiedSizes(stream.AAC.Sizes, frames, plan))
		if leastCopiedBitrate <= rates.Average && rates.Average <= mostCopiedBitrate {
			s.Copied, s.Measured, tracks[n].Price = &frames, rates, copyPrice
		}
	}
}

// isPlainStereo reports whether a track is one unbroken stream, with nothing done to it.
func isPlainStereo(s *recipe.Audio) bool {
	feed := s.Feeds[0]
	keepsChannels := feed.Speakers == nil || slices.Equal(feed.Speakers, []recipe.Speaker{recipe.Left, recipe.Right})
	isWhole := len(feed.Gaps) == 0 && len(feed.Primers) == 0 && feed.Programme == 0
	return len(s.Feeds) == 1 && !s.Surround && s.Gain == 0 && s.ChosenBitrate == 0 && keepsChannels && isWhole
}

// framesOf numbers a stream's frames as the title's. They fit if they begin where the title's do, and cover nearly all of it.
func framesOf(stream *demux.Track, plan *media.Plan, r *recipe.Recipe) (frames recipe.FrameRange, fits bool) {
	start := stream.Start - r.Origin
	frames.First = int64(math.Round(start.Seconds() * recipe.AudioRate / recipe.AudioFrame))
	frames.End = frames.First + int64(len(stream.AAC.Sizes))
	isAligned := (start - recipe.AudioTime(frames.First)).Abs() <= demux.AACTolerance
	covers := start <= recipe.Slack && recipe.AudioTime(frames.End) >= plan.Length()-recipe.Slack
	return frames, len(stream.AAC.Sizes) > 0 && isAligned && covers
}

// copiedSizes gives the bytes of each segment, with its boxes.
func copiedSizes(frameSizes []uint16, frames recipe.FrameRange, plan *media.Plan) []int {
	sizes := make([]int, plan.Segments())
	for index := range plan.Segments() {
		first, count := recipe.AudioFrames(plan, index)
		sizes[index] = fmp4.Overhead(int(count))
		for frame := first; frame < first+count; frame++ {
			if frames.Contains(frame) {
				sizes[index] += int(frameSizes[frame-frames.First])
			} else {
				sizes[index] += len(remux.SilentAAC)
			}
		}
	}
	return sizes
}
