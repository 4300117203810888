package sim

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/queue"
)

// faultsFor is the time in which faults begin.
const faultsFor = 10 * time.Second

// A fault strikes a node, and returns how to undo it.
type fault func(w *world, n *node, length time.Duration) (undo func())

var faults = []fault{
	crash, crashAndWipe, destroy, pause, cutOff, split, storm, depose, jumpClock, slowEncoder, crashEncoder, corruptEncoder, fillDisk, crowdDisk,
	hangEncoder, stallSource,
}

// drawOneFault sets up a cluster with room to spare and one fault, which no start may feel for long.
func (w *world) drawOneFault() {
	nodes := 3 + w.random.IntN(5)
	if w.shared { // each of two shares must have room to spare
		nodes, w.twoShares = nodes+5, true
	}
	w.found(setup{
		slots: slices.Repeat([]int{8}, nodes), titles: 6, segments: 30,
		policy: queue.DefaultPolicy(), prewarm: w.chance(0.2),
	})
	w.log.stubborn = pick(w, 0, 3*time.Second)
	for range 4 {
		w.addViewer(w.between(time.Second, 2*time.Second))
	}
	w.victim = pick(w, w.log.leader.node, pick(w, w.nodes...))
	kind := pick(w, crash, crashAndWipe, destroy, pause, cutOff, depose, jumpClock, slowEncoder, crashEncoder, fillDisk, hangEncoder, stallSource)
	length := w.between(0, 6*time.Second)
	w.schedule(w.between(time.Second, 3*time.Second), length, func() func() { return kind(w, w.victim, length) })
}

// drawManyFaults sets up any cluster under any load. Each run uses only some kinds of fault, so
// that those meet often and the others don't drown them.
func (w *world) drawManyFaults() {
	w.found(w.drawSetup())
	for range 1 + w.random.IntN(min(12, 2*w.slots())) {
		w.addViewer(w.between(0, 3*time.Second)).scrubs = w.chance(0.1)
	}
	kinds := []fault{pick(w, faults...)}
	for _, kind := range faults {
		if w.chance(0.35) {
			kinds = append(kinds, kind)
		}
	}
	for _, n := range w.nodes {
		n.clockRate, n.slowness = 0.8+0.45*w.random.Float64(), 0.7+0.8*w.random.Float64()
	}
	w.log.stubborn, w.briefReceipts = pick(w, 0, 100*time.Millisecond, 3*time.Second), pick(w, 0, 0, 0.3)
	for range 1 + w.random.IntN(24) {
		kind, length := pick(w, kinds...), w.between(0, pick(w, 300*time.Millisecond, 2*time.Second, 6*time.Second))
		w.schedule(w.between(0, faultsFor), length, func() func() {
			n := pick(w, w.nodes...)
			if w.chance(0.4) {
				n = w.log.leader.node
			} else if deputies := w.queues(); w.shared && len(deputies) > 0 && w.chance(0.5) {
				n = pick(w, deputies...).node
			}
			return kind(w, n, length)
		})
	}
}

func (w *world) schedule(delay, length time.Duration, strike func() (undo func())) {
	w.calm = max(w.calm, w.Now+delay+length+max(longestDelay, w.log.stubborn))
	w.In(delay, func() {
		if undo := strike(); undo != nil {
			w.In(length, undo)
		}
	})
}

func crash(w *world, n *node, _ time.Duration) func() {
	if n.process == nil {
		return nil
	}
	w.note(n.id, "FAULT crashes")
	n.process = nil
	return func() { w.start(n) }
}

func crashAndWipe(w *world, n *node, length time.Duration) func() {
	undo := crash(w, n, length)
	w.note(n.id, "FAULT loses its disk")
	n.wipe()
	return undo
}

// destroy takes a node away for good, if that leaves a majority.
func destroy(w *world, n *node, length time.Duration) func() {
	if n.process != nil && w.destroyed+1 < (len(w.nodes)+1)/2 {
		w.destroyed++
		crashAndWipe(w, n, length)
	}
	return nil
}

