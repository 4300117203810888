//go:build linux

package chaos

import (
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/test/rig"
)

// A fault is given a minority of the nodes, though some strike more.
type fault struct {
	name   string
	strike func(x *trial, victims []*rig.Node) (mend func())
}

// outages take all of their victims away.
var outages = []fault{
	{"killed", crash(func(_ *trial, n *rig.Node) { n.Kill() })},
	{"stopped", crash(func(_ *trial, n *rig.Node) { n.Terminate() })},
	{"power cut", crash(func(x *trial, n *rig.Node) { x.CutPower(n) })},
	{"power cut in mid-write", crash(cutPowerInMidWrite)},
	{"cut off", partition(true, true)},
	{"unheard", partition(true, false)},
	{"deaf", partition(false, true)},
}

var faults = slices.Concat(outages, []fault{
	{"one link cut", cutOneLink},
	{"ailing", ail},
	{"long round trips", delayAll},
	{"no majority", splitAll},
	{"power cut everywhere", blackOut},
})

// strike draws a minority, with the coordinator or without.
func (x *trial) strike(f fault) {
	coordinator, _ := x.Coordinator()
	minority := 1 + x.random.IntN((len(x.Nodes)-1)/2)
	victims := append([]*rig.Node{coordinator}, x.shuffled(x.Except(coordinator))...)[x.random.IntN(2):][:minority]
	x.Note("the coordinator is %s", coordinator)
	x.strikeAt(f, victims, 6*time.Second)
}

// strikeAt has the operator work at a healthy node during a fault.
func (x *trial) strikeAt(f fault, victims []*rig.Node, longest time.Duration) {
	x.Note("%s: %v", f.name, victims)
	mend := f.strike(x, victims)
	length := x.upTo(longest)
	finish := x.operator.begin(x.operator.draw(), x.upTo(length), x.shuffled(x.Except(victims...)))
	time.Sleep(length)
	x.Note("mended")
	mend()
	x.Coordinator()
	finish()
}

// crash brings each victim back on its own folder, on an empty one, or on an old one.
func crash(end func(*trial, *rig.Node)) func(*trial, []*rig.Node) func() {
	return func(x *trial, victims []*rig.Node) func() {
		for _, n := range victims {
			end(x, n)
		}
		return func() {
			for _, n := range victims {
				rig.Await(x.t, n.ID+" has stopped", func() bool { return !n.Running() })
				x.changeDisk(n)
				n.Start()
			}
		}
	}
}

func cutPowerInMidWrite(x *trial, n *rig.Node) {
	n.CutPowerAtSync(1 + x.random.IntN(8))
	rig.Await(x.t, n.ID+" syncs", func() bool { return !n.Running() })
}

func (x *trial) changeDisk(n *rig.Node) {
	switch draw := x.random.IntN(6); {
	case draw == 0:
		x.Note("%s is wiped", n)
		n.Wipe()
	case draw == 1:
		x.Note("%s loses its log and its ledger", n)
		x.loseLedger(n)
	case draw <= 3 && x.oldDisks[n] != nil:
		x.Note("%s gets an old disk", n)
		x.oldDisks[n]()
		delete(x.oldDisks, n)
	}
}

func (x *trial) loseLedger(n *rig.Node) {
	for _, part := range []string{"raft", "ledger"} {
		require.NoError(x.t, os.RemoveAll(filepath.Join(n.Data, part)))
	}
}

func (x *trial) keepAnOldDisk() {
	if n := pick(x, x.Nodes...); x.oldDisks[n] == nil {
		x.oldDisks[n] = n.Backup()
	}
}

func (x *trial) brokenLink() rig.Link {
	link := pick(x, rig.Link{Held: true}, rig.Link{Dropped: true})
	x.Note("links: %+v", link)
	return link
}

func partition(outward, inward bool) func(*trial, []*rig.Node) func() {
	return func(x *trial, victims []*rig.Node) func() {
		link := x.brokenLink()
		if outward {
			x.SetLinks(victims, x.Except(victims...), link)
		}
		if inward {
			x.SetLinks(x.Except(victims...), victims, link)
		}
		return x.Heal
	}
}

// cutOneLink excuses no node, since each still reaches the other through a third.
func cutOneLink(x *trial, victims []*rig.Node) func() {
	one, other, link := victims[:1], []*rig.Node{pick(x, x.Except(victims[0])...)}, x.brokenLink()
	x.Note("between %v and %v", one, other)
	x.SetLinks(one, other, link)
	x.SetLinks(other, one, link)
	return x.Heal
}

func ail(x *trial, victims []*rig.Node) func() {
	link := pick(x, rig.Link{Loss: 0.1}, rig.Link{Loss: 0.25}, rig.Link{Delay: 300 * time.Millisecond})
	x.Note("links of %s: %+v", victims[0], link)
	return x.Ail(link, victims[0])
}

// delayAll stays within the round trips that the cluster's timeouts are meant for.
func delayAll(x *trial, _ []*rig.Node) func() {
	link := rig.Link{Delay: x.upTo(40 * time.Millisecond)}
	x.Note("links: %+v", link)
	for _, n := range x.Nodes {
		x.SetLinks([]*rig.Node{n}, x.Except(n), link)
	}
	return x.Heal
}

func splitAll(x *trial, _ []*rig.Node) func() {
	end, link := x.audience.NoMajority(), x.brokenLink()
	for _, n := range x.Nodes {
		x.SetLinks([]*rig.Node{n}, x.Except(n), link)
	}
	return func() {
		x.Heal()
		x.Coordinator()
		end()
	}
}

func blackOut(x *trial, _ []*rig.Node) func() {
	end := x.audience.NoMajority()
	x.CutPower(x.Nodes...)
	return func() {
		for _, n := range x.Nodes {
			n.Start()
			time.Sleep(x.upTo(300 * time.Millisecond))
		}
		x.Coordinator()
		end()
	}
}
