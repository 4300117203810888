package main

import (
	"context"
	"iter"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/fading"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/saved"
)

const (
	boot     = 1
	copyTime = 15 * time.Millisecond
)

// timers is one worker's encoder. A segment pays for its lead-in unless this worker has just made the one before.
type timers struct {
	encode.Encoder // nil: a worker calls only the methods below
	fleet          *fleet

	mu       sync.Mutex
	decoders fading.Map[media.Key, struct{}] // by the segment at which each stands
}

func (e *timers) Cost(p encode.Part) encode.Cost { return e.fleet.costs[p.Key.Rendition] }

func (e *timers) Builds(context.Context) ([]string, error) {
	return []string{e.fleet.titles[0].Plan.Build}, nil
}

func (*timers) Join(*media.Plan, media.Key, [][]byte) ([]byte, error) { return nil, nil }

func (e *timers) Prepare(p encode.Part, done func([]byte, error)) encode.Task {
	e.mu.Lock()
	defer e.mu.Unlock()
	_, warm := e.decoders.Get(time.Now(), p.Key)
	t := &timer{encoder: e, part: p, cost: e.Cost(p), warm: warm || p.Key.Index == 0, done: done}
	if !t.warm {
		t.cost.Price += t.cost.LeadIn / time.Duration(p.Plan.Parts(p.Key))
	}
	return t
}

type timer struct {
	encoder *timers
	part    encode.Part
	cost    encode.Cost
	warm    bool
	done    func([]byte, error)

	width int
	work  time.Duration // that it had done at since
	since time.Time
	end   *time.Timer
}

func (t *timer) Progress() encode.Progress {
	if t.width == 0 {
		return encode.Progress{Work: t.work}
	}
	return encode.Progress{Work: t.work + time.Duration(float64(time.Since(t.since))*t.cost.Speed(t.width))}
}

func (t *timer) Cancel() {
	if t.end != nil {
		t.end.Stop()
	}
}

func (t *timer) SetPace(pace encode.Pace) {
	t.Cancel()
	t.work = t.Progress().Work
	t.width, t.since = pace.Width, time.Now()
	if t.width > 0 {
		left := float64(t.cost.Price-t.work) / t.cost.Speed(t.width)
		t.end = time.AfterFunc(time.Duration(left), func() { t.finish(pace.Priority) })
	}
}

func (t *timer) finish(priority media.Priority) {
	e, key := t.encoder, t.part.Key
	if key.Rendition.Kind() == media.Video && t.part.Number == t.part.Plan.Parts(key)-1 {
		e.mu.Lock()
		e.decoders.Put(time.Now(), key.At(key.Index+1), struct{}{})
		e.mu.Unlock()
		if priority != media.Start {
			e.fleet.tally.Load().encoded(t.warm)
		}
	}
	t.done(nil, nil)
}

// noCopies gives receipts for copies that do not exist.
type noCopies struct{}

func (noCopies) Save(_ context.Context, key media.Key, _ []byte, _ media.Priority, _ member.ID) (saved.Claim, error) {
	time.Sleep(copyTime)
	name := []byte(key.String())
	claim := saved.Claim{Digest: media.Sum(name), Checksum: media.ChecksumOf(name), Size: 1_600_000}
	first := rand.N(*origins)
	for n := range 2 {
		claim.Receipts = append(claim.Receipts, saved.Receipt{Node: member.ID(*voters + 1 + (first+n)%*origins), Boot: boot, Until: 1 << 30})
	}
	return claim, nil
}

func (noCopies) LeavePart(context.Context, member.ID, media.Key, int, []byte) error { return nil }

func (noCopies) CollectPart(context.Context, member.ID, media.Key, int) ([]byte, error) {
	return nil, nil
}

func (noCopies) SendAhead(member.ID, media.Key, int, []byte) {}

func (noCopies) OnAwaitHost(func(media.Key)) {}

func (noCopies) Peers() iter.Seq[member.ID] { return func(func(member.ID) bool) {} }

func (noCopies) Tight() bool { return false }
