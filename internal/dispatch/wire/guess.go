package wire

import "github.com/wick-cluster/wick/internal/media"

// Guess names a segment that a new viewer will probably ask for in a round trip or two. It is only a hint, which a
// coordinator may ignore, and one of an older release does.
type Guess struct {
	Viewer ViewerID  `cbor:"1,keyasint"`
	Key    media.Key `cbor:"2,keyasint"`
	// RungOnly says that the key's index means nothing. The viewer has chosen this rung for whatever it needs next.
	RungOnly bool `cbor:"3,keyasint,omitempty"`
}
