//go:build libav

package fields

import (
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/engine/libav"
)

// Greyer gives the brightness of any pictures as a byte a sample, in the first plane of another.
type Greyer struct {
	scaler   *libav.Scaler
	from, to libav.Geometry
}

// Of keeps all of a picture's lines, but narrows them to at most a width.
func (g *Greyer) Of(f *libav.Frame, width int) (_ *libav.Frame, err error) {
	from := f.Geometry()
	if to := (libav.Geometry{Width: min(from.Width, width), Height: from.Height, Format: libav.YUV420}); g.scaler == nil || from != g.from || to != g.to {
		g.Close()
		g.scaler, err = libav.NewScaler(from, false, 1, to)
		if err != nil {
			return nil, encode.Fault("%w", err)
		}
		g.from, g.to = from, to
	}
	return g.scaler.Scale(f)
}

// Close frees the scaler.
func (g *Greyer) Close() {
	if g.scaler != nil {
		g.scaler.Close()
		g.scaler = nil
	}
}
