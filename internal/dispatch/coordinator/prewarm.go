package coordinator

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wick-cluster/wick/internal/contain"
	"github.com/wick-cluster/wick/internal/dispatch/admission"
	"github.com/wick-cluster/wick/internal/dispatch/prewarm"
	"github.com/wick-cluster/wick/internal/dispatch/queue"
	"github.com/wick-cluster/wick/internal/dispatch/sharing"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/sleep"
)

const pinsEvery = 5 // feeds

// news is what the planner learns from.
type news struct {
	admitted []admission.Viewer
	missed   []media.Key
	rests    []queue.Rest
	played   []media.TitleID
}

func (n *news) tell(now time.Time, planner *prewarm.Planner) {
	for _, v := range n.admitted {
		planner.Arrived(now, v.Title, v.Rungs)
	}
	for _, key := range n.missed {
		planner.Missed(key)
	}
	for _, rest := range n.rests {
		planner.Rest(rest.Title, rest.Until)
	}
	planner.Played(n.played)
}

// A batch has something for pinned titles, and something for the rest.
type batch[T any] struct{ pinned, rest T }

// feeder passes news from the term to the goroutine that plans prewarm, which reads far too
// much of the ledger to share the term's.
type feeder struct {
	mu       sync.Mutex
	room     batch[int]
	heard    news
	needs    atomic.Pointer[[]prewarm.Need] // as the planner last listed them
	unproven atomic.Pointer[[]media.TitleID]
	outlook  atomic.Pointer[prewarm.Outlook]
	fleet    atomic.Pointer[prewarm.Fleet]
	titles   sharing.Titles   // the planner's
	broken   []ledger.Setting // as the planner's goroutine last saw them

	isUnpinning atomic.Bool
}

func (f *feeder) carries(slots float64) *wire.Audience {
	outlook := f.outlook.Load()
	if outlook == nil {
		return nil
	}
	whole := outlook.WholeLadder.Viewers(slots)
	return &wire.Audience{WholeLadder: whole, NoneRefused: max(whole, outlook.Cheapest.Viewers(slots))}
}

func (f *feeder) setRoom(q *queue.Queue) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.room = batch[int]{q.PrewarmRoom(media.Pinned), q.PrewarmRoom(media.Prewarm)}
}

func (f *feeder) note(e *queue.Effects) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.heard.admitted = append(f.heard.admitted, e.Admitted...)
	f.heard.missed = append(f.heard.missed, e.Missed...)
	f.heard.rests = append(f.heard.rests, e.Rests...)
}

// take gives what has happened, and how many segments the queue has room for.
func (f *feeder) take() (heard news, room batch[int]) {
	f.mu.Lock()
	defer f.mu.Unlock()
	heard, room, f.heard, f.room = f.heard, f.room, news{}, batch[int]{}
	return heard, room
}

// feedPrewarm keeps the queue's prewarm tier topped up until the term ends.
func (t *term) feedPrewarm() {
	var planner *prewarm.Planner
	ticker := time.NewTicker(prewarm.FeedEvery)
	defer ticker.Stop()
	for feeds := 0; ; feeds++ {
		select {
		case <-t.ctx.Done():
			return
		case <-ticker.C:
		}
		if titles := sharing.TitlesOf(t.Ledger.Shares(), t.inbox.Authority().Share); planner == nil || titles != t.feeder.titles {
			planner, t.feeder.titles = prewarm.New(time.Now(), titles.Within(t.Ledger)), titles
		}
		err := contain.Run(func() error { return t.feed(planner, feeds%pinsEvery == 0) })
		if errors.Is(err, contain.ErrPanic) {
			var title media.TitleID
			planner, title = planner.Replacement(time.Now())
			t.Log.Error("prewarm begins again without a title", "title", title, "error", err)
			sleep.For(t.ctx, time.Second) // in case every title fails
		} else if err != nil {
			t.Log.Warn("could not plan prewarm", "error", err)
		}
	}
}

