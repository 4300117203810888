//go:build libav

package demux

import (
	"cmp"
	"slices"

	"github.com/wick-cluster/wick/internal/encode/recipe"
)

// nearby is the distance within which two reads count as one range.
const nearby = 1 << 20

// recorder notes what is read of a source.
type recorder struct {
	Source
	reads []recipe.Range
}

func (r *recorder) ReadAt(p []byte, offset int64) (int, error) {
	r.reads = append(r.reads, recipe.Range{From: offset, To: offset + int64(len(p))})
	return r.Source.ReadAt(p, offset)
}

// opening finds the bytes that a demuxer reads before it can seek. It comes upon them one after
// another, which from a store on the network would take a round trip each.
func (s *Scan) opening() (ranges []recipe.Range) {
	r := &recorder{Source: s.Source}
	f, err := Open(r, &s.Container, s.Container.Video)
	if err != nil {
		return nil
	}
	defer f.Close()
	if guide := f.guide(); s.format == matroska && guide >= 0 {
		_ = f.SeekTime(guide, s.Video.Start) // its cues are read at the first seek
	}
	if s.format == mp4 { // that demuxer has passed over the tables of the other tracks
		movie := child(s.Source, box{end: s.Source.Size()}, "moov")
		r.reads = append(r.reads, recipe.Range{From: movie.start, To: min(movie.end, s.Source.Size())})
	}
	slices.SortFunc(r.reads, func(a, b recipe.Range) int { return cmp.Compare(a.From, b.From) })
	for _, read := range r.reads {
		if last := len(ranges) - 1; last >= 0 && read.From < ranges[last].To+nearby {
			ranges[last].To = max(ranges[last].To, read.To)
		} else {
			ranges = append(ranges, read)
		}
	}
	return ranges[:min(len(ranges), recipe.MaxRanges)]
}
