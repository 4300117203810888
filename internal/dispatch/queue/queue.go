// Package queue is the coordinator's scheduler. It keeps one job for each segment that must be made, and leases
// jobs to workers in order of need.
//
// It is a pure state machine that lives as long as its share's lease. Its caller gives it rounds from the inbox with the time
// (Take), then calls Step and carries out the Effects. It keeps three invariants:
//   - It holds nothing that a successor can't learn again from workers' reports and origins' demand.
//   - Nothing here decides what is saved. Only the ledger does, so a mistake costs time and no data.
//   - The cost of an event does not grow with the backlog, or falling behind would feed on itself.
//
// # The life of a job
//
//  1. An origin's ask opens the job (demand.go). The request is classified as a start or as playing on (classify.go),
//     which gives the job a priority and a deadline (need.go).
//  2. The job waits in its tier's heap (job.go) until a worker has room (dispatch.go). Its price decides how many
//     slots it gets (cost.go). Consecutive segments stay on one worker, as a run (run.go).
//  3. The worker renews its lease (lease.go) with each report (workers.go). A lease that makes no progress gets a
//     second beside it (hedge.go), and one that fails moves to another worker (failures.go).
//  4. The worker's claim is committed in a batch, and the origins that wait are answered (results.go).
//
// A large cluster skips most of this for segments that only continue a run (extension.go).
package queue

import (
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/share"
	"github.com/wick-cluster/wick/internal/dispatch/admission"
	"github.com/wick-cluster/wick/internal/dispatch/fading"
	"github.com/wick-cluster/wick/internal/dispatch/inbox"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/saved"
	"github.com/wick-cluster/wick/internal/storage/room"
)

// Config describes a share's lease.
type Config struct {
	Self  member.ID
	Epoch member.Epoch
	// Share and Lease are left out for a coordinator's first lease.
	Share  share.Number
	Lease  share.Lease
	Policy Policy
	// Predecessor is the other node that was coordinator last, if this one knew of any.
	Predecessor member.ID
	// Fleet is what the last coordinator had.
	Fleet wire.Fleet
}

// Queue holds the jobs and leases of one share.
type Queue struct {
	self      member.ID
	authority share.Authority
	policy    Policy

	table      *share.Table
	shares     int // in the cluster
	ownMembers int // whose slots work for this one

	predecessor member.ID
	lastFleet   wire.Fleet

	jobs     map[media.Key]*job
	waiting  [tiers]jobHeap
	parked   jobHeap                // no worker could take them just now
	queued   [media.Prewarm + 1]int // in either, by priority
	optional int                    // the parts of jobs, leased or not, that would only fill idle slots
	encoding time.Duration          // the price of the starts that workers have yet to encode
	swept    int                    // the index in the heap of playback that was last looked at
	made     fading.Map[media.Key, *made]
	// watchedUnsaved has the segments that viewers have played on to while the disks took none.
	watchedUnsaved fading.Map[media.Key, struct{}]

	runs      runs
	following jobHeap // wait for the segment before them

	admission       *admission.Controller
	earned          fading.Map[earner, struct{}]
	guessed         fading.Map[wire.ViewerID, media.Key] // and not yet asked for
	allowances      fading.Map[wire.ViewerID, *allowance]
	freedLanes      fading.Map[media.Key, time.Time] // when requests without a ticket were answered
	lines           fading.Map[wire.ViewerID, line]
	spent           time.Duration      // of the allowance for starts that nobody vouches for
	startsByUrgency [warmStart + 1]int // counts the starts by their urgency, but for none

	factors    map[track]*factor
	overPlan   float64 // what encodes of video take on a reference slot, over their plans' prices
	troubles   map[troubleKey]*trouble
	unreadable map[media.TitleID]time.Time // when a lease last waited for the source

	workers    []*worker // in order of first report, so that every walk is repeatable
	byID       map[member.ID]*worker
	open       [tiers]bitset // of the workers that may have room
	cursor     int           // the index at which the next search for room begins
	wrongBytes []*worker     // those that made wrong bytes, in the order in which they said so
	builders   map[string]int
	hosts      map[member.ID]string // of every member
	zones      map[member.ID]string // of those that have one
	slots      int                  // of the workers that are usable
	present    int                  // the slots of those, and of the workers that only a fault keeps from it
	load       [tiers]int           // slots that leases ask for
	members    []*worker            // those of the workers that are no guests
	census     wire.Census
	disks      room.Outlook // the census's
	view       *wire.View   // as of the last tick; nil until it can be believed
	serial     wire.Serial
	leases     int
	hedges     float64 // that may still be spent

	batch        Batch
	hurry        bool // a start waits for the batch
	probe        bool // a start has come, and should learn soon if the log can't grow
	committed    time.Time
	proposed     []*Batch  // oldest first
	backlogSince time.Time // zero unless a full batch waits; see window.go
	// extensionClaims are those in the batches, each with the job that waits for it, if any.
	extensionClaims map[media.Key]*job
	// lateClaims are those that origins may hear of before their commit (late.go).
	lateClaims map[media.Key]saved.Claim

	ticks                  int
	born, ticked, forgiven time.Time
	effects                Effects
	answering              map[member.ID]int // bitset in the effects' answers
}