// pause stops a process. Its clock runs on, as under SIGSTOP, or stops too, as in a frozen machine.
func pause(w *world, n *node, length time.Duration) func() {
	if p := n.process; p.running() {
		w.note(n.id, "FAULT pauses for %v", length)
		p.pausedUntil = w.Now + length
		if w.chance(0.3) {
			p.Time()
			p.clockRead = p.pausedUntil
		}
	}
	return nil
}

// cutOff makes a node deaf, mute or both.
func cutOff(w *world, n *node, _ time.Duration) func() {
	in, out := w.chance(0.7), w.chance(0.7)
	w.note(n.id, "FAULT is cut off: in=%v out=%v", in, out)
	return w.cut(func(from, to member.ID) bool {
		losesIncoming := in && to == n.id
		losesOutgoing := out && from == n.id
		return losesIncoming || losesOutgoing
	})
}

func split(w *world, _ *node, _ time.Duration) func() {
	var side member.Set
	for _, n := range w.nodes {
		if w.chance(0.5) {
			side.Add(n.id)
			w.note(n.id, "FAULT is split off")
		}
	}
	return w.cut(func(from, to member.ID) bool { return side.Has(from) != side.Has(to) })
}

func (w *world) cut(blocks func(from, to member.ID) bool) (heal func()) {
	add := func(cuts int) {
		for _, from := range w.nodes {
			for _, to := range w.nodes {
				if from != to && blocks(from.id, to.id) {
					w.network.links[from.id][to.id].cuts += cuts
				}
			}
		}
	}
	add(1)
	return func() { add(-1) }
}

func storm(w *world, _ *node, _ time.Duration) func() {
	w.network.weather = weather{loss: pick(w, 0, 0.05, 0.4), repeat: pick(w, 0, 0.05, 0.4), late: pick(w, 0, 0.1, 0.7)}
	w.note(member.None, "FAULT storm %+v", w.network.weather)
	return func() { w.network.weather = weather{} }
}

// depose holds an election although the coordinator is well.
func depose(w *world, _ *node, _ time.Duration) func() {
	w.elect()
	return nil
}

func jumpClock(w *world, n *node, length time.Duration) func() {
	if p := n.process; p != nil {
		jump := pick(w, length, time.Hour)
		w.note(n.id, "FAULT clock jumps by %v", jump)
		p.clock = p.clock.Add(jump)
	}
	return nil
}

func slowEncoder(w *world, n *node, _ time.Duration) func() {
	if n.slowness > 2 {
		return nil
	}
	w.note(n.id, "FAULT encodes slowly")
	n.slowness *= 4
	return func() { n.slowness /= 4 }
}

func crashEncoder(w *world, n *node, _ time.Duration) func() {
	w.note(n.id, "FAULT encoder crashes")
	w.sick = true
	return raise(&n.crashing)
}

func hangEncoder(w *world, n *node, _ time.Duration) func() {
	w.note(n.id, "FAULT encoder hangs")
	return raise(&n.hanging)
}

func stallSource(w *world, n *node, _ time.Duration) func() {
	w.note(n.id, "FAULT sources do not answer")
	return raise(&n.sourceDown)
}

func corruptEncoder(w *world, n *node, _ time.Duration) func() {
	w.note(n.id, "FAULT encoder makes wrong bytes")
	w.sick, w.corrupted = true, true
	return raise(&n.wrongBytes)
}

func fillDisk(w *world, n *node, _ time.Duration) func() {
	w.note(n.id, "FAULT disk is full")
	return raise(&n.diskFull)
}

// crowdDisk leaves room for what viewers need, but not for prewarm.
func crowdDisk(w *world, n *node, _ time.Duration) func() {
	w.note(n.id, "FAULT disk is tight")
	return raise(&n.diskTight)
}

func raise(faults *int) (lower func()) {
	*faults++
	return func() { *faults-- }
}
