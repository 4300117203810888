package fmp4

import "github.com/wick-cluster/wick/internal/encode/av1"

// AV1 describes a track whose samples are each a temporal unit.
type AV1 struct {
	av1.Sequence
	Timescale uint32
}

// CMAF is the header of a CMAF track.
func (v AV1) CMAF() []byte {
	t := visualTrack(v.Width, v.Height, v.Timescale, "av01", func(w *writer) {
		w.box("av1C", func() { w.bytes(v.Configuration()...) })
		w.box("colr", func() {
			w.text("nclx")
			w.u16(uint16(v.Primaries), uint16(v.Transfer), uint16(v.Matrix))
			w.bytes(0) // limited range
		})
	})
	return cmafHeader(t, "av01")
}
