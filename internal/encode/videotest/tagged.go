package videotest

import (
	"encoding/binary"
	"slices"
)

// Tagged gives an MP4 an empty box with a number at its end. It plays as before, but an import takes it for another film.
func Tagged(mp4 []byte, number int) []byte {
	return binary.BigEndian.AppendUint32(slices.Concat(mp4, []byte("\x00\x00\x00\x0cfree")), uint32(number))
}
