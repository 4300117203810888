//go:build libav

package subtitles

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/cue"
	"github.com/wick-cluster/wick/internal/engine/demux"
	"github.com/wick-cluster/wick/internal/engine/libav"
)

// guideOf is the stream whose keyframes give a track's packets their places.
func guideOf(c *recipe.Container, track *recipe.Subtitles) recipe.Stream {
	if demux.SeeksByAnyStream(c) {
		return track.Stream
	}
	return c.Video
}

func openedFor(c *recipe.Container, track *recipe.Subtitles) *recipe.Container {
	own := *c
	own.Trimmed = track.Trimmed
	return &own
}

// inOrder reports whether the container's index alone finds a track's cues: they lie in packets that
// follow each other in time, and need no other.
func inOrder(c *recipe.Container, track *recipe.Subtitles) bool {
	return demux.SeeksByAnyStream(c) && track.Format != closedCaptions && track.Format != inVideo
}

// walk passes the packets of a file's streams to take, from where the file is, until that returns false.
// Its first stream is the guide. It reports whether it came to the end.
func walk(f *demux.File, take func(p *libav.Packet, stream int, place int64) bool) (ended bool, _ error) {
	for place, more := f.Start(), true; more; {
		p, err := f.Next()
		if errors.Is(err, io.EOF) {
			return true, nil
		} else if err != nil {
			return false, err
		}
		if stream := f.Which(p.Stream); p.Time() != libav.Never && !p.Hidden {
			if stream == 0 && p.Key {
				place = max(place, p.Time().Milliseconds())
			}
			more = take(p, stream, place)
		}
		p.Free()
	}
	return false, nil
}

// read gives at least the cues of a stream that show between two times.
func read(files *demux.Files, c *recipe.Container, track *recipe.Subtitles, rule recipe.Cues, from, to time.Duration) (cues []cue.Cue, _ error) {
	streams := slices.Compact([]recipe.Stream{guideOf(c, track), track.Stream})
	f, err := files.Open(openedFor(c, track), streams...)
	if err != nil {
		return nil, err
	}
	// Times are rounded to the millisecond only once they count from the title's start.
	wanted := recipe.Run{From: from.Milliseconds() - 1, To: to.Milliseconds() + 2}
	wanted.First, wanted.Last = wanted.From, wanted.To
	runs := []recipe.Run{wanted}
	if !inOrder(c, track) {
		runs = slices.DeleteFunc(slices.Concat(f.Listed(track.Stream), track.Runs.List()), func(r recipe.Run) bool {
			return r.From >= wanted.To || r.To <= wanted.From
		})
	}
	r := reader{file: f, container: c, track: track, rule: rule, own: len(streams) - 1, inOrder: inOrder(c, track)}
	stateful := track.Format == closedCaptions || track.Format == inVideo
	runs = joinRuns(runs, stateful)
	for _, run := range runs {
		if len(streams) > 1 || track.Format == inVideo {
			f.Expect(timeOf(run.First), timeOf(min(run.Last, run.First+time.Minute.Milliseconds())))
		}
	}
	for _, run := range runs {
		if err := r.read(run); err != nil {
			return nil, err
		}
	}
	if r.decoder == nil {
		return nil, nil
	}
	err = r.decoder.cues(track.Part, r.ended, func(f found) {
		// What a decoder of captions draws before it has heard enough, or once it hears no more, is not to be shown.
		start := f.run().From
		inFirstRun := stateful && start >= runs[0].From && start < runs[0].To
		if !stateful || inFirstRun {
			cues = append(cues, f.cues...)
		}
	})
	if err != nil {
		return nil, encode.Fault("its subtitles: %w", err)
	}
	return cues, nil
}

// timeOf is the latest time that has a place.
func timeOf(place int64) time.Duration { return time.Duration(place+1)*time.Millisecond - 1 }

// joinRuns puts runs in the order of the file, and joins those that overlap there, or all of them.
func joinRuns(runs []recipe.Run, all bool) (joined []recipe.Run) {
	slices.SortFunc(runs, func(a, b recipe.Run) int { return cmp.Compare(a.First, b.First) })
	for _, r := range runs {
		last := len(joined) - 1
		touchesLast := last >= 0 && r.First-1 <= joined[last].Last
		joins := all || touchesLast
		if last >= 0 && joins {
			joined[last] = union(joined[last], r)
		} else {
			joined = append(joined, r)
		}
	}
	return joined
}

// reader gives a decoder the packets of one stretch after another.
type reader struct {
	file      *demux.File
	container *recipe.Container
	track     *recipe.Subtitles
	rule      recipe.Cues
	own       int  // the track's number among the file's streams
	inOrder   bool // the packet that a seek lands on is needed too

	decoder decoder
	ended   bool // no packet follows the last
}

func (r *reader) read(run recipe.Run) error {
	if d, ok := r.decoder.(*texts); ok {
		d.gap(r.ended)
	}
	return r.file.Approach(timeOf(run.First), func(_ time.Duration, early bool) error {
		late := false
		ended, err := walk(r.file, func(p *libav.Packet, stream int, place int64) bool {
			if !early && place != r.file.Start() {
				early, late = true, place > run.First
			}
			inRun := r.inOrder || place >= run.First
			if stream == r.own && early && !late && inRun {
				if r.decoder == nil {
					r.decoder = newDecoder(r.container, r.track, r.rule, r.file.Stream(p.Stream))
				}
				r.decoder.add(p, place)
				r.ended = p.Time() == r.track.Final
			}
			return !late && place <= run.Last
		})
		missedStart := late || !early
		if err == nil && missedStart {
			return demux.ErrLate
		}
		r.ended = r.ended || ended
		return err
	})
}
