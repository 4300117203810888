package demand

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/share"
	"github.com/wick-cluster/wick/internal/dispatch/fading"
	"github.com/wick-cluster/wick/internal/dispatch/playhead"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// Messages to and from the coordinator may be lost, and the coordinator may be replaced at any time. So an origin
// keeps a table of what its viewers wait for, and restates it every second or two, and at once to a new
// coordinator. The coordinator needs nothing else to rebuild its queue.
//
// A Waiter is one HTTP request. The Waiters that need the same thing of one segment share a wait, and a wait is
// what the coordinator hears of. Each Waiter is woken at most once: by an answer, a refusal or unsaved bytes.

const (
	// RefuseAfter is how long a request is held before it is refused, if it is to be.
	RefuseAfter = wire.AnswerWithin
	// encodeGrace is how much longer a start is held whose encode is under way, and may yet end in time.
	encodeGrace = wire.SlightHoldUp / 2
	// TickEvery is how often the owner of a Table calls Tick.
	TickEvery = wire.DemandEvery / 2
	// restateEvery is how often a wait is restated. Messages are lost only with their connection.
	restateEvery = time.Second
	// lastCallAfter is when the coordinator is asked how a job stands, in time for a refusal.
	lastCallAfter = RefuseAfter - 3*TickEvery
	// freshTicket is the age up to which a ticket's viewer may not have begun yet. It covers a wait in line.
	freshTicket = 4 * time.Second
	// usualBuffer is what a player that doesn't say is taken to have, so that it never passes for one about to stall.
	usualBuffer = 5 * media.SegmentLength
)

// Table holds the requests of one origin that wait for the coordinator. It is a pure state machine:
// its owner gives it events with the time, one at a time, and it calls back to send and to wake.
type Table struct {
	// send reports false if there is no coordinator. What matters is restated later.
	send func(d *wire.Demand, hurry bool) bool

	born, beat time.Time
	served     fading.Map[visit, serving]
	refused    fading.Map[visit, struct{}]         // starts that had tickets
	playedTo   fading.Map[visit, struct{}]         // requests whose players said that they were playing
	viewers    fading.Map[wire.ViewerID, struct{}] // who got video
	vouched    time.Time                           // when the coordinator last heard of them all
	untold     []wire.RefusedStart                 // until the next heartbeat
	playheads  *playhead.Table
	waits      map[media.Key][]*wait
	pending    wire.Demand
	epoch      member.Epoch // the highest heard from
	view       *wire.View   // its last
	heard      time.Time    // when that one last spoke
	polls      []poll       // oldest first
	succeeded  time.Time    // when the last coordinator followed another
	lackedRoom time.Time    // when the disks last took no copies
	hits       []hit        // oldest first
	majority
	admissions

	lease      share.Lease // of the queue that was last heard
	leastLease share.Lease // that has not ended, by the ledger
}

// visit is a segment as one viewer asks for it. All who have no ticket count as one.
type visit struct {
	viewer wire.ViewerID
	key    media.Key
}

// visitOf leaves out the rung if there is a ticket, since that shows the viewer to be the same in any.
func visitOf(viewer wire.ViewerID, key media.Key) visit {
	if viewer != 0 {
		key = inAnyRung(key)
	}
	return visit{viewer, key}
}

func inAnyRung(key media.Key) media.Key {
	key.Title, key.Rendition = key.Title.Base(), key.Rendition.Kind().Track(0)
	return key
}

// wait is the requests that need the same of one segment.
type wait struct {
	ask     wire.Ask
	viewer  wire.ViewerID // of that ask
	due     time.Time
	stated  time.Time
	waiters []*Waiter
	// unheard says that the first ask had no coordinator to go to, so a restatement stands for it.
	unheard bool
	// watchesLog says that none of its requests needs an answer from the coordinator.
	watchesLog bool

	// The coordinator's last word, and when it came.
	told    time.Time
	heldUp  time.Time // when the segment's job last was
	failure error     // which may pass

	unrecorded  *ledger.Record // the segment as it will be recorded, if it waits for its commit
	madeLocally bool           // this node has begun to make it
}

// restatedEvery is longer for a viewer who has time. On a busy cluster most of those wait for each segment.
func (w *wait) restatedEvery(now time.Time) time.Duration {
	hasTime := w.viewer != 0 && w.due.Sub(now) > media.SegmentLength
	if hasTime || w.watchesLog {
		return lastCallAfter
	}
	return restateEvery
}

// Waiter is one request that waits.
type Waiter struct {
	evidence playhead.Evidence // which grows while it waits
	leaps    bool              // neither its segment nor the one before is saved in this rung
	skips    bool              // its player would not ask again
	viewer   wire.ViewerID
	wait     *wait
	arrived  time.Time
	joined   time.Time // later, if it was in line for its address's allowance or looked for a copy
	wake     func(Outcome, error)
	history

	// These are for unsaved bytes. A request gets none unless makeLocally is set, which leads to Table.Made.
	makeLocally func()
	made        Outcome
	lateBy      time.Duration // how late commits were when it was last found to need them, or 0 on full disks
	came        time.Time     // as arrived, but without the time lost in admission
}

func (waiter *Waiter) class() playhead.Class { return playhead.Classify(waiter.evidence) }

// isKnownStart reports whether a request may be refused as a start. This node's ledger can lag, so its own guess counts
// only once the coordinator has had the chance to correct it.
func (waiter *Waiter) isKnownStart(now time.Time) bool {
	isSure := waiter.evidence.Declared || waiter.wait.told.After(waiter.joined) || !now.Before(waiter.lastCall())
	return isSure && waiter.class().Begins()
}

// NewTable returns a table with nothing in it.
func NewTable(now time.Time, send func(d *wire.Demand, hurry bool) bool) *Table {
	return &Table{send: send, born: now, playheads: playhead.NewTable(fading.Memory), waits: map[media.Key][]*wait{}, view: &wire.View{}}
}

func (t *Table) remove(waiter *Waiter) (found bool) {
	w := waiter.wait
	at := slices.Index(w.waiters, waiter)
	if at >= 0 {
		w.waiters = slices.Delete(w.waiters, at, at+1)
		t.prune(w.ask.Key)
	}
	return at >= 0
}

func (t *Table) prune(key media.Key) {
	t.waits[key] = slices.DeleteFunc(t.waits[key], func(w *wait) bool { return len(w.waiters) == 0 })
	if len(t.waits[key]) == 0 {
		delete(t.waits, key)
	}
}

func (t *Table) flush(hurry bool) (sent bool) {
	d := t.pending
	t.pending = wire.Demand{}
	return t.send(&d, hurry)
}
