package source

import (
	"errors"
	"fmt"
	"time"

	"github.com/wick-cluster/wick/internal/encode"
)

// ErrChanged says that a source has other content than the file that was imported.
var ErrChanged = errors.New("the file has changed since it was imported")

// fault is an error that also matches encode.ErrSource or encode.ErrSourceUnavailable.
type fault struct {
	error
	kind     error
	patience time.Duration // for how long a read goes on starting new tries
}

func (f fault) Unwrap() []error { return []error{f.error, f.kind} }

// lasting is a fault that only an operator can end.
func lasting(format string, args ...any) error {
	return fault{fmt.Errorf(format, args...), encode.ErrSource, 0}
}

// passing is a fault that may end by itself, but is not worth waiting for.
func passing(format string, args ...any) error {
	return fault{fmt.Errorf(format, args...), encode.ErrSourceUnavailable, 0}
}

// brief is a passing fault that a read waits out.
func brief(format string, args ...any) error {
	return fault{fmt.Errorf(format, args...), encode.ErrSourceUnavailable, patience}
}

// unauthorized is a fault of the node's keys or rights, which says nothing of the source. A read waits for as
// long as it takes to replace a file of keys.
func unauthorized(format string, args ...any) error {
	return fault{fmt.Errorf(format, args...), encode.ErrSourceUnavailable, keysPatience}
}

func patienceWith(err error) time.Duration {
	var f fault
	errors.As(err, &f)
	return f.patience
}
