package sim

import (
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// longestDelay is how late a message can be.
const longestDelay = 3 * time.Second

// weather is the chance of each mishap to a message.
type weather struct{ loss, repeat, late float64 }

type network struct {
	weather
	links [][]link // by sender, then receiver
}

type link struct {
	cuts int           // faults that block it
	last time.Duration // when its newest punctual message arrives
}

func newNetwork(nodes int) network {
	n := network{links: make([][]link, nodes+1)}
	for i := range n.links {
		n.links[i] = make([]link, nodes+1)
	}
	return n
}

// linked reports whether two nodes hear each other.
func (n *network) linked(a, b member.ID) bool { return n.links[a][b].cuts+n.links[b][a].cuts == 0 }

// transit is how long something takes to cross the network now.
func (w *world) transit() (delay time.Duration, late bool) {
	if w.chance(w.network.late) {
		return w.between(0, pick(w, 50*time.Millisecond, 500*time.Millisecond, longestDelay)), true
	}
	return w.between(100*time.Microsecond, 2*time.Millisecond), false
}

// send has a message handled by whichever process runs on a node when it gets there.
func (p *process) send(to member.ID, handle func(receiver *process)) {
	w := p.world
	link := &w.network.links[p.id][to]
	if link.cuts > 0 || w.chance(w.network.loss) {
		return
	}
	for again := true; again; again = w.chance(w.network.repeat) {
		delay, late := w.transit()
		if !late {
			link.last = max(link.last, w.Now+delay)
			delay = link.last - w.Now
		}
		w.In(delay, func() {
			if receiver := w.node(to).process; receiver != nil {
				receiver.do(func() { handle(receiver) })
			}
		})
	}
}
