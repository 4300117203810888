//go:build libav

package engine

import (
	"github.com/wick-cluster/wick/internal/encode/engine/demux"
	"github.com/wick-cluster/wick/internal/encode/engine/picture"
	"github.com/wick-cluster/wick/internal/encode/engine/reel"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/wire"
)

// makeStills keeps the source's demuxer open for the next job, since a viewer who scrubs asks for many.
func (e *engine) makeStills(job *wire.Job, source demux.Source, r *recipe.Recipe) (wire.Result, error) {
	if e.reelOf != job.Source {
		if e.reel != nil {
			e.reel.Close()
		}
		e.reel, e.reelOf = reel.New(source, r), job.Source
	}
	samples, err := picture.Stills(e.reel, picture.Job{Plan: job.Plan, Recipe: r, Width: job.Width}, job.Stills)
	return wire.Result{Outputs: []wire.Output{{Samples: samples}}}, err
}
