package demand

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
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
	// outageAfter is the time without a sign of a majority that makes an outage. It outlasts a failover.
	outageAfter = 1500 * time.Millisecond
	// slowestMajority is how long a coordinator that is still heard may go unconfirmed. It outlasts the pauses of a
	// bare majority.
	slowestMajority = 5*time.Second + outageAfter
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

	self    member.ID
	voters  int
	joining []member.ID // the members that have no vote yet

	born, beat    time.Time
	served        fading.Map[visit, int]              // requests that have not been continued
	refused       fading.Map[visit, struct{}]         // starts that had tickets
	inOutage      fading.Map[visit, struct{}]         // requests with tickets that were refused for want of a majority
	viewers       fading.Map[wire.ViewerID, struct{}] // who got video
	vouched       time.Time                           // when the coordinator last heard of them all
	untold        []wire.RefusedStart                 // until the next heartbeat
	playheads     playhead.Table
	waits         map[media.Key][]*wait
	pending       wire.Demand
	epoch         member.Epoch // the highest heard from
	view          *wire.View   // its last
	heard         time.Time    // when that one last spoke
	followed      time.Time    // when a majority last answered a coordinator that hears this node
	confirmed     time.Time    // when that coordinator could last commit, too
	elected       time.Time    // when consensus last had a leader that has yet to speak as coordinator
	bareSince     time.Time    // zero while more nodes are up than a majority needs
	othersStopped time.Time    // when too few nodes last ran to elect anybody without this one
	polls         []poll       // oldest first
	succeeded     time.Time    // when the last coordinator followed another
	lackedRoom    time.Time    // when the disks last took no copies
	hits          []hit        // oldest first
	pauses        pauses
	admissions
}

// visit is a segment as one viewer asks for it. All who have no ticket count as one.
type visit struct {
	viewer wire.ViewerID
	key    media.Key
}

// visitOf leaves out the rung if there is a ticket, since that shows the viewer to be the same in any.
func visitOf(viewer wire.ViewerID, key media.Key) visit {
	if viewer != 0 {
		key.Title, key.Rendition = key.Title.Base(), key.Rendition.Kind().Track(0)
	}
	return visit{viewer, key}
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
	Starts   bool // it begins playback, as far as this node can tell
	declared bool // its player says so, or it repeats a start that was refused
	follows  bool // a viewer may be playing on to its segment
	leaps    bool // as in Surroundings
	skips    bool // its player would not ask again
	probes   bool // it wants only the headers
	inOutage bool // it repeats one that was refused in an outage, which has yet to end
	viewer   wire.ViewerID
	wait     *wait
	arrived  time.Time
	joined   time.Time // later, if it was in line for its address's allowance or looked for a copy
	wake     func(Outcome, error)

	// These are for unsaved bytes. A request gets none unless makeLocally is set, which leads to Table.Made.
	makeLocally   func()
	made          Outcome
	came          time.Time // as arrived, but without the time lost in admission
	mayHavePlayed bool      // its ticket is old enough for it to have had such bytes before
}

// newcomer reports whether a request is known to begin playback, and so may be refused.
func (waiter *Waiter) newcomer() bool {
	mayBeWatching := waiter.follows && !waiter.declared
	return waiter.Starts && !mayBeWatching
}

// NewTable returns a table with nothing in it.
func NewTable(now time.Time, send func(d *wire.Demand, hurry bool) bool) *Table {
	return &Table{send: send, born: now, waits: map[media.Key][]*wait{}, view: &wire.View{}}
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