// feed tells the planner what has happened, and gives the queue what it has room for.
func (t *term) feed(planner *prewarm.Planner, withPins bool) error {
	heard, room := t.feeder.take()
	heard.tell(time.Now(), planner)
	t.set(t.feeder.titles.Kept(planner.Keep(time.Now())))
	if withPins {
		if fleet := t.feeder.fleet.Load(); fleet != nil {
			planner.SetFleet(*fleet)
		}
		t.endRestsOfMended(planner)
		t.unpin(planner.Pin(t.pins()))
		t.feeder.needs.Store(new(planner.Needs()))
		t.feeder.unproven.Store(new(planner.Unproven()))
		t.feeder.outlook.Store(planner.Outlook())
	}
	if _, paused := t.Ledger.Setting(ledger.PrewarmPaused); paused || t.Prewarm == nil || !t.Prewarm() {
		room.rest = 0
	}
	pinned, pinErr := planner.NextPinned(time.Now(), room.pinned)
	rest, err := planner.Next(time.Now(), room.rest)
	if len(pinned)+len(rest) > 0 {
		t.offer(batch[[]media.Key]{pinned, rest})
	}
	return errors.Join(pinErr, err)
}

// endRestsOfMended has the queue and the planner forget the failures of titles that the ledger no longer calls broken.
func (t *term) endRestsOfMended(planner *prewarm.Planner) {
	before := t.feeder.broken
	t.feeder.broken = t.Ledger.Settings(ledger.BrokenPrefix)
	mended := map[media.TitleID]bool{}
	for _, s := range before {
		if _, lasts := t.Ledger.Setting(s.Name); !lasts {
			title := media.TitleID(strings.TrimPrefix(s.Name, ledger.BrokenPrefix)).Base()
			mended[title] = true
			planner.EndRest(title)
		}
	}
	if len(mended) > 0 {
		t.post(func(time.Time) { t.queue.Mended(mended) })
	}
}

// offer returns once the queue has the keys, so that the next figure for its room counts them.
func (t *term) offer(keys batch[[]media.Key]) {
	pinned, rest := t.inbox.Look(time.Now(), keys.pinned), t.inbox.Look(time.Now(), keys.rest)
	_, _ = inspect(t.ctx, t, func(t *term, now time.Time) struct{} { // fails only as the term ends
		t.queue.Prewarm(now, media.Pinned, pinned)
		t.queue.Prewarm(now, media.Prewarm, rest)
		t.feeder.setRoom(t.queue)
		return struct{}{}
	})
}

// pins lists the share's titles that an operator wants warm, in the order asked.
func (t *term) pins() (pins []prewarm.Pin) {
	settings := slices.Concat(t.Ledger.Settings(ledger.WarmPrefix), t.Ledger.Settings(ledger.WarmPreparedPrefix))
	slices.SortStableFunc(settings, func(a, b ledger.Setting) int { return bytes.Compare(a.Value, b.Value) })
	for _, s := range settings {
		_, id, _ := strings.Cut(s.Name, "/")
		pins = append(pins, prewarm.Pin{ID: media.TitleID(id), Prepared: strings.HasPrefix(s.Name, ledger.WarmPreparedPrefix)})
	}
	return slices.DeleteFunc(pins, func(pin prewarm.Pin) bool { return !t.feeder.titles.Has(pin.ID) })
}

// unpin removes the pins of titles that are saved. A title whose copies are lost keeps its pin, by which repair puts it
// first. Its holders may be slow to say, so the planner does not wait for them.
func (t *term) unpin(pins []prewarm.Pin) {
	if len(pins) == 0 || !t.feeder.isUnpinning.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer t.feeder.isUnpinning.Store(false)
		var settings []ledger.Setting
		for _, pin := range pins {
			if t.ctx.Err() != nil {
				return
			}
			if t.HasCopies == nil || t.HasCopies(t.ctx, pin.ID, pin.Prepared) {
				settings = append(settings, ledger.Setting{Name: settingOf(pin)})
			}
		}
		t.set(settings)
	}()
}

// set changes settings without waiting. Whatever fails is written again later.
func (t *term) set(settings []ledger.Setting) {
	if len(settings) == 0 {
		return
	}
	command := ledger.Command{Settings: settings}
	if own := t.inbox.Authority(); !own.IsFirst() {
		command.Authority = &own
	}
	t.propose(command, func(*ledger.Result) {})
}
