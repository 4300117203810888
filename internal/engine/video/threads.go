//go:build libav

package video

import (
	"runtime"
	"slices"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/media"
)

// threads is how many each stage has. A decoder that begins with a lead-in has leadIn.
type threads struct{ decoder, leadIn, filter, fitter, x264 int }

func (j *Job) threads() threads {
	width := max(1, min(j.Width, runtime.NumCPU()))
	each := width
	if slices.ContainsFunc(j.Parts, func(p Part) bool { return p.Rendition != j.Parts[0].Rendition }) {
		each = (width + 1) / 2 // the top rung is about half of the work
	}
	t := threads{filter: min(4, width), fitter: 1 + each, x264: min(16, max(2, each))}
	if each <= 2 {
		t.fitter = 1
	}
	t.decoder, t.leadIn = width, min(16, 2*width)
	if width == 1 {
		t.leadIn, t.x264 = 1, 1
	} else if width > 2 { // some threads always wait for the pictures that theirs refer to
		t.decoder = min(16, width*3/2)
	}
	return t
}

// stopsAtItsEnd reports whether the decoder is better given up than kept. To give out its last picture, a decoder that is
// kept must begin one more for each thread. That delays a wide job, and spares the next little if keyframes are frequent.
func (j *Job) stopsAtItsEnd() bool {
	p := &j.Recipe.Video
	worthKeeping := !j.Partial && p.GOP > media.SegmentLength*3/4
	return len(j.Parts) > 0 && j.threads().decoder > 2 && !worthKeeping && p.Scan != recipe.Telecine
}

// end is the frame after the job's last.
func (j *Job) end() (end uint32) {
	for _, p := range j.Parts {
		end = max(end, p.Span.First+p.Span.Count)
	}
	return end
}
