package encode

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/contain"
	"github.com/wick-cluster/wick/internal/media"
)

// Mux is the Encoder that hands each title to the encoder its plan calls for.
type Mux struct {
	StandIn, Source Encoder
	// FFmpeg makes the titles that were planned for the ffmpeg command, which no new title is.
	FFmpeg Encoder
}

// FFmpegPrefix starts the name of each build of the ffmpeg command.
const FFmpegPrefix = "ffmpeg/"

func (m Mux) of(plan *media.Plan) Encoder {
	switch {
	case plan.Source == nil:
		return m.StandIn
	case strings.HasPrefix(plan.Build, FFmpegPrefix):
		return m.FFmpeg
	}
	return m.Source
}

// Variant implements Encoder.
func (m Mux) Variant(plan *media.Plan, r media.Rendition) (media.Variant, error) {
	return m.of(plan).Variant(plan, r)
}

// Init implements Encoder.
func (m Mux) Init(plan *media.Plan, r media.Rendition) ([]byte, error) {
	return m.of(plan).Init(plan, r)
}

// Cost implements Encoder.
func (m Mux) Cost(p Part) Cost {
	cost, err := contain.Get(func() (Cost, error) { return m.of(p.Plan).Cost(p), nil })
	if err != nil { // a cost only guides the scheduler, so a rough one will do
		return Cost{Price: time.Second, Serial: 1}
	}
	return cost
}

// Prepare implements Encoder.
func (m Mux) Prepare(p Part, done func([]byte, error)) Task { return m.of(p.Plan).Prepare(p, done) }

// Join implements Encoder.
func (m Mux) Join(plan *media.Plan, key media.Key, parts [][]byte) ([]byte, error) {
	return contain.Get(func() ([]byte, error) { return m.of(plan).Join(plan, key, parts) })
}

// Builds implements Encoder. The encoders test themselves side by side, since a node that has just started takes no
// work until the last has finished.
func (m Mux) Builds(ctx context.Context) ([]string, error) {
	all := []Encoder{m.StandIn, m.Source, m.FFmpeg}
	builds, faults := make([][]string, len(all)), make([]error, len(all))
	var tests sync.WaitGroup
	for i, e := range all {
		tests.Go(func() { builds[i], faults[i] = e.Builds(ctx) })
	}
	tests.Wait()
	return slices.Concat(builds...), errors.Join(faults...)
}

// Close implements Encoder.
func (m Mux) Close() error { return errors.Join(m.StandIn.Close(), m.Source.Close(), m.FFmpeg.Close()) }
