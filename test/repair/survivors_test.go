package repair_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/node/local"
	"github.com/wick-cluster/wick/test/rig"
)

// recoverWith stops every node, lets damage change their folders, and accepts the loss.
func recoverWith(t *testing.T, c *rig.Cluster, damage func(), flags ...string) {
	t.Helper()
	rig.Kill(c.Nodes...)
	damage()
	for _, n := range c.Nodes {
		n.Start()
	}
	for _, n := range c.Nodes {
		rig.Await(t, n.ID+" answers", func() bool { return n.Get("/readyz").Err == nil })
	}
	rig.Run(t, rig.Binary(t), append([]string{"recover", "--accept-loss", "--cluster", filepath.Join(c.Dir, local.ClusterFileName)}, flags...)...)
	c.Coordinator()
}

func loseLedgers(t *testing.T, nodes ...*rig.Node) {
	for _, n := range nodes {
		require.NoError(t, os.RemoveAll(filepath.Join(n.Data, "raft")))
		require.NoError(t, os.RemoveAll(filepath.Join(n.Data, "ledger")))
	}
}

// requireRecordedAgain waits for the records with no viewer to prompt them, and wants nothing encoded.
func requireRecordedAgain(t *testing.T, c *rig.Cluster, saved rig.Saved) {
	t.Helper()
	saved.AwaitRepair(c.Nodes[0])
	saved.ServedBy(c.Nodes...)
	require.Zero(t, c.Metric("wick_segments_rebuilt_total")+c.Metric("wick_swept_copies_total"))
	for key := range saved {
		require.Zero(t, c.Nodes[0].Record(key).Epoch, "%s was recorded again, not made again", key)
	}
}

// saveOpenings saves the first segment of so many titles of the catalogue, after those that are skipped.
func saveOpenings(t *testing.T, c *rig.Cluster, skip, count int) rig.Saved {
	saved := rig.Saved{}
	for _, row := range strings.Split(rig.Titles(skip+count, 600), "\n")[1+skip : 1+skip+count] {
		key := media.Key{Title: media.TitleID(strings.Split(row, ",")[0])}
		saved[key] = c.Nodes[len(saved)%len(c.Nodes)].Segment(key).Whole(t)
	}
	return saved
}

func TestCopiesOutliveEveryLedger(t *testing.T) {
	if rig.Simulates(t, TestCopiesOutliveEveryLedger) {
		return
	}
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{})
	saved := saveOpenings(t, c, 0, 8)
	recoverWith(t, c, func() { loseLedgers(t, c.Nodes...) }, "--no-backup")
	rig.Await(t, "the copies are counted", func() bool { return c.Metric("wick_unproven_copies") >= 16 })
	rig.Await(t, "the log says so", func() bool { return strings.Contains(c.Nodes[0].Log(), "keeping copies that have no record") })

	c.Wick("catalog", "import", c.WriteFile("again.csv", rig.Titles(200, 600)))
	for key, digest := range saved { // at once, to race with the recording
		require.Equal(t, digest, c.Nodes[0].Segment(key).Whole(t))
	}
	requireRecordedAgain(t, c, saved)
}

func TestCopiesOutliveALedgerThatIsBehind(t *testing.T) {
	if rig.Simulates(t, TestCopiesOutliveALedgerThatIsBehind) {
		return
	}
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{})
	behind := c.Nodes[2]
	behind.Kill()
	c.Coordinator(c.Except(behind)...)
	all := c.Nodes
	c.Nodes = c.Except(behind)
	saved := saveOpenings(t, c, 0, 8)
	c.Nodes = all
	recoverWith(t, c, func() { loseLedgers(t, c.Except(behind)...) }, "--no-backup")
	requireRecordedAgain(t, c, saved)
}

func TestCopiesThatAreNewerThanTheBackup(t *testing.T) {
	if rig.Simulates(t, TestCopiesThatAreNewerThanTheBackup) {
		return
	}
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{})
	older := saveOpenings(t, c, 0, 4)
	file := filepath.Join(t.TempDir(), "ledger.backup")
	c.Wick("ledger", "backup", file)
	newer := saveOpenings(t, c, 4, 4)

	recoverWith(t, c, func() { loseLedgers(t, c.Nodes...) })
	rig.Await(t, "every disk has been surveyed", func() bool { return c.Metric("wick_unproven_copies") >= 16 })
	c.Restore(file)
	requireRecordedAgain(t, c, newer)
	older.AwaitRepair(c.Nodes[0])
	older.ServedBy(c.Nodes...)
}

func TestADeletionOutlivesEveryLedger(t *testing.T) {
	if rig.Simulates(t, TestADeletionOutlivesEveryLedger) {
		return
	}
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{})
	kept := saveOpenings(t, c, 0, 2)
	importCSV := func(rows string, flags ...string) {
		c.Wick(append([]string{"catalog", "import", c.WriteFile("more.csv", "id,duration\n"+rows)}, flags...)...)
	}
	importCSV("gone,8\ncut,8\n")
	importCSV("cut,12\n", "--replace")
	gone, oldCut, newCut := media.Key{Title: "gone"}, media.Key{Title: "cut"}, media.Key{Title: "cut~2"}
	c.Nodes[0].Segment(gone).Whole(t)
	kept[newCut] = c.Nodes[0].Segment(newCut).Whole(t)
	file := filepath.Join(t.TempDir(), "ledger.backup")
	c.Wick("ledger", "backup", file)
	c.Wick("catalog", "delete", "gone", "--yes", "--wait")
	c.Wick("catalog", "delete", "cut", "--old-revisions", "--yes", "--wait")

	recoverWith(t, c, func() { loseLedgers(t, c.Nodes...) })
	c.Restore(file)
	kept.ServedBy(c.Nodes...)
	for _, n := range c.Nodes {
		for _, key := range []media.Key{gone, oldCut} {
			require.Contains(t, []int{http.StatusNotFound, http.StatusGone}, n.Segment(key).Status, "%s on %s", key, n.ID)
		}
	}
}

func TestADeletionErasesTheTracksThatOnlyALostLedgerKnew(t *testing.T) {
	if rig.Simulates(t, TestADeletionErasesTheTracksThatOnlyALostLedgerKnew) {
		return
	}
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Catalog: rig.Titles(2, 600)})
	c.ShortenLease()
	saveOpenings(t, c, 0, 2)
	recoverWith(t, c, func() { loseLedgers(t, c.Nodes...) }, "--no-backup")
	c.Wick("catalog", "import", c.WriteFile("other.csv", rig.Titles(1, 300)))

	require.Contains(t, c.Refuses("catalog", "delete", "never", "--yes"), "no title")
	// One has other media now, and one is unknown. No ledger remembers that no folder was out of reach.
	c.Wick("catalog", "delete", "t00001", "t00002", "--yes", "--wait", "--folders-gone", "unknown")
	for _, n := range c.Nodes {
		require.Empty(t, n.Copies(), n.ID)
	}
}
