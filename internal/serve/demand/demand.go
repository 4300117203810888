// Package demand is how an origin talks to the coordinator. It asks for each unsaved segment once, however many
// viewers wait for it, and keeps asking whichever node is the coordinator until it has an answer. It also admits
// new viewers, and decides when a request that waits is refused.
//
// Table holds the rules. It is a pure state machine, so the simulator can run it. Client wraps one Table with a
// lock, the clock and the network, and gives package origin calls that block.
//
// Read table.go first, and then request.go (a request begins to wait), answers.go (the coordinator answers) and
// deadline.go (it does not). New viewers are in admission.go.
package demand

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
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
}

// Outcome is a segment that can be served. Beside an error, only Start is set.
type Outcome struct {
	Record ledger.Record
	Warm   bool // it was saved before the request came
	Start  bool // the request began playback, as far as this node can tell
	Timing wire.Timing
	Bytes  []byte // of a segment that this node has made
	// Unsaved says that no ledger has the record yet, and that none may ever.
	Unsaved bool
}

// Ledger is what the client reads of this node's copy of the replicated state.
type Ledger interface {
	Record(media.Key) (ledger.Record, bool, error)
	Saved(first media.Key, count uint32) ([]bool, error)
	Setting(name string) ([]byte, bool)
}

// Leadership says who the coordinator is, and which members have no vote for it yet.
type Leadership interface {
	Leader() (member.ID, member.Epoch)
	Joining() []member.ID
}

// Config wires a Client.
type Config struct {
	Net       *peer.Network
	Consensus Leadership
	Ledger    Ledger
	// MakeLocally, if set, is worker.Worker.MakeLocally.
	MakeLocally func(context.Context, *media.Plan, media.Key, media.Priority) <-chan []byte
	Log         *slog.Logger
}

// Client runs a Table for one node's viewers, on the network and the clock.
type Client struct {
	Config
	view atomic.Pointer[wire.View]

	mu    sync.Mutex
	table *Table
	line  line // as of the last tick
	to    wire.Addressee
}

// line is the way to a coordinator.
type line struct {
	to          member.ID
	connections uint64
}

// New returns a client, which works once Run is called.
func New(config Config) *Client {
	c := &Client{Config: config}
	c.table = NewTable(time.Now(), c.send)
	c.view.Store(&wire.View{})
	c.Net.Handle(peer.Answers, c.receive)
	return c
}

// Run keeps the coordinator informed until ctx ends.
func (c *Client) Run(ctx context.Context) {
	var watcher sync.WaitGroup
	watcher.Go(func() { c.watchAbsent(ctx) })
	defer watcher.Wait()
	ticker := time.NewTicker(TickEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			c.listenAfterPause()
			c.locked(c.tick)
		}
	}
}

func (c *Client) tick(now time.Time) {
	if leader, epoch := c.Consensus.Leader(); leader != member.None {
		c.table.NoteLeader(now, epoch)
		was := c.line
		c.line = line{leader, c.Net.Connections(leader)}
		if was.to == leader && was.connections > 0 && was != c.line {
			c.table.Reconnected()
		}
	}
	c.table.SetMembers(c.Net.Self(), len(c.Net.Members()), c.Consensus.Joining()...)
	c.table.ReadLog(now, c.Ledger)
	c.table.Tick(now)
}

// Admit is Table.Admit.
func (c *Client) Admit(ctx context.Context, title *media.Title, v Visitor) wire.Verdict {
	arrival, answer := ArrivalAt(c.Ledger, title, audience.ReadHabits(c.Ledger)), make(chan wire.Verdict, 1)
	arrival.Viewer, arrival.Had = v.Viewer, v.Had
	c.locked(func(now time.Time) { c.table.Admit(now, title, arrival, func(v wire.Verdict) { answer <- v }) })
	if len(answer) == 0 { // a warm start has no time to wait for the next tick as well
		defer time.AfterFunc(VerdictWithin(false), func() {
			c.listenAfterPause()
			c.locked(c.table.Tick)
		}).Stop()
	}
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
	c.locked(func(now time.Time) { c.table.Opens(now, r, around) })
}

// HangUp is Table.HangUp.
func (c *Client) HangUp(r Request) {
	c.locked(func(now time.Time) { c.table.HangUp(now, r) })
}

// Seen is Table.Seen.
func (c *Client) Seen(r Request) (starts bool) {
	around := Around(c.Ledger, r, false)
	c.locked(func(now time.Time) { starts = c.table.Seen(now, r, around) })
	return starts
}

// Await returns once a segment that this node's ledger lacks is saved, or may be served unsaved.
// Its errors are ErrNoMajority, ErrNoWorker, ErrHeldUp, ErrEncoding, *FailedError and that of ctx.
func (c *Client) Await(ctx context.Context, r Request) (Outcome, error) {
	ctx, end := context.WithCancel(ctx)
	defer end()
	around := Around(c.Ledger, r, true)
	return c.wait(ctx, func(now time.Time, wake func(Outcome, error)) *Waiter {
		waiter := c.table.Await(now, r, around, wake)
		waiter.makeLocally = c.localEncode(ctx, r, media.Playback, func(made Outcome) {
			c.locked(func(now time.Time) { c.table.Made(now, waiter, made) })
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
	c.locked(func(time.Time) { rare = c.table.MayRebuildLocally() })
	if p == media.Start && c.MakeLocally != nil && rare {
		c.localEncode(ctx, r, media.Start, check)()
	}
	around := Around(c.Ledger, r, true)
	outcome, err := c.wait(ctx, func(now time.Time, wake func(Outcome, error)) *Waiter {
		waiter := c.table.Rebuild(now, r, around, failed, p, wake)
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
		c.locked(func(time.Time) { c.table.Leave(waiter) })
		return Outcome{Start: waiter.Starts}, ctx.Err()
	}
}

func (c *Client) locked(f func(now time.Time)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f(time.Now())
}

func (c *Client) send(d *wire.Demand, hurry bool) bool {
	send := c.Net.SendSoon
	if hurry {
		send = c.Net.Send
	}
	leader, epoch := c.Consensus.Leader()
	leader = c.to.Of(time.Now(), leader, epoch)
	if leader != member.None {
		send(leader, peer.Uplink, wire.Encode(wire.Uplink{Demand: d}))
	}
	return leader != member.None
}

func (c *Client) receive(from member.ID, data []byte) {
	var m wire.Answers
	if err := wire.Decode(data, &m); err != nil {
		c.Log.Warn("dropped a message from the coordinator", "from", from, "error", err)
		return
	}
	c.locked(func(now time.Time) {
		c.to.Hear(now, from, m.Epoch)
		if c.table.Hear(now, &m) && m.View != nil {
			c.view.Store(m.View)
		}
	})
}
