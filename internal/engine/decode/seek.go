//go:build libav

package decode

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/demux"
	"github.com/wick-cluster/wick/internal/engine/libav"
)

// Window is the pictures that are wanted of a decoder.
type Window struct {
	From, To time.Duration
	Before   int // pictures before the one that is due at From: none or one
}

// ahead is about how far past a window a decoder reads.
const ahead = 700 * time.Millisecond

// maxStumbles is how many ways in a decoder gives up before it takes the stream itself to be damaged.
const maxStumbles = 3

// Cue gets the decoder ready to give a window. A decoder that goes on keeps its threads, whatever the mode says.
func (r *Decoder) Cue(s Window, mode Mode) error {
	s.From = min(s.From, r.p.Last)
	if r.decoder != nil && !mode.Thorough && r.wantsOtherThreads(s, mode) {
		r.Stop()
		mode.Hurried = 0
	}
	r.cued = s.From
	if ready, err := r.goOn(s, mode); ready || err != nil {
		return err
	}
	if r.p.NeedsFreshDecoder {
		r.Close()
	}
	if r.file == nil {
		file, err := demux.Open(r.source, r.container, r.container.Video)
		if err != nil {
			return encode.Fault("it does not open: %w", err)
		}
		r.file = file
	}
	from := s.From
	if s.Before > 0 {
		from -= 2 * r.p.Step
	}
	stumbles, below := 0, from
	return r.file.Approach(from, func(point time.Duration, start bool) error {
		if point > below && !start {
			return demux.ErrLate
		}
		r.file.Expect(point, s.To+ahead)
		err := r.enter(s, point, start, mode)
		// A decoder that has stumbled on its way in may call a picture whole that lacks a stripe.
		if err == nil && r.damageSigns.wary && r.gradual && r.damageSigns.hurt.Load() && !start && stumbles < maxStumbles {
			stumbles, below, err = stumbles+1, r.entry-1, demux.ErrLate
		}
		if start && errors.Is(err, demux.ErrLate) { // a later keyframe won't do, but the first must
			err = r.file.Rewind()
			if err == nil {
				err = r.enter(s, libav.Never, true, mode)
			}
		}
		return err
	})
}

// Holds reports whether the decoder has all that it can have of the pictures before a window.
func (r *Decoder) Holds(s Window) bool {
	if r.opening {
		return true
	}
	return len(r.pictures) > s.Before && r.pictures[s.Before].At <= s.From
}

// goOn reaches a window with the decoder that the decoder has, if no keyframe is a quicker way in.
func (r *Decoder) goOn(s Window, mode Mode) (ready bool, _ error) {
	if r.decoder == nil || len(r.pictures) == 0 || r.p.NeedsFreshDecoder || r.Damaged() || !r.Holds(s) {
		return false, nil
	}
	// A picture far in the future may have a damaged time, which a later keyframe would leave behind.
	last := r.pictures[len(r.pictures)-1].At
	if s.From > last+r.p.GOP+r.p.Step || last > s.From+time.Second {
		return false, nil
	}
	r.file.Expect(max(last, r.sent), s.To+ahead)
	if r.sent <= s.From && !r.ended {
		if err := r.fill(s.From); err != nil {
			return false, err
		}
		if r.keyFor(s.From) > 1 {
			return false, nil
		}
		r.planHurry(s.From, mode)
	}
	_, _, _, err := r.At(s.From)
	return true, err
}

// wantsOtherThreads reports whether a new decoder is worth its lead-in, since a decoder can't change its threads.
// Far too few would hold up a job that is in a hurry. Too many cost CPU time for as long as a viewer watches,
// so they are given up just after a keyframe.
func (r *Decoder) wantsOtherThreads(s Window, mode Mode) bool {
	if mode.Threads >= 4*r.threads {
		return true
	}
	justPastKeyframe := r.lastKey != libav.Never && r.lastKey > r.cued && r.lastKey <= s.From
	return r.threads > max(1, mode.Threads) && justPastKeyframe
}

// Threads counts those of the decoder that a later cue could go on with. It is 0 if there is none.
func (r *Decoder) Threads() int {
	if r.decoder == nil || len(r.pictures) == 0 {
		return 0
	}
	return r.threads
}

