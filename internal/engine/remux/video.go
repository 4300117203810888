//go:build libav

// Package remux makes the tracks that are the source's own samples, with no decode and no encode.
package remux

import (
	"errors"
	"io"
	"math"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/fmp4"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/demux"
	"github.com/wick-cluster/wick/internal/media"
)

// FrameAt is the frame of a title that is nearest to a time on its source's clock.
func FrameAt(plan *media.Plan, r *recipe.Recipe, at time.Duration) int64 {
	return int64(math.Round((at - r.Origin).Seconds() * plan.FrameRate()))
}

// coded is one of the source's pictures.
type coded struct {
	fmp4.Sample
	frame int64 // in which it is shown, counted from the segment's first
}

// Video gives the source's pictures for a segment, in the order of decoding. The import has checked that an IDR
// picture begins each segment, and that each frame has one picture, until the video ends.
func Video(files *demux.Files, plan *media.Plan, r *recipe.Recipe, index uint32) ([]fmp4.Sample, error) {
	file, err := files.Open(&r.Container, r.Container.Video)
	if err != nil {
		return nil, encode.Fault("it does not open: %w", err)
	}
	span := plan.Segment(index)
	from, to := r.Origin+plan.Time(span.First), r.Origin+plan.Time(span.First+span.Count)
	var pictures []coded
	err = file.Approach(from+plan.Time(1)/2, func(point time.Duration, _ bool) (err error) {
		file.Expect(point, to)
		pictures, err = readSegment(file, plan, r, span)
		return err
	})
	if errors.Is(err, demux.ErrLate) {
		return nil, encode.Fault("its pictures at %s are not where the import found them", plan.Time(span.First).Round(time.Second))
	}
	if err != nil {
		return nil, err
	}
	return timed(pictures, int64(span.Count), int64(plan.FrameTicks)), nil
}

// readSegment reads on to a segment's first picture, and then to its last.
func readSegment(file *demux.File, plan *media.Plan, r *recipe.Recipe, span media.Span) (pictures []coded, _ error) {
	first := int64(span.First)
	final := FrameAt(plan, r, r.Video.Last) - first
	count := min(int64(span.Count), final+1)
	for int64(len(pictures)) < count {
		packet, err := file.Next()
		isFinal := func(p coded) bool { return p.frame == final }
		if errors.Is(err, io.EOF) && slices.ContainsFunc(pictures, isFinal) {
			break // the file was cut before its last B-frames
		}
		if errors.Is(err, io.EOF) {
			return nil, demux.ErrLate
		}
		if err != nil {
			return nil, err
		}
		picture := coded{frame: FrameAt(plan, r, packet.PTS) - first}
		if picture.frame >= 0 {
			picture.Data, picture.Sync = demux.Slices(packet.Data())
			pictures = append(pictures, picture)
		}
		packet.Free()
		missedStart := len(pictures) > 0 && pictures[0].frame != 0
		if missedStart || picture.frame >= count {
			return nil, demux.ErrLate
		}
	}
	return pictures, nil
}

// timed gives each picture its times. With B-frames, a picture must be decoded before earlier ones are shown. Most
// files therefore show everything late and take the delay away again, by an edit list or by negative offsets,
// and players disagree on both. Here each picture is instead decoded as late as can be, down to one tick before the
// next. So each is shown exactly when that frame of the other rungs is, and no offset is negative.
func timed(pictures []coded, frames, frameTicks int64) []fmp4.Sample {
	samples := make([]fmp4.Sample, len(pictures))
	nextDecoded := frames * frameTicks
	for i := len(pictures) - 1; i >= 0; i-- {
		shown := pictures[i].frame * frameTicks
		decoded := min(shown, nextDecoded-1)
		samples[i] = pictures[i].Sample
		samples[i].Duration = uint32(nextDecoded - decoded)
		samples[i].Offset = uint32(shown - decoded)
		nextDecoded = decoded
	}
	return samples
}
