//go:build libav

package remux

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/fmp4"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/demux"
	"github.com/wick-cluster/wick/internal/engine/libav"
	"github.com/wick-cluster/wick/internal/media"
)

// Dolby gives the source's frames of AC-3 or E-AC-3 for a segment, with silence where it has none.
func Dolby(files *demux.Files, plan *media.Plan, r *recipe.Recipe, track *recipe.Audio, index uint32) ([]fmp4.Sample, error) {
	dolby := track.Dolby
	first, count := dolby.Frames(plan, index)
	from := r.Origin + time.Duration(dolby.Phase)*time.Second/recipe.AudioRate + time.Duration(first)*demux.DolbyFrameTime
	isWhole := func(frame []byte) bool {
		_, whole := demux.ReadDolby(frame)
		return whole && len(frame) == len(dolby.Silence)
	}
	g := grid{from: from, step: demux.DolbyFrameTime, count: count, accepts: isWhole}
	if dolby.Crowded {
		g.reach = 12 // more frames than a pack of 2 kB holds
	}
	frames, err := findFrames(files, r, track, g)
	if err != nil {
		return nil, err
	}
	var samples []fmp4.Sample
	for _, frame := range frames {
		if frame == nil {
			frame = dolby.Silence
		}
		samples = append(samples, fmp4.Sample{Data: frame, Duration: recipe.DolbyFrame, Sync: true})
	}
	return samples, nil
}

// SilentAAC is a frame of stereo AAC-LC with no bands.
const SilentAAC = "\x21\x10\x04\x60\x8c\x1c"

// AAC gives the source's frames of stereo for a segment, with silence before its first and after its last.
func AAC(files *demux.Files, plan *media.Plan, r *recipe.Recipe, track *recipe.Audio, index uint32) ([]fmp4.Sample, error) {
	first, count := recipe.AudioFrames(plan, index)
	frames, err := findFrames(files, r, track, grid{from: r.Origin + recipe.AudioTime(first), step: recipe.AudioTime(1), count: count})
	if err != nil {
		return nil, err
	}
	var samples []fmp4.Sample
	for i, frame := range frames {
		number := first + int64(i)
		switch {
		case !track.Copied.Contains(number):
			frame = []byte(SilentAAC)
		case frame == nil:
			return nil, encode.Fault("its sound at %s is not where the import found it", recipe.AudioTime(number).Round(time.Second))
		}
		samples = append(samples, fmp4.Sample{Data: frame, Duration: recipe.AudioFrame, Sync: true})
	}
	return samples, nil
}

// grid is so many frames, a step apart from a time on.
type grid struct {
	from, step time.Duration
	count      int64
	accepts    func(frame []byte) bool // nil accepts any
	// reach is how many frames in a row may be timed a step late. They move back once the next wants the last one's place.
	reach int64
}

// findFrames gives a track's frames on a grid. One that the source lacks is nil.
func findFrames(files *demux.Files, r *recipe.Recipe, track *recipe.Audio, g grid) ([][]byte, error) {
	file, err := files.Open(&r.Container, track.Feeds[0].Stream)
	if err != nil {
		return nil, encode.Fault("it does not open: %w", err)
	}
	// Frames may move across either end, so it reads as far beyond both.
	g.from, g.count = g.from-time.Duration(g.reach)*g.step, g.count+2*g.reach
	frames := make([][]byte, g.count)
	return frames[g.reach : g.count-g.reach], file.Approach(g.from-2*g.step, func(point time.Duration, atStart bool) error {
		file.Expect(point, g.from+time.Duration(g.count)*g.step)
		return readFrames(file, g, atStart, frames)
	})
}

// readFrames puts each frame in its place on a grid. Unless the file is at its start, it must meet an earlier frame
// first, or the seek may have passed some over.
func readFrames(file *demux.File, g grid, cameEarly bool, frames [][]byte) error {
	for {
		packet, err := file.Next()
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return err
		}
		at, frame := packet.Time(), bytes.Clone(packet.Data())
		packet.Free()
		if at == libav.Never {
			continue
		}
		n := int((at - g.from).Round(g.step) / g.step)
		if n < 0 {
			cameEarly = true
			continue
		}
		if !cameEarly || n >= len(frames) {
			break
		}
		if g.accepts == nil || g.accepts(frame) {
			vacateLast(frames[max(0, n-int(g.reach)) : n+1])
			frames[n] = frame
		}
	}
	if !cameEarly {
		return demux.ErrLate
	}
	return nil
}

// vacateLast moves the frames after the last empty place back by one, if there is such a place.
func vacateLast(frames [][]byte) {
	for i, frame := range slices.Backward(frames) {
		if frame == nil {
			copy(frames[i:], frames[i+1:])
			return
		}
	}
}
