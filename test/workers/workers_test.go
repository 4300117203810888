//go:build linux

// Package workers_test runs workers beside a real cluster, and has them fail.
package workers_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/test/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }

func startWorkers(c *rig.Cluster, by *rig.Node, count int) (workers []*rig.Worker) {
	token := c.WorkerToken("evening")
	for range count {
		workers = append(workers, c.StartWorker(token, by, "--slots", "16"))
	}
	by.AwaitWorkers(count)
	return workers
}

func awaitBusy(t *testing.T, n *rig.Node, w *rig.Worker) {
	t.Helper()
	rig.Await(t, "the worker encodes for a viewer", func() bool {
		busy := n.SeesWorker(w).Busy
		return busy.Playback+busy.Lookahead > 0
	})
}

func TestWorkersThatVanishPauseOrLeaveCostNoPromise(t *testing.T) {
	c := rig.Up(t, rig.Options{BytesScale: 0.1})
	n := c.Nodes[0]
	workers := startWorkers(c, n, 6)
	assert.Contains(t, c.Wick("status"), "6, with 96 slots in service")
	audience := c.Watch()

	awaitBusy(t, n, workers[0])
	for _, w := range workers[:3] {
		w.Send(syscall.SIGKILL)
	}
	n.AwaitWorkers(3)

	paused := workers[3]
	awaitBusy(t, n, paused)
	paused.Send(syscall.SIGSTOP)
	n.AwaitWorkers(2)
	paused.Send(syscall.SIGCONT)
	awaitBusy(t, n, paused)

	leaving := workers[4]
	awaitBusy(t, n, leaving)
	leaving.Send(syscall.SIGTERM)
	rig.Await(t, "the worker exits", leaving.Ended)
	require.NoError(t, leaving.Wait())
	n.AwaitWorkers(2)

	audience.Judge()
	assert.Equal(t, 3, n.Status().Nodes)
}

// The workers joined by the coordinator, which then stands still. One sleeps through the election, and wakes
// along with it, holding its leases.
func TestWorkersOutliveTheCoordinatorThatTheyJoinedBy(t *testing.T) {
	c := rig.Up(t, rig.Options{BytesScale: 0.1})
	old, _ := c.Coordinator()
	workers := startWorkers(c, old, 3)
	audience := c.Watch()

	sleeper := workers[0]
	awaitBusy(t, old, sleeper)
	sleeper.Send(syscall.SIGSTOP)
	old.Pause()
	next, _ := c.Coordinator(c.Except(old)...)
	awaitBusy(t, next, workers[1])
	awaitBusy(t, next, workers[2])

	sleeper.Send(syscall.SIGCONT)
	old.Resume()
	next.AwaitWorkers(3)
	awaitBusy(t, next, sleeper)
	audience.Judge()
}

func TestRevokingATokenEndsItsWorkersAndNoOthers(t *testing.T) {
	if rig.Simulates(t, TestRevokingATokenEndsItsWorkersAndNoOthers) {
		return
	}
	c := rig.Up(t, rig.Options{})
	n := c.Nodes[0]
	leaked, kept := c.WorkerToken("leaked"), c.WorkerToken("kept")
	revoked, other := c.StartWorker(leaked, n), c.StartWorker(kept, n)
	n.AwaitWorkers(2)
	requireRefusal := func(w *rig.Worker, words string) {
		rig.Await(t, "the worker exits", w.Ended)
		require.Error(t, w.Wait())
		require.Contains(t, w.Log(), words)
	}

	c.Wick("token", "revoke", "leaked")
	requireRefusal(revoked, "revoked")
	requireRefusal(c.StartWorker(leaked, n), "revoked")
	requireRefusal(c.StartWorker(c.Token, n), "--role worker")
	secret, authority, _ := strings.Cut(kept, "~")
	requireRefusal(c.StartWorker(secret+"~"+strings.Repeat("5", len(authority)), n), "another cluster's")
	n.AwaitWorkers(1)
	assert.False(t, other.Ended())
}

