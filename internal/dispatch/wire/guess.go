package wire

import "github.com/wick-cluster/wick/internal/media"

// Guess names a segment that a new viewer will probably ask for in a round trip or two. It is only a hint, which a
// coordinator may ignore, and one of an older release does.
type Guess struct {
	Viewer ViewerID  `cbor:"1,keyasint"`
	Key    media.Key `cbor:"2,keyasint"`
	// RungOnly says that the key's index means nothing. The viewer has chosen this rung for whatever it needs next.
	RungOnly bool `cbor:"3,keyasint,omitempty"`
	// Player, if set, says that the key's rung is only the usual one. It is a hash that viewers of one app and one
	// format share.
	Player uint32 `cbor:"4,keyasint,omitempty"`
}
