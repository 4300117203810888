//go:build libav

package demux

import (
	"cmp"
	"io"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/engine/libav"
	"github.com/wick-cluster/wick/internal/encode/recipe"
)

// A broadcast may move a stream to another PID, which libavformat takes for another stream. An import
// joins such streams into one track, and a File reads each leg of it as if that were a file of its own.
// So a demuxer meets the leg's tables first, and gives up the packets that it holds at the leg's end.

// run is some packets of a stream with no pause between them.
type run struct {
	track       *Track
	first, last int64 // where its first and last packets start
	pictures    int   // how many the track had before it
}

// extend notes a packet, before the track has been told of it.
func (t *Track) extend(at time.Duration) {
	const pause = time.Second
	if t.Packets == 0 || (at-t.previous).Abs() > pause && len(t.runs) < maxPictures {
		t.runs = append(t.runs, run{track: t, first: t.lastPosition, pictures: len(t.Pictures)})
	}
	t.runs[len(t.runs)-1].last, t.previous = t.lastPosition, at
}

// join makes one track of each set of streams of one kind that take turns in the file. It gives
// the index of the track that each stream went into.
func (s *Scan) join() (owners map[int]int) {
	owners = map[int]int{}
	byPosition := func(a, b run) int { return cmp.Compare(a.first, b.first) }
	tracks := slices.DeleteFunc(slices.Clone(s.Tracks), func(t *Track) bool { return t.Packets == 0 || t.Kind != libav.Video && t.Kind != libav.Audio })
	for i, t := range tracks {
		if _, joined := owners[t.Index]; joined {
			continue
		}
		// Of several that could follow it, the first in its own language does.
		later := slices.Clone(tracks[i+1:])
		alike := func(other *Track) int { return one(other.Metadata["language"] == t.Metadata["language"]) }
		slices.SortStableFunc(later, func(a, b *Track) int { return alike(b) - alike(a) })
		runs := t.runs
		for _, heir := range later {
			if _, joined := owners[heir.Index]; joined || heir.Kind != t.Kind || alike(heir) == 0 && t.Kind == libav.Audio && hasTwin(tracks, heir) {
				continue
			}
			if both := slices.SortedFunc(slices.Values(slices.Concat(runs, heir.runs)), byPosition); takeTurns(both) {
				runs, owners[heir.Index] = both, t.Index
			}
		}
		if len(runs) > len(t.runs) {
			s.Container.Legs = append(s.Container.Legs, t.absorb(runs)...)
		}
	}
	s.Tracks = slices.DeleteFunc(s.Tracks, func(t *Track) bool { _, joined := owners[t.Index]; return joined })
	return owners
}

// hasTwin reports whether an earlier stream of sound has the same language.
func hasTwin(tracks []*Track, t *Track) bool {
	return slices.ContainsFunc(tracks, func(other *Track) bool {
		return other.Index < t.Index && other.Kind == t.Kind && other.Metadata["language"] == t.Metadata["language"]
	})
}

// takeTurns reports whether no run starts within another, and none lies in a mere pause of a sparse stream.
func takeTurns(runs []run) bool {
	turns := 0
	for i, r := range runs[1:] {
		if r.first < runs[i].last {
			return false
		}
		turns += one(r.track != runs[i].track)
	}
	return turns < recipe.MaxLegs
}

