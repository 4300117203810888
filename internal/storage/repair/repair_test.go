package repair_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/copies/copiestest"
	"github.com/wick-cluster/wick/internal/storage/disk/disktest"
	"github.com/wick-cluster/wick/internal/storage/repair"
)

const (
	size     = 3000
	poll     = 5 * time.Millisecond
	patience = 20 * time.Second

	sweepAfter = 200 * time.Millisecond
)

// cluster runs repair on every node. Its coordinator encodes a segment again on request.
type cluster struct {
	*copiestest.Cluster
	t         *testing.T
	tune      func(*repair.Config)
	segments  []copiestest.Segment
	services  map[member.ID]*repair.Service
	stops     map[member.ID]func()
	noEncoder bool
	noSlots   bool     // so an encode never ends
	asked     sync.Map // the index of each segment that was asked to be encoded again
}

// never is require.Never on the test's own goroutine, so that no look outlives it.
func never(t *testing.T, happens func() bool, within time.Duration) {
	t.Helper()
	for began := time.Now(); time.Since(began) < within; time.Sleep(poll) {
		require.False(t, happens())
	}
}

func emptyCluster(t *testing.T, hosts ...string) *cluster {
	return &cluster{Cluster: copiestest.InMemory(t, hosts...), t: t, services: map[member.ID]*repair.Service{}, stops: map[member.ID]func(){}}
}

// newCluster saves a few segments on each pair of nodes that are on different hosts.
func newCluster(t *testing.T, hosts ...string) *cluster {
	c := emptyCluster(t, hosts...)
	for a := range hosts {
		for b := range a {
			if hosts[a] != hosts[b] {
				c.add(3, member.ID(a+1), member.ID(b+1))
			}
		}
	}
	return c
}

func (c *cluster) add(count int, holders ...member.ID) {
	for range count {
		s := copiestest.NewSegment(len(c.segments), size)
		c.Place(s, holders...)
		c.segments = append(c.segments, s)
	}
}

func (c *cluster) startAll() {
	for _, m := range c.Peers.Members() {
		c.start(m.ID)
	}
}

func (c *cluster) start(id member.ID) {
	n := c.Node(id)
	cfg := repair.Config{
		Self: id, Net: c.Peers.Net(id), Ledger: c.Ledger, Store: n.Store, Copies: n.Service, Archive: n.Archive, Commit: c, Demand: line{c, id},
		Limits: repair.Limits{Grace: 50 * time.Millisecond}, SweepAfter: sweepAfter, Poll: poll, Metrics: n.Metrics,
	}
	if c.tune != nil {
		c.tune(&cfg)
	}
	service := repair.New(cfg)
	ctx, cancel := context.WithCancel(c.t.Context())
	var running sync.WaitGroup
	running.Go(func() { service.Run(ctx) })
	c.services[id], c.stops[id] = service, func() { cancel(); running.Wait() }
	c.t.Cleanup(c.stops[id])
}

type line struct {
	*cluster
	self member.ID
}

func (l line) UpNodes() (live member.Set) {
	for _, m := range l.Peers.Members() {
		if l.Up(m.ID) && l.Up(l.self) {
			live.Add(m.ID)
		}
	}
	return live
}

func (l line) Restore(ctx context.Context, _ *media.Title, key media.Key) error {
	if l.noEncoder {
		return errors.New("no node has the build")
	}
	l.asked.Store(key.Index, true)
	if l.noSlots {
		<-ctx.Done()
		return ctx.Err()
	}
	s := copiestest.NewSegment(int(key.Index), size)
	record, _, readErr := l.Ledger.Record(key)
	claim, err := l.Node(l.self).Save(ctx, key, s.Body, media.Restore, member.None)
	if err == nil {
		_, err = l.Commit(ctx, ledger.Command{Moves: []ledger.Move{{Key: key, Digest: s.Digest, From: record.Holders, Add: claim.Receipts}}})
	}
	return errors.Join(readErr, err)
}

// reencoded lists a segment once, since a round that ends withdraws its requests and the next repeats them.
func (c *cluster) reencoded() (indexes []uint32) {
	for index := range c.asked.Range {
		indexes = append(indexes, index.(uint32))
	}
	return indexes
}

func (c *cluster) reported() (sum int) {
	for id, s := range c.services {
		if c.Up(id) {
			sum += s.UnderReplicated()
		}
	}
	return sum
}

// awaitHealth waits until each segment is readable on two live hosts, and the nodes say so.
func (c *cluster) awaitHealth() {
	c.t.Helper()
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		for _, s := range c.segments {
			record, _, err := c.Ledger.Record(s.Key)
			require.NoError(t, err)
			require.Len(t, record.Holders, 2)
			for _, id := range record.Holders {
				require.True(t, c.Up(id) && c.Node(id) != nil)
				_, err := c.Node(id).Store.Get(s.Copy)
				require.NoError(t, err)
			}
			require.NotEqual(t, c.Host(record.Holders[0]), c.Host(record.Holders[1]))
		}
		require.Zero(t, c.reported())
	}, patience, poll)
}