func TestAWorkerThatMakesWrongBytesIsPutOutOfService(t *testing.T) {
	const titles = 6
	clip, catalog := rig.Clip(t, "320x180", 8), "id,source\n"
	for i := range titles {
		catalog += fmt.Sprintf("film%d,%s\n", i, clip)
	}
	c := rig.Up(t, rig.Options{Slots: 1, Catalog: catalog})
	n, token := c.Nodes[0], c.WorkerToken("evening")
	tampered := videotest.Tamper(t, rig.Encoder(t))
	tampered.Misbehave(videotest.OtherBytes)
	faulty := c.StartWorker(token, n, "--slots", "16", "--encoder", tampered.Path)
	n.AwaitWorkers(1)
	suspects := func() []string {
		cluster, err := n.API.Cluster(t.Context())
		require.NoError(t, err)
		return cluster.Suspect
	}

	// A start goes to the worker, which has far more slots than any member.
	n.Segment(media.Key{Title: "film0", Rendition: media.R360})
	c.Wick("warm", "--wait", "film1", "film3", "film4", "film5")
	rig.Await(t, "the worker is out of service", func() bool { return strings.Contains(n.SeesWorker(faulty).Fault, "wrong bytes") })
	rig.Await(t, "its titles are listed", func() bool { return len(suspects()) > 0 })
	c.Wick("warm", "--wait", "film2")
	faulty.Send(syscall.SIGKILL)
	n.AwaitWorkers(0)
	assert.NotContains(t, suspects(), "film2")
	assert.Contains(t, c.Wick("status"), "may have wrong bytes: film")

	c.Wick("catalog", "import", c.WriteFile("again.csv", catalog), "--replace", "--reencode")
	rig.Await(t, "no title is listed", func() bool { return len(suspects()) == 0 })
}

func TestAWorkerWithAFolderListsTheTitlesFromBeforeItsRestart(t *testing.T) {
	listsEarlierTitles(t, t.TempDir())
}

func TestAWorkerWithNoFolderListsTheTitlesFromBeforeItsRestart(t *testing.T) {
	listsEarlierTitles(t, "")
}

// Any one start may go to a member, or be shared, so the test asks until the worker has had one.
func listsEarlierTitles(t *testing.T, folder string) {
	const segments, laterTitles, laterSegments = 2000, 20, 15
	catalog := "id,source\n"
	clip := rig.Clip(t, "320x180", 4*laterSegments)
	for i := range laterTitles {
		catalog += fmt.Sprintf("later%d,%s\n", i, clip)
	}
	c := rig.Up(t, rig.Options{Slots: 1, Catalog: catalog})
	c.Wick("catalog", "import", c.WriteFile("earlier.csv", fmt.Sprintf("id,duration\nearlier,%d\n", 4*segments)))
	n, token := c.Nodes[0], c.WorkerToken("evening")
	tampered := videotest.Tamper(t, rig.Encoder(t))
	start := func() *rig.Worker {
		w := c.StartWorker(token, n, "--slots", "16", "--encoder", tampered.Path, "--data", folder)
		n.AwaitWorkers(1)
		return w
	}
	first := start()
	var next uint32
	rig.Await(t, "the worker has noted its work", func() bool {
		n.Segment(media.Key{Title: "earlier", Rendition: media.R360, Index: next % segments})
		next += 7
		lists := []string{filepath.Join(folder, "encoded-tracks")}
		if folder == "" {
			lists, _ = filepath.Glob(filepath.Join(filepath.Dir(n.Data), "*", "workers-tracks", "*"))
		}
		return slices.ContainsFunc(lists, func(list string) bool {
			names, _ := os.ReadFile(list)
			return strings.Contains(string(names), "earlier")
		})
	})
	first.Send(syscall.SIGKILL)
	n.AwaitWorkers(0)
	// A worker's first segment is checked. It must not be one of this title's, whose stand-in never errs.
	c.Wick("catalog", "withdraw", "earlier")

	tampered.Misbehave(videotest.OtherBytes)
	start()
	var later uint32
	rig.Await(t, "the earlier title is listed", func() bool {
		// Each title is played through, so most requests are no starts, and are not shared.
		title := media.TitleID(fmt.Sprint("later", later/laterSegments%laterTitles))
		n.Segment(media.Key{Title: title, Rendition: media.R360, Index: later % laterSegments})
		later++
		cluster, err := n.API.Cluster(t.Context())
		return err == nil && slices.Contains(cluster.Suspect, "earlier")
	})
}
