package pool

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/semaphore"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/child"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/wire"
	"github.com/wick-cluster/wick/internal/engine/cue"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/source"
)

// A small sidecar is parsed for each segment. A large one is parsed once, and the node cuts segments from its
// cues. That parse is the wait for a slow source: it holds no slot, and only one runs at a time, so large
// files take one core at most, and delay only each other. A file is read before its turn, so a slow store delays
// only its own.

const (
	// smallSidecar is parsed within a segment's price.
	smallSidecar = 256 << 10
	keptCues     = 96 << 20
	// waitingText bounds the files that are being read, or that wait for their turn.
	waitingText = 4 * maxSidecar
	keptFault   = 30 * time.Second
	parseLimit  = 2 * time.Minute
)

// turns lets one caller in at a time.
type turns chan struct{}

func (t turns) enter(ctx context.Context) (leave func(), _ error) {
	select {
	case t <- struct{}{}:
		return func() { <-t }, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// sidecars bounds what large subtitle files take of a node.
type sidecars struct {
	imports, parses turns
	text            *semaphore.Weighted // of waitingText

	mu      sync.Mutex
	kept    *simplelru.LRU[parsedKey, parsed]
	bytes   int
	loading map[parsedKey]chan struct{} // each is closed once its load ends
}

type parsedKey struct {
	source, version string
	place           source.SidecarLocation
	rendition       media.Rendition
}

// parsed is a track's cues, or why this version of its file no longer has them.
type parsed struct {
	cues cue.Packed
	err  error
	when time.Time
}

func (p parsed) size() int { return 1<<10 + cap(p.cues) }

func newSidecars() *sidecars {
	all := &sidecars{imports: make(turns, 1), parses: make(turns, 1), text: semaphore.NewWeighted(waitingText), loading: map[parsedKey]chan struct{}{}}
	all.kept, _ = simplelru.NewLRU(math.MaxInt, func(_ parsedKey, p parsed) { all.bytes -= p.size() }) // only a size below 1 fails
	return all
}

func (all *sidecars) get(key parsedKey) (parsed, bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	p, ok := all.kept.Get(key)
	if ok && p.err != nil && time.Since(p.when) > keptFault {
		return parsed{}, !all.kept.Remove(key)
	}
	return p, ok
}

// load reads a large file, and then parses it in its turn. Only one load of a key runs at a time.
func (all *sidecars) load(ctx context.Context, key parsedKey, size int64, read func() (needsParse bool, _ error), parse func() error) error {
	release, err := all.claim(ctx, key)
	if err != nil {
		return err
	}
	defer release()
	size = min(size, maxSidecar)
	if all.text.Acquire(ctx, size) != nil {
		return context.Cause(ctx)
	}
	defer all.text.Release(size)
	if needsParse, err := read(); err != nil || !needsParse {
		return err
	}
	leave, err := all.parses.enter(ctx)
	if err != nil {
		return err
	}
	defer leave()
	return parse()
}

// claim waits until no other load of a key runs.
func (all *sidecars) claim(ctx context.Context, key parsedKey) (release func(), _ error) {
	for {
		all.mu.Lock()
		ended, isLoading := all.loading[key]
		if !isLoading {
			ended = make(chan struct{})
			all.loading[key] = ended
		}
		all.mu.Unlock()
		if !isLoading {
			return func() {
				all.mu.Lock()
				defer all.mu.Unlock()
				delete(all.loading, key)
				close(ended)
			}, nil
		}
		select {
		case <-ended:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

// keep must be called in the load in which get found nothing.
func (all *sidecars) keep(key parsedKey, p parsed) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.kept.Add(key, p)
	for all.bytes += p.size(); all.bytes > keptCues; {
		all.kept.RemoveOldest()
	}
}

// do has a process do the job of a part, unless the node has its cues.
func (e *Encoder) do(group *child.Group, s *source.Source, p encode.Part, job *wire.Job) (*wire.Result, error) {
	r, n, err := recipe.OfTrack(p.Plan, p.Key.Rendition)
	if err != nil {
		return nil, err
	}
	if p.Key.Rendition.Kind() != media.Subtitles {
		return e.pool.do(group, p.Plan.BuildFor(p.Key.Rendition), s, job)
	}
	track := &r.Subtitles[n]
	if track.Format == recipe.WholeFile {
		return e.cut(group, s, p, *job, source.SidecarLocation{})
	}
	if track.Sidecar == "" {
		return e.pool.do(group, p.Plan.Build, s, job)
	}
	var failure error
	for _, n := range s.Copies() {
		result, err := e.cutNear(group, s, p, job, source.SidecarLocation{Name: track.Sidecar, Copy: n})
		if !errors.Is(err, encode.ErrSource) && !errors.Is(err, encode.ErrSourceUnavailable) {
			return result, err
		}
		failure = source.Milder(failure, err, n == 0)
	}
	return nil, failure
}

// cutNear is cut for a sidecar that may have been renamed or overwritten.
func (e *Encoder) cutNear(group *child.Group, s *source.Source, p encode.Part, job *wire.Job, expected source.SidecarLocation) (*wire.Result, error) {
	result, err := e.cut(group, s, p, *job, expected)
	if !errors.Is(err, encode.ErrSource) {
		return result, err
	}
	// A track knows its file by its cues, so any file that has them will do.
	others, unlisted := s.OtherPlaces(expected)
	for _, place := range others {
		if result, err := e.cut(group, s, p, *job, place); !errors.Is(err, encode.ErrSource) {
			return result, err
		}
	}
	if errors.Is(err, errNotice) {
		return nil, fmt.Errorf("%w: the %s file beside it: %s", encode.ErrSourceUnavailable, expected.Name, err.Error())
	}
	return nil, cmp.Or(unlisted, err)
}

var errNotice = encode.Fault("the server sent a text with no cues in place of the file")

// cut makes a segment from a sidecar, and fails with encode.ErrSource unless that has the track's cues.
// A place with no name is the source itself.
func (e *Encoder) cut(group *child.Group, s *source.Source, p encode.Part, job wire.Job, place source.SidecarLocation) (result *wire.Result, err error) {
	ask := func(group *child.Group, text source.Text) (*wire.Result, error) {
		job.Sidecars = []recipe.Sidecar{{Name: place.Name, Text: text.Data}}
		result, err := e.pool.do(group, p.Plan.Build, s, &job)
		if text.MayBeNotice && errors.Is(err, encode.ErrSource) {
			err = errNotice
		}
		return result, err
	}
	read := func(most int64) (source.Text, error) {
		if place.Name == "" {
			return readText(s, most)
		}
		text, err := s.Sidecar(place, most)
		if err != nil {
			err = fmt.Errorf("the %s file beside it: %w", place.Name, err)
		}
		return text, err
	}
	text, err := read(smallSidecar)
	if err != nil {
		return nil, err
	} else if text.Size <= smallSidecar {
		return ask(group, text)
	}

	key := parsedKey{job.Source, text.Version, place, job.Goals[0].Rendition}
	whole, ok := e.sidecars.get(key)
	if !ok {
		readAll := func() (needsParse bool, err error) {
			whole, ok = e.sidecars.get(key)
			if !ok {
				text, err = read(maxSidecar)
			}
			return !ok, err
		}
		parse := func() error {
			// In a group of its own, nothing can suspend it while others wait for their turn.
			job.Whole = true
			err := e.runner.Within(group.Context(), encode.Pace{Width: 1, Priority: media.Playback}, parseLimit, func(own *child.Group) (err error) {
				result, err = ask(own, text)
				return err
			})
			switch {
			case err == nil && result.Whole: // an older encoder that was kept gives only the segment
				e.sidecars.keep(key, parsed{cues: result.Cues})
			case errors.Is(err, encode.ErrSource) && s.Err() == nil && key.version != "":
				e.sidecars.keep(key, parsed{err: err, when: time.Now()})
			}
			return err
		}
		err = s.Await(func() error { return e.sidecars.load(group.Context(), key, text.Size, readAll, parse) })
	}
	if !ok {
		return result, err
	}
	r, err := recipe.Of(p.Plan)
	if err != nil {
		return nil, err
	}
	segment := whole.cues.Segment(cue.WindowOf(p.Plan, p.Key.Index, r.Rules().Stitchable))
	return &wire.Result{Outputs: []wire.Output{{Rendition: job.Goals[0].Rendition, First: p.Plan.Segment(p.Key.Index).First, Text: segment}}}, whole.err
}
