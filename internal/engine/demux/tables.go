//go:build libav

package demux

// When libavformat opens an MP4, it indexes every sample of every track. That takes about 25 ms for each track of a
// feature film, and a cold start waits for it. So a demuxer is not shown the tables of the tracks that it won't read.

import (
	"io"
	"slices"

	"github.com/wick-cluster/wick/internal/encode/recipe"
)

// leastHiddenTables is the size below which a track's tables take less time to read than to find.
const leastHiddenTables = 32 << 10

// sampleTables are the boxes that list a track's samples. Without them it is empty, but keeps its number and its header.
var sampleTables = []string{"stts", "ctts", "stss", "stsc", "stsz", "stz2", "stco", "co64", "sdtp", "sbgp"}

// hidingBoxes shows an MP4 as if some of its boxes were free space.
type hidingBoxes struct {
	file   io.ReaderAt
	hidden []box
}

// withoutOtherTracks hides the samples of all tracks but the given ones. A fragmented file has few in its header, and stays as it is.
func withoutOtherTracks(file io.ReaderAt, size int64, wanted []recipe.Stream) io.ReaderAt {
	view := hidingBoxes{file: file}
	movie := child(file, box{end: size}, "moov")
	for track := range boxes(file, movie.body, movie.end) {
		if track.name == "mvex" {
			return file
		}
		if track.name != "trak" || track.end-track.body < leastHiddenTables {
			continue
		}
		id, known := trackID(file, track)
		if !known || slices.ContainsFunc(wanted, func(s recipe.Stream) bool { return s.ID == id }) {
			continue
		}
		tables := child(file, track, "mdia", "minf", "stbl")
		for table := range boxes(file, tables.body, tables.end) {
			if slices.Contains(sampleTables, table.name) {
				view.hidden = append(view.hidden, table)
			}
		}
	}
	return view
}

// trackID is the id that libavformat gives a track's stream.
func trackID(file io.ReaderAt, track box) (id int, known bool) {
	var words [6]int32 // the version, and then two times of one word each, or of two in version 1
	known = readBody(file, child(file, track, "tkhd"), &words)
	if words[0]>>24 == 1 {
		return int(words[5]), known
	}
	return int(words[3]), known
}

func (h hidingBoxes) ReadAt(p []byte, offset int64) (int, error) {
	const nameOffset = 4
	n, err := h.file.ReadAt(p, offset)
	for _, b := range h.hidden {
		overlay(p[:n], b.start+nameOffset-offset, []byte("free"))
	}
	return n, err
}

// overlay writes as much of a patch as lies within p, if the patch begins at a position that may be outside.
func overlay(p []byte, at int64, patch []byte) {
	if at < int64(len(p)) && at > -int64(len(patch)) {
		copy(p[max(0, at):], patch[max(0, -at):])
	}
}