// awaitTidiness waits until a node has no copy but those that the ledger names.
func (c *cluster) awaitTidiness(id member.ID) {
	c.t.Helper()
	require.Eventually(c.t, func() bool {
		stored := uint64(0)
		for range c.Node(id).Store.All() {
			stored++
		}
		packed := slices.ContainsFunc(c.Node(id).Disk.Files(), func(file string) bool { return strings.HasSuffix(file, ".pack") })
		emptyPackIsLeft := stored == 0 && packed
		return stored == c.Ledger.Held(id) && !emptyPackIsLeft
	}, patience, poll)
}

func (c *cluster) heldByAny(ids ...member.ID) (n int) {
	for _, s := range c.segments {
		if slices.ContainsFunc(c.Record(s).Holders, func(id member.ID) bool { return slices.Contains(ids, id) }) {
			n++
		}
	}
	return n
}

func TestALostNodesCopiesAreReplacedAndSweptWhenItReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, "a", "b", "c", "d")
		c.startAll()
		c.SetDown(2)
		c.awaitHealth()
		require.Zero(t, c.Ledger.Held(2))
		require.Empty(t, c.reencoded())
		c.SetDown()
		c.awaitTidiness(2)
		c.awaitHealth()
	})
}

func TestAShortAbsenceIsCountedButMovesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, "a", "b", "c", "d", "e")
		c.tune = func(cfg *repair.Config) { cfg.Grace = time.Hour }
		c.startAll()
		logged := c.Ledger.Applied()
		for _, down := range [][]member.ID{{1}, {1, 5}, nil} {
			c.SetDown(down...)
			want := c.heldByAny(down...)
			require.Eventually(t, func() bool { return c.reported() == want }, patience, poll)
		}
		require.Equal(t, logged, c.Ledger.Applied())
	})
}

func TestOnlySegmentsWithNoCopyLeftAreEncodedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, "a", "b", "c", "d", "e")
		c.SetDown(1, 2)
		c.startAll()
		c.awaitHealth()
		require.ElementsMatch(t, []uint32{0, 1, 2}, c.reencoded(), "those on n1 and n2")
	})
}

func TestAWipedDiskIsRefilled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, "a", "b", "c")
		c.Restart(1, disktest.NewDisk())
		c.SetDown(1)
		c.start(1)
		require.Equal(t, 6, c.services[1].UnderReplicated(), "known before any survey")
		c.SetDown()
		c.awaitHealth()
		require.Empty(t, c.reencoded())
	})
}

func TestBothHoldersWiped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, "a", "b", "c")
		c.Restart(1, disktest.NewDisk())
		c.Restart(2, disktest.NewDisk())
		c.startAll()
		c.awaitHealth()
	})
}

func TestDamageThatNobodyReadsIsFound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, "a", "b", "c")
		c.startAll()
		rotten, deleted, both := c.segments[0], c.segments[1], c.segments[2]
		require.NoError(t, c.Node(1).Disk.Rot(rotten.Body))
		require.NoError(t, c.Node(2).Store.Remove(deleted.Copy))
		require.NoError(t, c.Node(1).Disk.Rot(both.Body))
		require.NoError(t, c.Node(2).Disk.Rot(both.Body))
		c.awaitHealth()
	})
}

func TestAFullDiskHandsOnWhatItHasLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, "a", "b", "c")
		full := disktest.NewDisk()
		full.Free.Store(0)
		c.Restart(1, full)
		c.startAll()
		c.awaitHealth()
		require.Zero(t, c.Ledger.Held(1))
	})
}

func TestRepairWaitsForRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, "a", "b", "c")
		c.Node(3).Disk.Free.Store(0)
		c.SetDown(1)
		c.startAll()
		require.Eventually(t, func() bool { return c.Ledger.Held(1) == 3 && c.reported() == 3 }, patience, poll)
		c.Node(3).Disk.Free.Store(disktest.Capacity)
		c.awaitHealth()
	})
}

func TestCopiesOnOneHostSpreadWhenAnotherReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, "a", "a", "b")
		c.startAll()
		c.SetDown(3)
		require.Eventually(t, func() bool { return c.Ledger.Held(3) == 0 && c.reported() == 0 }, patience, poll)
		c.SetDown()
		c.awaitHealth()
	})
}

func TestCopiesOnOneHostSpreadThoughNoNodeComesOrGoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, "a", "a", "b")
		c.startAll()
		for range 2 { // the second time, the first survey is over
			c.add(1, 1, 2)
			c.awaitHealth()
		}
	})
}

