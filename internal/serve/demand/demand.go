// Package demand is how an origin talks to the coordinator. It asks for each unsaved segment once, however many
// viewers wait for it, and keeps asking whichever node is the coordinator until it has an answer. It also admits
// new viewers, and decides when a request that waits is refused.
//
// Table holds the rules. It is a pure state machine, so the simulator can run it. Client wraps one for each share with a
// lock, the clock and the network, and gives package origin calls that block.
//
// Read table.go first, and then request.go (a request begins to wait), answers.go (the coordinator answers) and
// deadline.go and refusals.go (it does not). New viewers are in admission.go.
package demand

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/cluster/share"
	"github.com/wick-cluster/wick/internal/dispatch/audience"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// ErrNoMajority means that no coordinator with a majority behind it has been heard from.
var ErrNoMajority = errors.New("no majority of nodes is reachable")

// ErrNoWorker means that no node can make a segment just now, for a cause that may pass.
var ErrNoWorker = errors.New("no worker is in service")

// ErrHeldUp means that something else than its own encode has kept a start from coming in time. Its segment is
// still being made.
var ErrHeldUp = errors.New("the start was held up")

// ErrEncoding means that a start's own encode takes too long for it to come in time. The encode goes on.
var ErrEncoding = errors.New("the start is still being encoded")

// FailedError means that the cluster tried to make a segment and gave up for now.
type FailedError struct{ Reason string }

func (e *FailedError) Error() string { return "the segment can't be made: " + e.Reason }

// Hint is what a player said of a request, clamped.
type Hint struct {
	Startup     bool // playback starts with this segment
	Starved     bool // its buffer has run dry while it played
	Deadline    time.Duration
	Buffer      time.Duration
	HasDeadline bool
	Probe       bool // nobody is known to watch it, as with a HEAD
	Skips       bool // it would go on without a segment that was refused
}

// DeclaresStart reports whether the player says that it begins playback. It also says Startup after a stall, and
// while it fills a buffer that it is already playing from.
func (h Hint) DeclaresStart() bool {
	return h.Startup && !h.Starved && h.Buffer == 0 && h.Deadline == 0
}

// Request is a request for a segment.
type Request struct {
	Title   *media.Title
	Key     media.Key
	Hint    Hint
	Arrived time.Time
	// Viewer, Admitted and Delayed are those of its ticket, if it has one.
	Viewer   wire.ViewerID
	Admitted time.Time
	Delayed  time.Duration
}

// Visitor is a viewer who opens a title.
type Visitor struct {
	Viewer wire.ViewerID // that its ticket will have
	Had    int           // the tiers of the ticket with which it returns
	// Unsteered says that its player can't be steered. Such viewers make no room later, so they fill a cluster early,
	// and the lite rung would judder for them long after the load has gone. They get the lowest tier or a refusal.
	Unsteered bool
	// Prepared says that it is offered no quick rung, and only ladders that are wholly saved.
	Prepared bool
	// These are as in wire.Arrival.
	LeastRungs  int
	LowPriority bool
}

// Outcome is a segment that can be served. Beside an error, only Start counts.
type Outcome struct {
	Record ledger.Record
	Warm   bool // it was saved before the request came
	Start  bool // the request began playback, as far as this node can tell
	Begins bool // it can't have been a viewer's who plays on, so it may be refused
	Timing wire.Timing
	Bytes  []byte // of a segment that this node has made
	// Unsaved says that no ledger has the record yet, and that none may ever.
	Unsaved bool
	// LateBy is then how long this node had gone without word of a commit, or 0 if the cause is that the disks are full.
	LateBy time.Duration
}

// Ledger is what the client reads of this node's copy of the replicated state.
type Ledger interface {
	Record(media.Key) (ledger.Record, bool, error)
	Saved(first media.Key, count uint32) ([]bool, error)
	Setting(name string) ([]byte, bool)
}

// Leadership says who the coordinator is.
type Leadership interface {
	Leader() (member.ID, member.Epoch)
}

// Config wires a Client.
type Config struct {
	Net       *peer.Network
	Consensus Leadership
	Ledger    Ledger
	// Shares, if set, gives the table of shares that this node's ledger has.
	Shares func() *share.Table
	// MakeLocally, if set, is worker.Worker.MakeLocally.
	MakeLocally func(context.Context, *media.Plan, media.Key, media.Priority) <-chan []byte
	Log         *slog.Logger
}

