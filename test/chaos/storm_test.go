//go:build linux

package chaos

import (
	"path/filepath"
	"slices"
	"time"

	"github.com/wick-cluster/wick/test/rig"
)

// storm strikes nodes and links at random while the operator works, and then mends everything.
func (x *trial) storm(work task) {
	finish := x.operator.begin(work, x.upTo(time.Second), x.shuffled(x.Nodes))
	for range 3 + x.random.IntN(6) {
		x.blow(pick(x, x.Nodes...))
		time.Sleep(x.upTo(pick(x, 5*time.Millisecond, 300*time.Millisecond, 2*time.Second)))
	}
	x.Note("mended")
	x.Heal()
	for _, n := range x.Nodes {
		n.CutPowerAtSync(0)
	}
	time.Sleep(time.Second) // for a node that is just going down
	for _, n := range x.Nodes {
		if !n.Running() {
			n.Start()
		}
	}
	finish()
}

func (x *trial) blow(n *rig.Node) {
	switch draw := x.random.IntN(8); {
	case !n.Running():
		if n == x.fragile && x.oneIn(2) {
			x.Note("%s is wiped", n)
			n.Wipe()
		}
		x.Note("%s starts", n)
		n.Start()
		if x.oneIn(2) {
			x.doom(n)
		}
	case draw == 0:
		x.Note("%s is killed", n)
		n.Kill()
	case draw == 1:
		x.Note("%s loses power", n)
		x.CutPower(n)
	case draw <= 4:
		x.doom(n)
	case draw == 5:
		x.Note("the links are healed")
		x.Heal()
	default:
		others := x.shuffled(x.Except(n))[x.random.IntN(len(x.Nodes)-1):]
		link := pick(x, rig.Link{Held: true}, rig.Link{Dropped: true}, rig.Link{Loss: 0.2}, rig.Link{Delay: x.upTo(time.Second)})
		outward, inward := !x.oneIn(3), !x.oneIn(3)
		x.Note("links of %s with %v, outward %v, inward %v: %+v", n, others, outward, inward, link)
		if outward {
			x.SetLinks([]*rig.Node{n}, others, link)
		}
		if inward {
			x.SetLinks(others, []*rig.Node{n}, link)
		}
	}
}

func (x *trial) doom(n *rig.Node) {
	count := 1 + x.random.IntN(25)
	x.Note("%s will lose power at its sync number %d", n, count)
	n.CutPowerAtSync(count)
}

func (x *trial) shuffled(nodes []*rig.Node) []*rig.Node {
	nodes = slices.Clone(nodes)
	x.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

// disaster loses a majority of the ledgers or all of them, and recovers from a backup that lacks the last takedown.
// One folder of copies is sure to be left, which alone may know of that.
func (x *trial) disaster() {
	backup := filepath.Join(x.t.TempDir(), "backup")
	x.Wick("ledger", "backup", backup)
	x.operator.begin(x.operator.takeDown(), 0, x.Nodes)()

	survivor := pick(x, x.Nodes...)
	x.fragile = nil
	x.CutPower(x.Nodes...)
	for _, n := range x.Nodes {
		switch {
		case n != survivor && x.oneIn(2):
			x.Note("%s is wiped", n)
			n.Wipe()
		case n != survivor || x.oneIn(2):
			x.Note("%s loses its log and its ledger", n)
			x.loseLedger(n)
		}
		n.Start()
	}
	x.storm(task{do: func(s session) {
		s.run("recover", "--accept-loss")
	}})
	x.storm(task{do: func(s session) { s.run("ledger", "restore", backup) }})
}