func TestAViewersCopiesOnOneHostSpreadWithoutASurvey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, "a", "a", "b")
		c.tune = func(cfg *repair.Config) { cfg.Poll, cfg.SweepAfter = patience/50, time.Hour } // so surveys are further apart than patience
		c.Node(1).Store.Recount(0)
		c.start(1)
		require.Eventually(t, func() bool { return c.Node(1).Store.Health().Stored == c.Ledger.Held(1)*size }, patience, poll, "the first survey ends")

		s := copiestest.NewSegment(len(c.segments), size)
		c.Peers.Partition(3)
		claim, err := c.Node(2).Save(t.Context(), s.Key, s.Body, media.Playback, member.None)
		require.NoError(t, err)
		require.Equal(t, ledger.Accepted, c.Claim(s, claim.Receipts))
		c.segments = append(c.segments, s)
		c.Peers.Heal()
		c.awaitHealth()
	})
}

func TestDrainingEmptiesNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, "a", "b", "c", "d")
		c.startAll()
		c.Drain(1)
		c.Drain(2)
		require.Eventually(t, func() bool { return c.Ledger.Held(1)+c.Ledger.Held(2) == 0 }, patience, poll)
		c.awaitHealth()
		c.awaitTidiness(1)
	})
}

func TestAPausedWorkerCannotRecordASweptCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, "a", "b")
		late := copiestest.NewSegment(100, size)
		receipts := c.Hold(late, 1, 2)
		c.startAll()
		c.awaitTidiness(1)
		require.Equal(t, ledger.BadCopies, c.Claim(late, receipts))
		c.stops[1]()
		c.stops[2]()
		c.Place(late, 1, 2)
		c.segments = append(c.segments, late)
		c.awaitHealth()
	})
}

func TestNothingIsSweptWhileABackupIsRestored(t *testing.T) {
	for name, end := range map[string]func(*cluster){
		"it ends":               func(c *cluster) { c.Apply(ledger.Command{Settings: []ledger.Setting{{Name: ledger.Restoring}}}) },
		"its node starts again": func(c *cluster) { c.Restart(3, c.Node(3).Disk) },
		"its node is down":      func(c *cluster) { c.SetDown(3) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newCluster(t, "a", "b", "c")
				c.tune = func(cfg *repair.Config) { cfg.SweepAfter = poll }
				c.Hold(copiestest.NewSegment(100, size), 1)
				c.Apply(ledger.Command{Settings: []ledger.Setting{c.Ledger.BeginRestore(3)}})
				c.start(1)
				c.start(2)
				swept := func() bool { return c.swept() > 0 }
				never(t, swept, 100*poll)
				end(c)
				require.Eventually(t, swept, patience, poll)
			})
		})
	}
}

func (c *cluster) swept() (sum float64) {
	for id := range c.services {
		sum += c.Node(id).Count("wick_swept_copies_total")
	}
	return sum
}

// This runs on the real clock: simulated time stands still while a goroutine waits for a lock of the hung disk.
func TestAHolderWhoseDiskHangsIsReplaced(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "a", "b", "c")
	c.startAll()
	t.Cleanup(c.Node(3).Disk.Stall())
	require.Eventually(t, func() bool { c.Assess(); return c.Ledger.Held(3) == 0 }, patience, poll)
	c.awaitHealth()
}

func TestRepairLeavesPlaybackItsRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, "a", "b", "c")
		c.Node(3).Disk.Free.Store(disktest.Capacity / 50)
		require.Eventually(t, func() bool { return !c.Node(3).Store.Health().TakesRepair() }, patience, poll)
		c.SetDown(1)
		c.startAll()
		require.Eventually(t, func() bool { return c.Ledger.Held(1) == 3 }, patience, poll)
		never(t, func() bool { return c.Ledger.Held(3) > 6 }, 100*poll)
		require.Equal(t, 3, c.reported())
	})
}

func TestFullNodesShedCopiesToOneWithRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, "a", "b", "c")
		c.Node(1).Disk.Free.Store(0)
		c.Node(2).Disk.Free.Store(0)
		c.startAll()
		require.Eventually(t, func() bool { c.Assess(); return c.Ledger.Held(3) == uint64(len(c.segments)) && c.swept() >= 3 }, patience, poll)
		c.awaitHealth()
	})
}

// This hangs disks too, and so runs on the real clock.
func TestTheCountNeedsNoSurvey(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.tune = func(cfg *repair.Config) { cfg.Grace = time.Hour }
	c.startAll()
	c.awaitHealth()
	t.Cleanup(c.Node(2).Disk.Stall()) // so that no walk ends
	t.Cleanup(c.Node(3).Disk.Stall())
	c.SetDown(1)
	require.Eventually(t, func() bool { return c.reported() == 6 }, patience, poll)
}

func TestRepairKeepsToItsRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, "a", "b")
		c.add(17, 1, 2)
		c.tune = func(cfg *repair.Config) { cfg.Rate = 20 * size }
		c.Restart(1, disktest.NewDisk())
		start := time.Now()
		c.startAll()
		c.awaitHealth()
		require.Greater(t, time.Since(start), 900*time.Millisecond)
	})
}
