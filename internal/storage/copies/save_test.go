package copies_test

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/copies/client"
	"github.com/wick-cluster/wick/internal/storage/copies/copiestest"
	"github.com/wick-cluster/wick/internal/storage/disk/disktest"
	"github.com/wick-cluster/wick/internal/storage/home"
)

// save has n1 save and record a segment, and returns its holders.
func save(t *testing.T, c *copiestest.Cluster, index int, priority media.Priority, prefer member.ID) []member.ID {
	t.Helper()
	s := copiestest.NewSegment(index, []int{2000, 2000, 100_000}[index%3])
	claim, err := c.Node(1).Save(t.Context(), s.Key, s.Body, priority, prefer)
	require.NoError(t, err)
	require.Equal(t, ledger.Accepted, c.Claim(s, claim.Receipts))
	holders := c.Record(s).Holders
	for _, id := range holders {
		body, err := c.Node(id).Store.Get(s.Copy)
		require.NoError(t, err)
		require.Equal(t, s.Body, body)
	}
	return holders
}

func TestSaveChoosesHolders(t *testing.T) {
	type cluster = *copiestest.Cluster
	stall := func(t *testing.T, c cluster, id member.ID) { t.Cleanup(c.Node(id).Disk.Stall()) }
	for name, tc := range map[string]struct {
		hosts  []string
		prefer member.ID
		fault  func(*testing.T, cluster)
		want   []member.ID
	}{
		"the viewer's origin":            {[]string{"a", "b", "c", "d"}, 3, nil, []member.ID{1, 3}},
		"not an origin on the same host": {[]string{"a", "a", "b"}, 2, nil, []member.ID{1, 3}},
		"one host is all there is":       {[]string{"a", "a"}, 0, nil, []member.ID{1, 2}},
		"the other host is down":         {[]string{"a", "a", "b"}, 3, func(_ *testing.T, c cluster) { c.SetDown(3) }, []member.ID{1, 2}},
		"the other host is only said to be down": {[]string{"a", "a", "b"}, 0, func(_ *testing.T, c cluster) {
			c.SetDown(3)
			c.Peers.Heal()
		}, []member.ID{1, 3}},
		"around a full peer":              {[]string{"a", "b", "c"}, 2, func(_ *testing.T, c cluster) { c.Node(2).Disk.Free.Store(0) }, []member.ID{1, 3}},
		"around a stalled peer":           {[]string{"a", "b", "c"}, 2, func(t *testing.T, c cluster) { stall(t, c, 2) }, []member.ID{1, 3}},
		"around a draining peer":          {[]string{"a", "b", "c"}, 2, func(_ *testing.T, c cluster) { c.Drain(2) }, []member.ID{1, 3}},
		"around its own stalled disk":     {[]string{"a", "b", "c"}, 0, func(t *testing.T, c cluster) { stall(t, c, 1) }, []member.ID{2, 3}},
		"around its own failing disk":     {[]string{"a", "b", "c"}, 0, func(_ *testing.T, c cluster) { c.Node(1).Disk.FailWrites(syscall.EIO) }, []member.ID{2, 3}},
		"not itself while it is draining": {[]string{"a", "b", "c"}, 0, func(_ *testing.T, c cluster) { c.Drain(1) }, []member.ID{2, 3}},
		"a slow host before the same host": {[]string{"a", "a", "b"}, 3, func(_ *testing.T, c cluster) {
			time.AfterFunc(300*time.Millisecond, c.Node(3).Disk.Stall())
		}, []member.ID{1, 3}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := copiestest.InMemory(t, tc.hosts...)
				if tc.fault != nil {
					tc.fault(t, c)
				}
				// A background save hedges late, so a busy machine does not change the outcome.
				require.ElementsMatch(t, tc.want, save(t, c, len(name), media.Prewarm, tc.prefer))
			})
		})
	}
}

