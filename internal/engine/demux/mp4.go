//go:build libav

package demux

import (
	"encoding/binary"
	"io"
	"iter"
	"math"
	"slices"

	"github.com/wick-cluster/wick/internal/encode/recipe"
)

// box is a box of MP4, or an element of Matroska.
type box struct {
	name             string
	start, body, end int64 // the end is as the box states it, and may lie past its parent's
}

// boxes lists the MP4 boxes between two positions.
func boxes(file io.ReaderAt, from, to int64) iter.Seq[box] {
	return func(yield func(box) bool) {
		for head := make([]byte, 16); from+8 <= to; {
			if _, err := file.ReadAt(head[:min(16, to-from)], from); err != nil {
				return
			}
			b := box{name: string(head[4:8]), start: from, body: from + 8}
			switch size := int64(binary.BigEndian.Uint32(head)); size {
			case 0:
				b.end = to
			case 1:
				b.body, b.end = from+16, from+int64(binary.BigEndian.Uint64(head[8:]))
			default:
				b.end = from + size
			}
			if b.end < b.body || !yield(b) {
				return
			}
			from = b.end
		}
	}
}

// child finds a box by its path from another. It gives an empty one if there is none.
func child(file io.ReaderAt, parent box, path ...string) box {
	if len(path) == 0 {
		return parent
	}
	for b := range boxes(file, parent.body, parent.end) {
		if b.name == path[0] {
			return child(file, b, path[1:]...)
		}
	}
	return box{}
}

// mp4Layout is what libavformat does not tell of an MP4.
type mp4Layout struct {
	tracks    []box
	fragments []int64 // where each starts
	cut       bool    // the file ends within the data of a fragment
}

func readMP4(source Source) (l mp4Layout) {
	for b := range boxes(source, 0, source.Size()) {
		switch b.name {
		case "moov":
			for inner := range boxes(source, b.body, b.end) {
				if inner.name == "trak" {
					l.tracks = append(l.tracks, inner)
				}
			}
		case "moof":
			l.fragments = append(l.fragments, b.start)
		}
		inFragment := b.name == "moof" || b.name == "mdat"
		l.cut = len(l.fragments) > 0 && b.end > source.Size() && inFragment
	}
	return l
}

// fragmentOf is where the fragment that holds a byte starts, or -1.
func (l mp4Layout) fragmentOf(position int64) int64 {
	if i, _ := slices.BinarySearch(l.fragments, position); i > 0 {
		return l.fragments[i-1]
	}
	return -1
}

// visualEntry gives a video track's first sample entry, whose body is the boxes in it. It is empty if there is none.
func (l mp4Layout) visualEntry(file io.ReaderAt, track int) box {
	const listHeader, visualEntryHeader = 8, 78
	if track >= len(l.tracks) {
		return box{}
	}
	list := child(file, l.tracks[track], "mdia", "minf", "stbl", "stsd")
	for entry := range boxes(file, list.body+listHeader, list.end) {
		entry.body += visualEntryHeader
		return entry
	}
	return box{}
}

// readBody fills a structure from the start of a box, and reports whether the box is long enough.
func readBody(file io.ReaderAt, b box, into any) bool {
	return binary.Read(io.NewSectionReader(file, b.body, b.end-b.body), binary.BigEndian, into) == nil
}

// matrix reads a track's colour matrix.
func (l mp4Layout) matrix(file io.ReaderAt, track int) (matrix int, stated bool) {
	var labels struct {
		Kind                        [4]byte
		Primaries, Transfer, Matrix uint16
	}
	read := readBody(file, child(file, l.visualEntry(file, track), "colr"), &labels)
	return int(labels.Matrix), read && string(labels.Kind[:3]) == "ncl" // and not an ICC profile
}

// crop reads a track's clean aperture: a size, and how far its centre is from the picture's. It
// also reports whether the track states the shape of its pixels.
func (l mp4Layout) crop(file io.ReaderAt, track, width, height int) (c recipe.Crop, shaped bool) {
	entry := l.visualEntry(file, track)
	var ratios [4]struct {
		Num int32
		Den uint32
	}
	if !readBody(file, child(file, entry, "clap"), &ratios) {
		return c, false
	}
	value := func(i int) float64 { return float64(ratios[i].Num) / float64(max(1, ratios[i].Den)) }
	edges := func(whole int, size, offset float64) (before, after int) {
		before = int(math.Round((float64(whole)-size)/2 + offset))
		return before, whole - before - int(math.Round(size))
	}
	c.Left, c.Right = edges(width, value(0), value(2))
	c.Top, c.Bottom = edges(height, value(1), value(3))
	return c, child(file, entry, "pasp").name != ""
}

// skipping shows a fragmented MP4 as if all its fragments between two positions were one box of
// free space. A demuxer then starts at the second, and every offset in the file stays true.
type skipping struct {
	file     io.ReaderAt
	from, to int64
}

func (s skipping) ReadAt(p []byte, offset int64) (int, error) {
	n, err := s.file.ReadAt(p, offset)
	head := binary.BigEndian.AppendUint64([]byte("\x00\x00\x00\x01free"), uint64(s.to-s.from))
	overlay(p[:n], s.from-offset, head)
	return n, err
}
