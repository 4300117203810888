package standin

import (
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/media"
)

// task is the encode of one part. Its progress lives here, in the node, so it can move to the
// other child at once. It finishes when its work is burnt and, if the profile burns only a share,
// when it has also held its slots for the full price.
type task struct {
	encoder *Encoder
	part    encode.Part
	work    work
	invalid error // why the part can't be encoded
	done    func([]byte, error)

	mu    sync.Mutex
	pace  encode.Pace
	ended bool
	begun bool
	price time.Duration

	burnt  progress
	child  *supervisor // runs the current run; nil when there is none
	run    uint64
	drawn  bool   // the work is burnt, and output is made or on its way
	output []byte // the part's bytes

	owed  time.Duration // list price for which slots must still be held, as of since
	since time.Time
	timer *time.Timer
}

// SetPace implements encode.Task.
func (t *task) SetPace(pace encode.Pace) {
	pace.Width = min(max(pace.Width, 0), media.MaxWidth)
	t.mu.Lock()
	defer t.mu.Unlock()
	unchanged := pace.Width == t.pace.Width && pace.Priority.Background() == t.pace.Priority.Background()
	if t.ended || unchanged {
		return
	}
	t.halt()
	t.pace = pace
	if pace.Width == 0 {
		return
	}
	if t.invalid != nil {
		t.end(nil, t.invalid)
		return
	}
	if !t.begun {
		t.begin()
	}
	if !t.drawn {
		child := t.encoder.child(pace.Priority.Background())
		threads := threadsFor(pace.Width, t.part.Plan.StandIn.Burn)
		o := order{Width: uint64(pace.Width), Threads: uint64(threads), Work: t.work, From: t.burnt}
		t.child, t.run = child, child.start(o, func(run uint64, p progress, err error) {
			t.hear(child, run, p, err)
		})
	}
	t.since = time.Now()
	if t.owed > 0 {
		t.timer = time.AfterFunc(media.TimeAt(t.owed, pace.Width), t.timeUp)
	}
	t.finishIfDue()
}

// begin prices the part at its first slot, since the part before may have left its decoder only by then.
func (t *task) begin() {
	t.begun = true
	t.price = t.encoder.decoders.Make(time.Now(), t.part, t.encoder.Cost(t.part))
	if profile := t.part.Plan.StandIn; profile.Burn < 1 || !profile.Prices.Standard() {
		t.owed = t.price
	}
}

// Progress implements encode.Task. The work is as far as the slower of the burn and the clock.
func (t *task) Progress() encode.Progress {
	t.mu.Lock()
	defer t.mu.Unlock()
	work := t.price - t.owed
	if t.timer != nil {
		work = t.price - t.stillOwed()
	}
	if chunks := t.work.chunks(); !t.drawn && chunks > 0 {
		work = min(work, t.price*time.Duration(t.burnt.Chunks)/time.Duration(chunks))
	}
	return encode.Progress{Work: work}
}

// Cancel implements encode.Task.
func (t *task) Cancel() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.halt()
	t.ended = true
}

// halt stops the burn and the clock.
func (t *task) halt() {
	if t.child != nil {
		t.child.stop(t.run)
		t.child = nil
	}
	if t.timer != nil {
		t.timer.Stop()
		t.timer = nil
		t.owed = t.stillOwed()
	}
}

func (t *task) stillOwed() time.Duration {
	held, whole := time.Since(t.since), media.TimeAt(t.owed, t.pace.Width)
	if held >= whole {
		return 0
	}
	return time.Duration(float64(t.owed) * float64(whole-held) / float64(whole))
}

// hear takes progress from any run, stopped ones too, but a failure only from the current one.
func (t *task) hear(child *supervisor, run uint64, p progress, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case t.ended || t.drawn:
	case err != nil:
		if child == t.child && run == t.run {
			t.end(nil, err)
		}
	case p.Chunks == t.work.chunks():
		t.drawn = true
		go t.draw(p.Fold)
	case p.Chunks > t.burnt.Chunks:
		t.burnt = p
	}
}

func (t *task) draw(result uint64) {
	output := render(t.part, result)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.output = output
	t.finishIfDue()
}

func (t *task) timeUp() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.finishIfDue()
}

func (t *task) finishIfDue() {
	if t.output != nil && t.pace.Width > 0 && t.stillOwed() == 0 {
		t.end(t.output, nil)
	}
}

func (t *task) end(output []byte, err error) {
	if t.ended {
		return
	}
	t.halt()
	t.ended, t.output = true, nil
	go t.done(output, err)
}
