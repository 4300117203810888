// Package ffmpeg encodes real media files with ffmpeg and libx264.
package ffmpeg

import (
	"context"
	"errors"
	"log/slog"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/media"
)

// Config configures an Encoder.
type Config struct {
	// Paths lists ffmpeg programs, each with ffprobe beside it. The first plans new titles.
	// The default is the one on PATH.
	Paths []string
	Log   *slog.Logger
}

// Encoder implements encode.Encoder for titles with a source.
type Encoder struct{ encode.Encoder }

// New returns an Encoder. It starts no process.
func New(Config) *Encoder { return &Encoder{} }

// Probe plans the title whose source is at location.
func (*Encoder) Probe(context.Context, string) (media.Plan, error) {
	return media.Plan{}, errors.ErrUnsupported
}

// Builds implements encode.Encoder.
func (*Encoder) Builds(context.Context) ([]string, error) { return nil, nil }

// Close implements encode.Encoder.
func (*Encoder) Close() error { return nil }
