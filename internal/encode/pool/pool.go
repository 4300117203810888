package pool

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/child"
	"github.com/wick-cluster/wick/internal/encode/sandbox"
	"github.com/wick-cluster/wick/internal/encode/task"
	"github.com/wick-cluster/wick/internal/encode/wire"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/internal/source"
)

const (
	// spares is how many narrow processes a warm pool keeps free: enough for a start's audio and the segments ahead of it.
	spares = 4
	// spareAfter keeps a new spare from taking cores from the start that used up the last.
	spareAfter = 700 * time.Millisecond
	// narrowWidth is the most slots that a start may have and not need a wide process.
	narrowWidth = 2
	// wideMemory is the heap that a wide process touches beforehand: about that of a start at 1080p.
	wideMemory = 640 << 20
	// decoderKeptFor is how long a decoder waits for its viewer's next segment.
	decoderKeptFor = 10 * time.Second
	// linger is how long any other process stays, if it has no work.
	linger = time.Minute
	// slotMemory is what idle processes may hold for each of the node's slots, and leastMemory in any case.
	slotMemory, leastMemory = 640 << 20, 2 << 30
	// maxFramesBehind is how many frames a decoder may be short of a part, and still be its likeliest way in.
	maxFramesBehind = 600
)

// pool is the node's idle processes.
//
// A start on many threads takes several times the memory of other work, and touching so many new pages adds a third to
// its time. So a process or two are kept wide: the heap is ready, and only starts may use it. If the start's viewer plays
// on, the process stays with that viewer, since it has the decoder, and a new one takes its place.
type pool struct {
	programs []string
	optional bool // nobody asked for an encoder, so its absence is no fault
	slots    int
	memory   int64
	runner   *task.Runner
	log      *slog.Logger

	needsSandbox []atomic.Bool // for each program
	lacksTold    sync.Map      // for each program and prepared form whose lack has been logged

	mu       sync.Mutex
	builds   []string   // the newest of each program, as last seen
	idle     []*process // the longest idle comes first
	wide     []*process // idle or not
	isWarm   bool
	lacking  bool // a spare
	starting bool
	closed   bool
	sweep    *time.Timer
}

func newPool(config Config, runner *task.Runner) *pool {
	p := &pool{
		programs: config.Programs, optional: len(config.Programs) == 0, runner: runner, slots: config.Slots,
		memory: max(leastMemory, int64(config.Slots)*slotMemory), log: cmp.Or(config.Log, slog.New(slog.DiscardHandler)),
	}
	if config.Memory > 0 {
		p.memory = min(p.memory, config.Memory)
	}
	if p.optional {
		p.programs = []string{Program}
	}
	p.builds = make([]string, len(p.programs))
	p.needsSandbox = make([]atomic.Bool, len(p.programs))
	p.sweep = time.AfterFunc(linger, func() { p.change(func() {}) })
	return p
}

// do has the best process of a build do a job.
func (p *pool) do(group *child.Group, build string, s *source.Source, job *wire.Job) (*wire.Result, error) {
	pace := group.Pace()
	_, video := frames(job)
	wide := video && pace.Priority == media.Start && pace.Width > narrowWidth
	job.Width = pace.Width
	if wide { // it runs unbraked
		job.Width = max(pace.Width, p.slots)
	}
	worker := p.take(build, job, pace.Priority, wide)
	if worker == nil {
		var err error
		worker, err = p.startBuild(group, build)
		if err != nil {
			return nil, err
		}
	}
	result, err := worker.do(group, s, job)
	if err != nil { // what it keeps may have come of the failure
		worker.End()
		p.change(func() {})
		return nil, err
	}
	p.put(worker, false)
	return result, nil
}

// take picks an idle process for a job, or gives nil if a new one is better.
func (p *pool) take(build string, job *wire.Job, priority media.Priority, wide bool) (best *process) {
	span, video := frames(job)
	// The lowest rank wins.
	const isWide, isWideInUse, isNext, ahead, hasFiles, free, inUse, unfit = 0, 1, 2, 3, maxFramesBehind + 4, maxFramesBehind + 5, maxFramesBehind + 6, maxFramesBehind + 7
	rank := func(w *process) uint32 {
		followsOn := video && w.decoder == job.Source && w.next == span.First
		leavesWideUse := followsOn && w.keepsDecoder && !priority.Background()
		switch {
		case !w.has(build), w.Lowered() && !priority.Background(), w.ended():
			return unfit
		case p.isWide(w) && wide && w.keepsDecoder && w.awaits():
			return isWideInUse
		case p.isWide(w) && wide:
			return isWide
		case p.isWide(w) && !leavesWideUse:
			return unfit
		case followsOn:
			return isNext
		case video && w.decoder == job.Source && w.next <= span.First && span.First-w.next <= maxFramesBehind:
			return ahead + span.First - w.next
		case !w.awaits() && !video && w.files == job.Source:
			return hasFiles
		case !w.awaits():
			return free
		case priority == media.Start || !video || p.crowded(): // other tracks leave its decoder as it is
			return inUse
		}
		return unfit
	}
	p.change(func() {
		// Of those that are alike, the last used has its memory at hand, and the first the least to lose.
		for _, w := range p.idle {
			winsTie := best != nil && rank(w) == rank(best) && rank(w) != inUse
			if best == nil || rank(w) < rank(best) || winsTie {
				best = w
			}
		}
		if best != nil && rank(best) == unfit {
			best = nil
		}
		p.idle = without(p.idle, best)
		if !wide {
			p.wide = without(p.wide, best)
		}
	})
	return best
}

