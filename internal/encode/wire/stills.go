package wire

import "github.com/wick-cluster/wick/internal/media"

// Stills is a job of single pictures. Its result has one Output, with a sample for each frame.
type Stills struct {
	Frames []uint32 `cbor:"1,keyasint"`
	Exact  bool     `cbor:"2,keyasint,omitempty"` // or else the source's last keyframe up to each will do

	// With a size, each sample is a bare picture: its planes Y, Cb and Cr, in 4:2:0 and the title's colours.
	Width  int `cbor:"3,keyasint,omitempty"`
	Height int `cbor:"4,keyasint,omitempty"`

	// Without one, it is an IDR picture of a rung.
	Rendition media.Rendition `cbor:"5,keyasint,omitempty"`
	MaxBytes  int             `cbor:"6,keyasint,omitempty"`
}
