package recipe

import "github.com/wick-cluster/wick/internal/media"

// DolbyFrame is the samples in a frame of AC-3 or E-AC-3.
const DolbyFrame = 1536

// Dolby describes a track whose frames are the source's own AC-3 or E-AC-3. They all have the same size.
type Dolby struct {
	Enhanced bool   `cbor:"1,keyasint,omitempty"`
	Config   []byte `cbor:"2,keyasint"` // the content of its dac3 or dec3 box
	Channels int    `cbor:"3,keyasint"`
	Objects  int    `cbor:"7,keyasint,omitempty"` // of Atmos
	// Frames can't be cut, so the nth starts at the title's sample Phase + n × DolbyFrame.
	Phase int64 `cbor:"4,keyasint,omitempty"`
	// Crowded says that some frames have the time of the next, which the demuxer of program streams may give them.
	Crowded bool `cbor:"6,keyasint,omitempty"`
	// Silence is the frame that stands in wherever the source has none.
	Silence []byte `cbor:"5,keyasint"`
}

// Frames gives those of a segment: the ones that start within it, and never none.
func (d *Dolby) Frames(plan *media.Plan, index uint32) (first, count int64) {
	return FramesStartingIn(plan, index, DolbyFrame, d.Phase)
}