// Client runs the Tables for one node's viewers, on the network and the clock.
type Client struct {
	Config
	view  atomic.Pointer[wire.View]
	saves recentSaves

	mu     sync.Mutex
	tables *Tables
	lines  [share.Max]line // as of the last tick
	to     [share.Max]wire.Addressee
}

// line is the way to a share's queue.
type line struct {
	to          member.ID
	connections uint64
}

// New returns a client, which works once Run is called.
func New(config Config) *Client {
	c := &Client{Config: config}
	c.tables = NewTables(time.Now(), c.send)
	c.view.Store(&wire.View{})
	c.Net.Handle(peer.Answers, c.receive)
	return c
}

// Run keeps the coordinator informed until ctx ends.
func (c *Client) Run(ctx context.Context) {
	ticker := time.NewTicker(TickEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			c.locked(c.tick)
		}
	}
}

func (c *Client) tick(now time.Time) {
	for n, table := range c.tables.All() {
		if deputy := c.holder(n).Deputy; deputy != member.None {
			was := c.lines[n]
			c.lines[n] = line{deputy, c.Net.Connections(deputy)}
			if was.to == deputy && was.connections > 0 && was != c.lines[n] {
				table.Reconnected()
			}
		}
		table.ReadLog(now, c.Ledger)
		table.Tick(now)
	}
}

// Admit is Table.Admit.
func (c *Client) Admit(ctx context.Context, title *media.Title, v Visitor) wire.Verdict {
	arrival, answer := wire.Arrival{Title: title.ID}, make(chan wire.Verdict, 1)
	if !v.Prepared {
		arrival = ArrivalAt(c.Ledger, title, audience.ReadHabits(c.Ledger))
	}
	arrival.Viewer, arrival.Had = v.Viewer, v.Had
	arrival.LeastRungs, arrival.LowPriority = v.LeastRungs, v.LowPriority
	if v.Unsteered {
		arrival.LiteShare = 0
	}
	c.locked(func(now time.Time) {
		c.tables.Of(title.ID).Admit(now, title, arrival, func(v wire.Verdict) { answer <- v })
	})
	if len(answer) > 0 { // which holds even if ctx has ended
		return <-answer
	}
	defer time.AfterFunc(VerdictWithin(false), func() { // a warm start has no time to wait for the next tick as well
		c.locked(func(now time.Time) { c.tables.Of(title.ID).Tick(now) })
	}).Stop()
	select {
	case verdict := <-answer:
		return verdict
	case <-ctx.Done():
		return wire.Verdict{Refusal: wire.NoSlots}
	}
}

// Opens is Table.Opens.
func (c *Client) Opens(r Request) {
	around := Around(c.Ledger, r, false)
	c.locked(func(now time.Time) { c.tables.Of(r.Key.Title).Opens(now, r, around) })
}

// HangUp is Table.HangUp.
func (c *Client) HangUp(r Request) {
	c.locked(func(now time.Time) { c.tables.Of(r.Key.Title).HangUp(now, r) })
}

// Seen is Table.Seen.
func (c *Client) Seen(r Request) (starts bool) {
	around := Around(c.Ledger, r, false)
	c.locked(func(now time.Time) { starts = c.tables.Of(r.Key.Title).Seen(now, r, around) })
	return starts
}

// Await returns once a segment that this node's ledger lacks is saved, or may be served unsaved.
// Its errors are ErrNoMajority, ErrNoWorker, ErrHeldUp, ErrEncoding, *FailedError and that of ctx.
func (c *Client) Await(ctx context.Context, r Request) (Outcome, error) {
	ctx, end := context.WithCancel(ctx)
	defer end()
	around := c.aroundCold(r)
	return c.wait(ctx, func(now time.Time, wake func(Outcome, error)) *Waiter {
		waiter := c.tables.Of(r.Key.Title).Await(now, r, around, wake)
		waiter.makeLocally = c.localEncode(ctx, r, media.Playback, func(made Outcome) {
			c.locked(func(now time.Time) { c.tables.OfWaiter(waiter).Made(now, waiter, made) })
		})
		return waiter
	})
}

// localEncode gives a function whose first call has this node begin to make a request's segment, or nil if it makes none.
func (c *Client) localEncode(ctx context.Context, r Request, p media.Priority, done func(Outcome)) (begin func()) {
	makeLocally := c.MakeLocally
	if makeLocally == nil {
		return nil
	}
	encode := func() {
		began := time.Now()
		select {
		case bytes := <-makeLocally(ctx, &r.Title.Plan, r.Key, p):
			record := ledger.Record{Digest: media.Sum(bytes), Size: uint32(len(bytes))}
			done(Outcome{Record: record, Bytes: bytes, Timing: wire.Timing{Encode: time.Since(began)}})
		case <-ctx.Done():
		}
	}
	return sync.OnceFunc(func() { go encode() })
}

