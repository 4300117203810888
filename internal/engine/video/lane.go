//go:build libav

package video

import (
	"sync/atomic"

	"github.com/wick-cluster/wick/internal/engine/libav"
)

// lane carries views to one GOP's encoder, in order, and fits them on the way.
//
// With one fitter, put does all the work itself. A picture then stays in one core's cache. With more, several views
// are fitted at once, and a goroutine feeds the encoder.
type lane struct {
	gop     *gop
	fitters chan *fitter     // those that are free
	coming  chan chan fitted // only with several fitters
	opened  chan struct{}    // closed once the encoder is open, or has failed to
	fed     chan struct{}    // closed once the encoder has had all that came

	stride, frames int   // the encoder gets one in so many of the frames that have been put
	passed         *view // the newest that it has not got

	last    *libav.Frame
	err     error
	stopped atomic.Bool // by an error, or by the GOP's budget
}

// fitted is a picture for the encoder. The zero value repeats the one before.
type fitted struct {
	frame *libav.Frame
	err   error
}

func newLane(g *gop) *lane {
	r, t := g.job.Recipe, g.job.threads()
	l := &lane{gop: g, fitters: make(chan *fitter, t.fitter), opened: make(chan struct{}), stride: g.rung.Stride()}
	for range t.fitter {
		l.fitters <- &fitter{p: &r.Video, rung: g.rung, sieve: r.Sieve(g.rendition), by: r.Rules().Scaler}
	}
	go func() { // while the first picture is decoded
		defer close(l.opened)
		l.note(g.open())
	}()
	if t.fitter > 1 {
		l.coming, l.fed = make(chan chan fitted, 2*t.fitter), make(chan struct{})
		go func() {
			defer close(l.fed)
			for next := range l.coming {
				l.feed(<-next)
			}
		}()
	}
	return l
}

// put takes a view, which stays the caller's, or nil to repeat the last. It reports whether the
// encoder wants more.
func (l *lane) put(v *view) bool {
	if l.stopped.Load() {
		return false
	}
	if v != nil {
		l.dropPassed()
		l.passed = &view{v.Clone(), v.Look}
	}
	l.frames++
	if (l.frames-1)%l.stride != 0 {
		return true
	}
	v, l.passed = l.passed, nil
	f := <-l.fitters
	if l.coming == nil {
		l.feed(l.fit(f, v))
		return true
	}
	next := make(chan fitted, 1)
	go func() { next <- l.fit(f, v) }()
	l.coming <- next
	return true
}

func (l *lane) dropPassed() {
	if l.passed != nil {
		l.passed.Free()
		l.passed = nil
	}
}

// fit takes over a view, which may be nil, and frees the fitter afterwards.
func (l *lane) fit(f *fitter, v *view) (result fitted) {
	if v != nil {
		result.frame, result.err = f.fit(*v)
	}
	l.fitters <- f
	return result
}

func (l *lane) feed(next fitted) {
	<-l.opened
	if next.frame != nil {
		l.last.Free()
		l.last = next.frame
	}
	switch {
	case l.stopped.Load():
	case next.err != nil:
		l.note(next.err)
	default:
		l.note(l.gop.add(l.last))
	}
}

// note takes the outcome of a step of the encode.
func (l *lane) note(err error) {
	l.err = err
	l.stopped.Store(err != nil || l.gop.over())
}

// finish follows the last put. It completes the GOP, unless that has passed its budget, and frees the lane.
func (l *lane) finish() error {
	<-l.opened
	l.dropPassed()
	if l.coming != nil {
		close(l.coming)
		<-l.fed
	}
	if !l.stopped.Load() {
		l.note(l.gop.drain())
	}
	l.gop.close()
	l.last.Free()
	for range cap(l.fitters) {
		(<-l.fitters).close()
	}
	return l.err
}
