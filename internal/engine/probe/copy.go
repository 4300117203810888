//go:build libav

package probe

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/encode/fmp4"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/colour"
	"github.com/wick-cluster/wick/internal/engine/decode"
	"github.com/wick-cluster/wick/internal/engine/demux"
	"github.com/wick-cluster/wick/internal/engine/libav"
	"github.com/wick-cluster/wick/internal/engine/remux"
	"github.com/wick-cluster/wick/internal/media"
)

// A source's own pictures can be a rung only if a player can switch between them and the encoded rungs at every
// segment, and sees the same picture in both. journal/source-as-a-rung.md has what happens otherwise.

// copiedRung describes the source's pictures as a rung, or says why they can't be one.
func copiedRung(t *demux.Track, plan *media.Plan, r *recipe.Recipe, f *film) (recipe.Rung, error) {
	if err := checkPlayable(t, &r.Video, f); err != nil {
		return recipe.Rung{}, err
	}
	skipped := int(-remux.FrameAt(plan, r, r.Video.First))
	if skipped < 0 || skipped >= len(t.Pictures) {
		return recipe.Rung{}, errors.New("it has no picture where the title starts")
	}
	pictures := t.Pictures[skipped:min(len(t.Pictures), skipped+int(plan.Frames))]
	if err := checkAligned(pictures, plan, r); err != nil {
		return recipe.Rung{}, err
	}
	sizes := make([]int, plan.Segments())
	for index := range plan.Segments() {
		own := picturesOf(pictures, plan.Segment(index))
		sizes[index] = fmp4.Overhead(len(own))
		for _, picture := range own {
			sizes[index] += int(picture.SliceBytes)
		}
	}
	// The title may be protected later. Encryption lists each slice, and playlists then allow for only one a picture.
	const listedSlice = 6 // bytes
	peak := plan.Peak(func(index uint32) int {
		return sizes[index] + listedSlice*t.AVC.MostSlices*int(plan.Segment(index).Count)
	})
	return recipe.Rung{
		Width: t.Width, Height: t.Height, SPS: t.AVC.SPS[0], PPS: t.AVC.PPS[0], Method: recipe.Method{Copied: true},
		Peak: peak, Average: min(peak, int(float64(8*sum(sizes))/plan.Length().Seconds())),
	}, nil
}

// checkPlayable says why players would not show the stream as the encoded rungs show it.
func checkPlayable(t *demux.Track, p *recipe.Video, f *film) error {
	avc := &t.AVC
	switch {
	case t.Codec != "h264":
		return fmt.Errorf("it is %s, and not H.264", t.Codec)
	case len(avc.SPS) != 1 || len(avc.PPS) != 1:
		return errors.New("it has more than one set of codec settings")
	case t.Format != libav.YUV420 || avc.Monochrome || f.look.FullRange || !isUsualProfile(avc.SPS[0]):
		return errors.New("it is not 8-bit 4:2:0 of limited range, in the Baseline, Main or High profile")
	case !avc.Progressive || p.Scan != recipe.FramePerPicture:
		return errors.New("it is interlaced")
	case f.look.Width != float64(t.Width) || f.look.Height != float64(t.Height) || p.Orientation != 0 || p.PixelShape[0] != 0:
		return errors.New("it must be cropped, stretched or turned")
	case !colour.Alike(f.look.System, p.Output) || !playersKnowMatrix(t, p):
		return errors.New("its colours must be converted or labelled")
	case avc.Irregular || len(t.Holes) > 0 || len(f.broken) > 0:
		return errors.New("it is damaged, or an edit list hides some of it")
	}
	return nil
}

func isUsualProfile(sps []byte) bool {
	const baseline, main, high, highestLevel = 66, 77, 100, 52
	return len(sps) >= 4 && slices.Contains([]byte{baseline, main, high}, sps[1]) && levelOf(sps) <= highestLevel
}

// levelOf is ten times the level that an SPS states.
func levelOf(sps []byte) byte { return sps[3] }

// playersKnowMatrix reports whether the stream states its colour matrix, or has the one that its size suggests.
func playersKnowMatrix(t *demux.Track, p *recipe.Video) bool {
	guessed := colour.Resolve(recipe.Colour{}, recipe.Colour{}, t.Width, t.Height)
	return t.AVC.StatesMatrix || guessed.Matrix == p.Output.Matrix
}

// checkAligned says why the stream's pictures are not the title's frames, one for one, with an IDR to begin each segment.
func checkAligned(pictures []demux.Picture, plan *media.Plan, r *recipe.Recipe) error {
	// Pictures that are decoded early lie a tick apart, so a frame needs room for a segment's worth.
	hasFineClock := plan.FrameTicks > 2*plan.SegmentFrames
	if r.Video.Clock != recipe.Stamped || r.Video.Every > 1 || !hasFineClock {
		return errors.New("its frame rate is not the title's")
	}
	if len(pictures) <= int(plan.Segment(plan.Segments()-1).First) {
		return errors.New("its audio goes on long after its video")
	}
	for index := range plan.Segments() {
		first := plan.Segment(index).First
		if !pictures[first].IDR || remux.FrameAt(plan, r, pictures[first].PTS) != int64(first) {
			return fmt.Errorf("it needs an IDR picture to begin each segment, and has none at %s", plan.Time(first).Round(10*time.Millisecond))
		}
	}
	for index := range plan.Segments() {
		span := plan.Segment(index)
		own := picturesOf(pictures, span)
		shown := make([]bool, span.Count)
		for _, picture := range own {
			frame := int(remux.FrameAt(plan, r, picture.PTS)) - int(span.First)
			if frame < 0 || frame >= len(shown) || shown[frame] {
				return errors.New("its frame rate varies, or it is trimmed between pictures that need each other")
			}
			shown[frame] = true
		}
	}
	return nil
}

// picturesOf has fewer than a span's frames if the audio outlasts the video, or if the file was cut
// between a picture and the B-frames that are shown before it.
func picturesOf(pictures []demux.Picture, span media.Span) []demux.Picture {
	return pictures[span.First:min(len(pictures), int(span.First+span.Count))]
}

// checkDecodes looks for damage in all of a title. A copied rung passes that on to players, some of which stop at it,
// where an encoded one has it concealed. Only a decode finds damage inside a picture.
func checkDecodes(scan *demux.Scan, plan *media.Plan, r *recipe.Recipe) (isSound bool, _ error) {
	pictures := decode.New(scan.Source, r)
	defer pictures.Close()
	end := r.Origin + plan.Length()
	for at := r.Origin; at < end; at += media.SegmentLength {
		window := decode.Window{From: at, To: min(end, at+media.SegmentLength)}
		if err := pictures.Cue(window, decode.Mode{Threads: width, Thorough: true}); err != nil {
			return false, err
		}
		if _, _, _, err := pictures.At(window.To); err != nil {
			return false, err
		}
		if pictures.Broken() || pictures.Complained() {
			return false, nil
		}
	}
	return true, nil
}
