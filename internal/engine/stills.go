//go:build libav

package engine

import (
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/wire"
	"github.com/wick-cluster/wick/internal/engine/decode"
	"github.com/wick-cluster/wick/internal/engine/demux"
	"github.com/wick-cluster/wick/internal/engine/video"
)

// makeStills keeps the source's demuxer open for the next job, since a viewer who scrubs asks for many.
func (e *engine) makeStills(job *wire.Job, source demux.Source, r *recipe.Recipe) (wire.Result, error) {
	if e.decoderOf != job.Source {
		if e.decoder != nil {
			e.decoder.Close()
		}
		e.decoder, e.decoderOf = decode.New(source, r), job.Source
	}
	samples, err := video.Stills(e.decoder, video.Job{Plan: job.Plan, Recipe: r, Width: job.Width}, job.Stills)
	return wire.Result{Outputs: []wire.Output{{Samples: samples}}}, err
}
