package encode

import (
	"context"
	"errors"
	"image"

	"github.com/wick-cluster/wick/internal/media"
)

// Stills asks for single pictures of a title.
type Stills struct {
	// Track is one of its rungs, as media.Title.OfTrack gives it.
	Track     *media.Title
	Rendition media.Rendition
	Frames    []uint32
	// Exact asks for just those frames. Otherwise each picture is the source's last keyframe
	// up to its frame, which takes one decode and not a whole GOP's.
	Exact bool
	// OnSilentSource, if set, is called each second at which the source keeps the work waiting.
	OnSilentSource func()
}

// StillMaker makes single pictures at the lowest priority, outside any slot. As with segments, the
// same request gives the same bytes on every node.
type StillMaker interface {
	// Pictures gives each still at a size.
	Pictures(ctx context.Context, s Stills, size image.Point) ([]image.Image, error)
	// IFrames gives each as a sample of H.264 that goes with the rung's init segment, in about maxBytes at most.
	IFrames(ctx context.Context, s Stills, maxBytes int) ([][]byte, error)
}

// ErrNoStills says that a title's encoder makes no such stills.
var ErrNoStills = errors.New("the title's encoder makes no stills")

// StillMakerOf gives the one for a plan, or fails with ErrNoStills.
func (m Mux) StillMakerOf(plan *media.Plan) (StillMaker, error) {
	maker, ok := m.of(plan).(StillMaker)
	if !ok {
		return nil, ErrNoStills
	}
	return maker, nil
}
