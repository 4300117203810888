package ticket

import (
	"encoding/binary"
	"encoding/hex"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
)

// Name is how logs and commands spell a viewer: twelve hexadecimal digits. Nobody can make a ticket from it.
func Name(viewer wire.ViewerID) string {
	var id [8]byte
	binary.BigEndian.PutUint64(id[:], uint64(viewer))
	return hex.EncodeToString(id[8-viewerBits/8:])
}

// NameIn names the viewer of a ticket without checking that. It gives "" for a text that has no ticket's form.
func NameIn(text string) string {
	raw, err := encoding.DecodeString(text)
	if err != nil || len(raw) != fieldsSize+macSize || raw[0] != version {
		return ""
	}
	return Name(wire.ViewerID(binary.BigEndian.Uint64(raw)))
}
