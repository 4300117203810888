// Package encode is the contract between workers and encoders. A worker has an Encoder prepare a Task for
// one Part of a segment, and sets the task's Pace to run or suspend it. A Packager joins the finished
// parts.
//
// A part's bytes depend only on the title's id and plan. That is what lets any node make a lost segment
// again, and check it against the recorded hash.
//
// Real video passes through these packages:
//
//   - pool runs in the node, and hands parts to wick-encoder processes by the protocol in package wire.
//   - source reads the media file for those processes, which are sandboxed and can open nothing.
//   - engine is the inside of such a process. It demuxes, decodes, scales and encodes.
//   - recipe holds the choices that the import made, which the engine must follow.
//   - packaging puts the encoded samples in fragmented MP4.
//
// Package standin serves titles that have no source, and package ffmpeg those of wick's first release.
package encode

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/wick-cluster/wick/internal/media"
)

// Encoder makes the bytes of titles. They depend on the title's id and plan alone:
// never on the node, the pace, or pauses.
type Encoder interface {
	Packager
	// Cost is what a part should take. It is cheap, needs no child process, and works on a node
	// that lacks the plan's build, since the coordinator asks.
	Cost(p Part) Cost
	// Prepare returns a suspended task, at once. The task calls done exactly once, on another
	// goroutine, unless it is cancelled first. An encoder may share work between its tasks, such as
	// one decode among renditions, or keep it for the title's next segment.
	Prepare(p Part, done func(output []byte, err error)) Task
	// Builds tests the encoder and lists the values of Plan.Build that this node reproduces.
	// An error says why one is missing; the list is good even so.
	Builds(ctx context.Context) ([]string, error)
	// Close ends the encoder's child processes.
	Close() error
}

// Packager writes what players fetch of a track. Its methods are pure and cheap, and need no child process.
type Packager interface {
	// Variant describes a rendition for the multivariant playlist.
	Variant(plan *media.Plan, r media.Rendition) (media.Variant, error)
	// Init is the fMP4 initialization segment.
	Init(plan *media.Plan, r media.Rendition) ([]byte, error)
	// Join makes a segment of the outputs of its parts, which may come from different nodes.
	Join(plan *media.Plan, key media.Key, parts [][]byte) ([]byte, error)
}

// Part is one independently encoded piece of a segment.
type Part struct {
	Plan   *media.Plan
	Key    media.Key
	Number int
}

// Cost is an encoder's model of a part. The scheduler knows no more of an encoder than this.
type Cost struct {
	Price time.Duration // the CPU time that it takes on one reference core
	// LeadIn is the CPU time on top for an encoder that did not make the segment before, and so must
	// decode from the source's last keyframe.
	LeadIn time.Duration
	Serial float64 // the share of Price that more slots don't shorten
	Memory int64   // the bytes that it holds from its first pace to its end, suspended or not
	// Sure is how far Price can be trusted. At 1 it is exact. At 0 a title may be far from it, and one
	// stretch of a title may cost twice what the rest does.
	Sure float64
}

// Speed is how many times faster the part is made on width slots than on one.
func (c Cost) Speed(width int) float64 { return 1 / (c.Serial + (1-c.Serial)/float64(width)) }

// Time is how long the part takes on width reference slots.
func (c Cost) Time(width int) time.Duration {
	return time.Duration(math.Round(float64(c.Price) / c.Speed(width)))
}

// Task is the encode of one part. Its methods never block.
type Task interface {
	// SetPace starts, suspends, resumes or promotes the task, keeping its progress where it can.
	SetPace(Pace)
	// Progress says how the task is getting on. It is cheap, and is asked many times a second.
	Progress() Progress
	// Cancel drops the task.
	Cancel()
}

// Pace is the share of the machine that a task may use.
type Pace struct {
	Width    int            // slots, up to media.MaxWidth; 0 suspends
	Priority media.Priority // background work runs at the lowest OS priority
	// Requested puts background work that a request waits for ahead of the rest. It still yields to playback.
	Requested bool
}

// Progress is the state of a task.
type Progress struct {
	// Work is the CPU time that the task has had. A task that has slots, does not wait, and whose
	// Work stands still is taken for hung.
	Work time.Duration
	// Waiting says that the task can't go on until its source answers. Its slots then go to other
	// work, but it keeps its pace, so that it goes on reading. A brief read is not worth reporting.
	Waiting bool
	// Unused is the share of its slots' CPU time that the task has left unused in the last moments.
	Unused float64
}

// A task's error that wraps neither of these is the fault of the node that met it.
var (
	// ErrSource marks a lasting fault of the title's source: it is gone, changed or can't be decoded.
	ErrSource = errors.New("bad source")
	// ErrSourceUnavailable marks a fault of the source that may pass, such as a timeout or a 503.
	ErrSourceUnavailable = errors.New("the source is unavailable")
)
