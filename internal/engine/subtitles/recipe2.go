//go:build libav

package subtitles

import (
	"cmp"
	"errors"
	"io"
	"time"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/cue"
	"github.com/wick-cluster/wick/internal/engine/demux"
	"github.com/wick-cluster/wick/internal/engine/libav"
)

// This file is how titles of recipe 2 find a stream's cues. It misses those that lie far from their
// pictures, but the titles' bytes depend on that, so it must never change.

// skew is how far a cue may lie in a file from the pictures that it goes with.
const skew = 2 * time.Second

// reader2 gives nil for a stream that is not of a known kind of text.
func reader2(s libav.Stream) func(*libav.Packet) cue.Cue {
	switch s.Codec {
	case "subrip", "srt", "text":
		return func(p *libav.Packet) cue.Cue { return cue.SubRip2(string(p.Data())) }
	case "webvtt":
		return func(p *libav.Packet) cue.Cue { return cue.WebVTT2(string(p.Data()), p.CueSettings()) }
	case "mov_text":
		return func(p *libav.Packet) cue.Cue { return cue.TimedText(p.Data()) }
	case "ass", "ssa":
		styles := cue.StylesIn(string(s.Extradata))
		return func(p *libav.Packet) cue.Cue { return styles.Packet2(string(p.Data())) }
	}
	return nil
}

// read2 gives a stream's cues that start between two times. A stream has too few to show where a seek
// has landed, so the picture is read beside it, unless an index lists every cue.
func read2(files *demux.Files, c *recipe.Container, track *recipe.Subtitles, from, to time.Duration) (cues []cue.Cue, _ error) {
	streams, listed := []recipe.Stream{track.Stream, c.Video}, c.Format == "mov" && len(c.Index) == 0
	if listed {
		streams = streams[:1]
	}
	f, err := files.Open(c, streams...)
	if err != nil {
		return nil, err
	}
	err = f.Approach(from-skew, func(point time.Duration, start bool) error {
		if !listed {
			f.Expect(point, to+skew)
		}
		var reader func(*libav.Packet) cue.Cue
		cues = nil
		for early, open := start || listed, false; ; {
			p, err := f.Next()
			switch ended := errors.Is(err, io.EOF); {
			case ended && !early:
				return demux.ErrLate
			case ended:
				return nil
			case err != nil:
				return err
			}
			at, own := p.Time(), f.Which(p.Stream) == 0
			if own && reader == nil {
				reader = reader2(f.Stream(p.Stream))
			}
			// A cue that does not say how long it shows ends with the next packet, or else at the longest.
			if own && open && at != libav.Never {
				last := &cues[len(cues)-1]
				last.End, open = min(last.End, at), false
			}
			if own && reader != nil && at >= from && at < to && !p.Hidden {
				found := reader(p)
				found.Start, found.End = at, at+cmp.Or(p.Duration, track.Longest)
				cues, open = append(cues, found), p.Duration == 0
			}
			p.Free()
			switch {
			case at == libav.Never, own && !listed:
			case !early && at > from-skew:
				return demux.ErrLate
			case at > to+skew && !open, at > to+skew && at > cues[len(cues)-1].End+skew:
				return nil
			default:
				early = true
			}
		}
	})
	return cues, err
}
