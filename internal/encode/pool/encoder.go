// Package pool encodes real media files with a pool of wick-encoder processes.
//
// A process makes one batch of parts at a time, and keeps its memory and its decoder for the next. It
// gives bare samples, which package packaging puts in boxes.
package pool

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/child"
	"github.com/wick-cluster/wick/internal/encode/layout"
	"github.com/wick-cluster/wick/internal/encode/packaging"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/task"
	"github.com/wick-cluster/wick/internal/encode/wire"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/source"
)

const (
	// probeLimit is the time that an import may spend on one source, and again on each probeBytes of it, since
	// some files of any size must be read through. Work in the background has ten times as long.
	probeLimit = 30 * time.Minute
	probeBytes = 64 << 30
	// probeTries is how many processes a probe may lose before the import takes that for its answer.
	probeTries = 3
	// probePlaces is more probes than a node ever runs at once.
	probePlaces = 1 << 20
)

// Config configures an Encoder.
type Config struct {
	// Programs lists builds of wick-encoder. The first plans new titles, and the others serve titles
	// that they planned before. The default is the one beside this program, or else on PATH.
	Programs []string
	// Slots is how many parts the node makes at once. It bounds the spare processes, and the memory of idle ones.
	Slots int
	// Memory, if set, bounds it too.
	Memory int64
	// Sources is the node's library. The default is one of the encoder's own.
	Sources *source.Library
	// Flawed, if set, hears of damage that a segment has played on through, and the import missed. It must not block.
	Flawed func(title media.TitleID, flaw string)
	Log    *slog.Logger
}

// Encoder implements encode.Encoder for titles with a source.
type Encoder struct {
	packaging.CMAF
	runner   *task.Runner
	pool     *pool
	stills   *pool
	batches  batches
	sidecars *sidecars
	probing  *semaphore.Weighted
	flawed   func(media.TitleID, string)
}

// New returns an Encoder. It starts no process.
func New(config Config) *Encoder {
	runner := task.NewRunner(config.Sources)
	return &Encoder{
		runner: runner, pool: newPool(config, runner), stills: newPool(config, runner),
		batches: batches{waiting: map[segmentID][]*member{}}, sidecars: newSidecars(), flawed: config.Flawed,
		probing: semaphore.NewWeighted(probePlaces),
	}
}

// Close implements encode.Encoder.
func (e *Encoder) Close() error {
	err := e.runner.Close()
	e.pool.close()
	e.stills.close()
	return err
}

// Builds implements encode.Encoder.
func (e *Encoder) Builds(ctx context.Context) ([]string, error) {
	return e.runner.Test(ctx, e.pool.test)
}

// Warm keeps some processes ready from now on, so that no viewer waits for one to start.
func (e *Encoder) Warm() { e.pool.warm() }

// Probe plans the title whose source is at location: an absolute path or a URL. The notes say what
// was taken of it and what was left out. It runs at the lowest priority, so imports yield to playback.
func (e *Encoder) Probe(ctx context.Context, location string) (plan media.Plan, notes []string, err error) {
	return e.ProbeWith(ctx, location, recipe.Options{})
}

// ProbeWith is Probe, for a row of a catalogue that says how its source is to be read.
func (e *Encoder) ProbeWith(ctx context.Context, location string, options recipe.Options) (plan media.Plan, notes []string, err error) {
	for try := 1; ; try++ {
		plan, notes, err = e.probeInTurn(ctx, location, options, try > 1)
		if err == nil {
			return plan, append(notes, noAudioNote(&plan)...), nil
		}
		if !errors.Is(err, child.ErrKilled) || try == probeTries {
			return media.Plan{}, nil, fmt.Errorf("%s: %w", source.Redact(location), err)
		}
		e.pool.log.Warn("an encoder was killed during a probe, which starts over", "source", source.Redact(location))
	}
}

// probeInTurn runs a probe beside the others, or alone. One that was killed may have lacked the memory that they held.
func (e *Encoder) probeInTurn(ctx context.Context, location string, options recipe.Options, alone bool) (media.Plan, []string, error) {
	places := int64(1)
	if alone {
		places = probePlaces
	}
	if err := e.probing.Acquire(ctx, places); err != nil {
		return media.Plan{}, nil, err
	}
	defer e.probing.Release(places)
	return e.probe(ctx, location, options)
}

func (e *Encoder) probe(ctx context.Context, location string, options recipe.Options) (plan media.Plan, notes []string, err error) {
	err = e.runner.Within(ctx, encode.Pace{Width: media.MaxWidth, Priority: media.Prewarm}, probeLimit, func(group *child.Group) error {
		build, err := e.pool.newest(group)
		if err != nil {
			return err
		}
		s, err := e.examine(ctx, group, location)
		if err != nil {
			return err
		}
		defer s.Close()
		var result *wire.Result
		var dubs []recipe.Sidecar
		unread, err := e.withSidecars(group, s, func(sidecars, audio []recipe.Sidecar) (err error) {
			dubs = audio
			result, err = e.pool.do(group, build, s, &wire.Job{Sidecars: sidecars, Options: options, Reads: recipe.Version, Thorough: true})
			return err
		})
		err = cmp.Or(s.Err(), err)
		if err != nil {
			return err
		}
		plan, err = finishPlan(result, build, s)
		if err != nil {
			return err
		}
		if stated, _ := layout.Parse(options.Layout); stated.Mute { // the encoder has checked it
			dubs = nil
		}
		dubNotes, err := e.attachDubs(ctx, group, &plan, dubs)
		notes = slices.Concat(result.Notes, dubNotes, unread)
		return err
	})
	return plan, notes, err
}

// noAudioNote names a title that has no audio, since that may lie in a file that the import did not find.
func noAudioNote(plan *media.Plan) []string {
	if slices.ContainsFunc(plan.Tracks(), func(t media.Track) bool { return t.Rendition.Kind() == media.Audio }) {
		return nil
	}
	return []string{`It plays with no sound. If its audio is a file of its own, add that with "wick catalog track add".`}
}

// examine opens a source for a probe, and gives that the time for its size.
func (e *Encoder) examine(ctx context.Context, group *child.Group, location string) (*source.Source, error) {
	own := source.ImportBegan(group.Context(), time.Now().Add(-source.ImportAge(ctx)))
	s, err := e.runner.Sources.Begin(source.Confine(own, source.Confinement(ctx)), location)
	if err == nil {
		group.Extend(probeLimit * time.Duration(s.Size()/probeBytes))
	}
	return s, err
}

// identity is the same for two parts only if what a process keeps of one is good for the other.
func identity(p encode.Part) string {
	s := p.Plan.Source
	return fmt.Sprintf("%.16x", sha256.Sum256(fmt.Appendf(nil, "%q %q %x", p.Key.Title.Base(), s.Fingerprint, s.Recipe)))
}
