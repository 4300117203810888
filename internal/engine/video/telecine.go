//go:build libav

package video

import (
	"errors"
	"fmt"
	"time"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/decode"
	"github.com/wick-cluster/wick/internal/engine/libav"
	"github.com/wick-cluster/wick/internal/media"
)

// Telecine spreads so many frames of film over so many pictures.
const filmCycle, videoCycle = 4, 5

// FilmBefore gives recipe.Video.FilmBefore for a title that starts so many frames after its source's first picture,
// which may be fewer than none. Cycles must be counted from that picture, or from whole cycles before it. Counted from
// any other frame, they would fall due near the pictures' own times, where rounding takes some twice and others never.
func FilmBefore(frames int) int {
	if frames >= 0 {
		return frames
	}
	return (frames%filmCycle + filmCycle) % filmCycle
}

// filmFrames is frames for a source that went through telecine. It pairs each field with its own,
// and drops the one picture in five that then repeats another.
//
// The fives are counted from one point for the whole title, and the filters first see the five before the
// span's, so every part comes to the same choices as a run through the whole title would.
func (j *Job) filmFrames(r *decode.Decoder, mode decode.Mode, span media.Span, show func(*view) bool) error {
	p := &j.Recipe.Video
	origin := j.Recipe.Origin - j.Plan.Time(uint32(p.FilmBefore))
	first := p.FilmBefore + int(span.First)
	end := first + int(span.Count)
	cycle := max(0, first/filmCycle-1)
	due := func(picture int) time.Duration {
		return origin + p.Lag + j.Plan.Time(uint32(2*picture+1))*filmCycle/videoCycle/2 - nudge
	}
	if err := r.Cue(decode.Window{From: due(cycle * videoCycle), To: j.Due(end - p.FilmBefore + filmCycle)}, mode); err != nil {
		return err
	}
	var graph *libav.Graph
	for picture, frame := cycle*videoCycle, cycle*filmCycle; frame < end; picture++ {
		if picture > (end/filmCycle+4)*videoCycle {
			return errors.New("the filters that undo telecine hold back their frames")
		}
		_, current, _, err := j.at(r, due(picture))
		if err != nil {
			return err
		}
		if graph == nil {
			graph, err = j.filmGraph(current.Frame)
			if err != nil {
				return err
			}
			defer graph.Close()
		}
		in := current.Clone()
		in.SetPTS(time.Duration(picture))
		in.SetFields(true, p.Order != recipe.BottomFirst)
		made, err := graph.Filter(in)
		in.Free()
		for _, f := range made {
			if frame >= first && frame < end && !show(&view{f, LookOf(current.Frame, p)}) {
				end = frame
			}
			frame++
		}
		free(made)
		if err != nil {
			return err
		}
	}
	return nil
}

func (j *Job) filmGraph(like *libav.Frame) (*libav.Graph, error) {
	g := like.Geometry()
	// The scaler does nothing unless the pictures change size. A picture that no pairing makes whole is deinterlaced.
	filters := fmt.Sprintf("scale=%d:%d:interl=1:flags=bicubic+accurate_rnd+bitexact,"+
		"fieldmatch=combmatch=full,bwdif=mode=send_frame:deint=interlaced,decimate", g.Width, g.Height)
	return libav.NewGraph(like, filters, j.threads().filter)
}
