package standin

import (
	"context"
	"image"
	"time"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/media"
)

// Pictures implements encode.StillMaker. Each is the title's card, in grey.
func (*Encoder) Pictures(_ context.Context, s encode.Stills, size image.Point) (pictures []image.Image, _ error) {
	const paper, ink = 40, 225
	f := formats[media.R360]
	for _, frame := range s.Frames {
		card := f.card(caption(s.Track.ID), uint32(s.Track.Plan.Time(frame)/time.Second))
		out := image.NewGray(image.Rectangle{Max: size})
		for y := range size.Y {
			row := card.row(y * f.rows() / size.Y)
			for x := range size.X {
				out.Pix[y*out.Stride+x] = paper + (ink-paper)*row[x*len(row)/size.X]
			}
		}
		pictures = append(pictures, out)
	}
	return pictures, nil
}

// IFrames implements encode.StillMaker. A stand-in has none.
func (*Encoder) IFrames(context.Context, encode.Stills, int) ([][]byte, error) {
	return nil, encode.ErrNoStills
}
