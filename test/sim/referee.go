package sim

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/gate"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/demand"
)

// The rules that a Violation can name.
const (
	oneHash      = "one hash a segment"
	twoCopies    = "two real copies behind each record"
	wholeSegment = "a segment is its own parts, in order"
	fenced       = "no stale epoch or ended lease accepted"
	oneQueue     = "one queue a lease"
	withinSlots  = "slots never oversubscribed"
	playbackWins = "no background part runs while a viewer's waits"
	replicasSame = "replicas agree"
	answered     = "each viewer is answered"
	startsInTime = "one fault costs no start its 3 s"
	noLeak       = "no lease outlives the work"
	fullStrength = "faults leave no slot idle for good"
	noCrash      = "no crash"
)

const (
	// answerWithin allows for a cluster of three slow slots with a backlog.
	answerWithin = 20 * time.Second
	// failuresLast is how long the queue may go on refusing what sick encoders could not make.
	failuresLast = 45 * time.Second
	startWithin  = 3 * time.Second
	benchLasts   = 15 * time.Second
	drainWithin  = 20 * time.Second
)

// referee knows what really happened. It reads the ledger's verdicts, but keeps its own books.
type referee struct {
	world   *world
	ledger  *ledger.Ledger // applies each entry the moment that it commits
	records map[media.Key]ledger.Record
	boots   map[member.ID]member.Boot // the newest that the log has noted
	leaseBook
	lastResult *ledger.Result

	slotless  map[media.Key]time.Duration // when each segment's encode last lacked a slot
	suspended map[media.Key]time.Duration // when its present or last wait for a slot began
}

func newReferee(w *world) referee {
	return referee{
		world: w, ledger: ledger.OpenMemory(), records: map[media.Key]ledger.Record{}, boots: map[member.ID]member.Boot{},
		leaseBook: newLeaseBook(), suspended: map[media.Key]time.Duration{}, slotless: map[media.Key]time.Duration{},
	}
}

func (r *referee) committed(index member.LogIndex, e entry, c *ledger.Command) {
	w := r.world
	applied, err := r.ledger.Apply(index, e.term, e.data)
	w.must(err)
	result := applied.(*ledger.Result)
	r.lastResult = result
	if result.Refused != "" {
		w.note(member.None, "entry %d, term %d: refused", index, e.term)
		w.stats.RefusedCommands++
		return
	}
	if c.Shares != nil {
		r.wrote(c.Shares, e.term, index)
	}
	for _, note := range c.Boots {
		r.boots[note.Node] = max(r.boots[note.Node], r.ledger.Boot(note.Node))
	}
	for i, claim := range c.Claims {
		w.note(member.None, "entry %d, term %d: claim of %v %.6v in epoch %d: %v", index, e.term, claim.Key, claim.Digest, claim.Epoch, result.Claims[i])
		r.judgeClaim(&claim, e.term, result.Claims[i])
		if result.Claims[i] == ledger.Accepted {
			r.recorded(claim.Key, c, e.term)
		}
	}
	for i, move := range c.Moves {
		w.note(member.None, "entry %d, term %d: move of %v: %v", index, e.term, move.Key, result.Moves[i])
		if result.Moves[i] == ledger.Accepted {
			w.stats.Rebuilt++
			r.accept(move.Key, move.Digest)
		}
	}
}

func (r *referee) judgeClaim(c *ledger.Claim, term member.Epoch, verdict ledger.Verdict) {
	w := r.world
	first, saved := r.records[c.Key]
	switch verdict {
	case ledger.Accepted:
		if c.Epoch != term {
			w.fail(fenced, "a claim of %v from epoch %d was recorded in term %d", c.Key, c.Epoch, term)
		}
		if saved {
			w.fail(oneHash, "%v was recorded a second time", c.Key)
		}
		w.stats.Saved++
		r.accept(c.Key, c.Digest)
	case ledger.StaleEpoch:
		w.stats.StaleClaims++
		if saved && first.Digest != c.Digest {
			w.stats.StaleRivals++
		}
	case ledger.BadCopies:
		w.stats.BadCopies++
	case ledger.Conflict:
		w.stats.Conflicts++
	default:
	}
}

