package cenc

import (
	"encoding/binary"
	"errors"
	"slices"
)

const boxHeader = 8

var errMalformed = errors.New("its MP4 is malformed")

// box is a whole MP4 box, with its header.
type box []byte

func (b box) kind() string { return string(b[4:boxHeader]) }
func (b box) body() []byte { return b[boxHeader:] }

// word reads the nth 32-bit field of the body. One that is past the end reads as 0.
func (b box) word(n int) uint32 {
	if len(b.body()) < 4*(n+1) {
		return 0
	}
	return binary.BigEndian.Uint32(b.body()[4*n:])
}

func newBox(kind string, parts ...[]byte) box {
	body := slices.Concat(parts...)
	return slices.Concat(words(uint32(boxHeader+len(body))), []byte(kind), body)
}

func words(values ...uint32) (out []byte) {
	for _, value := range values {
		out = binary.BigEndian.AppendUint32(out, value)
	}
	return out
}

// splitBoxes reads boxes that fill data exactly.
func splitBoxes(data []byte) (boxes []box, _ error) {
	for len(data) > 0 {
		if len(data) < boxHeader {
			return nil, errMalformed
		}
		size := int(binary.BigEndian.Uint32(data))
		if size < boxHeader || size > len(data) {
			return nil, errMalformed
		}
		boxes = append(boxes, data[:size:size])
		data = data[size:]
	}
	return boxes, nil
}

// findBox gives the only box of a kind among those that fill data.
func findBox(data []byte, kind string) (box, error) {
	boxes, err := splitBoxes(data)
	boxes = slices.DeleteFunc(boxes, func(b box) bool { return b.kind() != kind })
	if err != nil || len(boxes) != 1 {
		return nil, errMalformed
	}
	return boxes[0], nil
}

// PSSH is the box that tells a key system about some keys. With ids it has version 1, and otherwise 0.
func PSSH(system [16]byte, ids []KeyID, data []byte) []byte {
	if len(ids) == 0 {
		return newBox("pssh", words(0), system[:], words(uint32(len(data))), data)
	}
	list := words(uint32(len(ids)))
	for _, id := range ids {
		list = append(list, id[:]...)
	}
	return newBox("pssh", words(1<<24), system[:], list, words(uint32(len(data))), data)
}

// IsPSSH reports whether data is one whole pssh box.
func IsPSSH(data []byte) bool {
	found, err := findBox(data, "pssh")
	return err == nil && len(found) == len(data) && len(data) >= len(PSSH([16]byte{}, nil, nil))
}
