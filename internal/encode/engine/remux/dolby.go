//go:build libav

package remux

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/engine/demux"
	"github.com/wick-cluster/wick/internal/encode/engine/libav"
	"github.com/wick-cluster/wick/internal/encode/fmp4"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/media"
)

// Dolby gives the source's frames of AC-3 or E-AC-3 for a segment, with silence where it has none.
func Dolby(files *demux.Files, plan *media.Plan, r *recipe.Recipe, track *recipe.Sound, index uint32) ([]fmp4.Sample, error) {
	file, err := files.Open(&r.Container, track.Feeds[0].Stream)
	if err != nil {
		return nil, encode.Fault("it does not open: %w", err)
	}
	dolby := track.Dolby
	first, count := dolby.Frames(plan, index)
	from := r.Origin + time.Duration(dolby.Phase)*time.Second/recipe.SoundRate + time.Duration(first)*demux.DolbyFrameTime
	silence := fmp4.Sample{Data: dolby.Silence, Duration: recipe.DolbyFrame, Sync: true}
	samples := slices.Repeat([]fmp4.Sample{silence}, int(count))
	return samples, file.Approach(from-2*demux.DolbyFrameTime, func(point time.Duration, atStart bool) error {
		file.Expect(point, from+time.Duration(count)*demux.DolbyFrameTime)
		return readFrames(file, from, atStart, samples)
	})
}

// readFrames puts each frame in its place among the samples, the first of which is at a given time. Unless the file
// is at its start, it must meet an earlier frame first, or the seek may have passed some over.
func readFrames(file *demux.File, from time.Duration, cameEarly bool, samples []fmp4.Sample) error {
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
		n := int((at - from).Round(demux.DolbyFrameTime) / demux.DolbyFrameTime)
		if n < 0 {
			cameEarly = true
			continue
		}
		if !cameEarly || n >= len(samples) {
			break
		}
		if _, whole := demux.ReadDolby(frame); whole && len(frame) == len(samples[n].Data) {
			samples[n].Data = frame
		}
	}
	if !cameEarly {
		return demux.ErrLate
	}
	return nil
}
