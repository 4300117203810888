package sim

import (
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/share"
	"github.com/wick-cluster/wick/internal/ledger"
)

const (
	heartbeatEvery = 100 * time.Millisecond
	electionAfter  = 400 * time.Millisecond
)

// replicatedLog stands for Raft. It keeps what Raft promises, one sequence of entries with one
// leader a term, and lets each node learn of both as late as the network makes it.
type replicatedLog struct {
	entries []entry
	term    member.Epoch
	leader  *process
	led     time.Duration // when the leader last had a majority
	// stubborn is how long a deposed coordinator may go on after it could have known.
	stubborn time.Duration
}

type entry struct {
	term member.Epoch
	data []byte
}

// replica is what one process knows of the log.
type replica struct {
	ledger   *ledger.Ledger
	term     member.Epoch
	leader   member.ID
	awaiting map[member.LogIndex]func(*ledger.Result) // its own proposals
}

func (w *world) hasMajority(p *process) bool {
	if !p.running() {
		return false
	}
	votes := 0
	for _, n := range w.nodes {
		if n.process.running() && w.network.linked(p.id, n.id) {
			votes++
		}
	}
	return votes > len(w.nodes)/2
}

func (w *world) watchLeader() {
	if w.hasMajority(w.log.leader) {
		w.log.led = w.Now
		w.replicate()
	} else if w.log.leader == nil || w.Now-w.log.led >= electionAfter {
		w.elect()
	}
	w.In(heartbeatEvery, w.watchLeader)
}

// elect starts a new term, if any node can win one.
func (w *world) elect() {
	for _, i := range w.random.Perm(len(w.nodes)) {
		if p := w.nodes[i].process; w.hasMajority(p) {
			w.log.term++
			w.log.leader, w.log.led = p, w.Now
			w.stats.Elections++
			w.note(p.id, "wins term %d", w.log.term)
			first := w.commit(ledger.Command{})
			w.referee.elected(w.log.term, first)
			p.learn(w.log.term, p.id, first)
			w.replicate()
			p.scheduler.Lead(w.log.term, w.drawSharing())
			return
		}
	}
}

// commit adds an entry in the current term.
func (w *world) commit(c ledger.Command) member.LogIndex {
	e := entry{w.log.term, c.Encode()}
	w.log.entries = append(w.log.entries, e)
	index := member.LogIndex(len(w.log.entries))
	w.referee.committed(index, e, &c)
	return index
}

func (w *world) replicate() {
	leader, term, last := w.log.leader, w.log.term, member.LogIndex(len(w.log.entries))
	for _, p := range w.processes() {
		if p.ledger.Applied() < last {
			leader.send(p.id, func(p *process) { p.learn(term, leader.id, last) })
		}
	}
}

// learn takes the news of a term and of how far the log is committed.
func (p *process) learn(term member.Epoch, leader member.ID, committed member.LogIndex) {
	w := p.world
	if term > p.term {
		p.term, p.leader = term, leader
		if o := p.scheduler.Office; o != nil && o.Epoch < term {
			p.After(w.between(0, w.log.stubborn), func() { p.scheduler.StepDown(o.Epoch) })
		}
	}
	defer func(before *share.Table) { // a deputy may be as slow to stop as a coordinator
		if p.Shares() != before {
			p.After(w.between(0, pick(w, time.Millisecond, time.Millisecond, w.log.stubborn/10)), p.scheduler.Follow)
		}
	}(p.Shares())
	if p.ledger.Applied() == 0 && w.chance(0.5) {
		_, snapshot, err := w.referee.ledger.Snapshot()
		w.must(err)
		_, err = p.ledger.Restore(snapshot)
		w.must(err)
		w.must(snapshot.Close())
	}
	for index := p.ledger.Applied() + 1; index <= committed; index++ {
		e := w.log.entries[index-1]
		result, err := p.ledger.Apply(index, e.term, e.data)
		w.must(err)
		if done := p.awaiting[index]; done != nil {
			delete(p.awaiting, index)
			p.After(0, func() { done(result.(*ledger.Result)) })
		}
	}
}

// propose offers a command to whoever leads when it arrives, whatever the proposer believes. It may
// be committed after its proposer has died. done gets nil if the outcome is unknown.
func (p *process) propose(c ledger.Command, done func(*ledger.Result)) {
	p.proposeFor(c, func(*ledger.Result) bool { return true }, done)
}

// proposeFor is propose for a deputy, which has the leader's answer before its own ledger does, unless it needs that.
func (p *process) proposeFor(c ledger.Command, needsLedger func(*ledger.Result) bool, done func(*ledger.Result)) {
	w := p.world
	delay, _ := w.transit()
	w.In(delay+w.between(time.Millisecond, 8*time.Millisecond), func() {
		if w.hasMajority(w.log.leader) && w.network.linked(p.id, w.log.leader.id) && !w.chance(w.network.loss) {
			index := w.commit(c)
			w.replicate()
			if result := w.referee.lastResult; c.Authority != nil && !needsLedger(result) {
				p.After(0, func() { done(result) })
				return
			}
			if p.ledger.Applied() > 0 && !w.chance(w.network.loss) {
				p.awaiting[index] = done
				return
			}
		}
		p.After(w.between(0, electionAfter), func() { done(nil) })
	})
}

func (p *process) noteBoot() {
	if seen := p.ledger.Applied(); seen > 0 && !p.ready() {
		p.propose(ledger.Command{Boots: []ledger.BootNote{{Node: p.id, Boot: p.boot, Seen: seen}}}, func(*ledger.Result) {})
	}
}
