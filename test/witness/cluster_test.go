package main

import (
	"context"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/wick-cluster/wick/test/rig"
)

func TestMain(m *testing.M) { rig.MainWithoutVideo(m) }

// The rig only starts the processes and makes the faults. Its viewers and checker take no part.
func TestClusterThroughKillsPausesAndLostFolders(t *testing.T) {
	c := rig.Up(t, rig.Options{Nodes: 5, Slots: 32})
	c.Unbundle(nil)
	out, err := createJournal(filepath.Join(t.TempDir(), "run.witness"))
	must(t, err)
	ctx, stop := context.WithCancel(t.Context())
	done := make(chan error, 1)
	r := newRecorder(out, c.Token, 1)
	go func() { done <- r.record(ctx, c.Nodes[0].URL, 8, 0) }()

	// Each fault hits the coordinator and so many others, for longer than any start may take.
	fault := func(others int, do, undo func(*rig.Node)) {
		time.Sleep(2 * time.Second)
		coordinator, _ := c.Coordinator()
		victims := append([]*rig.Node{coordinator}, c.Except(coordinator)[:others]...)
		for _, n := range victims {
			do(n)
		}
		time.Sleep(coldLimit + time.Second)
		for _, n := range victims {
			undo(n)
		}
	}
	census := func(name string) {
		for _, n := range c.Nodes {
			must(t, takeCensus(out, name, []string{n.Data}))
		}
	}
	restore := map[*rig.Node]func(){}
	fault(1, (*rig.Node).Pause, (*rig.Node).Resume)
	for _, n := range c.Nodes {
		restore[n] = n.Backup()
	}
	cutPartly(c)
	fault(2, (*rig.Node).Pause, (*rig.Node).Resume)
	fault(2, (*rig.Node).Kill, (*rig.Node).Start)
	fault(4, (*rig.Node).Kill, (*rig.Node).Start)
	c.Coordinator()
	rig.Await(t, "no deleted copy is left", func() bool {
		e, _ := r.send(node{ID: c.Nodes[0].ID, URL: c.Nodes[0].URL}, request{Event: Event{Kind: Deletions, Path: "/api/v1/catalog/deletions"}, read: readAnswer})
		return e.ok() && e.Answer.Revisions == 0
	})
	census("before any folder is lost")
	fault(1, (*rig.Node).Kill, func(n *rig.Node) { n.Wipe(); n.Start() })
	fault(1, (*rig.Node).Kill, func(n *rig.Node) { restore[n](); n.Start() })
	c.Coordinator()
	stop()
	must(t, <-done)
	judge(t, out, TwoCopies, StillServed, ColdInTime, WarmInTime, Refusals, Fenced, NeverDropped, Stopped, StaysDeleted, StaysDown, NoCopyLeft, Revisions)
}

// One node is down while titles are taken down. It returns on its old folder twice: to a running
// cluster, and as the only survivor.
func TestTakedownsOutliveARestartAndARecovery(t *testing.T) {
	c := rig.Up(t, rig.Options{})
	out, err := createJournal(filepath.Join(t.TempDir(), "run.witness"))
	must(t, err)
	r := newRecorder(out, c.Token, 1)
	must(t, r.meet(c.Nodes[0].URL))
	ctx, stop := context.WithCancel(t.Context())
	var watcher sync.WaitGroup
	watcher.Go(func() { r.watch(ctx, 0) })

	withdrawn, deleted, survivor := r.newTitle("withdrawn", false), r.newTitle("deleted", false), c.Nodes[2]
	if !r.add(withdrawn) || !r.add(deleted) {
		t.Fatal("an import failed")
	}
	c.Wick("restart", survivor.ID) // after which its folder surely has them
	survivor.Kill()
	rollBack := survivor.Backup()
	r.end(ctx, withdrawn, Stop)
	r.end(ctx, deleted, Delete)
	backup, file := filepath.Join(t.TempDir(), "ledger.backup"), filepath.Join(c.Dir, "wick.cluster")
	c.Wick("ledger", "backup", backup)
	time.Sleep(reachLimit + 5*tick)
	survivor.Start()
	c.Coordinator()

	rig.Kill(c.Nodes...)
	rollBack()
	recovery := &Event{Kind: Recovery, Sent: now()}
	for _, n := range c.Except(survivor) {
		n.Wipe()
	}
	for _, n := range c.Nodes {
		n.Start()
		rig.Await(t, n.ID+" answers", func() bool { return n.Get("/readyz").Err == nil })
	}
	rig.Run(t, rig.Binary(t), "recover", "--accept-loss", "--cluster", file)
	time.Sleep(10 * tick)
	c.Restore(backup)
	recovery.Took = now() - recovery.Sent
	out.add(recovery)
	time.Sleep(reachLimit + 10*tick)
	stop()
	watcher.Wait()
	judge(t, out, Stopped, StaysDeleted, StaysDown)
}

// judge closes a record, which must break no promise, and must have put the given ones to the test.
func judge(t *testing.T, out *journal, tested ...Promise) {
	must(t, out.close())
	events, err := readRecords([]string{out.file.Name()})
	must(t, err)
	v, err := check(events)
	must(t, err)
	var report strings.Builder
	v.print(&report, 10)
	t.Log("\n" + report.String())
	if broken := v.broken(); len(broken) > 0 {
		t.Errorf("broken: %v", broken)
	}
	for _, p := range tested {
		if v.cases[p] == 0 {
			t.Errorf("the run never tested %s", p)
		}
	}
}

// cutPartly parts two pairs. The fifth node reaches both, so all have a majority and owe every promise.
func cutPartly(c *rig.Cluster) {
	time.Sleep(2 * time.Second)
	coordinator, _ := c.Coordinator()
	others := c.Except(coordinator)
	near, far := []*rig.Node{coordinator, others[0]}, others[1:3]
	c.Mute(near, far)
	c.Mute(far, near)
	time.Sleep(2 * coldLimit)
	c.Heal()
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
