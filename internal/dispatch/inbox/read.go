package inbox

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// Ledger is what the inbox reads of the replicated state.
type Ledger interface {
	Title(media.TitleID) (*media.Title, bool, error)
	Record(media.Key) (ledger.Record, bool, error)
	Coverage
}

// Coverage says which of some segments are saved.
type Coverage interface {
	Saved(first media.Key, count uint32) ([]bool, error)
}

// Facts are what the ledger said of a segment. One that could not be read is like one that does not
// exist: whoever wants it asks again.
type Facts struct {
	Plan   *media.Plan    // nil if there is no such segment
	Record *ledger.Record // nil if it is not saved
	Cost   encode.Cost    // of its first part
	Read   time.Time      // no later than when the ledger said so
}

// Segment is a key with its facts.
type Segment struct {
	Key media.Key
	Facts
}

// Result is a worker's claim or failure.
type Result struct {
	wire.Result
	From member.ID
	Plan *media.Plan // after a failure, as it is now
}

// Report is a worker's report.
type Report struct {
	*wire.Report
	From member.ID
	At   time.Time
	// Inherited has the facts of the leases that it holds from other queues.
	Inherited map[media.Key]Facts
}

// Arrival is a new viewer.
type Arrival struct {
	wire.Arrival
	From     member.ID
	At       time.Time
	Openings [media.Tiers]Segment // of a viewer of each tier, without their records
}

// Look reads the facts of some segments.
func (in *Inbox) Look(now time.Time, keys []media.Key) []Segment {
	segments := make([]Segment, len(keys))
	for i, key := range keys {
		segments[i] = Segment{key, in.facts(now, key)}
	}
	return segments
}

// priced gives a segment's facts, but for its record.
func (in *Inbox) priced(now time.Time, key media.Key) Facts {
	title, ok, _ := in.ledger.Title(key.Title)
	if !ok {
		return Facts{Read: now}
	}
	return in.pricedBy(now, &title.Plan, key)
}

// pricedBy is priced for a caller that has looked the plan up, if there is one.
func (in *Inbox) pricedBy(now time.Time, plan *media.Plan, key media.Key) Facts {
	if plan == nil || !plan.Has(key) {
		return Facts{Read: now}
	}
	return Facts{Plan: plan, Cost: in.cost(encode.Part{Plan: plan, Key: key}), Read: now}
}

func (in *Inbox) facts(now time.Time, key media.Key) Facts {
	f := in.priced(now, key)
	switch record, saved, err := in.ledger.Record(key); {
	case err != nil:
		f.Plan = nil
	case saved:
		f.Record = new(record)
	}
	return f
}

// read adds to a message all that the queue will need to know of the ledger.
func (in *Inbox) read(now time.Time, from member.ID, m *wire.Uplink) (r Round) {
	r.Results = slices.Grow(r.Results, len(m.Results))
	for _, result := range m.Results {
		if result.Extended && result.Again && in.isSaved(result.Claim.Key) {
			continue
		}
		read := &Result{Result: result, From: from}
		if result.Failure != nil {
			read.Plan = in.priced(now, result.Claim.Key).Plan
		}
		r.Results = append(r.Results, read)
	}
	if m.Report != nil {
		r.Reports = []Report{in.readReport(now, from, m.Report)}
	}
	d := m.Demand
	if d == nil {
		return r
	}
	for _, viewer := range d.Playing {
		in.playheads.notePlaying(now, viewer)
	}
	for _, a := range d.Arrivals {
		a.Playing = a.Playing || in.playheads.isPlaying(now, a.Viewer)
		if openings, ok := in.openings(now, a.Title); ok {
			r.Arrivals = append(r.Arrivals, Arrival{Arrival: a, From: from, At: now, Openings: openings})
		}
	}
	for _, key := range d.Left {
		r.Asks = append(r.Asks, &Ask{Ask: wire.Ask{Key: key}, From: from, At: now, Left: true})
	}
	for _, n := range d.Nearing {
		if facts := in.priced(now, n.Key); facts.Plan != nil && n.In > 0 {
			r.Asks = append(r.Asks, &Ask{Ask: wire.Ask{Key: n.Key}, Facts: facts, From: from, At: now, In: n.In, Sure: n.Sure, SavedShare: savedShare(in.savedFrom(facts.Plan, n.Key))})
		}
	}
	r.Booked = d.Booked
	for _, c := range d.Polls {
		r.Polls = append(r.Polls, Poll{c, from})
	}
	for _, g := range d.Guesses {
		r.Guesses = in.readGuess(now, from, g, r.Guesses)
	}
	for i := range d.Requests {
		r.Asks = in.readRequest(now, from, &d.Requests[i], r.Asks)
	}
	for _, ask := range d.Asks {
		a := newAsk(now, from, ask)
		in.readFacts(now, a)
		if a.Plan != nil {
			in.followTicketless(now, a)
			r.Asks = append(r.Asks, a)
		}
	}
	return r
}

