package pool

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/child"
	"github.com/wick-cluster/wick/internal/encode/task"
	"github.com/wick-cluster/wick/internal/encode/wire"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/source"
)

// A batch is the parts of one segment that one process makes from one decode, on the slots of them all.
//
// The first part that is given slots takes along all that are prepared and not yet begun: the rest of
// its own rendition, and in the background the other rungs too. A viewer never waits for another rung.
type batch struct {
	task    encode.Task
	members []*member
	rungs   bool // it makes several
	// threads is the width with which its process began, or 0 until it has. More slots don't make that process quicker.
	threads atomic.Int32
}

// batches is the parts that have been prepared and are not over.
type batches struct {
	mu      sync.Mutex
	waiting map[segmentID][]*member // in no batch
}

// segmentID is a segment of all renditions.
type segmentID struct {
	source string
	index  uint32
}

// member is one part. It implements encode.Task.
type member struct {
	e       *Encoder
	part    encode.Part
	segment segmentID
	done    func([]byte, error)

	pace  encode.Pace
	batch *batch
	over  bool
}

// Prepare implements encode.Encoder.
func (e *Encoder) Prepare(p encode.Part, done func([]byte, error)) encode.Task {
	m := &member{e: e, part: p, segment: segmentID{identity(p), p.Key.Index}, done: done}
	e.batches.mu.Lock()
	defer e.batches.mu.Unlock()
	e.batches.waiting[m.segment] = append(e.batches.waiting[m.segment], m)
	return m
}

// SetPace implements encode.Task.
func (m *member) SetPace(pace encode.Pace) {
	all := &m.e.batches
	all.mu.Lock()
	defer all.mu.Unlock()
	m.pace = pace
	if m.over {
		return
	}
	shouldLeave := func() bool { return m.waitsForOtherRungs() || m.isQuickerAfresh() }
	if m.batch != nil && shouldLeave() {
		all.waiting[m.segment] = append(all.waiting[m.segment], m.batch.release(m.sameTrack)...)
	}
	if m.batch == nil && pace.Width > 0 {
		m.begin()
	}
	if m.batch != nil {
		m.batch.pace()
	}
}

func (m *member) waitsForOtherRungs() bool {
	return m.batch.rungs && m.pace.Width > 0 && !m.pace.Priority.Background()
}

// isQuickerAfresh reports whether a part that has become a start should leave a batch that began on few threads.
// That happens when a viewer seeks to a segment that was being made ahead.
func (m *member) isQuickerAfresh() bool {
	b := m.batch
	threads, slots := int(b.threads.Load()), m.pace.Width*len(b.members)
	if m.pace.Priority != media.Start || threads == 0 || threads > narrowWidth || slots <= narrowWidth {
		return false
	}
	cost := m.e.Cost(m.part)
	cost.Price *= time.Duration(len(b.members))
	left := (cost.Price - b.task.Progress().Work) / time.Duration(threads)
	cost.Price += cost.LeadIn / 2
	return left > cost.Time(slots)
}

func (m *member) sameTrack(other *member) bool { return other.part.Key == m.part.Key }

// Progress implements encode.Task.
func (m *member) Progress() encode.Progress {
	m.e.batches.mu.Lock()
	defer m.e.batches.mu.Unlock()
	if m.batch == nil {
		return encode.Progress{}
	}
	return m.batch.task.Progress()
}

// Cancel implements encode.Task.
func (m *member) Cancel() {
	m.e.batches.mu.Lock()
	defer m.e.batches.mu.Unlock()
	is := func(other *member) bool { return other == m }
	m.over = true
	if m.batch != nil {
		m.batch.release(is)
	} else {
		m.e.batches.take(m.segment, is)
	}
}

func (all *batches) take(s segmentID, wanted func(*member) bool) (taken []*member) {
	taken, all.waiting[s] = split(all.waiting[s], wanted)
	if len(all.waiting[s]) == 0 {
		delete(all.waiting, s)
	}
	return taken
}

func split(members []*member, wanted func(*member) bool) (taken, left []*member) {
	for _, m := range members {
		if wanted(m) {
			taken = append(taken, m)
		} else {
			left = append(left, m)
		}
	}
	return taken, left
}

