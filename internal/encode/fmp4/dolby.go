package fmp4

// Dolby describes a track of AC-3 or E-AC-3. Its timescale is its sample rate.
type Dolby struct {
	Enhanced bool
	Rate     uint16
	Channels uint16
	Config   []byte // the content of its dac3 or dec3 box
}

// Codec is the track's RFC 6381 name, which is also that of its sample entry.
func (d Dolby) Codec() string {
	if d.Enhanced {
		return "ec-3"
	}
	return "ac-3"
}

// CMAF is the header of a CMAF track.
func (d Dolby) CMAF() []byte {
	t := Audio{Rate: d.Rate}.track()
	t.entry = d.entry
	return cmafHeader(t)
}

func (d Dolby) entry(w *writer) {
	configBox := "dac3"
	if d.Enhanced {
		configBox = "dec3"
	}
	w.box(d.Codec(), func() {
		w.u32(0, 1, 0, 0)
		w.u16(d.Channels, 16, 0, 0, d.Rate, 0)
		w.box(configBox, func() { w.bytes(d.Config...) })
	})
}