// enter starts a new decoder at the last keyframe before a point, which the file has been sought to.
func (r *Decoder) enter(s Window, point time.Duration, start bool, mode Mode) error {
	r.Stop()
	if err := r.fill(point); err != nil {
		return err
	}
	if len(r.queue) == 0 && start {
		return ErrEmpty
	}
	first := r.keyFor(point)
	opening := start
	if start && first >= 0 {
		opening = r.timeOf(r.queue[first]) <= r.container.Start
	}
	if first < 0 && !start {
		return demux.ErrLate
	}
	r.dropPackets(max(0, first))
	key := r.queue[0]
	r.opening, r.entry, r.hidden = opening, libav.Never, key.Key && key.Hidden
	entersMidStream := key.Hidden || !opening
	if key.Key && entersMidStream {
		r.entry = r.timeOf(key)
	}
	r.codec = r.file.Stream(key.Stream).Codec
	if err := r.file.Lead(key); err != nil {
		return err
	}
	if err := r.fill(s.From); err != nil {
		return err
	}
	r.planHurry(s.From, mode)
	if r.hurry != libav.Never {
		mode.Threads = max(mode.Threads, mode.Hurried)
	}
	r.threads, r.thorough = mode.Threads, mode.Thorough
	if err := r.startDecoder(key.Stream); err != nil {
		return err
	}
	_, _, _, err := r.At(s.From)
	lacksFrames := err == nil && !r.Holds(s)
	late := errors.Is(err, ErrEmpty) || lacksFrames
	if !opening && late {
		return demux.ErrLate
	}
	return err
}

// startDecoder gives the decoder a new one, in place of any that it has.
func (r *Decoder) startDecoder(stream int) error {
	r.codec = r.file.Stream(stream).Codec
	r.file.SetReordering(stream, r.p.Reordering)
	// Film grain that a decoder adds is noise to an encoder, and some add it in floating point.
	options := libav.Options{"export_side_data": "+film_grain", "max_frame_delay": strconv.Itoa(min(r.threads, 8))}
	if r.codec == "h264" { // or it loses the last pictures of a stream that it entered at an open GOP
		options["flags2"] = "+showall"
	}
	if r.p.OldX264 != 0 {
		options["x264_build"] = strconv.Itoa(r.p.OldX264)
	}
	if r.p.Unfiltered {
		options["skip_loop_filter"] = "noref"
	}
	if r.shortcuts.Unfiltered {
		options["skip_loop_filter"] = "all"
	}
	if r.p.Format != "" {
		options["pixel_format"] = r.p.Format
	}
	decoder, err := r.file.NamedDecoder(r.p.Decoder, stream, r.threads, options, &libav.Watch{Hear: r.damageSigns.noteLog, Blank: r.damageSigns.wary, Repeatable: r.thorough && r.threads == 1})
	if err != nil {
		return encode.Fault("its picture does not decode: %w", err)
	}
	if r.decoder != nil {
		r.decoder.Close()
	}
	r.decoder = decoder
	return nil
}

// fill reads packets into the queue until one is shown after a time. That leaves out none that an
// earlier one refers to.
func (r *Decoder) fill(t time.Duration) error {
	after := func(p *libav.Packet) bool { return !p.Hidden && r.timeOf(p) > t }
	for done := slices.ContainsFunc(r.queue, after); !done; {
		p, err := r.next()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		r.queue, done = append(r.queue, p), after(p)
	}
	return nil
}

// keyFor finds, in the queue, the last keyframe from which the picture due at a time decodes, or gives -1.
func (r *Decoder) keyFor(t time.Duration) int {
	found, key := -1, -1
	for i, p := range r.queue {
		at := r.timeOf(p)
		if p.Key && at != libav.Never && at <= t {
			key = i
		}
		// One that an edit list hides is of use only if pictures that are shown in time follow it.
		better := at <= t || found < 0
		if key >= 0 && !p.Hidden && better {
			found = key
		}
	}
	return found
}

// planHurry lets the decoder skip what it can, up to a few pictures before the one due at a time.
func (r *Decoder) planHurry(t time.Duration, mode Mode) {
	const spared = 6 // a packet may be one field
	r.hurry = libav.Never
	if mode.Thorough || r.p.Clock != recipe.Stamped || !slices.Contains([]string{"h264", "hevc", "mpeg2video"}, r.codec) {
		return
	}
	var times []time.Duration
	for _, p := range r.queue {
		if !p.Hidden && p.PTS != libav.Never && p.PTS <= t {
			times = append(times, p.PTS)
		}
	}
	slices.SortFunc(times, func(a, b time.Duration) int { return cmp.Compare(b, a) })
	if len(times) > spared {
		r.hurry = times[spared-1]
	}
}
