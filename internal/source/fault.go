package source

import (
	"errors"
	"fmt"
	"path"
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

// named is an error that says which file it is about.
type named struct{ error }

func (n named) Unwrap() error { return n.error }

// Name has an error say which file it is about, unless it does already.
func Name(location string, err error) error {
	if errors.As(err, new(named)) {
		return err
	}
	return named{fmt.Errorf("source %s: %w", path.Base(Redact(location)), err)}
}