func (p *pool) isWide(w *process) bool { return slices.Contains(p.wide, w) }

func without(all []*process, one *process) []*process {
	return slices.DeleteFunc(all, func(w *process) bool { return w == one })
}

// awaits reports whether the process has a decoder that a viewer may come back for.
func (w *process) awaits() bool { return w.decoder != "" && time.Since(w.since) < decoderKeptFor }

func (p *pool) put(w *process, wide bool) {
	w.since, w.memory = time.Now(), w.Resident()
	p.change(func() {
		p.idle = append(p.idle, w)
		if wide {
			p.wide = append(p.wide, w)
		}
	})
}

func (p *pool) held() (bytes int64) {
	for _, w := range p.idle {
		bytes += max(processMemory, w.memory)
	}
	return bytes
}

// crowded reports whether one more process would push out another.
func (p *pool) crowded() bool { return p.held() > p.memory*3/4 }

// change changes the pool, and then ends the processes that it has no use or no room for, and starts a spare if it lacks one.
func (p *pool) change(change func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	change()
	p.wide = slices.DeleteFunc(p.wide, func(w *process) bool { return w.ended() || !w.has(p.builds[0]) })
	wanted := 0
	if p.isWarm {
		wanted = min(spares, 2*p.slots)
	}
	for i, w := range slices.Backward(p.idle) {
		switch {
		case p.isWide(w):
		case !w.ended() && wanted > 0 && w.has(p.builds[0]) && !w.Lowered() && !w.awaits():
			wanted--
		case w.ended() || time.Since(w.since) > linger:
			p.drop(i)
		}
	}
	mustShrink := func() bool { return p.closed || p.held() > p.memory }
	for len(p.idle) > 0 && mustShrink() {
		p.drop(max(0, slices.IndexFunc(p.idle, func(w *process) bool { return !p.isWide(w) })))
	}
	if len(p.idle) > 0 {
		p.sweep.Reset(linger / 4)
	}
	lacksSpare := wanted > 0 && !p.crowded()
	lacksAny := lacksSpare || p.lacksWide()
	p.lacking = lacksAny && p.isWarm && p.builds[0] != "" && !p.closed
	if p.lacking && !p.starting {
		p.starting = true
		go p.startSpares()
	}
}

// lacksWide reports whether there is room for another wide process. The second is for a start that comes while the
// first is taken, as by the last seek of a viewer who has sought again.
func (p *pool) lacksWide() bool {
	needed := [...]int64{2 * wideMemory, 8 * wideMemory}
	return p.slots > narrowWidth && len(p.wide) < len(needed) && p.memory >= needed[len(p.wide)]
}

func (p *pool) drop(i int) {
	p.idle[i].Kill()
	p.wide = without(p.wide, p.idle[i])
	p.idle = slices.Delete(p.idle, i, i+1)
}

// startSpares starts processes for as long as the pool lacks any.
func (p *pool) startSpares() {
	_ = p.runner.Within(context.Background(), encode.Pace{Width: media.MaxWidth}, time.Minute, func(group *child.Group) error {
		for sleep.For(group.Context(), spareAfter); ; {
			p.mu.Lock()
			lacking, wide := p.lacking, p.lacksWide()
			p.mu.Unlock()
			if !lacking {
				return nil
			}
			w, err := p.start(group, 0) // a failure forgets the build, and the next test reports it
			if err != nil {
				return err
			}
			if wide {
				if err := w.reserve(group, wideMemory); err != nil {
					w.End()
					return err
				}
			}
			p.put(w, wide)
		}
	})
	p.change(func() { p.starting = false })
}

func (p *pool) warm() {
	p.change(func() {
		has := sandbox.Supported()
		isWhole := has.Landlock && has.Seccomp
		if !p.isWarm && !isWhole {
			p.log.Warn("this kernel can confine encoders only in part", "landlock", has.Landlock, "seccomp", has.Seccomp)
		}
		p.isWarm = true
	})
}

func (p *pool) close() {
	var last []*process
	p.change(func() { p.closed, last = true, slices.Clone(p.idle) })
	p.sweep.Stop()
	for _, w := range last {
		w.End()
	}
}
