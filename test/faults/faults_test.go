//go:build linux

// Package faults_test kills, pauses and cuts off each kind of node while viewers watch.
package faults_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/test/rig"
)

func TestMain(m *testing.M) { rig.MainWithoutVideo(m) }

// faultLength outlasts every promised time, and every timeout that stands behind one.
const faultLength = 5 * time.Second

type fault struct {
	name    string
	answers bool // its victims still answer viewers
	strike  func(c *rig.Cluster, victims []*rig.Node)
}

var faults = []fault{
	{"killed", false, func(_ *rig.Cluster, victims []*rig.Node) { rig.Kill(victims...) }},
	{"paused", false, func(_ *rig.Cluster, victims []*rig.Node) {
		for _, n := range victims {
			n.Pause()
		}
	}},
	{"cut off", true, func(c *rig.Cluster, victims []*rig.Node) {
		c.Mute(victims, c.Except(victims...))
		c.Mute(c.Except(victims...), victims)
	}},
	{"unheard", true, func(c *rig.Cluster, victims []*rig.Node) { c.Mute(victims, c.Except(victims...)) }},
	{"deaf", true, func(c *rig.Cluster, victims []*rig.Node) { c.Mute(c.Except(victims...), victims) }},
}

// trial is one fault on one cluster.
type trial struct {
	*rig.Cluster
	fault
	struck time.Time
}

func eachFault(t *testing.T, o rig.Options, run func(*testing.T, *trial)) {
	t.Parallel()
	for _, f := range faults {
		t.Run(f.name, func(t *testing.T) {
			rig.Parallel(t)
			c := rig.Up(t, o)
			if f.answers {
				c.Unbundle(nil)
			}
			run(t, &trial{Cluster: c, fault: f})
		})
	}
}

func (x *trial) hit(victims ...*rig.Node) {
	x.Note("%s: %v", x.name, victims)
	x.struck = time.Now()
	x.strike(x.Cluster, victims)
}

// mend lets the fault run its length, undoes it, and waits until every node is back.
func (x *trial) mend() { x.mendAfter(faultLength) }

func (x *trial) mendAfter(length time.Duration) {
	time.Sleep(time.Until(x.struck.Add(length)))
	x.Note("mended")
	if x.answers {
		x.Heal()
	}
	for _, n := range x.Nodes {
		n.Resume()
		if !n.Running() {
			n.Start()
		}
	}
	x.Coordinator()
}

func TestCoordinator(t *testing.T) {
	eachFault(t, rig.Options{Nodes: 5}, func(t *testing.T, x *trial) {
		audience := x.Watch()
		saved, cold := x.Fill(10), x.NewTitles(3)
		old, epoch := x.Coordinator()
		rest := x.Except(old)
		inFlight := rest[0].Begin(rig.Path(cold[0]))
		rest[0].AwaitWorker(cold[0])

		x.hit(old)
		rest[1].Segment(cold[1]).Within(t, rig.ColdLimit).Whole(t)
		(<-inFlight).Within(t, rig.ColdLimit).Whole(t)
		require.Greater(t, rest[1].Record(cold[1]).Epoch, epoch)
		if x.answers {
			old.Segment(cold[2]).Refused(t)
			for key, digest := range saved {
				if slices.Contains(rest[0].Holders(key), old) {
					require.Equal(t, digest, old.Segment(key).Within(t, rig.WarmLimit).Whole(t))
				}
			}
		}

		x.mend()
		saved.ServedBy(x.Nodes...)
		audience.Judge()
	})
}

func TestWorkerInMidEncode(t *testing.T) {
	eachFault(t, rig.Options{Nodes: 5}, func(t *testing.T, x *trial) {
		audience := x.Watch()
		coordinator, _ := x.Coordinator()
		start := x.CatchWorker(x.Except(coordinator)[0], coordinator)

		x.hit(start.Worker)
		saved := rig.Saved{start.Key: (<-start.Reply).Within(t, rig.ColdLimit).Whole(t)}

		x.mend()
		saved.ServedBy(x.Nodes...)
		audience.Judge()
	})
}

// With both copies out of reach the segment is made again. One encode fits in a warm start's time.
func TestBothHolders(t *testing.T) {
	eachFault(t, rig.Options{Nodes: 5}, func(t *testing.T, x *trial) {
		audience := x.Watch()
		key := x.NewTitle()
		digest := x.Nodes[0].Segment(key).Whole(t)
		holders := x.Nodes[0].Holders(key)
		require.Len(t, holders, 2)
		stranger := x.Except(append(holders, x.Nodes[0])...)[0] // it has never had the bytes

		x.hit(holders...)
		require.Equal(t, digest, stranger.Segment(key).Within(t, rig.WarmLimit).Whole(t))

		x.mend()
		rig.Saved{key: digest}.ServedBy(x.Nodes...)
		audience.Judge()
	})
}

func TestLargestMinority(t *testing.T) {
	eachFault(t, rig.Options{Nodes: 7}, func(t *testing.T, x *trial) {
		audience := x.Watch()
		saved, cold := x.Fill(14), x.NewTitles(4)
		coordinator, _ := x.Coordinator()
		others := x.Except(coordinator)
		minority, survivors := []*rig.Node{coordinator, others[0], others[1]}, others[2:]

		x.hit(minority...)
		for _, reply := range rig.BeginAll(cold, survivors...) {
			(<-reply).Within(t, rig.ColdLimit).Whole(t)
		}
		saved.ServedBy(survivors...)

		x.mend()
		saved.ServedBy(x.Nodes...)
		audience.Judge()
	})
}

func TestMajority(t *testing.T) {
	eachFault(t, rig.Options{Nodes: 5}, func(t *testing.T, x *trial) {
		audience := x.Watch()
		coordinator, _ := x.Coordinator()
		others := x.Except(coordinator)
		survivors := []*rig.Node{coordinator, others[0]}
		saved, cold := x.Fill(10), x.NewTitles(4)
		within := rig.Saved{}
		for key, digest := range saved {
			if slices.ContainsFunc(others[0].Holders(key), func(n *rig.Node) bool { return slices.Contains(survivors, n) }) {
				within[key] = digest
			}
		}
		require.NotEmpty(t, within)

		end := audience.NoMajority()
		for _, n := range others[1:] {
			x.hit(n) // one by one, so that they are parted from each other too
		}
		for _, reply := range rig.BeginAll(cold[:2], survivors...) {
			(<-reply).Refused(t)
		}
		within.ServedBy(survivors...)
		for _, reply := range rig.BeginAll(cold[2:], survivors...) {
			(<-reply).Refused(t)
		}

		x.mend()
		end()
		for _, reply := range rig.BeginAll(cold, x.Nodes...) {
			(<-reply).Within(t, rig.ColdLimit).Whole(t)
		}
		saved.ServedBy(x.Nodes...)
		audience.Judge()
	})
}
