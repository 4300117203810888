//go:build libav

package demux

import "bytes"

// MPEG-2 stores film at 24 pictures a second, and has every second one repeat a field. Where film is mixed with
// video, no one step fits all pictures, so their fields are counted instead.

// showing is what a picture's headers say of when and how long it is shown.
type showing uint8

const (
	repeatsField showing = 1 << iota
	heldBack             // until the next picture that others refer to is decoded
)

// showingOf is zero for any codec but MPEG-2.
func showingOf(codec string, packet []byte) (s showing) {
	const (
		pictureStart, bidirectional   = "\x00\x00\x01\x00", 3
		extension, ofPicture, repeats = "\x00\x00\x01\xb5", 8, 2
	)
	if codec != "mpeg2video" {
		return 0
	}
	_, header, _ := bytes.Cut(packet, []byte(pictureStart))
	if len(header) > 1 && header[1]>>3&7 != bidirectional {
		s |= heldBack
	}
	_, coding, _ := bytes.Cut(header, []byte(extension))
	if len(coding) > 3 && coding[0]>>4 == ofPicture && coding[3]&repeats != 0 {
		s |= repeatsField
	}
	return s
}

// fieldCounter follows pictures in their order of decoding.
type fieldCounter struct{ held showing }

// after says how many fields pass between the decoding of a picture and that of the next.
func (c *fieldCounter) after(s showing) int {
	if s&heldBack != 0 {
		s, c.held = c.held, s
	}
	if s&repeatsField != 0 {
		return 3
	}
	return 2
}
