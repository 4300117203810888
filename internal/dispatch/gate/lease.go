package gate

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/share"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/saved"
)

const (
	// listEvery is how often a report has every lease, so that a lost release or failure is repaired.
	listEvery = 2 * time.Second
	// reclaimAfter is how long a claim goes unanswered before it is sent again.
	reclaimAfter = 500 * time.Millisecond
	// partnerGrace is how long a worker that has made its part waits for the other, past when that is due.
	partnerGrace = 80 * time.Millisecond
	// maxPartnerLag bounds how much later the other part is due, so that a start outlives the loss of its maker.
	maxPartnerLag = 500 * time.Millisecond
)

// A lease is encoding until its parts are done, then saving, then holds its result until released.
type lease struct {
	grant  wire.Grant
	by     share.Authority // of its latest grant
	due    time.Time
	parts  []part
	cost   encode.Cost // of the first part
	local  bool        // no coordinator has granted it
	helped bool        // a part came from another node
	state  state
	// reported says that a report has gone out since its last grant.
	reported bool

	// firstOrigin is the one on which a lead and its helper agree. A later grant may name another.
	firstOrigin member.ID

	extended bool   // it came with an extension, and no grant has taken it over
	before   *lease // of the segment before an extended one, while that is being encoded
	lapses   time.Time
	dropped  bool

	takeOver   time.Time // when to stop waiting for the shared part
	saving     TaskID
	awaitsHost bool // see Gate.AwaitsHost
	result     *wire.Result
	claimed    time.Time

	granted, began, encoded time.Time
	slotTime                time.Duration
	work                    float64       // nanoseconds that the parts would have run at width 1
	price                   time.Duration // of the parts finished here
	yielded                 bool          // it ran in the background, so work says nothing of its cost
}

// part is the state of one part of a lease's segment.
type part struct {
	ours     bool // this node is to make it
	done     bool
	sent     bool // ahead, by whoever made it
	output   []byte
	task     TaskID
	width    int
	priority media.Priority

	unused        float64       // see encode.Progress
	waiting       bool          // for its source
	work          time.Duration // that it had done when it last made progress
	moved, polled time.Time
	lastWork      time.Duration // at the last poll
	stirred       time.Time     // when that last changed at all
}

func (p *part) runnable() bool { return p.ours && !p.done }

func (p *part) slots() int {
	if p.waiting {
		return 0
	}
	return p.width
}

func (l *lease) priority() media.Priority { return l.grant.Terms.Priority }

// answers reports whether the coordinator expects a result from this node. It expects none for a helper's part, or
// for a local encode.
func (l *lease) answers() bool { return l.grant.For == member.None && !l.local }

// SharedPart is the part that a second node makes, of a segment that has two.
const SharedPart = 1

func (l *lease) newerThan(queue share.Lease, serial wire.Serial) bool {
	return l.by.Lease == queue && l.grant.Serial > serial
}

func (l *lease) makeAll() {
	l.takeOver = time.Time{}
	for i := range l.parts {
		l.parts[i].ours = true
	}
}

// take starts a lease, or gives a held one new terms. Progress is kept.
func (g *Gate) take(now time.Time, grant wire.Grant) {
	if grant.Plan == nil {
		grant.Plan, _ = g.plans.Get(now, grant.Key)
	}
	if grant.Plan == nil { // the grant comes again, whole, since no report will list it
		return
	}
	g.plans.Put(now, grant.Key.At(grant.Key.Index+1), grant.Plan)
	g.resume(grant)
	l := g.find(grant.Key)
	switch {
	case l == nil:
		l = g.add(now, grant)
	case l.newerThan(g.obeyed.Lease, grant.Serial), grant.For != member.None:
		return
	}
	l.grant, l.by, l.due, l.local = grant, g.obeyed, now.Add(grant.Terms.Due), false
	l.reported, l.extended = false, false
	for i := range l.parts {
		p := &l.parts[i]
		if grant.For != member.None {
			p.ours = i == SharedPart
		} else {
			p.ours = p.ours || !grant.Shared || i != SharedPart
		}
	}
	if l.result != nil {
		g.claim(now, l)
	}
	// The coordinator hedges a start that is not acknowledged.
	if l.priority() == media.Start && l.answers() {
		g.effects.Report = true
	}
}

func (g *Gate) add(now time.Time, grant wire.Grant) *lease {
	l := &lease{grant: grant, firstOrigin: grant.Origin, granted: now, parts: make([]part, grant.Plan.Parts(grant.Key))}
	l.cost = g.Cost(encode.Part{Plan: grant.Plan, Key: grant.Key})
	g.leases = append(g.leases, l)
	return l
}

// Encoded takes the output of a part.
func (g *Gate) Encoded(now time.Time, task TaskID, output []byte) {
	l, number := g.owner(task)
	if l == nil || number < 0 {
		return
	}
	g.settle(now)
	plan, key := l.grant.Plan, l.grant.Key
	if l.parts[number].width == 0 { // it was made along with another
		l.yielded = l.yielded || l.began.IsZero() // the work was another lease's
		g.begin(now, l)
	}
	l.parts[number] = part{done: true, output: output}
	l.price += plan.Price(key.Rendition, plan.Part(key, number))
	if l.grant.For != member.None {
		g.deliver(l, output)
		g.drop(l)
	} else {
		g.sendAhead(l)
		g.advance(now, l)
	}
	g.schedule(now)
}

