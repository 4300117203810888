package wire

import (
	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/storage/room"
)

// Census is what the coordinator knows of the members as holders of copies. Every View repeats it.
type Census struct {
	// Complete says that every live member has had the time to be heard. Until then, one that is missing may be up.
	Complete        bool         `cbor:"1,keyasint,omitempty"`
	Up              member.Set   `cbor:"2,keyasint"`
	UnderReplicated int          `cbor:"3,keyasint,omitempty"`
	Room            room.Outlook `cbor:"4,keyasint"`
}
