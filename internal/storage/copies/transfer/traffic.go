package transfer

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/wick-cluster/wick/internal/media"
)

const (
	// More writes at once than this don't finish sooner. They only lengthen the disk's queue,
	// where the log's syncs wait too, and where nothing can be withdrawn or overtaken.
	foregroundWrites = 4
	backgroundWrites = 1
	backgroundSaves  = 4

	// Background work waits for a gap in the foreground, but not for ever: a viewer may have
	// come to need it meanwhile, and repair must finish on a node that is always busy.
	maxYield  = 100 * time.Millisecond
	yieldPoll = 5 * time.Millisecond

	// A write that takes longer than this, plus its size at briskBytesPerSecond, met a busy
	// disk. The next background write then waits restFactor times as long.
	briskWrite          = 20 * time.Millisecond
	briskBytesPerSecond = 50 << 20
	restFactor          = 3
	maxRest             = 500 * time.Millisecond

	// A disk is calm while its last background write was brisk, and none for playback has come for
	// calmAfter. Repair may then use as many turns as playback would.
	calmAfter = time.Second

	// noRoomPause is how long prewarm stops after a save that too few nodes would take.
	noRoomPause = 30 * time.Second
)

// tokens limits how many do a thing at once. Waiters are served in order.
type tokens chan struct{}

func (t tokens) take(ctx context.Context) error {
	select {
	case t <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (t tokens) tryTake() bool {
	select {
	case t <- struct{}{}:
		return true
	default:
		return false
	}
}

func (t tokens) give() { <-t }

// Traffic makes background transfers yield this node's disk and network to playback.
type Traffic struct {
	foreground atomic.Int32    // transfers in progress
	backlog    atomic.Int32    // background saves, waiting or in progress
	saves      tokens          // of the background
	writes     map[bool]tokens // by whether they are background
	noRoom     atomic.Pointer[time.Time]

	spareWrites  tokens // for repair on a calm disk
	brisk        atomic.Bool
	lastPlayback atomic.Pointer[time.Time]
}

// NewTraffic returns the Traffic of an idle node.
func NewTraffic() *Traffic {
	return &Traffic{
		saves:  make(tokens, backgroundSaves),
		writes: map[bool]tokens{false: make(tokens, foregroundWrites), true: make(tokens, backgroundWrites)},

		spareWrites: make(tokens, foregroundWrites-backgroundWrites),
	}
}

// Begin admits a transfer. The caller runs the result when the transfer ends.
func (p *Traffic) Begin(ctx context.Context, background bool) (end func()) {
	if !background {
		p.foreground.Add(1)
		return func() { p.foreground.Add(-1) }
	}
	for start := time.Now(); p.foreground.Load() > 0 && time.Since(start) < maxYield && ctx.Err() == nil; {
		time.Sleep(yieldPoll)
	}
	return func() {}
}

// BeginSave is Begin for a transfer that this node sends.
func (p *Traffic) BeginSave(ctx context.Context, background bool) (end func(), err error) {
	if !background {
		return p.Begin(ctx, false), nil
	}
	p.backlog.Add(1)
	if err := p.saves.take(ctx); err != nil {
		p.backlog.Add(-1)
		return nil, err
	}
	p.Begin(ctx, true)
	return func() {
		p.saves.give()
		p.backlog.Add(-1)
	}, nil
}

// Behind reports whether background segments are made faster than they can be stored.
func (p *Traffic) Behind() bool {
	noRoom := p.noRoom.Load()
	latelyFoundNoRoom := noRoom != nil && time.Since(*noRoom) < noRoomPause
	return p.backlog.Load() > 2*backgroundSaves || latelyFoundNoRoom
}

// NoteNoRoom says that too few nodes would take a copy.
func (p *Traffic) NoteNoRoom() { p.noRoom.Store(new(time.Now())) }

// Write runs a write of so many bytes in its turn.
func (p *Traffic) Write(ctx context.Context, priority media.Priority, size int, write func() error) error {
	turn, err := p.awaitTurn(ctx, priority)
	if err != nil {
		return err
	}
	start := time.Now()
	err = write()
	took := time.Since(start)
	brisk := took <= briskWrite+AtRate(size, briskBytesPerSecond)
	if priority.Background() {
		p.brisk.Store(brisk)
	}
	if priority.Background() && !brisk {
		time.AfterFunc(min(restFactor*took, maxRest), turn.give)
	} else {
		turn.give()
	}
	return err
}

func (p *Traffic) awaitTurn(ctx context.Context, priority media.Priority) (tokens, error) {
	if !priority.Background() {
		p.lastPlayback.Store(new(time.Now()))
	} else if priority == media.Restore && p.calm() && p.spareWrites.tryTake() {
		return p.spareWrites, nil
	}
	turn := p.writes[priority.Background()]
	return turn, turn.take(ctx)
}

func (p *Traffic) calm() bool {
	last := p.lastPlayback.Load()
	noRecentPlayback := last == nil || time.Since(*last) > calmAfter
	return p.brisk.Load() && noRecentPlayback
}

// AtRate is how long so many bytes take.
func AtRate(bytes, perSecond int) time.Duration {
	return time.Duration(bytes) * time.Second / time.Duration(perSecond)
}
