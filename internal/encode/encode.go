// Package encode is the contract between workers and encoders.
package encode

import (
	"context"
	"errors"

	"github.com/wick-cluster/wick/internal/media"
)

// Encoder makes the bytes of titles. They depend on the title's id and plan alone:
// never on the node, the pace, or pauses.
type Encoder interface {
	// Variant describes a rendition for the multivariant playlist. It is cheap and needs no child process.
	Variant(plan *media.Plan, r media.Rendition) (media.Variant, error)
	// Init is the fMP4 initialization segment. It is cheap and needs no child process.
	Init(plan *media.Plan, r media.Rendition) ([]byte, error)
	// Prepare returns a suspended task, at once. The task calls done exactly once, on another
	// goroutine, unless it is cancelled first.
	Prepare(p Part, done func(output []byte, err error)) Task
	// Join makes a segment of the outputs of its parts, which may come from different nodes.
	Join(plan *media.Plan, key media.Key, parts [][]byte) ([]byte, error)
	// Builds tests the encoder and lists the values of Plan.Build that this node reproduces.
	// An error says why one is missing; the list is good even so.
	Builds(ctx context.Context) ([]string, error)
	// Close ends the encoder's child processes.
	Close() error
}

// Part is one independently encoded piece of a segment.
type Part struct {
	Plan   *media.Plan
	Key    media.Key
	Number int
}

// Task is the encode of one part. Its methods never block.
type Task interface {
	// SetPace starts, suspends, resumes or promotes the task, keeping its progress where it can.
	SetPace(Pace)
	// Cancel drops the task.
	Cancel()
}

// Pace is the share of the machine that a task may use.
type Pace struct {
	Width      int  // slots, up to media.MaxWidth; 0 suspends
	Background bool // run at the lowest OS priority
}

// ErrSource marks a failure that lies in the title's source, not in the node that met it.
var ErrSource = errors.New("bad source")