// accept checks a record that was just written against the disks.
func (r *referee) accept(key media.Key, digest media.Digest) {
	w := r.world
	record, _, err := r.ledger.Record(key)
	w.must(err)
	first, saved := r.records[key]
	changed := saved && first.Digest != digest
	if record.Digest != digest || changed {
		w.fail(oneHash, "%v was recorded as %.6v, and now has copies of %.6v", key, first.Digest, digest)
	}
	if len(slices.Compact(slices.Sorted(slices.Values(record.Holders)))) < 2 {
		w.fail(twoCopies, "%v is held by %v", key, record.Holders)
	}
	for _, id := range record.Holders {
		// A disk that dies before its node can say so is no different from one that dies just after the record.
		disk, copied := &w.node(id).disk, copyID{key, digest}
		if !disk.copies[copied] && disk.wiped[copied] <= r.boots[id] {
			w.fail(twoCopies, "%v has no copy of %v", id, key)
		}
	}
	r.records[key] = record
}

func (r *referee) swept(p *process, id copyID) {
	r.world.stats.Swept++
	if record := r.records[id.key]; record.Digest == id.digest && slices.Contains(record.Holders, p.id) {
		r.world.fail(twoCopies, "%v swept its recorded copy of %v", p.id, id.key)
	}
}

// told checks a record that an origin was given, from which it would serve a viewer.
func (r *referee) told(p *process, key media.Key, record ledger.Record) {
	if first, saved := r.records[key]; !saved || first.Digest != record.Digest {
		r.world.fail(oneHash, "%v was told that %v is %.6v, but the log says %.6v", p.id, key, record.Digest, first.Digest)
	}
}

func (r *referee) waits(v *viewer) {
	w := r.world
	waited := w.Now - max(v.since, w.calm)
	w.stats.LongestWait = max(w.stats.LongestWait, waited)
	if waited > answerWithin {
		w.fail(answered, "a viewer has waited for %v since %v, and the faults ended at %v", v.key, v.since, w.calm)
	}
	if w.victim != nil && v.starting && !v.unlucky && w.Now-v.since > startWithin {
		w.fail(startsInTime, "a viewer has waited for %v since %v", v.key, v.since)
	}
}

// noteSlots notes that a part begins to wait for a slot, or ends its wait.
func (r *referee) noteSlots(pace gate.Pace, suspended bool) {
	if pace.Width == 0 {
		if r.slotless[pace.Key] != math.MaxInt64 {
			r.suspended[pace.Key] = r.world.Now
		}
		r.slotless[pace.Key] = math.MaxInt64
	} else if suspended {
		r.slotless[pace.Key] = r.world.Now
	}
}

// noteGrant forgets the slots of an earlier attempt at a segment, once no node holds a lease on it.
func (r *referee) noteGrant(key media.Key) {
	holds := func(n *node) bool {
		return n.process != nil && slices.ContainsFunc(n.process.worker.Gate.Held(n.process.Time()), func(h wire.Held) bool { return h.Key == key })
	}
	if _, ran := r.slotless[key]; ran && !slices.ContainsFunc(r.world.nodes, holds) {
		delete(r.slotless, key)
	}
}

// waitedInLine reports whether a start was still without a slot after more than a slight hold-up, by its
// origin's clock.
func (r *referee) waitedInLine(v *viewer) bool {
	last, ran := r.slotless[v.key]
	if r.playsOn(v) {
		return false
	}
	onlyEarlier := last < v.since && !v.leased && !r.isLeased(v.key) // an encode for an earlier viewer, which was given up
	if !ran || onlyEarlier {                                         // it is still at the coordinator, which only busy workers excuse
		return !slices.ContainsFunc(r.world.nodes, func(n *node) bool {
			return n.process != nil && len(n.process.worker.tasks) == 0 && r.worksOn(n, v.key)
		})
	}
	return float64(last-v.since)*v.origin.clockRate > float64(wire.SlightHoldUp)
}

