// Package encoders sets up the encoders of a member or a worker.
package encoders

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/child"
	"github.com/wick-cluster/wick/internal/encode/ffmpeg"
	"github.com/wick-cluster/wick/internal/encode/pool"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/standin"
	"github.com/wick-cluster/wick/internal/sleep"
)

// Open returns an encoder for titles of every kind. standIn is the argv that runs standin.Child. The pool is
// the part of it that makes real video.
func Open(c pool.Config, standIn []string, legacy ffmpeg.Config) (encode.Mux, *pool.Encoder) {
	p := pool.New(c)
	legacy.Sources, legacy.Log = c.Sources, c.Log
	return encode.Mux{
		StandIn: standin.New(standin.Config{Command: standIn, Log: c.Log}),
		Source:  p,
		FFmpeg:  ffmpeg.New(legacy),
	}, p
}

// DefaultMemory is the bytes that the encodes of a machine or container may hold, or 0 if its memory is unknown.
// It is half. The rest is for wick itself and the page cache.
func DefaultMemory() int64 {
	machine, _ := memlimit.FromSystem()
	return cmp.Or(containerMemory(), int64(machine)) / 2
}

// containerMemory is the limit of this process's control group, or 0 if it has none below the machine's memory.
func containerMemory() int64 {
	machine, _ := memlimit.FromSystem()
	limit, err := memlimit.FromCgroup()
	if err != nil || limit >= machine {
		return 0
	}
	return int64(limit)
}

// GuardContainer keeps the encoders from getting their whole container killed, until ctx ends.
// Outside a container it returns at once.
func GuardContainer(ctx context.Context, log *slog.Logger) {
	if limit := containerMemory(); limit > 0 {
		child.GuardMemory(ctx, limit, log)
	}
}

// Warm has a pool keep processes ready, as soon as the builds that titles need include one for real video.
func Warm(ctx context.Context, p *pool.Encoder, needed func() []string) {
	isReal := func(build string) bool { return strings.HasPrefix(build, recipe.BuildPrefix) }
	for sleep.UntilTick(ctx, 250*time.Millisecond) {
		if slices.ContainsFunc(needed(), isReal) {
			p.Warm()
			return
		}
	}
}
