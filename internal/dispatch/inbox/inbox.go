// Package inbox stands between the nodes and the coordinator's queue. The queue runs on one goroutine. If messages
// waited for it in a plain channel, a queue that fell behind would get ever more restatements to read, and never
// catch up.
//
// So the inbox holds state, not events: each worker's latest report, one result for each lease, and one ask for
// each segment that an origin wants. A newer message replaces an older one, or is merged with it. The queue takes a
// bounded Round at a time, with the most urgent asks first.
//
// Whatever needs no decision is done by the goroutine that brings a message. It answers heartbeats, and reads the
// Facts of each segment from the ledger, so that the queue never waits for a disk.
package inbox

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/share"
	"github.com/wick-cluster/wick/internal/dispatch/playhead"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/media"
)

const (
	// perRound bounds the asks of a round, and its arrivals, so that a result or a start never waits long behind them.
	perRound = 32
	// HungAfter this long without a round, the queue counts as hung, and the coordinator as gone.
	HungAfter = time.Second
)

// Inbox holds what one queue has yet to hear. It is safe for concurrent use.
type Inbox struct {
	ledger Ledger
	cost   func(encode.Part) encode.Cost
	pulse  atomic.Pointer[Pulse]

	playheads playheads
	guesses   guesses
	refusals  refusals

	mu      sync.Mutex
	round   Round             // without its asks
	reports map[member.ID]int // indexes in the round
	results map[entry]int
	asks    map[entry]*Ask
	lines   [hint + 1][]*Ask // oldest first, with asks that were taken or withdrawn
}

// Round is what the queue takes at once, in the order of the fields: it finishes work before it takes more.
type Round struct {
	Results  []*Result
	Reports  []Report
	Arrivals []Arrival
	Asks     []*Ask
	Guesses  []Guess
	Polls    []Poll
	// Booked is what an origin has said of the last coordinator's bookings.
	Booked float64
	// Lag is how long the oldest ask or arrival had waited, whether it is in this round or not. See Ask.lag.
	Lag time.Duration
	// More says that some of those are left.
	More bool
}

// Pulse is what heartbeats are answered with.
type Pulse struct {
	At        time.Time
	Authority share.Authority // unchanged if it is left out
	View      *wire.View      // nil until it can be believed
	// Proposed is when the oldest unanswered commit was, if there is one.
	Proposed time.Time
	// MajorityLikely says that the coordinator has reason to think that a majority is up.
	MajorityLikely bool
}

// New returns an empty inbox.
func New(now time.Time, epoch member.Epoch, ledger Ledger, cost func(encode.Part) encode.Cost) *Inbox {
	in := &Inbox{ledger: ledger, cost: cost, reports: map[member.ID]int{}, results: map[entry]int{}, asks: map[entry]*Ask{}}
	in.playheads.table = playhead.NewTable(wire.LongestRest)
	in.pulse.Store(&Pulse{At: now, Authority: share.First(epoch)})
	return in
}

// Publish takes the queue's sign of life.
func (in *Inbox) Publish(p Pulse) {
	p.Authority = cmp.Or(p.Authority, in.Authority())
	in.pulse.Store(&p)
}

// Authority is the queue's, as of its last sign of life.
func (in *Inbox) Authority() share.Authority { return in.pulse.Load().Authority }

// Hung reports whether the queue has given no sign of life for too long.
func (in *Inbox) Hung(now time.Time) bool { return now.Sub(in.pulse.Load().At) >= HungAfter }

// Heartbeat answers a demand that calls for a view. quorumAge is the time since a majority last followed this
// coordinator. If that majority can't write, or the queue hangs, nothing can be saved, so it is not confirmed.
func (in *Inbox) Heartbeat(now time.Time, d *wire.Demand, quorumAge time.Duration) wire.Answers {
	p := in.pulse.Load()
	unconfirmed := max(quorumAge, now.Sub(p.At))
	if !p.Proposed.IsZero() {
		unconfirmed = max(unconfirmed, now.Sub(p.Proposed))
	}
	answers := wire.Answers{
		Epoch: p.Authority.Epoch, Share: p.Authority.Share, Queue: p.Authority.Written(),
		View: p.View, Confirmed: max(1, d.Sent-unconfirmed), Followed: max(1, d.Sent-quorumAge),
		Refused: in.refusals.exchange(now, d.Refused),
	}
	if p.MajorityLikely {
		answers.Running = max(1, d.Sent-now.Sub(p.At))
	}
	return answers
}

// Put takes a node's message, and reports whether any of it should not wait for the queue's next tick.
func (in *Inbox) Put(now time.Time, from member.ID, m *wire.Uplink) (pressing bool) {
	read := in.read(now, from, m)
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, r := range read.Results {
		if r.Extended { // it is never repeated, and nobody waits for it
			in.round.Results = append(in.round.Results, r)
			continue
		}
		in.round.Results = replace(in.round.Results, in.results, entry{from: from, key: r.Claim.Key}, r)
		pressing = true
	}
	for _, r := range read.Reports {
		in.round.Reports = replace(in.round.Reports, in.reports, from, r)
	}
	in.round.Arrivals = append(in.round.Arrivals, read.Arrivals...)
	in.round.Booked = max(in.round.Booked, read.Booked)
	in.round.Polls = append(in.round.Polls, read.Polls...)
	if len(read.Guesses) > 0 && len(in.round.Guesses) < perRound {
		in.round.Guesses = append(in.round.Guesses, read.Guesses...)
		pressing = true
	}
	for _, a := range read.Asks {
		in.putAsk(a)
		pressing = pressing || a.pressing()
	}
	troubled := m.Report != nil && len(m.Report.Stuck)+len(m.Report.Waiting) > 0
	return pressing || troubled || len(read.Arrivals) > 0
}

// replace puts a value in the place of the last one with its key, or else at the end.
func replace[K comparable, V any](all []V, indexes map[K]int, key K, value V) []V {
	if at, ok := indexes[key]; ok {
		all[at] = value
		return all
	}
	indexes[key] = len(all)
	return append(all, value)
}

// Take empties the inbox of all but what must wait for a later round.
func (in *Inbox) Take(now time.Time) Round {
	in.mu.Lock()
	defer in.mu.Unlock()
	r := in.round
	in.round = Round{}
	if len(r.Arrivals) > perRound {
		r.Arrivals, in.round.Arrivals, r.More = r.Arrivals[:perRound:perRound], r.Arrivals[perRound:], true
	}
	if len(r.Arrivals) > 0 {
		r.Lag = now.Sub(r.Arrivals[0].At)
	}
	for _, result := range r.Results {
		if !result.Extended {
			delete(in.results, entry{from: result.From, key: result.Claim.Key})
		}
	}
	for _, report := range r.Reports {
		delete(in.reports, report.From)
	}
	for i, line := range in.lines {
		for ; len(line) > 0; line[0], line = nil, line[1:] {
			a := line[0]
			if a.gone {
				continue
			}
			// A viewer whom nobody keeps waiting has said something newer by now.
			needsNoAnswer := a.Need == wire.Nothing || a.Unread
			stale := needsNoAnswer && !a.Left && now.Sub(a.At) > media.SegmentLength
			r.Lag = max(r.Lag, a.lag(now))
			if !stale && len(r.Asks) == perRound {
				r.More = true
				break
			}
			if !a.Unread {
				in.drop(a.entry())
			}
			if !stale {
				r.Asks = append(r.Asks, a)
			}
		}
		in.lines[i] = line
	}
	return r
}