// isLeased reports whether any worker holds a lease on a segment.
func (r *referee) isLeased(key media.Key) bool {
	for _, p := range r.world.processes() {
		for _, held := range p.worker.Gate.Held(p.Time()) {
			if held.Key == key {
				return true
			}
		}
	}
	return false
}

// playsOn reports whether a viewer is watching. One who was refused the segment before has yet to start.
func (r *referee) playsOn(v *viewer) bool {
	_, saved := r.records[v.key.At(v.key.Index-1)]
	return !v.starting && saved
}

// isEncodedLate reports whether a start's segment has had a slot, and its time is all but up by its origin's clock.
func (r *referee) isEncodedLate(v *viewer) bool {
	last, ran := r.slotless[v.key]
	// The origin asks how a job stands shortly before the deadline, so it can't know of a suspension after that.
	suspendedAfterAsking := float64(r.suspended[v.key]-v.since)*v.origin.clockRate > float64(lastCall)
	seemsToRun := last != math.MaxInt64 || suspendedAfterAsking
	timeIsUp := float64(r.world.Now-v.since)*v.origin.clockRate > float64(wire.AnswerWithin+wire.SlightHoldUp/3)
	return !r.playsOn(v) && ran && seemsToRun && timeIsUp
}

// lastCall is when an origin asks how a start's job stands.
const lastCall = demand.RefuseAfter - 3*demand.TickEvery

// heldUpByClocks reports whether a start has reached its deadline, and its origin's clock has meanwhile gained
// more than a slight hold-up on the coordinator's. The job's age then seems to fall short by that much.
// Clocks excuse no start that nobody is encoding.
func (r *referee) heldUpByClocks(v *viewer) bool {
	table, leader, waited := r.last(), r.world.log.leader.node, float64(r.world.Now-v.since)
	if table.Divided() {
		leader = r.world.node(table.Shares[table.OfTitle(v.key.Title)].Deputy)
	}
	if r.playsOn(v) || waited*v.origin.clockRate < float64(wire.AnswerWithin) {
		return false
	}
	askedAfter := float64(lastCall+demand.TickEvery) / v.origin.clockRate
	gained := askedAfter * (v.origin.clockRate - leader.clockRate)
	return gained > float64(wire.SlightHoldUp) && r.hasSlot(v.key)
}

// hasSlot reports whether some node is encoding a part of a segment now.
func (r *referee) hasSlot(key media.Key) bool {
	for _, p := range r.world.processes() {
		for _, t := range p.worker.tasks {
			if t.Key == key && t.Width > 0 {
				return true
			}
		}
	}
	return false
}

// refused allows a refusal only while faults last, soon after an encoder was sick, or of a start that waited
// in line or whose encode outlasts its time.
func (r *referee) refused(v *viewer, reason string) {
	w := r.world
	if w.victim != nil && !v.unlucky {
		w.fail(answered, "a viewer of %v was refused, with only %v at fault: %s", v.key, w.victim.id, reason)
	}
	excused := false
	switch reason {
	case demand.ErrHeldUp.Error():
		excused = r.waitedInLine(v) || r.heldUpByClocks(v) || r.outlastsItsTimeInAShare(v) || r.startsBeforeItsDeputysSlots(v)
	case demand.ErrEncoding.Error():
		excused = r.isEncodedLate(v)
	}
	failuresOver := !w.sick || w.Now > w.calm+failuresLast
	if w.Now > w.calm && !excused && failuresOver {
		w.fail(answered, "a viewer of %v was refused after the faults ended: %s", v.key, reason)
	}
}

