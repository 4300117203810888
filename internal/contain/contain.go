// Package contain keeps a bug in the work on one title from ending the node.
//
// Every node has the same titles, and takes over the work of one that dies. So a title that makes one node panic
// would end them all in turn. net/http contains the panics of handlers, and this does the same for background work.
//
// The ledger and the log don't use it. A node that went on after half a command would differ from the others.
package contain

import (
	"errors"
	"fmt"
	"path"
	"runtime"
	"strings"
)

// ErrPanic marks the error of work that panicked.
var ErrPanic = errors.New("wick has met a bug")

// framesShown keeps the error short enough for a line of "wick status".
const framesShown = 8

// Run gives work's error. If work panics, the error says why and where. The caller must then drop whatever state
// work may have left half changed.
func Run(work func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v, at %s", ErrPanic, cause, callers())
		}
	}()
	return work()
}

// Get is Run for work that has a result.
func Get[T any](work func() (T, error)) (result T, err error) {
	err = Run(func() (err error) {
		result, err = work()
		return err
	})
	return result, err
}

// callers lists the innermost places on the stack of a goroutine that is panicking.
func callers() string {
	const ownFrames = 3 // runtime.Callers, this function, and the deferred one
	counters := make([]uintptr, 2*framesShown)
	frames := runtime.CallersFrames(counters[:runtime.Callers(ownFrames, counters)])
	var places []string
	for more := true; more && len(places) < framesShown; {
		var frame runtime.Frame
		frame, more = frames.Next()
		if !strings.HasPrefix(frame.Function, "runtime.") {
			folder, file := path.Split(frame.File)
			places = append(places, fmt.Sprintf("%s/%s:%d", path.Base(folder), file, frame.Line))
		}
	}
	return strings.Join(places, " < ")
}
