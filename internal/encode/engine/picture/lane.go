//go:build libav

package picture

import (
	"github.com/wick-cluster/wick/internal/encode/engine/libav"
	"github.com/wick-cluster/wick/internal/media"
)

// lane carries views to one rung's encoder, in order, and fits several at once on the way.
type lane struct {
	fitters chan *fitter     // those that are free
	coming  chan chan fitted // a nil one repeats the picture before
	closed  chan struct{}
	last    *libav.Frame

	stride, frames int   // the encoder gets one in so many of the frames that have been put
	passed         *view // the newest that it has not got
}

type fitted struct {
	frame *libav.Frame
	err   error
}

func newLane(j *Job, r media.Rendition) *lane {
	rung, sieve := &j.Recipe.Rungs[r], j.Recipe.Sieve(r)
	n := j.threads().fitter
	l := &lane{fitters: make(chan *fitter, n), coming: make(chan chan fitted, n), closed: make(chan struct{}), stride: rung.Stride()}
	for range n {
		l.fitters <- &fitter{p: &j.Recipe.Picture, rung: rung, sieve: sieve, by: j.Recipe.Rules().Scaler}
	}
	return l
}

// put takes a view, which stays the caller's, or nil to repeat the last. It reports whether the
// encoder wants more.
func (l *lane) put(v *view) bool {
	select {
	case <-l.closed:
		return false
	default:
	}
	if v != nil {
		l.dropPassed()
		l.passed = &view{v.Clone(), v.Look}
	}
	l.frames++
	if (l.frames-1)%l.stride != 0 {
		return true
	}
	var result chan fitted
	if l.passed != nil {
		result = make(chan fitted, 1)
		own := *l.passed
		l.passed = nil
		f := <-l.fitters
		go func() {
			frame, err := f.fit(own)
			l.fitters <- f
			result <- fitted{frame, err}
		}()
	}
	l.coming <- result
	return true
}

// end says that no more will be put.
func (l *lane) end() {
	l.dropPassed()
	close(l.coming)
}

func (l *lane) dropPassed() {
	if l.passed != nil {
		l.passed.Free()
		l.passed = nil
	}
}

// take gives the next picture, which is valid until the next call, or nil after the last.
func (l *lane) take() (*libav.Frame, error) {
	result, more := <-l.coming
	if !more {
		return nil, nil
	}
	if result == nil {
		return l.last, nil
	}
	next := <-result
	l.last.Free()
	l.last = next.frame
	return next.frame, next.err
}

// close says that no more will be taken, and frees all that is on its way until the end.
func (l *lane) close() {
	close(l.closed)
	for result := range l.coming {
		if result != nil {
			(<-result).frame.Free()
		}
	}
	l.last.Free()
	for range cap(l.fitters) {
		(<-l.fitters).close()
	}
}
