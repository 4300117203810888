package importer

import (
	"context"
	"errors"
	"fmt"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/child"
	"github.com/wick-cluster/wick/internal/encode/task"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/source"
)

// A row is bad only for a fault of its own, or of its source or the store of that. Any other error is wick's, as
// when a node stops or lacks its encoder. That ends the import, so that --skip-bad never leaves a sound film out.

// ownError is a failure of wick itself while it looked at a row.
type ownError struct{ error }

func (e ownError) Unwrap() error { return e.error }

// fromSources marks an error of Sources as wick's own, unless it blames the source.
func fromSources(err error) error {
	if err == nil || isAny(err, encode.ErrSource, encode.ErrSourceUnavailable, source.ErrChanged, source.ErrOutside) {
		return err
	}
	if errors.Is(err, child.ErrTooLarge) { // the prober has already tried it with no other source beside it
		return err
	}
	return ownError{err}
}

// refuse gives Unavailable for a failure that a repeat will not meet.
func (e ownError) refuse(id media.TitleID) error {
	if isAny(e, task.ErrClosed, context.Canceled) {
		return refusal(Unavailable, errors.New("the node that runs the import is stopping: repeat it, and it goes on from where it was"))
	}
	reason := Internal
	if errors.Is(e, child.ErrKilled) {
		reason = Unavailable
	}
	return refusal(reason, fmt.Errorf("the import stopped at title %s, through no fault of its row: %w", id, e))
}

func isAny(err error, targets ...error) bool {
	for _, target := range targets {
		if errors.Is(err, target) {
			return true
		}
	}
	return false
}