// isSaved takes a failed read for no.
func (in *Inbox) isSaved(key media.Key) bool {
	saved, err := in.ledger.Saved(key, 1)
	return err == nil && saved[0]
}

// openings prices a revision's first segments.
func (in *Inbox) openings(now time.Time, id media.TitleID) (segments [media.Tiers]Segment, ok bool) {
	title, ok, _ := in.ledger.Title(id)
	if !ok {
		return segments, false
	}
	for tier := range segments {
		key := title.Key(title.Plan.RungFor(tier), 0)
		if len(title.Plan.Files) == 0 { // its tracks' own plans would only repeat it
			segments[tier] = Segment{key, in.pricedBy(now, &title.Plan, key)}
		} else {
			segments[tier] = Segment{key, in.priced(now, key)}
		}
	}
	return segments, !slices.ContainsFunc(segments[:], func(s Segment) bool { return s.Plan == nil })
}

func (in *Inbox) readReport(now time.Time, from member.ID, report *wire.Report) Report {
	r, own := Report{Report: report, From: from, At: now}, in.Authority().Lease
	for _, held := range report.Held {
		if held.Queue != own {
			if r.Inherited == nil {
				r.Inherited = map[media.Key]Facts{}
			}
			r.Inherited[held.Key] = in.facts(now, held.Key)
		}
	}
	return r
}

func newAsk(now time.Time, from member.ID, ask wire.Ask) *Ask {
	a := &Ask{Ask: ask, From: from, At: now}
	if !ask.Again {
		a.Requests = 1
	}
	return a
}

func (in *Inbox) readFacts(now time.Time, a *Ask) {
	ask := a.Ask
	a.Unread = false
	if ask.Need == wire.Nothing {
		a.Facts = in.priced(now, ask.Key)
	} else {
		a.Facts = in.facts(now, ask.Key)
		a.Follows = ask.Start == wire.Continues || Follows(in.ledger, a.Plan, ask.Key)
	}
	if ask.Ahead != 0 { // the origin's ledger may lag
		saved := in.savedFrom(a.Plan, ask.Key.At(ask.Key.Index+1))
		a.SavedShare = savedShare(saved)
		for n, is := range saved[:min(len(saved), wire.MaxLookahead)] {
			if is {
				a.Ahead &^= 1 << n
			}
		}
		a.Next = in.pricedBy(now, a.Plan, ask.Key.At(ask.Key.Index+1))
	}
}

// savedFrom says which segments are saved from one on, as far as they are booked or made ahead. It is empty if the
// ledger can't be read. At worst one is then made twice, or booked in vain.
func (in *Inbox) savedFrom(plan *media.Plan, first media.Key) []bool {
	if plan == nil || first.Index >= plan.Segments() {
		return nil
	}
	sight := uint32(wire.MaxLookahead)
	if first.Rendition.Kind() == media.Video {
		sight = wire.Horizon
	}
	saved, _ := in.ledger.Saved(first, min(sight, plan.Segments()-first.Index))
	return saved
}

// savedShare is how much of a viewer's price need not be booked. Its buffer bridges a hole of a segment or two, so those
// cost their average. A longer one must be made at the pace of play, whatever lies beyond it.
func savedShare(saved []bool) float64 {
	const bridged = 2
	all, near := 0, 0
	for n, is := range saved {
		if is {
			continue
		}
		all++
		if n < wire.MaxLookahead {
			near++
		}
	}
	if len(saved) == 0 {
		return 0
	}
	return 1 - max(float64(all)/float64(len(saved)), float64(near-bridged)/(wire.MaxLookahead-bridged))
}

// Follows reports whether the segment before a key is saved in some rung, or may be.
func Follows(l Coverage, plan *media.Plan, key media.Key) bool {
	if key.Index == 0 || plan == nil {
		return false
	}
	for before := range plan.InEachRung(key.At(key.Index - 1)) {
		if saved, err := l.Saved(before, 1); err != nil || saved[0] {
			return true
		}
	}
	return false
}
