//go:build libav

package video

import (
	"time"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/decode"
	"github.com/wick-cluster/wick/internal/engine/libav"
	"github.com/wick-cluster/wick/internal/media"
)

// frames passes a view for each frame of a span to show, for as long as that wants more. A frame
// that repeats the last is nil. Each shows the last picture that is due, so the last of all is held.
func (j *Job) frames(r *decode.Decoder, mode decode.Mode, span media.Span, show func(*view) bool) error {
	p := &j.Recipe.Video
	if p.Scan == recipe.Telecine {
		return j.filmFrames(r, mode, span, show)
	}
	first, end := int(span.First), int(span.First+span.Count)
	if err := j.cue(r, mode, decode.Window{From: j.Due(first), To: j.Due(end)}); err != nil {
		return err
	}
	d := deinterlacer{p: p, threads: j.threads().filter}
	defer d.close()
	defer d.matcher.close()
	var shown *libav.Frame
	for n := first; n < end; n++ {
		previous, current, next, err := j.at(r, j.Due(n))
		if err != nil {
			return err
		}
		v := &view{current.Frame, LookOf(current.Frame, p)}
		if interlaced, _ := fieldsOf(current.Frame, p); interlaced {
			second := showsFields(p) && j.Due(n)-current.At >= j.Plan.Time(1)
			v.Frame, err = d.whole(previous, current, next, second)
			if err != nil {
				return err
			}
		}
		if v.Frame == shown {
			v = nil
		} else {
			shown = v.Frame
		}
		if !show(v) {
			break
		}
	}
	return nil
}

// cue readies the decoder. An interlaced picture needs the one before it too.
func (j *Job) cue(r *decode.Decoder, mode decode.Mode, s decode.Window) error {
	p := &j.Recipe.Video
	if p.Scan != recipe.FramePerField {
		if err := r.Cue(s, mode); err != nil {
			return err
		}
		_, current, _, err := r.At(s.From)
		if err != nil {
			return err
		}
		if interlaced, _ := fieldsOf(current.Frame, p); !interlaced {
			return nil
		}
	}
	s.Before = 1
	return r.Cue(s, mode)
}

// at is the decoder's At, but fails where the stream ends before the import found that it does.
func (j *Job) at(r *decode.Decoder, t time.Duration) (previous, current, next *decode.Picture, err error) {
	previous, current, next, err = r.At(t)
	if err == nil && next == nil && current.At < min(t, j.Recipe.Video.Last)-time.Second {
		err = encode.Fault("the picture does not decode beyond %s", max(0, current.At-j.Recipe.Origin).Round(time.Millisecond))
	}
	return previous, current, next, err
}

// showsFields reports whether each field of an interlaced picture gets a frame. Fields that are coded
// apart always do, since the title's rate is then theirs.
func showsFields(p *recipe.Video) bool { return p.Scan == recipe.FramePerField || p.Fields.Marked() }

// fieldsOf says whether a picture is to be deinterlaced, and which field comes first.
func fieldsOf(f *libav.Frame, p *recipe.Video) (interlaced, topFirst bool) {
	interlaced, topFirst = f.Fields()
	if p.Order != recipe.AsMarked {
		interlaced, topFirst = true, p.Order == recipe.TopFirst
	}
	g := f.Geometry()
	return interlaced && min(g.Width, g.Height) >= 16, topFirst
}

// deinterlacer makes whole pictures of fields. Each depends on its own picture and the two beside it alone.
type deinterlacer struct {
	p       *recipe.Video
	threads int
	matcher matcher

	order recipe.FieldOrder // of all pictures in the graph, unless they go by their marks
	graph *libav.Graph
	count time.Duration
	fed   *decode.Picture // the last that went in, if it can come out next
	of    *decode.Picture // whose fields are in made
	made  []*libav.Frame
}

func (d *deinterlacer) close() {
	free(d.made)
	if d.graph != nil {
		d.graph.Close()
	}
	d.graph, d.made = nil, nil
}

func free(frames []*libav.Frame) {
	for _, f := range frames {
		f.Free()
	}
}

// whole gives the frame for one field of the current picture. It is valid until the next call.
func (d *deinterlacer) whole(previous, current, next *decode.Picture, second bool) (*libav.Frame, error) {
	if d.p.Matched {
		_, topFirst := fieldsOf(current.Frame, d.p)
		film, err := d.matcher.film(previous, current, next, topFirst, second)
		if film != nil || err != nil {
			return film, err
		}
		if d.order != d.matcher.order {
			d.order, d.fed = d.matcher.order, nil
		}
	}
	return d.field(previous, current, next, second)
}

// beside gives a picture's neighbour, or the picture itself if it has none like it.
func beside(neighbour, current *decode.Picture) *decode.Picture {
	if neighbour == nil || neighbour.Geometry() != current.Geometry() {
		return current
	}
	return neighbour
}

// field makes up the lines that one field of the current picture lacks.
func (d *deinterlacer) field(previous, current, next *decode.Picture, second bool) (*libav.Frame, error) {
	if d.of != current {
		previous, next = beside(previous, current), beside(next, current)
		input := []*decode.Picture{next}
		if d.fed != current {
			d.close()
			mode := "send_frame"
			if showsFields(d.p) {
				mode = "send_field"
			}
			graph, err := libav.NewGraph(current.Frame, "bwdif=deint=all:mode="+mode, d.threads)
			if err != nil {
				return nil, err
			}
			d.graph, input = graph, []*decode.Picture{previous, current, next}
		}
		for _, s := range input {
			if err := d.feed(s); err != nil {
				return nil, err
			}
		}
		d.of, d.fed = current, next
		if d.fed == current {
			d.fed = nil
		}
	}
	if second {
		return d.made[len(d.made)-1], nil
	}
	return d.made[0], nil
}

func (d *deinterlacer) feed(s *decode.Picture) (err error) {
	f := s.Clone()
	defer f.Free()
	_, topFirst := fieldsOf(f, d.p)
	if d.order != recipe.AsMarked {
		topFirst = d.order == recipe.TopFirst
	}
	f.SetFields(true, topFirst)
	f.SetPTS(d.count)
	d.count++
	free(d.made)
	d.made, err = d.graph.Filter(f)
	return err
}
