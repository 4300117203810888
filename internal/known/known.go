// Package known marks a test as expected to fail, because it shows a bug that is still open, or a stated limit.
package known

import (
	"cmp"
	"fmt"
	"regexp"
	"runtime"
	"sync"

	"github.com/stretchr/testify/require"
)

// Test is the part of a test that Bug needs.
type Test interface {
	Helper()
	Logf(format string, args ...any)
	Errorf(format string, args ...any)
}

const (
	gone   = "the known bug is gone: make this an ordinary test, and take it out of docs/known-issues.md"
	lifted = "the stated limit is gone: make this an ordinary test, and take it out of the assumptions in docs/design/guarantees.md"
)

// Bug runs the assertions that would hold without the bug. The test fails if they all do, or if one fails with a
// message that the regular expression symptom does not match, so that the bug can't hide another.
//
// Set the scene before the call, and leave nothing in it to chance: seed it, or repeat it until the bug shows.
// docs/known-issues.md must name the test.
func Bug(t Test, symptom string, right func(t require.TestingT)) {
	t.Helper()
	expectFailure(t, symptom, right, gone)
}

// Limit is Bug for a case that breaks one of the assumptions in docs/design/guarantees.md, so that no fix is owed.
// The assertions say what an operator would wish for. That page must name the test, and the known issues must not.
func Limit(t Test, symptom string, wish func(t require.TestingT)) {
	t.Helper()
	expectFailure(t, symptom, wish, lifted)
}

func expectFailure(t Test, symptom string, assertions func(t require.TestingT), ifNone string) {
	t.Helper()
	var seen failures
	var running sync.WaitGroup
	running.Go(func() { assertions(&seen) }) // FailNow ends its goroutine
	running.Wait()
	if len(seen.messages) == 0 {
		t.Errorf("%s", ifNone)
	}
	expected := regexp.MustCompile(symptom)
	for _, message := range seen.messages {
		if expected.MatchString(message) {
			t.Logf("failed as expected:%s", message)
		} else {
			t.Errorf("failed, but not in the expected way (%s):%s", symptom, message)
		}
	}
}

// Excess is Bug for a figure that ought to be at most limit. The test fails if it is, or if it is over worst,
// which is the most that the known issues admit.
func Excess[N cmp.Ordered](t Test, figure, limit, worst N) {
	t.Helper()
	switch {
	case figure <= limit:
		t.Errorf(gone)
	case figure <= worst:
		t.Logf("failed as expected: %v is over %v", figure, limit)
	default:
		t.Errorf("the known bug has got worse: %v is over %v, and ought to be at most %v", figure, worst, limit)
	}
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