// leftover names something that keeps the cluster from being idle.
func (r *referee) leftover() string {
	w := r.world
	for _, p := range w.queues() {
		q := p.scheduler.Coordinator.Queue
		if o := q.Overview(p.Time()); o.View.Leases > 0 || slices.Max(o.Queued[:]) > 0 {
			return fmt.Sprintf("the queue of %v has %d leases and %v queued", p.id, o.View.Leases, o.Queued)
		}
		for _, title := range w.catalogue {
			if jobs := q.Jobs(title.ID); len(jobs) > 0 {
				return fmt.Sprintf("the queue of %v has the job %v", p.id, jobs[0].Key)
			}
		}
	}
	if queues, shares := len(w.queues()), r.last().Count(); queues != shares {
		return fmt.Sprintf("%d queues run for %d shares", queues, shares)
	}
	if tables := len(r.tables); tables > 0 && w.Now-r.tables[tables-1].at < 2*time.Second {
		return "the shares keep changing"
	}
	for _, p := range w.processes() {
		if held := p.worker.Gate.Held(p.Time()); !p.worker.Gate.Idle() || len(p.worker.tasks) > 0 {
			return fmt.Sprintf("%v holds %v and has %d tasks", p.id, held, len(p.worker.tasks))
		}
		if p.ledger.Applied() < r.ledger.Applied() {
			return fmt.Sprintf("%v is behind the log", p.id)
		}
	}
	return ""
}

// probeCapacity gives an idle cluster more prewarm than it can take. A coordinator that has lost
// count of a worker's load, and nothing else, would leave some of its slots empty.
func (r *referee) probeCapacity() {
	w := r.world
	defer func(before Stats) { w.stats = before }(w.stats)
	workers := func() (states []wire.NodeState) {
		for _, p := range w.queues() {
			states = append(states, p.scheduler.Coordinator.Queue.Overview(p.Time()).Nodes...)
		}
		return slices.DeleteFunc(states, func(n wire.NodeState) bool { return !n.Up && w.shared })
	}
	// A worker that was slow or failing may sit out a while. Only wrong bytes may cost it more.
	benched := func(n wire.NodeState) bool { return n.Fault != "" }
	for limit := w.Now + benchLasts; w.Now < limit && slices.ContainsFunc(workers(), benched); {
		w.RunUntil(w.Now + time.Second)
	}
	keys := make([]media.Key, 2*w.slots())
	probe := media.Title{ID: "probe", Plan: media.StandInPlan(time.Duration(len(keys))*media.SegmentLength, media.StandIn{})}
	for i := range keys {
		keys[i] = media.Key{Title: probe.ID, Rendition: media.R1080, Index: uint32(i)}
	}
	index, states := w.commit(ledger.Command{Titles: []media.Title{probe}}), workers()
	if len(states) < len(w.processes()) {
		w.fail(fullStrength, "some node works for no queue: %+v", states)
	}
	for _, p := range w.queues() {
		p.learn(w.log.term, w.log.leader.id, index)
		p.scheduler.Coordinator.Prewarm(keys)
	}
	w.RunUntil(w.Now + 100*time.Millisecond)
	for _, state := range states {
		rightlyIdle := benched(state) && w.corrupted
		if p := w.node(state.ID).process; p != nil && !rightlyIdle {
			if running := p.worker.Gate.Running()[wire.Prewarm]; running != p.slots {
				w.fail(fullStrength, "%v runs %d parts on %d slots: %+v", p.id, running, p.slots, state)
			}
		}
	}
}

func (r *referee) compareReplicas() {
	w := r.world
	content := func(l *ledger.Ledger) []byte {
		_, snapshot, err := l.Snapshot()
		w.must(err)
		var b bytes.Buffer
		_, err = b.ReadFrom(snapshot)
		w.must(err)
		w.must(snapshot.Close())
		return b.Bytes()
	}
	want, held := content(r.ledger), map[member.ID]uint64{}
	w.must(r.ledger.Scan(nil, func(key media.Key, record ledger.Record) bool {
		if r.records[key].Digest != record.Digest {
			w.fail(oneHash, "%v ends as %.6v", key, record.Digest)
		}
		for _, id := range r.records[key].Holders {
			held[id]++
		}
		return true
	}))
	for _, p := range w.processes() {
		l := p.ledger
		if !bytes.Equal(want, content(l)) || l.Records() != uint64(len(r.records)) || l.Held(p.id) != held[p.id] {
			w.fail(replicasSame, "the ledger of %v differs", p.id)
		}
	}
}
