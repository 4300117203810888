// Package known marks a test as expected to fail, because it shows a bug that is still open.
package known

import (
	"fmt"
	"runtime"
	"strings"
	"sync"

	"github.com/stretchr/testify/require"
)

// Test is the part of a test that Bug needs.
type Test interface {
	Helper()
	Logf(format string, args ...any)
	Errorf(format string, args ...any)
}

// Bug runs the assertions that would hold without the bug, and fails the test if they all do.
// Set the scene before the call, so that a fault there is not taken for the bug.
// The README's known issues must name the test.
func Bug(t Test, right func(t require.TestingT)) {
	t.Helper()
	var seen failures
	var running sync.WaitGroup
	running.Go(func() { right(&seen) }) // FailNow ends its goroutine
	running.Wait()
	if len(seen.messages) == 0 {
		t.Errorf("the known bug is gone: make this an ordinary test, and take it out of the README's known issues")
		return
	}
	t.Logf("failed as expected:%s", strings.Join(seen.messages, "\n"))
}

type failures struct {
	mu       sync.Mutex
	messages []string
}

func (f *failures) Errorf(format string, args ...any) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.messages = append(f.messages, fmt.Sprintf(format, args...))
}

func (*failures) FailNow() { runtime.Goexit() }