func TestOnlyPlaybackFallsBackToOneHostWhileAnotherSeemsLive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, s := copiestest.InMemory(t, "a", "a", "b", "b"), copiestest.NewSegment(100, 100)
		c.Peers.Partition(3, 4)
		require.ElementsMatch(t, []member.ID{1, 2}, save(t, c, 0, media.Playback, 3))
		_, err := c.Node(1).Save(t.Context(), s.Key, s.Body, media.Prewarm, member.None)
		require.ErrorIs(t, err, client.ErrNoRoom)
	})
}

func TestAViewersCopiesShareNoHostWhileAnotherIsLiveButTakesNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := copiestest.InMemory(t, "a", "a", "b")
		t.Cleanup(c.Node(3).Disk.Stall())
		holders := save(t, c, 0, media.Playback, member.None)
		known.Bug(t, "{0x1, 0x2} does not contain", func(t require.TestingT) { require.Contains(t, holders, member.ID(3)) })
	})
}

func TestAHostThatKeepsStallingGetsItsWholeTimeForEveryCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := copiestest.InMemory(t, "a", "a", "b")
		var told time.Time
		c.Node(1).OnAwaitHost(func(media.Key) { told = time.Now() })
		c.Degrade(3)
		for index, stall := range []time.Duration{3 * time.Second, 1900 * time.Millisecond, 3 * time.Second, time.Second} {
			time.AfterFunc(stall, c.Node(3).Disk.Stall())
			began := time.Now()
			holders := save(t, c, index, media.Playback, member.None)
			require.Equal(t, stall < 2*time.Second, slices.Contains(holders, 3), "a stall of %v", stall)
			require.Less(t, time.Since(began), 2200*time.Millisecond)
			require.WithinRange(t, told, began, began.Add(300*time.Millisecond), "the worker is told before it would call the save stuck")
			time.Sleep(stall)
		}
	})
}

func TestTheNodesOfASlowHostShareOneWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := copiestest.InMemory(t, "a", "a", "b", "b", "b")
		var told time.Time
		c.Node(1).OnAwaitHost(func(media.Key) { told = time.Now() })
		c.Degrade(3, 4, 5)
		for index := range 30 {
			stall := time.Duration(1+index%2) * 1800 * time.Millisecond // slow saves make hedges late
			for id := member.ID(3); id <= 5; id++ {
				time.AfterFunc(stall, c.Node(id).Disk.Stall())
			}
			began := time.Now()
			save(t, c, index, media.Start, member.None)
			require.Less(t, time.Since(began), 2100*time.Millisecond)
			require.WithinRange(t, told, began, began.Add(300*time.Millisecond))
			time.Sleep(stall)
		}
	})
}

func TestASaveThatReachesNobodyDoesNotPassForOneThatWaitsForAHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := copiestest.InMemory(t, "a", "a", "b")
		c.Node(1).OnAwaitHost(func(media.Key) { t.Error("another worker might do better") })
		time.AfterFunc(1500*time.Millisecond, c.Node(2).Disk.Stall())
		time.AfterFunc(time.Second, c.Node(3).Disk.Stall())
		save(t, c, 0, media.Playback, member.None)
		time.Sleep(time.Second)
	})
}

func TestADrainingNodeIsAViewersLastResort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := copiestest.InMemory(t, "a", "b")
		c.Drain(2)
		require.ElementsMatch(t, []member.ID{1, 2}, save(t, c, 0, media.Playback, member.None))
	})
}

func TestAnUrgentSaveGetsPastSeveralStalledPeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := copiestest.InMemory(t, "a", "b", "c", "d", "e")
		for id := member.ID(2); id <= 4; id++ {
			t.Cleanup(c.Node(id).Disk.Stall())
		}
		require.ElementsMatch(t, []member.ID{1, 5}, save(t, c, 0, media.Start, 2))
	})
}

func TestSecondCopiesSpreadOverOtherHosts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hosts []string
		for i := range 12 {
			hosts = append(hosts, fmt.Sprint("h", i%4))
		}
		c := copiestest.InMemory(t, hosts...)
		used := map[member.ID]bool{}
		for i := range 300 {
			holders := save(t, c, i, media.Playback, member.None)
			require.NotEqual(t, c.Host(holders[0]), c.Host(holders[1]))
			used[holders[0]], used[holders[1]] = true, true
		}
		require.GreaterOrEqual(t, len(used), 10)
	})
}

func TestSaveFailsWithOneCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, s := copiestest.InMemory(t, "a", "b"), copiestest.NewSegment(0, 100)
		c.Node(2).Disk.Free.Store(0)
		_, err := c.Node(1).Save(t.Context(), s.Key, s.Body, media.Playback, member.None)
		require.ErrorIs(t, err, client.ErrNoRoom)
		require.ErrorContains(t, err, "disk full")
	})
}

func TestADeletedTitleIsNoLackOfRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, s := copiestest.InMemory(t, "a", "b"), copiestest.NewSegment(0, 100)
		c.Apply(ledger.Command{})
		c.Apply(ledger.Command{Delete: []ledger.Deletion{{ID: s.Key.Title, Whole: true}}})
		_, err := c.Node(1).Save(t.Context(), s.Key, s.Body, media.Prewarm, member.None)
		require.ErrorContains(t, err, "deleted")
		require.NotErrorIs(t, err, client.ErrNoRoom)
	})
}

func TestRoomGoesToPlaybackThenRepairThenPrewarm(t *testing.T) {
	for free, least := range map[uint64]media.Priority{50: media.Prewarm, 10: media.Pinned, 2: media.Lookahead} {
		t.Run(least.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := copiestest.InMemory(t, "a", "b")
				c.Node(2).Disk.Free.Store(disktest.Capacity / 100 * free)
				for p := media.Start; p <= media.Prewarm; p++ {
					s := copiestest.NewSegment(int(p), 100)
					_, err := c.Node(1).Save(t.Context(), s.Key, s.Body, p, member.None)
					require.Equal(t, p > least, errors.Is(err, client.ErrNoRoom), "%s: %v", p, err)
				}
				require.Equal(t, least != media.Prewarm, c.Node(1).Tight(), "prewarm stops where it can't be saved")
			})
		})
	}
}

func TestSaveWithNoViewerWaitingGivesTheHomeACopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := copiestest.InMemory(t, "a", "a", "b", "b", "c", "c")
		ring := home.NewRing([]member.Member{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}, {ID: 5}, {ID: 6}})
		for index := range 20 {
			want := ring.Of(copiestest.NewSegment(index, 1).Key.String(), func(member.ID) bool { return true })
			require.Contains(t, save(t, c, index, media.Prewarm, member.None), want)
		}
	})
}

func TestLookaheadGoesWhereItsViewerWillAsk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := copiestest.InMemory(t, "a", "b", "c", "d", "e", "f")
		ring := home.NewRing([]member.Member{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}, {ID: 5}, {ID: 6}})
		homeOf := func(index int) member.ID {
			return ring.Of(copiestest.NewSegment(index, 1).Key.String(), func(member.ID) bool { return true })
		}
		// A lookahead goes around a node that takes 100 ms, so its holders would depend on the machine.
		choices := func(index int, origin member.ID) []member.ID {
			return c.Node(1).FirstChoices(copiestest.NewSegment(index, 1).Key, media.Lookahead, origin)
		}
		for index := 1; index < 20; index += 2 {
			require.Equal(t, []member.ID{homeOf(index), 1}, choices(index, homeOf(index-1)), "it follows the homes")
			stays := homeOf(index)%6 + 1
			require.Equal(t, []member.ID{1, stays}, choices(index+1, stays))
		}
	})
}

func TestAReceiptDiesWithItsBoot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, s := copiestest.InMemory(t, "a", "b"), copiestest.NewSegment(0, 100)
		receipts, old := c.Hold(s, 1, 2), c.Node(2)
		c.Restart(2, disktest.NewDisk())
		require.Equal(t, ledger.BadCopies, c.Claim(s, receipts))
		_, err := old.Hold(t.Context(), s.Copy, s.Body)
		require.Error(t, err)
	})
}