// absorb gives a track the packets of some runs, which are in order, and lists its legs.
func (t *Track) absorb(runs []run) (legs []recipe.Leg) {
	var pictures []Picture
	var heirs []*Track
	for i, r := range runs {
		own := r.track.runs
		end := len(r.track.Pictures)
		if next, _ := slices.BinarySearchFunc(own, r.pictures+1, func(r run, n int) int { return r.pictures - n }); next < len(own) {
			end = own[next].pictures
		}
		pictures = append(pictures, r.track.Pictures[r.pictures:end]...)
		switch {
		case i == 0:
			legs = append(legs, recipe.Leg{Of: t.ID, ID: r.track.ID})
		case r.track != runs[i-1].track:
			legs[len(legs)-1].To = r.first
			legs = append(legs, recipe.Leg{Of: t.ID, ID: r.track.ID, From: runs[i-1].last})
		}
		if r.track != t && !slices.Contains(heirs, r.track) {
			heirs = append(heirs, r.track)
		}
	}
	for _, heir := range heirs {
		t.Packets, t.Keys = t.Packets+heir.Packets, append(t.Keys, heir.Keys...)
		t.Start, t.End, t.latest, t.Longest = min(t.Start, heir.Start), max(t.End, heir.End), max(t.latest, heir.latest), max(t.Longest, heir.Longest)
		t.Decodable, t.Encrypted = t.Decodable && heir.Decodable, t.Encrypted || heir.Encrypted
	}
	slices.SortStableFunc(t.Keys, func(a, b recipe.Mark) int { return cmp.Compare(a.Position, b.Position) })
	t.Pictures, t.GOP = pictures, 0
	for i, key := range t.Keys {
		next := t.latest
		if i+1 < len(t.Keys) {
			next = t.Keys[i+1].At
		}
		t.GOP = max(t.GOP, next-key.At)
	}
	return legs
}

// reused says if the file ends with video on a PID that carried something else before. libavformat
// goes on taking it for that, and so would lose the rest of the film without a word.
func (s *Scan) reused(in *libav.Input) error {
	const tail = 4 << 20
	from := max(s.Picture.runs[len(s.Picture.runs)-1].last, s.Source.Size()-tail)
	from += (s.Source.Size() - from) / 2 // past the old tables
	end, err := libav.Open(io.NewSectionReader(s.Source, from, tail), s.Source.Size()-from, transport, options())
	if err != nil {
		return nil //nolint:nilerr // there is too little to hold a table
	}
	defer end.Close()
	for n := range end.Count() {
		kind, id := end.Identity(n)
		for before := range in.Count() {
			if was, same := in.Identity(before); same == id && kind == libav.Video && was == libav.Audio {
				return encode.Fault("its PID %d carries sound and later video: cut it where that changes, and remux the pieces", id)
			}
		}
	}
	return nil
}

// legsOf lists a stream's legs. Most have one, which is the whole file.
func legsOf(c *recipe.Container, s recipe.Stream) []recipe.Leg {
	if legs := slices.DeleteFunc(slices.Clone(c.Legs), func(l recipe.Leg) bool { return l.Of != s.ID }); len(legs) > 0 {
		return legs
	}
	return []recipe.Leg{{Of: s.ID, ID: s.ID}}
}

// carries reports whether a PID is that of a stream, in the leg that is open.
func (f *File) carries(id int, s recipe.Stream) bool {
	if leg := f.legs[f.leg]; leg.Of == s.ID {
		return id == leg.ID
	}
	return id == s.ID || slices.ContainsFunc(f.container.Legs, func(l recipe.Leg) bool { return l.Of == s.ID && l.ID == id })
}

// Leg counts the changes of PID before the last packet. A new leg may need a new decoder.
func (f *File) Leg() int { return f.leg }

// NextLeg goes to the start of the next leg, or gives io.EOF.
func (f *File) NextLeg() error {
	if f.leg+1 == len(f.legs) {
		return io.EOF
	}
	near := f.near
	err := f.open(f.leg+1, 0)
	f.near = near
	return err
}

// seekByte goes to a position in a stream's leg.
func (f *File) seekByte(position int64) error {
	if leg := slices.IndexFunc(f.legs, func(l recipe.Leg) bool { return l.To == 0 || position < l.To }); leg != f.leg {
		if err := f.open(leg, 0); err != nil {
			return err
		}
	}
	return f.SeekByte(position - f.legs[f.leg].From)
}