// Rebuild returns once a saved segment has other holders than those that failed, or fresh copies.
// A request that calls it has been reported by Seen or Await already.
//
// The coordinator may be one of the holders, so a start waits for neither the lease nor the commit:
// this node begins the job at once, and the recorded hash decides whether its bytes are right.
// It does the same for a viewer who is watching, while the cluster can't save.
func (c *Client) Rebuild(ctx context.Context, r Request, failed ledger.Record, p media.Priority) (Outcome, error) {
	ctx, end := context.WithCancel(ctx)
	defer end()
	own := make(chan Outcome, 2)
	check := func(made Outcome) {
		if made.Record.Digest == failed.Digest {
			own <- made
			end()
		}
	}
	var rare bool
	c.locked(func(time.Time) { rare = c.tables.Of(r.Key.Title).MayRebuildLocally() })
	if p == media.Start && c.MakeLocally != nil && rare {
		c.localEncode(ctx, r, media.Start, check)()
	}
	around := Around(c.Ledger, r, true)
	outcome, err := c.wait(ctx, func(now time.Time, wake func(Outcome, error)) *Waiter {
		waiter := c.tables.Of(r.Key.Title).Rebuild(now, r, around, failed, p, wake)
		if !p.Background() {
			waiter.makeLocally = c.localEncode(ctx, r, media.Playback, check)
		}
		return waiter
	})
	if len(own) > 0 {
		return <-own, nil
	}
	return outcome, err
}

// Restore is Rebuild for a segment that no viewer waits for.
func (c *Client) Restore(ctx context.Context, title *media.Title, key media.Key) error {
	record, _, err := c.Ledger.Record(key)
	if err != nil {
		return fmt.Errorf("read record: %w", err)
	}
	_, err = c.Rebuild(ctx, Request{Title: title, Key: key, Arrived: time.Now()}, record, media.Restore)
	return err
}

func (c *Client) wait(ctx context.Context, join func(now time.Time, wake func(Outcome, error)) *Waiter) (Outcome, error) {
	var (
		waiter  *Waiter
		outcome Outcome
		err     error
	)
	woken := make(chan struct{})
	c.locked(func(now time.Time) {
		waiter = join(now, func(o Outcome, e error) {
			outcome, err = o, e
			close(woken)
		})
	})
	select {
	case <-woken:
		return outcome, err
	case <-ctx.Done():
		c.locked(func(time.Time) { c.tables.OfWaiter(waiter).Leave(waiter) })
		return Outcome{Start: waiter.class().MayBegin()}, ctx.Err()
	}
}

func (c *Client) locked(f func(now time.Time)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	if c.Shares != nil {
		c.tables.Follow(now, c.Shares())
	}
	f(now)
}

func (c *Client) send(n share.Number, d *wire.Demand, hurry bool) bool {
	send := c.Net.SendSoon
	if hurry {
		send = c.Net.Send
	}
	deputy := c.to[n].Of(time.Now(), c.holder(n))
	if deputy != member.None {
		send(deputy, peer.Uplink, wire.Encode(wire.Uplink{Demand: d, Share: n}))
	}
	return deputy != member.None
}

// holder is a share as consensus knows it.
func (c *Client) holder(n share.Number) share.Share {
	leader, epoch := c.Consensus.Leader()
	return c.tables.shares.Holder(n, leader, epoch)
}

func (c *Client) receive(from member.ID, data []byte) {
	var m wire.Answers
	if err := wire.Decode(data, &m); err != nil {
		c.Log.Warn("dropped a message from the coordinator", "from", from, "error", err)
		return
	}
	c.locked(func(now time.Time) {
		if m.Share < share.Max {
			c.to[m.Share].Hear(now, from, m.Authority().Lease)
		}
		if c.tables.Hear(now, &m) && m.View != nil && !c.trails(m.View) {
			c.view.Store(m.View)
		}
	})
}

// trails reports whether a deputy's view is older than one that another has sent.
func (c *Client) trails(v *wire.View) bool {
	last := c.view.Load()
	return c.tables.shares.Divided() && cmp.Or(cmp.Compare(v.Epoch, last.Epoch), cmp.Compare(v.Briefed, last.Briefed)) < 0
}
