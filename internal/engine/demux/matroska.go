//go:build libav

package demux

import (
	"io"
	"iter"
	"math/bits"

	"github.com/wick-cluster/wick/internal/encode/recipe"
)

// The ids of Matroska's elements.
const (
	idSegment       = "\x18\x53\x80\x67"
	idTracks        = "\x16\x54\xae\x6b"
	idCluster       = "\x1f\x43\xb6\x75"
	idVoid          = "\xec"
	idTrackEntry    = "\xae"
	idVideo         = "\xe0"
	idCropBottom    = "\x54\xaa"
	idCropTop       = "\x54\xbb"
	idCropLeft      = "\x54\xcc"
	idCropRight     = "\x54\xdd"
	idDisplayWidth  = "\x54\xb0"
	idDisplayHeight = "\x54\xba"
)

// elements lists the EBML elements in a parent. One of unknown size ends with the parent.
func elements(file io.ReaderAt, parent box) iter.Seq[box] {
	return func(yield func(box) bool) {
		for at := parent.body; at+2 <= parent.end; {
			var head [18]byte
			if n, _ := file.ReadAt(head[:], at); n < 2 {
				return
			}
			idLength := bits.LeadingZeros8(head[0]) + 1
			sizeLength := bits.LeadingZeros8(head[idLength]) + 1
			if idLength > 4 || sizeLength > 8 {
				return
			}
			unknown := int64(1)<<(7*sizeLength) - 1
			size := number(head[idLength:][:sizeLength]) & unknown
			b := box{name: string(head[:idLength]), start: at, body: at + int64(idLength+sizeLength), end: parent.end}
			if size != unknown {
				b.end = b.body + size
			}
			if !yield(b) {
				return
			}
			at = b.end
		}
	}
}

func number(digits []byte) (n int64) {
	for _, digit := range digits {
		n = n<<8 | int64(digit)
	}
	return n
}

// element finds one of a parent's elements that come before any cluster, or gives an empty one.
func element(file io.ReaderAt, parent box, id string) box {
	for b := range elements(file, parent) {
		if b.name == id {
			return b
		} else if b.name == idCluster {
			break
		}
	}
	return box{}
}

func segmentOf(source Source) box { return element(source, box{end: source.Size()}, idSegment) }

// matroskaCrop reads how the nth video track is cropped, and the size at which what is left is to
// be shown, or zeros.
func matroskaCrop(source Source, nth int) (c recipe.Crop, width, height int) {
	fields := map[string]*int{
		idCropLeft: &c.Left, idCropTop: &c.Top, idCropRight: &c.Right, idCropBottom: &c.Bottom,
		idDisplayWidth: &width, idDisplayHeight: &height,
	}
	for track := range elements(source, element(source, segmentOf(source), idTracks)) {
		video := element(source, track, idVideo)
		if track.name != idTrackEntry || video.name == "" {
			continue
		}
		nth--
		if nth >= 0 {
			continue
		}
		for b := range elements(source, video) {
			if field, digits := fields[b.name], make([]byte, min(8, b.end-b.body)); field != nil {
				_, _ = source.ReadAt(digits, b.body) // the source's owner knows of a failure
				*field = int(number(digits))
			}
		}
		break
	}
	return c, width, height
}
