//go:build libav

package probe

import (
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/engine/libav"
)

// greyer gives the brightness of any pictures as a byte a sample, in the first plane of another.
type greyer struct {
	scaler   *libav.Scaler
	from, to libav.Geometry
}

// of keeps all of a picture's lines, but narrows them to at most a width.
func (g *greyer) of(f *libav.Frame, width int) (_ *libav.Frame, err error) {
	from := f.Geometry()
	if to := (libav.Geometry{Width: min(from.Width, width), Height: from.Height, Format: libav.YUV420}); g.scaler == nil || from != g.from || to != g.to {
		g.close()
		if g.scaler, err = libav.NewScaler(from, false, 1, to); err != nil {
			return nil, encode.Fault("%w", err)
		}
		g.from, g.to = from, to
	}
	return g.scaler.Scale(f)
}

func (g *greyer) close() {
	if g.scaler != nil {
		g.scaler.Close()
		g.scaler = nil
	}
}