// Effects are what the caller must do.
type Effects struct {
	Orders   []Addressed[wire.Orders]
	Answers  []Addressed[wire.Answers]
	Commit   *Batch       // to propose; the answer is Committed
	Missed   []media.Key  // segments that viewers need, and that were neither saved nor queued
	Unread   []*inbox.Ask // for inbox.PutBack
	Admitted []admission.Viewer
	Rests    []Rest
	Alarms   []Alarm
	Counts   Counts
	Wake     time.Duration // if set, call Step after this long
}

// Any reports whether there is anything to do but wake.
func (e *Effects) Any() bool {
	return len(e.Orders)+len(e.Answers)+len(e.Missed)+len(e.Unread)+len(e.Admitted)+len(e.Rests)+len(e.Alarms) > 0 || e.Commit != nil || e.Counts != Counts{}
}

// Addressed is a message with its receiver.
type Addressed[M any] struct {
	To      member.ID
	Message M
	// Wait is how long it may wait to share a packet. At 0 it goes at once.
	Wait time.Duration
}

// Alarm is something that an operator should hear of.
type Alarm struct {
	Node    member.ID
	Key     media.Key
	Reason  string
	Benched bool // the node is out of service for it
}

// Rest is a title that prewarm should leave alone for a while.
type Rest struct {
	Title media.TitleID
	Until time.Time
}

// Counts are increments of the coordinator's metrics.
type Counts struct {
	Saved, SavedVideo, Rebuilt, Stale, Extended, Hedges, Expired, Mismatches, Failed int
	// Price and SlotTime are those of the saved segments, by the class in which their encode began.
	Price, SlotTime [len(wire.Classes)]time.Duration
}

// New returns the queue of a share that has just been leased.
func New(now time.Time, c Config) *Queue {
	return &Queue{
		self: c.Self, authority: share.Read(c.Epoch, c.Share, c.Lease), shares: 1,
		policy: c.Policy, predecessor: c.Predecessor, lastFleet: c.Fleet, admission: admission.New(),
		runs: runs{buckets: map[media.Key][]*run{}}, extensionClaims: map[media.Key]*job{}, lateClaims: map[media.Key]saved.Claim{},
		jobs: map[media.Key]*job{}, factors: map[track]*factor{}, troubles: map[troubleKey]*trouble{},
		unreadable: map[media.TitleID]time.Time{}, byID: map[member.ID]*worker{}, builders: map[string]int{},
		hosts: map[member.ID]string{}, zones: map[member.ID]string{}, answering: map[member.ID]int{}, hedges: hedgeBurst, born: now, ticked: now,
	}
}

// Take hears a round of the inbox.
func (q *Queue) Take(now time.Time, r inbox.Round) {
	q.admission.Load.Lag = r.Lag
	q.admission.Inherit(now, r.Booked)
	for _, result := range r.Results {
		q.result(now, result)
	}
	for i := range r.Reports {
		q.report(now, &r.Reports[i])
	}
	for _, a := range r.Arrivals {
		q.arrive(now, a)
	}
	for _, a := range r.Asks {
		q.ask(now, a)
	}
	for _, g := range r.Guesses {
		q.takeGuess(now, g)
	}
	for _, p := range r.Polls {
		q.steer(now, p)
	}
}

