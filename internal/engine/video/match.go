//go:build libav

package video

import (
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/decode"
	"github.com/wick-cluster/wick/internal/engine/fields"
	"github.com/wick-cluster/wick/internal/engine/libav"
)

// A title may mix film and video, and no one cadence is right for both. So it gets a frame for each field,
// and the matcher decides for each by itself. A field of film has a neighbour of the same moment, and the
// two together are the film's own frame. Any other field is left to the deinterlacer.
//
// A verdict depends only on a picture and the two beside it, so it is the same from any way in.

// matcher finds the frames of film in interlaced pictures.
type matcher struct {
	grey  fields.Greyer
	greys map[*decode.Picture]*libav.Frame

	of    *decode.Picture // the picture that the next two are about
	order recipe.FieldOrder
	// partners has, for its first and second field, the picture with the other field of that moment, or nil.
	partners [2]*decode.Picture

	paired [2]*decode.Picture // whose top and bottom fields are in frame
	frame  *libav.Frame
}

func (m *matcher) close() {
	for _, grey := range m.greys {
		grey.Free()
	}
	m.grey.Close()
	m.frame.Free()
}

// film gives the frame of film that a field belongs to, or nil if there is none. It is valid until the next call.
// Afterwards, order says which of the picture's fields comes first.
func (m *matcher) film(previous, current, next *decode.Picture, topFirst, second bool) (*libav.Frame, error) {
	if m.of != current {
		if err := m.judge([3]*decode.Picture{beside(previous, current), current, beside(next, current)}, topFirst); err != nil {
			return nil, err
		}
	}
	partner := m.partners[0]
	if second {
		partner = m.partners[1]
	}
	if partner == nil {
		return nil, nil
	}
	if partner == current {
		return current.Frame, nil
	}
	pair := [2]*decode.Picture{current, partner}
	if isTop := (m.order == recipe.TopFirst) != second; !isTop {
		pair = [2]*decode.Picture{partner, current}
	}
	if pair != m.paired {
		frame, err := libav.Pair(pair[0].Frame, pair[1].Frame)
		if err != nil {
			return nil, err
		}
		m.frame.Free()
		m.frame, m.paired = frame, pair
	}
	return m.frame, nil
}

// judge finds the order and the partners of the fields in the middle one of three pictures.
func (m *matcher) judge(shots [3]*decode.Picture, topFirst bool) error {
	if err := m.remember(shots); err != nil {
		return err
	}
	previous, current, next := m.greys[shots[0]], m.greys[shots[1]], m.greys[shots[2]]
	// Each of a picture's fields has a neighbour in time outside it: the first in the picture before, the second in the next.
	outer := func(topFirst bool) (weaves [2]fields.Weave, misfits [2]int64) {
		weaves = [2]fields.Weave{{Top: previous, Bottom: current}, {Top: current, Bottom: next}}
		if topFirst {
			weaves = [2]fields.Weave{{Top: current, Bottom: previous}, {Top: next, Bottom: current}}
		}
		return weaves, [2]int64{weaves[0].Misfit(), weaves[1].Misfit()}
	}
	// A field's two neighbours have the other parity, and this is how much they differ.
	differences := func(topFirst bool) (d [2]int64) {
		d[0], _ = fields.Change(previous, current, !topFirst)
		d[1], _ = fields.Change(current, next, topFirst)
		return d
	}
	weaves, misfits := outer(topFirst)
	motion := differences(topFirst)
	// In the wrong order, the outer neighbours are three fields away. Each side has a vote, since a cut hides that on its own.
	otherWeaves, other := outer(!topFirst)
	votes := 0
	for n := range 2 {
		if other[n]+motion[n]/2 < misfits[n] {
			votes++
		} else if misfits[n]+motion[n]/2 < other[n] {
			votes--
		}
	}
	if votes > 0 {
		topFirst, weaves, misfits, motion = !topFirst, otherWeaves, other, differences(!topFirst)
	}
	m.of, m.order, m.partners = shots[1], recipe.BottomFirst, [2]*decode.Picture{}
	if topFirst {
		m.order = recipe.TopFirst
	}

	// A field of video fits both of its neighbours alike. One of film fits one better, by about twice as much as they differ.
	own := fields.Weave{Top: current, Bottom: current}
	ownMisfit := own.Misfit()
	for n, neighbour := range [2]*decode.Picture{shots[0], shots[2]} {
		margin := motion[n] / 2
		if ownMisfit+margin < misfits[n] && !own.HasComb() {
			m.partners = [2]*decode.Picture{shots[1], shots[1]}
			return nil
		}
		if misfits[n]+margin < ownMisfit && !weaves[n].HasComb() {
			m.partners[n] = neighbour
		}
	}
	return nil
}

// remember leaves the brightness of just these pictures in greys.
func (m *matcher) remember(shots [3]*decode.Picture) error {
	known := m.greys
	m.greys = map[*decode.Picture]*libav.Frame{}
	for _, s := range shots {
		if known[s] != nil {
			m.greys[s] = known[s]
			delete(known, s)
		}
	}
	for _, grey := range known {
		grey.Free()
	}
	for _, s := range shots {
		if m.greys[s] != nil {
			continue
		}
		grey, err := m.grey.Of(s.Frame, fields.Width)
		if err != nil {
			return err
		}
		m.greys[s] = grey
	}
	return nil
}
