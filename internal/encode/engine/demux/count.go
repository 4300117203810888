//go:build libav

package demux

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/encode/engine/libav"
	"github.com/wick-cluster/wick/internal/encode/recipe"
)

// In MPEG-PS, small pictures share a packet, and only one of them has a time. libavformat works out those of
// MPEG-2, but not of H.264, and now and then gives a time to the picture before its own. So such pictures are
// timed by their count, as long as all the times that there are bear that out.

// count gives the film's pictures times in their order of decoding, if some have none.
func (s *Scan) count() {
	t := s.Picture
	if s.format != program || t.FrameRate.Num == 0 || t.Pictures[0].DTS == libav.Never || !slices.ContainsFunc(t.Pictures, func(p Picture) bool { return p.DTS == libav.Never }) {
		return
	}
	// The count begins when the first picture is shown, so it is ahead of the file's times by the decoder's delay.
	start, step := max(t.Pictures[0].PTS, t.Pictures[0].DTS), time.Duration(float64(time.Second)/t.FrameRate.Value())
	delay := start - t.Pictures[0].DTS
	due := func(n int) time.Duration { return start + time.Duration(n)*step }
	var keys []recipe.Mark
	for n, p := range t.Pictures {
		if p.DTS != libav.Never && (p.DTS+delay-due(n)).Abs() > step*3/2 {
			t.fillTimes(step)
			return
		}
		if p.Key && max(p.PTS, p.DTS) != libav.Never {
			keys = append(keys, recipe.Mark{At: due(n), Position: t.Keys[len(keys)].Position})
		}
	}
	for n := range t.Pictures {
		t.Pictures[n].PTS, t.Pictures[n].DTS = libav.Never, due(n)
	}
	t.Keys, t.Start, t.latest, t.End, s.Container.Counted = keys, start, due(len(t.Pictures)-1), due(len(t.Pictures)), step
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
}

// count gives a picture its time. It reports false for one that lies before the keyframe of the mark.
func (f *File) count(p *libav.Packet) bool {
	c, step := &f.counter, f.container.Counted
	c.reached = max(c.reached, p.Position)
	c.running = c.running || p.Time() != libav.Never && (c.opening || p.Key && c.reached >= c.mark)
	if p.PTS, p.DTS = libav.Never, libav.Never; c.running {
		p.DTS, c.from = f.container.Start+c.from.Round(step), c.from.Round(step)+step
	}
	return c.running
}
