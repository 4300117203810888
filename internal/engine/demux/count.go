//go:build libav

package demux

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/libav"
)

// In MPEG-PS, small pictures share a packet, and only one of them has a time. libavformat works out the others for
// MPEG-1 and MPEG-2, but not for H.264. It also gives a time to the wrong picture now and then, and to which depends
// on where it began to read. So such pictures are timed by their count, as long as the file's times bear that out.

// count gives the film's pictures times in their order of decoding, if those of the demuxer can't be trusted.
func (s *Scan) count() {
	t := s.Video
	if s.format != program || t.FrameRate.Num == 0 || t.Pictures[0].DTS == libav.Never {
		return
	}
	step := time.Duration(float64(time.Second) / t.FrameRate.Value())
	if t.sharesPackets && t.isMPEG() {
		// Film on a DVD states 29.97 pictures a second, and repeats a field of every second one.
		// libavformat may also give the rate of the fields.
		var fits []timing
		for _, step := range []time.Duration{step, step * 5 / 4, step * 2, step * 5 / 2} {
			if fit, ok := t.fitCount(timing{step: step}); ok {
				fits = append(fits, fit)
			}
		}
		const field = 1001 * time.Second / 60_000
		if fit, ok := t.fitCount(timing{step: 2 * field, byFields: true}); ok {
			fits = append(fits, fit)
		}
		if len(fits) > 0 {
			s.timeByCount(slices.MinFunc(fits, func(a, b timing) int { return len(a.pauses) - len(b.pauses) }))
			return
		}
	}
	if !slices.ContainsFunc(t.Pictures, func(p Picture) bool { return p.DTS == libav.Never }) {
		return
	}
	first := t.Pictures[0]
	for n, p := range t.Pictures {
		if p.DTS != libav.Never && (p.DTS-first.DTS-time.Duration(n)*step).Abs() > step*3/2 {
			t.fillTimes(step)
			return
		}
	}
	s.timeByCount(timing{start: max(first.PTS, first.DTS), step: step})
}

func (t *Track) isMPEG() bool { return t.Codec == "mpeg1video" || t.Codec == "mpeg2video" }

// timeByCount gives each picture a time a step after the last. The count begins when the first picture is shown,
// so it is ahead of the file's times by the decoder's delay.
func (s *Scan) timeByCount(fit timing) {
	t := s.Video
	var due, next time.Duration
	var fields fieldCounter
	var keys []recipe.Keyframe
	for n, p := range t.Pictures {
		due = fit.start + pastPause(next, fit.pauses)
		next = due - fit.start + fit.after(&fields, p.showing)
		if p.Key && max(p.PTS, p.DTS) != libav.Never {
			keys = append(keys, recipe.Keyframe{At: due, Position: t.Keys[len(keys)].Position})
		}
		t.Pictures[n].PTS, t.Pictures[n].DTS = libav.Never, due
	}
	// A reader knows a mark's keyframe as the first to reach its position.
	t.Keys = slices.CompactFunc(keys, func(a, b recipe.Keyframe) bool { return a.Position == b.Position })
	t.Start, t.latest, t.End = fit.start, due, due+fit.step
	s.Container.Counted, s.Container.Pauses, s.Container.MidPictureStart = fit.step, fit.pauses, nil
	s.Container.CountsFields = fit.byFields
}

// fillTimes has each picture without a time follow the one before it.
func (t *Track) fillTimes(step time.Duration) {
	for n, p := range t.Pictures {
		if p.DTS == libav.Never {
			t.Pictures[n].DTS = t.Pictures[n-1].DTS + step
		}
	}
}

// counter is how far a File has counted. Where a seek lands, the end of one keyframe can pass for the next. So it
// lands a mark early, and knows the keyframe that it seeks as the scan did: by its position.
type counter struct {
	running bool
	opening bool          // it is at the start of the file, and runs from the first picture that has a time
	from    time.Duration // the time since the start, of the next packet if it is running, and else of about the mark
	mark    int64         // the position at which it starts to run
	reached int64
	fields  fieldCounter
	retimed int // the pictures since the start of the file that have been counted back
}

// count gives a picture its time. It reports false for one that lies before the keyframe of the mark.
func (f *File) count(p *libav.Packet) bool {
	c, fit := &f.counter, timing{step: f.container.Counted, byFields: f.container.CountsFields}
	c.reached = max(c.reached, p.Position)
	atIndexedKeyframe := p.Key && c.reached >= c.mark
	mayBegin := c.opening || atIndexedKeyframe
	if mayBegin && p.Time() != libav.Never {
		c.running = true
	}
	p.PTS, p.DTS = libav.Never, libav.Never
	step, precedesCount := fit.step, c.opening && !c.running
	if fit.byFields && !precedesCount {
		step = fit.after(&c.fields, showingOf("mpeg2video", p.Data()))
	}
	if c.running {
		at := pastPause(c.from.Round(fit.unit()), f.container.Pauses)
		p.DTS, c.from = f.container.Start+at, at+step
	}
	return c.running
}

// Where MPEG-2 was cut, the end of a picture takes the next one's time, and libavformat counts on from that until
// another packet brings one. So the pictures before that are timed by counting back from it.

// countBack gives the first pictures of a film that was cut their times.
func (s *Scan) countBack() {
	const span = 12 // pictures, which evens out repeated fields
	t := s.Video
	sure := t.Pictures[t.guessed:]
	if t.guessed < 2 || len(sure) < 2 || !t.isMPEG() {
		return
	}
	n := min(span, len(sure)-1)
	if sure[0].DTS == libav.Never || sure[n].DTS <= sure[0].DTS || sure[n].DTS > sure[0].DTS+time.Second {
		return
	}
	cut := &recipe.MidPictureStart{Pictures: t.guessed, Step: (sure[n].DTS - sure[0].DTS) / time.Duration(n)}
	cut.First = sure[0].DTS - time.Duration(cut.Pictures)*cut.Step
	keys := t.Keys
	for i := range t.Pictures[:t.guessed] {
		p := &t.Pictures[i]
		p.PTS, p.DTS = retimed(cut, i, p.PTS)
		if p.Key {
			keys[0].At, keys = p.DTS, keys[1:]
		}
	}
	t.Start, s.Container.MidPictureStart = cut.First, cut
}

// retimed gives the times of the nth picture after a cut. Only one that is shown as it is decoded has had a PTS.
func retimed(cut *recipe.MidPictureStart, n int, had time.Duration) (pts, dts time.Duration) {
	dts = cut.First + time.Duration(n)*cut.Step
	if had == libav.Never {
		return libav.Never, dts
	}
	return dts, dts
}

// countBack gives a picture its time, if it is among the first after a cut.
func (f *File) countBack(p *libav.Packet) {
	if c, cut := &f.counter, f.container.MidPictureStart; cut != nil && c.opening && c.retimed < cut.Pictures && p.Time() != libav.Never {
		p.PTS, p.DTS = retimed(cut, c.retimed, p.PTS)
		c.retimed++
	}
}