// deliver passes on the part that this node has made for another.
func (g *Gate) deliver(l *lease, output []byte) {
	d := Deliver{To: l.grant.For, Key: l.grant.Key, Output: output}
	if d.To.Role() == member.RoleWorker {
		d.To, d.ToBeCollected = l.firstOrigin, true
	} else {
		g.sendAhead(l)
	}
	g.effects.Delivers = append(g.effects.Delivers, d)
}

// sendAhead gives a start's origin the parts that were made here, unless it holds the lease and so gets them anyway.
func (g *Gate) sendAhead(l *lease) {
	to := l.grant.Origin
	if l.priority() != media.Start || to == member.None || to == l.grant.For {
		return
	}
	for i := range l.parts {
		if p := &l.parts[i]; p.done && !p.sent {
			p.sent = true
			g.effects.Aheads = append(g.effects.Aheads, Ahead{Deliver{To: to, Key: l.grant.Key, Output: p.output}, i})
		}
	}
}

// Arrived takes the part that another node made for a lease of this one.
func (g *Gate) Arrived(now time.Time, key media.Key, output []byte) {
	l := g.find(key)
	if l == nil || !l.grant.Shared || len(l.parts) <= SharedPart || l.parts[SharedPart].done {
		return
	}
	g.settle(now)
	l.yielded = l.yielded || l.parts[SharedPart].task != 0
	g.cancel(&l.parts[SharedPart])
	l.parts[SharedPart] = part{done: true, sent: true, output: output}
	l.helped = true
	g.advance(now, l)
	g.schedule(now)
}

// partnerLag is how long after the first part, which has just been made, the second is due. Its maker may have had to
// decode its way through the first, which takes up to two thirds of the time that making it did.
func (l *lease) partnerLag(now time.Time) time.Duration {
	if l.cost.Memory == 0 { // it has no decoder
		return 0
	}
	return min(maxPartnerLag, now.Sub(l.began)*2/3)
}

// advance saves a segment once it has all its parts.
func (g *Gate) advance(now time.Time, l *lease) {
	if slices.ContainsFunc(l.parts, func(p part) bool { return p.runnable() }) {
		return
	}
	if slices.ContainsFunc(l.parts, func(p part) bool { return !p.done }) {
		wait := l.partnerLag(now) + partnerGrace
		l.takeOver, g.effects.Wake = now.Add(wait), wait
		if g.Uncallable {
			g.effects.Collects = append(g.effects.Collects, Collect{From: l.firstOrigin, Key: l.grant.Key})
		}
		return
	}
	outputs := make([][]byte, len(l.parts))
	for i := range l.parts {
		outputs[i], l.parts[i].output = l.parts[i].output, nil
	}
	g.lastID++
	l.saving, l.encoded, l.takeOver = g.lastID, now, time.Time{}
	g.effects.Saves = append(g.effects.Saves, Save{
		Task: l.saving, Key: l.grant.Key, Plan: l.grant.Plan, Parts: outputs, Origin: l.grant.Origin,
		Priority: l.priority(), Helped: l.helped, Local: l.local,
	})
	if l.local {
		g.drop(l)
	}
}

// Saved takes the digest, size and receipts of a stored segment, and claims it.
func (g *Gate) Saved(now time.Time, task TaskID, claim saved.Claim) {
	l, number := g.owner(task)
	if l == nil || number >= 0 {
		return
	}
	claim.Key = l.grant.Key
	l.saving = 0
	l.result = &wire.Result{Claim: claim, SlotTime: l.slotTime, Timing: wire.Timing{
		Queue: l.began.Sub(l.granted), Encode: l.encoded.Sub(l.began), Copy: now.Sub(l.encoded),
	}}
	if !l.yielded && l.price > 0 {
		l.result.Cost = l.work / float64(l.price)
	}
	g.claim(now, l)
	if l.extended {
		g.finish(l)
	}
}

// claim sends a result under the authority of the lease's latest grant.
func (g *Gate) claim(now time.Time, l *lease) {
	l.claimed, l.result.Claim.Epoch, l.result.Queue = now, l.by.Epoch, l.by.Written()
	l.result.Extended = l.extended
	if l.extended {
		l.result.Price = l.price
	}
	g.effects.Hurry = g.effects.Hurry || l.priority() == media.Start
	g.effects.Results = append(g.effects.Results, *l.result)
}

// Failed gives up the lease of a task that failed.
func (g *Gate) Failed(now time.Time, task TaskID, failure wire.Failure) {
	l, _ := g.owner(task)
	if l == nil {
		return
	}
	g.settle(now)
	g.drop(l)
	if l.answers() {
		g.effects.Hurry = true
		g.effects.Results = append(g.effects.Results, wire.Result{
			Claim: saved.Claim{Key: l.grant.Key, Epoch: l.by.Epoch}, Queue: l.by.Written(), Failure: &failure, Extended: l.extended,
		})
	}
	g.schedule(now)
}

// owner finds the lease of a task, and the part that it encodes, or -1 if it saves.
func (g *Gate) owner(task TaskID) (*lease, int) {
	for _, l := range g.leases {
		if l.saving == task {
			return l, -1
		}
		if i := slices.IndexFunc(l.parts, func(p part) bool { return p.task == task }); i >= 0 {
			return l, i
		}
	}
	return nil, 0
}
