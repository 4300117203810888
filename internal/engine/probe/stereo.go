//go:build libav

package probe

import (
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/demux"
	"github.com/wick-cluster/wick/internal/engine/libav"
)

// chooseEye has stereoscopic video show its left eye's view, in that view's own shape.
func (f *film) chooseEye(t *demux.Track, p *recipe.Video, glimpses []glimpse) error {
	packing, err := packingOf(t, glimpses)
	if err != nil {
		return err
	}
	mode := t.Metadata["stereo_mode"] // Matroska's, of which libavformat has no Packing for these two
	switch {
	case strings.HasPrefix(mode, "anaglyph"):
		f.remark("It is anaglyph 3D, and needs coloured glasses.")
		return nil
	case packing.Kind == libav.Interleaved, strings.HasPrefix(mode, "block"):
		return encode.Fault("it is stereoscopic 3D whose two views are interleaved: keep one with ffmpeg's stereo3d filter")
	case packing.Kind == libav.OneView:
		return nil
	}
	p.Eye = map[libav.Packing]recipe.Eye{
		{Kind: libav.SideBySide}:                     recipe.LeftHalf,
		{Kind: libav.SideBySide, RightFirst: true}:   recipe.RightHalf,
		{Kind: libav.TopAndBottom}:                   recipe.UpperHalf,
		{Kind: libav.TopAndBottom, RightFirst: true}: recipe.LowerHalf,
	}[packing]

	// A view may be stored whole or squeezed to half, and muxers disagree on whether the stated shape is that of one
	// view or of both. The candidates differ by factors of two, so just one lies between 5:4 and 2.5:1, as films do.
	// A sphere's views are square or 2:1.
	narrowest := 1.24
	if t.Spherical {
		narrowest = 0.9
	}
	upright := *p
	upright.Orientation = 0
	switch view := glimpses[0].labels.Look(&upright); {
	case view.Width < narrowest*view.Height:
		stretch(p, glimpses[0], 2, 1)
	case view.Width >= 2.48*view.Height:
		stretch(p, glimpses[0], 1, 2)
	}
	return nil
}

// packingOf is what the container says, or else the codec. The first glimpse is of the opening, which may be
// the only place where an encoder says it.
func packingOf(t *demux.Track, glimpses []glimpse) (libav.Packing, error) {
	if t.Packing.Kind != libav.OneView {
		return t.Packing, nil
	}
	opening, later := glimpses[0].packing, glimpses[1:]
	saidAgain := slices.ContainsFunc(later, func(g glimpse) bool { return g.packing.Kind != libav.OneView })
	if saidAgain && slices.ContainsFunc(later, func(g glimpse) bool { return g.packing != opening }) {
		return opening, encode.Fault("only a part of it is stereoscopic 3D, and a title has one shape: cut it where that changes")
	}
	return opening, nil
}