// Tick expires, hedges and retries, and returns what heartbeats should now be answered with.
func (q *Queue) Tick(now time.Time) inbox.Pulse {
	const ticksPerTurn = int(turn / TickEvery)
	elapsed := now.Sub(q.ticked)
	q.ticked, q.ticks = now, q.ticks+1
	if elapsed > suspectAfter/2 {
		q.excusePause(now, elapsed)
	}
	for i, w := range q.workers {
		if w.load[media.Start] > 0 || (q.ticks+i)%ticksPerTurn == 0 {
			q.watch(now, w)
		}
	}
	q.hedges = min(hedgeBurst, q.hedges+hedgeShare)
	q.refill(now, elapsed)
	q.unpark(now, &q.parked)
	q.unpark(now, &q.following)
	q.runs.expire(now)
	q.sweep(now)
	q.tellLateClaims(now)
	if q.ticks%ticksPerTurn == 0 {
		q.forgive(now)
		q.reviewWrongBytes(now)
		q.forgetGuests(now)
		// Work that waits through an outage says nothing of how many viewers the slots can carry.
		if q.slotsKnown(now) && !q.logIsStuck(now) {
			q.reviewAdmission(now)
		}
	}
	if q.Informed(now) {
		q.view = new(q.View(now))
	}
	pulse := inbox.Pulse{At: now, Authority: q.authority, View: q.view}
	if len(q.proposed) > 0 {
		pulse.Proposed = q.proposed[0].at
	}
	return pulse
}

// slotsKnown reports whether a new coordinator has heard of enough slots to judge viewers by. A majority of the
// members elected it, so at least so many are up, though they may be starting still.
func (q *Queue) slotsKnown(now time.Time) bool {
	if q.slots == 0 || now.Sub(q.born) >= suspectAfter {
		return q.slots > 0
	}
	sound := 0
	for _, w := range q.members {
		if w.fault(now) == "" {
			sound++
		}
	}
	return 2*sound > q.ownMembers && q.guestsBack(now)
}

// Step dispatches what it can, and returns what the events since the last call ask for.
func (q *Queue) Step(now time.Time) Effects {
	// Workers first get the time to say what they already run.
	if len(q.members) >= q.ownMembers-q.ownMembers/20 || now.Sub(q.born) >= ackWithin {
		q.dispatch(now)
		if q.slotsKnown(now) || now.Sub(q.born) >= suspectAfter { // nodes that have just started may still be catching up
			q.admit(now)
		}
	}
	q.flush(now)
	effects := q.effects
	q.effects = Effects{}
	for i := range effects.Orders {
		o := &effects.Orders[i]
		o.Wait = waitOf(&o.Message)
		q.byID[o.To].outbox = 0
	}
	for _, a := range effects.Answers {
		delete(q.answering, a.To)
	}
	return effects
}

// orders is the message that the next Step will send to a worker.
func (q *Queue) orders(w *worker) *wire.Orders {
	if w.outbox == 0 {
		orders := wire.OrdersOf(q.authority)
		orders.Linger, orders.KeepsBuilds = q.linger(w), w.guest()
		q.effects.Orders = append(q.effects.Orders, Addressed[wire.Orders]{To: w.id, Message: orders})
		w.outbox = len(q.effects.Orders)
	}
	return &q.effects.Orders[w.outbox-1].Message
}

// answers is the message that the next Step will send to an origin, at once.
func (q *Queue) answers(origin member.ID) *wire.Answers { return q.answersWithin(origin, 0) }

// answersWithin is answers for something that may wait.
func (q *Queue) answersWithin(origin member.ID, wait time.Duration) *wire.Answers {
	at, ok := q.answering[origin]
	if !ok {
		at, q.answering[origin] = len(q.effects.Answers), len(q.effects.Answers)
		q.effects.Answers = append(q.effects.Answers, Addressed[wire.Answers]{origin, wire.AnswersOf(q.authority), wait})
	}
	m := &q.effects.Answers[at]
	m.Wait = min(m.Wait, wait)
	return &m.Message
}

func (q *Queue) answer(origin member.ID, a wire.Answer) {
	answers := q.answers(origin)
	answers.Answers = append(answers.Answers, a)
}

func (q *Queue) alarm(node member.ID, key media.Key, reason string) {
	q.effects.Alarms = append(q.effects.Alarms, Alarm{Node: node, Key: key, Reason: reason})
}

func maxTime(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

func minTime(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}
