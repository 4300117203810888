//go:build libav

// Package video encodes parts of a title's video, each as a closed GOP.
//
// Pictures go from the decoder through frames, which picks and deinterlaces one for each frame of the
// title, then through a fitter for each rung, and then into x264. A prepared track goes on from there: see prepared.go.
package video

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/fmp4"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/decode"
	"github.com/wick-cluster/wick/internal/engine/libav"
	"github.com/wick-cluster/wick/internal/media"
)

// LeastBudget is the bytes a frame that any pictures of a rung keep to at the worst quantizer.
func LeastBudget(plan *media.Plan, rung *recipe.Rung) int {
	blocks := blocksOf(rung)
	return 24 + blocks/32 + blocks/int(plan.PartFrames)
}

// LeastKeyframe is the bytes that any one keyframe of a rung keeps to at the worst quantizer.
func LeastKeyframe(rung *recipe.Rung) int { return 24 + blocksOf(rung) }

func blocksOf(rung *recipe.Rung) int { return (rung.Width + 15) / 16 * ((rung.Height + 15) / 16) }

// Part is some frames of a rung.
type Part struct {
	Span      media.Span
	Rendition media.Rendition
}

// Job is the parts to encode from one decode. All of their rungs must decode the source alike.
type Job struct {
	Plan   *media.Plan
	Recipe *recipe.Recipe
	Parts  []Part
	Width  int // the slots that it has, which sets its threads and never its bytes
	// Partial says that another job makes the end of the segment, so none will go on with this one's decoder.
	Partial bool

	kept map[Part]*pictures // if set, gets the pictures of each part
}

// Encode makes a GOP for each of the job's parts. One that comes out over its rung's budget is
// made again, coarser.
func Encode(r *decode.Decoder, j Job) ([][]fmp4.Sample, error) {
	gops, err := j.encode(r)
	var all [][]fmp4.Sample
	for _, g := range gops {
		all = append(all, g.samples)
	}
	return all, err
}

func (j *Job) encode(r *decode.Decoder) ([]*gop, error) {
	defer libav.Listen(r.NoteLog)()
	if len(j.Parts) > 0 {
		r.DecodeFor(j.Recipe.Rungs[j.Parts[0].Rendition].Method)
	}
	gops := make([]*gop, len(j.Parts))
	for i, part := range j.Parts {
		gops[i] = newGOP(j, part)
	}
	mode := decode.Mode{Threads: j.threads().decoder, Hurried: j.threads().leadIn}
	if j.stopsAtItsEnd() {
		defer r.EndAfter(j.Due(int(j.end())))()
	}
	for pending := slices.Clone(gops); len(pending) > 0; {
		err := j.try(r, mode, pending)
		if r.Damaged() && mode != decode.Careful {
			if mode.Thorough || !r.SkippedPictures() {
				mode.Threads = 1
			}
			mode.Thorough, mode.Hurried = true, 0
			r.Forget()
			// What came of the damaged pictures says nothing sure of the quantizer that they need.
			for i, part := range j.Parts {
				gops[i] = newGOP(j, part)
			}
			pending = slices.Clone(gops)
			continue
		}
		if err != nil {
			r.Close()
			return nil, err
		}
		pending = slices.DeleteFunc(pending, func(g *gop) bool { return !g.over() })
		for _, g := range pending {
			if !g.coarsen() {
				return nil, encode.Fault("the picture exceeds its bitrate at any quality")
			}
		}
	}
	if mode == decode.Careful { // it does not tell of all damage, so no later job may go on with it
		r.Forget()
	}
	for _, g := range gops {
		if !bytes.Equal(g.sps, g.rung.SPS) || !bytes.Equal(g.pps, g.rung.PPS) {
			return nil, errors.New("x264 wrote other parameter sets than those of the title's init segment")
		}
	}
	return gops, nil
}

// try makes each GOP once, or as much of it as fits its budget. The decoder goes on to the next
// span while the encoders finish the last.
func (j *Job) try(r *decode.Decoder, mode decode.Mode, gops []*gop) (err error) {
	var encoding errgroup.Group
	slices.SortStableFunc(gops, func(a, b *gop) int { return cmp.Compare(a.span.First, b.span.First) })
	for len(gops) > 0 && err == nil {
		if mode == decode.Careful { // how damage is hidden depends on what came before
			r.Forget()
		}
		var lanes []*lane
		span := gops[0].span
		for ; len(gops) > 0 && gops[0].span == span; gops = gops[1:] {
			lanes = append(lanes, newLane(gops[0]))
		}
		err = j.frames(r, mode, span, func(v *view) bool {
			wanted := false
			for _, l := range lanes {
				wanted = l.put(v) || wanted
			}
			if !wanted {
				return false
			}
			return mode == decode.Careful || !r.Damaged()
		})
		for _, l := range lanes {
			encoding.Go(l.finish)
		}
		if r.Damaged() && mode != decode.Careful { // the next cue would forget it
			break
		}
	}
	if encodeErr := encoding.Wait(); err == nil {
		err = encodeErr
	}
	return err
}

// Due is the time on the pictures' clock by which one must come to be shown in a frame. It lies
// between pictures, so that rounded times make no difference.
func (j *Job) Due(frame int) time.Duration {
	p := &j.Recipe.Video
	return j.Recipe.Origin + p.Lag + j.Plan.Time(uint32(frame)) + j.Plan.Time(1)/2/time.Duration(max(1, p.Every)) - nudge
}

// nudge settles the case of a picture that lies halfway between two frames.
const nudge = 110 * time.Microsecond
