//go:build libav

package demux

import (
	"cmp"
	"io"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/libav"
)

// A broadcast may move a stream to another PID, which libavformat takes for another stream.
// An import joins such streams into one track, and lists its legs.

// run is some packets of a stream with no pause between them.
type run struct {
	track          *Track
	first, last    int64  // where its first and last packets start
	pictures, keys [2]int // its stretch of the track's
	start, latest  time.Duration
	end            time.Duration
	shift          time.Duration // puts its times on the title's clock
}

// extend notes a packet that the track has been told of.
func (t *Track) extend(at, length time.Duration) {
	const pause = time.Second
	if n := len(t.runs); n == 0 {
		t.runs = append(t.runs, run{track: t, first: t.lastPosition, start: at, latest: at})
	} else if last := t.runs[n-1]; (at-t.previous).Abs() > pause && n < maxRuns {
		t.runs = append(t.runs, run{track: t, first: t.lastPosition, start: at, latest: at, pictures: [2]int{last.pictures[1]}, keys: [2]int{last.keys[1]}})
	}
	r := &t.runs[len(t.runs)-1]
	r.last, r.pictures[1], r.keys[1], t.previous = t.lastPosition, len(t.Pictures), len(t.Keys), at
	r.start = min(r.start, at)
	if at >= r.latest {
		r.latest, r.end = at, at+length
	}
}

// maxRuns is enough for a day of slides.
const maxRuns = 100_000

// join makes one track of each set of streams of one kind that take turns in the file. It gives
// the index of the track that each stream went into.
func (s *Scan) join() (owners map[int]int) {
	owners = map[int]int{}
	byPosition := func(a, b run) int { return cmp.Compare(a.first, b.first) }
	tracks := slices.DeleteFunc(slices.Clone(s.Tracks), func(t *Track) bool { return t.Packets == 0 || !t.isVideoOrAudio() })
	var joined [][]run
	for i, t := range tracks {
		if _, taken := owners[t.Index]; taken {
			continue
		}
		// Of several that could follow it, the first in its own language does.
		later := slices.Clone(tracks[i+1:])
		alike := func(other *Track) int { return one(other.Metadata["language"] == t.Metadata["language"]) }
		slices.SortStableFunc(later, func(a, b *Track) int { return alike(b) - alike(a) })
		runs := t.runs
		for _, heir := range later {
			if _, taken := owners[heir.Index]; taken || heir.Kind != t.Kind {
				continue
			}
			if alike(heir) == 0 && t.Kind == libav.Audio && hasTwin(tracks, heir) {
				continue
			}
			if both := slices.SortedFunc(slices.Values(slices.Concat(runs, heir.runs)), byPosition); takeTurns(both) {
				runs, owners[heir.Index] = both, t.Index
			}
		}
		joined = append(joined, runs)
	}
	var film []run
	for _, runs := range joined {
		if t := runs[0].track; film == nil && t.Kind == libav.Video && len(runs) > len(t.runs) {
			film = runs
			mendClock(film)
		}
	}
	for _, runs := range joined {
		t := s.Tracks[slices.MinFunc(runs, func(a, b run) int { return a.track.Index - b.track.Index }).track.Index]
		for i := 0; i < len(runs) && film != nil && t.Kind == libav.Audio; i++ { // sound goes with the pictures around it
			after, _ := slices.BinarySearchFunc(film, (runs[i].first+runs[i].last)/2, func(r run, at int64) int { return cmp.Compare(r.first, at) })
			runs[i].shift = film[max(0, after-1)].shift
		}
		if legs := t.legs(runs); len(legs) > 1 && len(legs) <= recipe.MaxPIDRanges {
			s.Container.PIDRanges = append(s.Container.PIDRanges, legs...)
			t.absorb(runs)
		}
	}
	s.Tracks = slices.DeleteFunc(s.Tracks, func(t *Track) bool { _, taken := owners[t.Index]; return taken })
	return owners
}

// mendClock closes each jump of the clock that comes with a change of PID.
func mendClock(runs []run) {
	for i := 1; i < len(runs); i++ {
		r, before := &runs[i], runs[i-1]
		r.shift = before.shift
		if r.track != before.track && jumps(before.end, r.start) {
			r.shift += before.end - r.start
		}
	}
}

// hasTwin reports whether an earlier audio stream has the same language.
func hasTwin(tracks []*Track, t *Track) bool {
	return slices.ContainsFunc(tracks, func(other *Track) bool {
		return other.Index < t.Index && other.Kind == t.Kind && other.Metadata["language"] == t.Metadata["language"]
	})
}

// takeTurns reports whether no run starts within another, and they make few enough legs.
func takeTurns(runs []run) bool {
	turns := 0
	for i, r := range runs[1:] {
		if r.first < runs[i].last {
			return false
		}
		turns += one(r.track != runs[i].track)
	}
	return turns < recipe.MaxPIDRanges
}

// legs lists those of some runs, which are in order.
func (t *Track) legs(runs []run) []recipe.PIDRange {
	legs := []recipe.PIDRange{{Of: t.ID, ID: runs[0].track.ID, Shift: runs[0].shift}}
	for i, r := range runs[1:] {
		leg := recipe.PIDRange{Of: t.ID, ID: r.track.ID, From: runs[i].last, Shift: r.shift}
		if r.track == runs[i].track {
			leg.From = r.first
			if r.shift == runs[i].shift {
				continue
			}
		}
		legs[len(legs)-1].To = r.first
		legs = append(legs, leg)
	}
	return legs
}

// absorb makes a track's packets those of some runs, which are in order.
func (t *Track) absorb(runs []run) {
	all := *t
	all.Pictures, all.Keys, all.GOP, all.runs = nil, nil, 0, runs
	all.Start, all.latest = runs[0].start+runs[0].shift, libav.Never
	for _, r := range runs {
		own := r.track
		for _, p := range own.Pictures[r.pictures[0]:r.pictures[1]] {
			p.PTS, p.DTS = shifted(p.PTS, r.shift), shifted(p.DTS, r.shift)
			all.Pictures = append(all.Pictures, p)
		}
		for _, key := range own.Keys[r.keys[0]:r.keys[1]] {
			all.Keys = append(all.Keys, recipe.Keyframe{At: key.At + r.shift, Position: key.Position})
		}
		all.Start = min(all.Start, r.start+r.shift)
		if r.latest+r.shift >= all.latest {
			all.latest, all.End = r.latest+r.shift, r.end+r.shift
		}
		if own != t && r.first == own.runs[0].first {
			all.Packets, all.Longest = all.Packets+own.Packets, max(all.Longest, own.Longest)
			all.Decodable, all.Encrypted, all.Captioned = all.Decodable && own.Decodable, all.Encrypted || own.Encrypted, all.Captioned || own.Captioned
		}
	}
	next := all.latest
	for _, key := range slices.Backward(all.Keys) {
		all.GOP, next = max(all.GOP, next-key.At), key.At
	}
	*t = all
}

func shifted(at, by time.Duration) time.Duration {
	if at == libav.Never {
		return at
	}
	return at + by
}

// reused says if the file ends with video on a PID that carried something else before. libavformat
// goes on taking it for that, and so would lose the rest of the film without a word.
func (s *Scan) reused(in *libav.Input) error {
	const tail = 4 << 20
	from := max(s.Video.runs[len(s.Video.runs)-1].last, s.Source.Size()-tail)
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
