//go:build libav

package demux

import (
	"bytes"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/libav"
)

// usualCue is the longest that a cue is taken to show when an index gives only its start.
const usualCue = 10 * time.Second

// SeeksByAnyStream reports whether the container has a whole index of each stream.
func SeeksByAnyStream(c *recipe.Container) bool { return c.Format == mp4 && len(c.Index) == 0 }

// Trimmed reports whether a stream of an MP4 has just one edit that shows anything, and that starts within it.
func (s *Scan) Trimmed(stream int) bool {
	if !SeeksByAnyStream(&s.Container) {
		return false
	}
	tracks := readMP4(s.Source).tracks
	if stream >= len(tracks) {
		return false
	}
	const listHeader, rateSize = 8, 4
	list := []byte(bodyOf(s.Source, child(s.Source, tracks[stream], "edts", "elst")))
	if len(list) < listHeader {
		return false
	}
	size := 4 << (list[0] & 1) // of an edit's length, and of its start
	var starts []int64
	for edit := range slices.Chunk(list[listHeader:], 2*size+rateSize) {
		if len(edit) > 2*size && edit[size] != 0xff { // or else it is a pause
			starts = append(starts, number(edit[size:2*size]))
		}
	}
	return len(starts) == 1 && starts[0] > 0
}

// Listed gives a run for each cue of a stream that Matroska's index lists, in order. An index may leave
// cues out, so only an import that has read them all can say what else is needed. The first call must
// come before any reading, since a demuxer rewrites its index as it reads.
func (f *File) Listed(stream recipe.Stream) []recipe.Run {
	picture := f.guide()
	if f.listed == nil && f.container.Format == matroska && len(f.keyframes) == 0 && picture >= 0 {
		f.listed = map[recipe.Stream][]recipe.Run{}
		if start, _ := f.Seek(f.container.Start + 1); start { // the index is read at the first seek
			return nil
		}
		keys := f.Entries(picture)
		after := func(position int64) int {
			return sort.Search(keys, func(i int) bool { return f.Entry(picture, i).Position > position })
		}
		for _, s := range f.streams {
			own := f.find(s)
			for n := 0; own >= 0 && own != picture && n < f.Entries(own); n++ {
				e := f.Entry(own, n)
				r := recipe.Run{From: e.At.Milliseconds(), To: (e.At + usualCue).Milliseconds(), First: f.Start(), Last: math.MaxInt64}
				if before := after(e.Position-1) - 1; before >= 0 { // a cue may come before the first keyframe of its cluster
					r.First = f.Entry(picture, before).At.Milliseconds()
				}
				if next := after(e.Position); next < keys {
					r.Last = f.Entry(picture, next).At.Milliseconds() - 1
				}
				f.listed[s] = append(f.listed[s], r)
			}
		}
	}
	return f.listed[stream]
}

// Start is the place of the packets that come before any keyframe.
func (f *File) Start() int64 { return min(0, f.container.Start.Milliseconds()) - 1000 }

// Captions gives the triplets of CEA-608 and CEA-708 that a packet of video carries, as ATSC A/53 puts them
// in H.264, HEVC and MPEG-2. It reports whether it has any kind of captions.
func Captions(p *libav.Packet) (triplets []byte, some bool) {
	data := p.Data()
	for rest := data; ; {
		at := bytes.Index(rest, []byte("GA94\x03"))
		if at < 0 {
			break
		}
		before := rest[:at]
		rest = rest[at+5:]
		isUserData := bytes.HasSuffix(before, []byte("\xb5\x00\x31")) || bytes.HasSuffix(before, []byte("\x00\x01\xb2"))
		if isUserData && len(rest) > 2 {
			triplets = append(triplets, rest[2:][:3*min(int(rest[0]&0x1f), (len(rest)-2)/3)]...)
		}
	}
	const head = 1 << 10
	return triplets, len(triplets) > 0 || bytes.Contains(data[:min(head, len(data))], []byte("\x00\x00\x01\xb2CC\x01\xf8")) // as on a DVD
}