// release takes members out of the batch, which goes on for the others.
func (b *batch) release(wanted func(*member) bool) (released []*member) {
	released, b.members = split(b.members, wanted)
	for _, m := range released {
		m.batch = nil
	}
	if len(b.members) == 0 {
		b.task.Cancel()
	} else {
		b.pace()
	}
	return released
}

func (b *batch) pace() {
	sum := encode.Pace{Priority: media.Prewarm}
	for _, m := range b.members {
		if m.pace.Width > 0 {
			sum = encode.Pace{Width: sum.Width + m.pace.Width, Priority: min(sum.Priority, m.pace.Priority)}
		}
	}
	b.task.SetPace(sum)
}

// begin gives the member a batch, which is still suspended.
func (m *member) begin() {
	e, b := m.e, &batch{}
	b.members = e.batches.take(m.segment, func(other *member) bool {
		if m.sameTrack(other) {
			return true
		}
		isAlike := m.part.Key.Rendition.Form() == other.part.Key.Rendition.Form()
		return m.pace.Priority.Background() && isAlike && m.sharesDecode() && other.sharesDecode()
	})
	var goals []wire.Goal
	for _, other := range b.members {
		other.batch, b.rungs = b, b.rungs || !m.sameTrack(other)
		isAboutToBePaced := m.sameTrack(other) && m.pace.Width > 1 && other.pace.Width < m.pace.Width
		if isAboutToBePaced { // the process may choose its threads before that
			other.pace = m.pace
		}
		if !slices.Contains(goals, other.goal()) {
			goals = append(goals, other.goal())
		}
	}
	b.task = task.Prepare(e.runner, m.part, func(group *child.Group, s *source.Source) ([]wire.Output, error) {
		b.threads.Store(int32(group.Pace().Width))
		return e.make(group, s, m.part, goals)
	}, func(outputs []wire.Output, err error) {
		e.batches.mu.Lock()
		members := b.release(func(*member) bool { return true })
		for _, m := range members {
			m.over = true
		}
		e.batches.mu.Unlock()
		for _, m := range members {
			if err != nil {
				m.done(nil, err)
			} else {
				m.done(cbor.Marshal(outputs[slices.Index(goals, m.goal())]))
			}
		}
	})
}

// sharesDecode reports whether a part is made from all of the source's decoded pictures.
func (m *member) sharesDecode() bool {
	track := m.part.Plan.Track(m.part.Key.Rendition)
	return track != nil && track.Rendition.Kind() == media.Video && !track.Copied && track.Rendition != media.RLite
}

func (m *member) goal() wire.Goal { return goalOf(m.part) }

// goalOf names a part as an encoder process does, which knows tracks only by their places in the recipe.
func goalOf(p encode.Part) wire.Goal {
	goal := wire.Goal{Rendition: p.Key.Rendition, Part: p.Number}
	if track := p.Plan.Track(p.Key.Rendition); track != nil { // or else the part fails
		goal.Rendition = track.InRecipe().In(p.Key.Rendition.Form())
	}
	return goal
}

func jobFor(p encode.Part, goals []wire.Goal) *wire.Job {
	return &wire.Job{Source: identity(p), Plan: withoutLocations(p.Plan), Index: p.Key.Index, Goals: goals}
}

// make has a process make some parts of the same segment as p.
func (e *Encoder) make(group *child.Group, s *source.Source, p encode.Part, goals []wire.Goal) ([]wire.Output, error) {
	e.Warm()
	if p.Key.Rendition.IsPrepared() {
		group.Extend(preparedLimit)
	}
	result, err := e.do(group, s, p, jobFor(p, goals))
	if err != nil {
		return nil, err
	}
	if len(result.Outputs) != len(goals) {
		return nil, errors.New("the encoder left out a part")
	}
	for _, note := range result.Notes {
		e.pool.log.Warn("a source has a flaw that its import missed", "segment", p.Key, "flaw", note)
		if e.flawed != nil {
			e.flawed(p.Key.Title, note)
		}
	}
	return result.Outputs, nil
}
