package repair_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/internal/storage/copies/copiestest"
	"github.com/wick-cluster/wick/internal/storage/disk/disktest"
	"github.com/wick-cluster/wick/internal/storage/repair"
)

// distant is a log whose commits take 40 ms.
type distant struct{ *cluster }

func (d distant) Commit(ctx context.Context, command ledger.Command) (*ledger.Result, error) {
	sleep.For(ctx, 40*time.Millisecond)
	return d.cluster.Commit(ctx, command)
}

// importNewTitle adds a title of which no node has a copy. Its result saves a start's segment, or gives up after 3 s.
func (c *cluster) importNewTitle() (save func() error) {
	c.Apply(ledger.Command{Titles: []media.Title{{ID: "new", Plan: media.StandInPlan(time.Minute, media.StandIn{Burn: 1, BytesScale: 1})}}})
	return func() error {
		ctx, cancel := context.WithTimeout(c.t.Context(), 3*time.Second)
		defer cancel()
		_, err := c.Node(3).Save(ctx, media.Key{Title: "new"}, make([]byte, size), media.Start, member.None)
		return err
	}
}

func TestEditsStopNoSaveAfterARecoveryThatLostATitle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, "a", "b", "c")
		c.tune = func(cfg *repair.Config) { cfg.Commit = distant{c} }
		c.LoseLedger()
		save := c.importNewTitle()
		c.startAll()
		time.Sleep(time.Second)
		require.NoError(t, save())

		editing, stop := context.WithCancel(t.Context())
		var editor sync.WaitGroup
		editor.Go(func() {
			for popularity := 1.0; sleep.For(editing, 20*time.Millisecond); popularity++ {
				c.Apply(ledger.Command{Since: c.Ledger.Applied(), Edits: []ledger.Edit{{ID: "new", Popularity: &popularity}}})
			}
		})
		time.Sleep(time.Second)
		err := save()
		stop()
		editor.Wait()
		known.Bug(t, "still recording", func(t require.TestingT) { require.NoError(t, err) })
	})
}

func TestANewTitleIsSavedWhileAnothersSurvivorsAreCopied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := emptyCluster(t, "a", "b", "c")
		c.add(300, 1, 2)
		c.Restart(2, disktest.NewDisk())
		c.Peers.SpreadOut(20 * time.Millisecond)
		c.LoseLedger()
		c.Import(copiestest.Length)
		save := c.importNewTitle()
		c.startAll()
		time.Sleep(time.Second)
		err := save()
		c.awaitHealth()
		require.NoError(t, save())
		known.Bug(t, "still recording", func(t require.TestingT) { require.NoError(t, err) })
	})
}

func TestANodeThatKeepsRestartingStopsNoRepairOfALargeDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := emptyCluster(t, "a", "b", "c")
		c.add(10, 1, 2)
		lost, large := c.segments[0], c.Node(1)
		require.NoError(t, large.Store.Remove(lost.Copy))
		large.Disk.FS = errorfs.Wrap(large.Disk.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpList {
				time.Sleep(time.Second)
			}
			return nil
		}))
		c.startAll()
		for range 30 {
			c.SetDown(3)
			time.Sleep(400 * time.Millisecond)
			c.SetDown()
			time.Sleep(400 * time.Millisecond)
		}
		isMended := func() bool {
			return !slices.ContainsFunc(c.Record(lost).Holders, func(id member.ID) bool {
				_, err := c.Node(id).Store.Get(lost.Copy)
				return err != nil
			})
		}
		mendedMeanwhile := isMended()
		require.Eventually(t, isMended, patience, poll)
		known.Bug(t, "Should be true", func(t require.TestingT) { require.True(t, mendedMeanwhile) })
	})
}
