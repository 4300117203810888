//go:build libav

package demux

import (
	"bytes"

	"github.com/wick-cluster/wick/internal/encode/recipe"
)

// The tags of an MXF's description of its picture, from SMPTE 377-1.
const (
	tagDisplayHeight = 0x3208
	tagDisplayWidth  = 0x3209
	tagDisplayLeft   = 0x320a
	tagDisplayTop    = 0x320b
	tagFrameLayout   = 0x320c
	tagAspectRatio   = 0x320e
	tagPixelLayout   = 0x3401 // which only a description of RGB has
)

// mxfSets lists the sets of tags in an MXF's header, with the value of each that is a number.
func mxfSets(source Source) (sets []map[int64]int64) {
	const most, keySize = 4 << 20, 16
	const label, set, essence = "\x06\x0e\x2b\x34", "\x06\x0e\x2b\x34\x02\x53", "\x06\x0e\x2b\x34\x01\x02"
	head := make([]byte, min(most, source.Size()))
	_, _ = source.ReadAt(head, 0) // the source's owner knows of a failure
	head = head[max(0, bytes.Index(head, []byte(label))):]
	for len(head) > keySize+9 && !bytes.HasPrefix(head, []byte(essence)) {
		size, body := int64(head[keySize]), head[keySize+1:]
		if digits := min(size-0x80, 8); digits >= 0 {
			size, body = number(body[:digits]), body[digits:]
		}
		if size < 0 || size > int64(len(body)) {
			break
		}
		if bytes.HasPrefix(head, []byte(set)) {
			values := map[int64]int64{}
			for rest := body[:size]; len(rest) >= 4; {
				length := min(int(number(rest[2:4])), len(rest)-4)
				values[number(rest[:2])], rest = number(rest[4:][:min(8, length)]), rest[4+length:]
			}
			sets = append(sets, values)
		}
		head = body[size:]
	}
	return sets
}

// mxfPicture is the description of the nth picture, or nil.
func mxfPicture(source Source, nth int) map[int64]int64 {
	for _, set := range mxfSets(source) {
		if _, picture := set[tagFrameLayout]; !picture {
			continue
		}
		if nth == 0 {
			return set
		}
		nth--
	}
	return nil
}

// mxfCrop reads which part of a picture is to be shown, and its shape, or zeros. D-10 stores 32
// lines of blanking above it.
func mxfCrop(v map[int64]int64, width, height int) (c recipe.Crop, shownWidth, shownHeight int) {
	const separateFields, segmentedFrame = 1, 4 // whose heights are of one field
	fields := 1 + one(v[tagFrameLayout] == separateFields || v[tagFrameLayout] == segmentedFrame)
	// Some decoders have cropped already.
	if shown := int(v[tagDisplayWidth]); 0 < shown && shown < width {
		c.Left = int(v[tagDisplayLeft])
		c.Right = width - c.Left - shown
	}
	if shown := fields * int(v[tagDisplayHeight]); height/2 < shown && shown < height {
		c.Top = fields * int(v[tagDisplayTop])
		c.Bottom = height - c.Top - shown
	}
	return c, int(v[tagAspectRatio] >> 32), int(int32(v[tagAspectRatio]))
}
