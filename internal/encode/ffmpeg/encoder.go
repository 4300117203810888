// Package ffmpeg makes the segments of titles that wick's first release imported, with the ffmpeg
// command and libx264. It plans no new ones, and nothing that affects its bytes may change.
//
// The video package makes a closed GOP, and the audio package, with a segment's first part, all its audio.
// ffmpeg only decodes and encodes. Times and boxes are wick's own, so an init segment needs no process.
package ffmpeg

import (
	"cmp"
	"log/slog"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/child"
	"github.com/wick-cluster/wick/internal/encode/task"
	"github.com/wick-cluster/wick/internal/source"
)

// Config configures an Encoder.
type Config struct {
	// Paths lists ffmpeg programs. The default is the one on PATH.
	Paths []string
	// NoDefault says that no Paths means no program at all.
	NoDefault bool
	// Sources is the node's library. The default is one of the encoder's own.
	Sources *source.Library
	Log     *slog.Logger
}

// Encoder implements encode.Encoder for titles whose build starts with encode.FFmpegPrefix.
type Encoder struct {
	runner   *task.Runner
	installs []*install
	optional bool // nobody asked for ffmpeg, so its absence is no fault
}

// New returns an Encoder. It starts no process.
func New(config Config) *Encoder {
	e := &Encoder{runner: task.NewRunner(config.Sources), optional: len(config.Paths) == 0}
	if e.optional && !config.NoDefault {
		config.Paths = []string{"ffmpeg"}
	}
	for _, path := range config.Paths {
		e.installs = append(e.installs, &install{name: path, log: cmp.Or(config.Log, slog.New(slog.DiscardHandler))})
	}
	return e
}

// Close implements encode.Encoder.
func (e *Encoder) Close() error { return e.runner.Close() }

// Cost implements encode.Encoder. A plan says nothing of how dear its source is, so this is a guess.
func (e *Encoder) Cost(p encode.Part) encode.Cost {
	const overList, memory = 3, 256 << 20
	return encode.Cost{Price: overList * p.Plan.Price(p.Key.Rendition, p.Plan.Part(p.Key, p.Number)), Serial: 0.2, Memory: memory}
}

// Prepare implements encode.Encoder.
func (e *Encoder) Prepare(p encode.Part, done func([]byte, error)) encode.Task {
	return task.Prepare(e.runner, p, func(group *child.Group, s *source.Source) ([]byte, error) { return e.encodePart(group, p, s) }, done)
}
