package copies_test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/copies"
	"github.com/wick-cluster/wick/internal/storage/copies/copiestest"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

const servedBytes = "wick_copy_served_bytes_total"

func assertFetches(t *testing.T, n *copiestest.Node, s copiestest.Segment, r ledger.Record) {
	t.Helper()
	body, err := n.Read(t.Context(), s.Key, r, nil)
	if assert.NoError(t, err) {
		assert.True(t, bytes.Equal(s.Body, body.Bytes()))
		body.Release()
	}
}

func TestOneSoundHolderIsEnough(t *testing.T) {
	for name, s := range map[string]copiestest.Segment{"small": copiestest.NewSegment(0, 5000), "large": copiestest.NewSegment(0, 100_000), "streamed": copiestest.NewSegment(0, 700_000)} {
		t.Run(name+" by its digest", func(t *testing.T) { fetchPastOneBadHolder(t, s, 0) })
		t.Run(name+" by its checksum", func(t *testing.T) { fetchPastOneBadHolder(t, s, media.ChecksumOf(s.Body)) })
	}
}

func fetchPastOneBadHolder(t *testing.T, s copiestest.Segment, quick media.Checksum) {
	type cluster = *copiestest.Cluster
	for name, fault := range map[string]func(*testing.T, cluster, member.ID){
		"corrupt": func(t *testing.T, c cluster, id member.ID) { require.NoError(t, c.Node(id).Disk.Rot(s.Body)) },
		"missing": func(t *testing.T, c cluster, id member.ID) { require.NoError(t, c.Node(id).Store.Remove(s.Copy)) },
		"stalled": func(t *testing.T, c cluster, id member.ID) { t.Cleanup(c.Node(id).Disk.Stall()) },
		"dead":    func(t *testing.T, c cluster, id member.ID) { require.NoError(t, c.Peers.Net(id).Close()) },
		"garbling": func(_ *testing.T, c cluster, id member.ID) {
			c.Peers.Restart(id).Mux().HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
				w.Header().Set("Content-Length", fmt.Sprint(len(s.Body)))
				_, _ = w.Write(make([]byte, len(s.Body)))
			})
		},
	} {
		for _, bad := range []member.ID{1, 2} {
			t.Run(name+"/"+bad.String(), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					c := copiestest.InMemory(t, "a", "b", "c")
					r := c.Place(s, 1, 2)
					r.Facts.Checksum = quick
					fault(t, c, bad)
					assertFetches(t, c.Node(3), s, r)
					assertFetches(t, c.Node(bad), s, r)
				})
			})
		}
	}
}

func TestACorruptCopyIsReportedUntilItIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, s := copiestest.InMemory(t, "a", "b"), copiestest.NewSegment(0, 100)
		r := c.Place(s, 1, 2)
		require.NoError(t, c.Node(1).Disk.Rot(s.Body))
		_, err := c.Node(1).Check(t.Context(), s.Copy)
		require.ErrorIs(t, err, disk.ErrCorrupt)
		assertFetches(t, c.Node(1), s, r)
		require.Equal(t, []disk.Copy{s.Copy}, c.Node(1).Damaged())
		c.Hold(s, 1)
		require.Empty(t, c.Node(1).Damaged())
	})
}

func TestAHolderFindsRotAsItStreams(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, s := copiestest.InMemory(t, "a", "b", "c"), copiestest.NewSegment(0, 700_000)
		r := c.Place(s, 1, 2)
		r.Facts.Checksum = media.ChecksumOf(s.Body)
		for _, id := range r.Holders {
			require.NoError(t, c.Node(id).Disk.Rot(s.Body))
		}
		_, err := c.Node(3).Read(t.Context(), s.Key, r, nil)
		require.ErrorIs(t, err, copies.ErrUnreachable)
		for _, id := range r.Holders {
			require.Equal(t, []disk.Copy{s.Copy}, c.Node(id).Damaged())
			require.Less(t, c.Node(id).Count(servedBytes), float64(len(s.Body)))
		}
	})
}

func TestSilentHoldersCallForAnEncodeAndMayStillAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, s := copiestest.InMemory(t, "a", "b", "c"), copiestest.NewSegment(0, 100)
		r := c.Place(s, 1, 2)
		resume := c.Node(1).Disk.Stall()
		t.Cleanup(c.Node(2).Disk.Stall())
		body, err := c.Node(3).Read(t.Context(), s.Key, r, resume)
		require.NoError(t, err)
		require.Equal(t, s.Body, body.Bytes())
	})
}

func TestHoldersThatLackTheCopyAreUnreachable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, s := copiestest.InMemory(t, "a", "b", "c"), copiestest.NewSegment(0, 100)
		r := c.Place(s, 1, 2)
		require.NoError(t, c.Node(1).Store.Remove(s.Copy))
		require.NoError(t, c.Node(2).Store.Remove(s.Copy))
		_, err := c.Node(3).Read(t.Context(), s.Key, r, nil)
		require.ErrorIs(t, err, copies.ErrUnreachable)
	})
}

func TestWaitersShareOneReadThatOutlivesTheFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, s := copiestest.InMemory(t, "a", "b", "c"), copiestest.NewSegment(0, 5000)
		r := c.Place(s, 1, 2)
		c.SetDown(2)
		resume := c.Node(1).Disk.Stall()
		gone, leave := context.WithCancel(t.Context())
		leave()
		_, err := c.Node(3).Read(gone, s.Key, r, nil)
		require.ErrorIs(t, err, context.Canceled)

		var waiters sync.WaitGroup
		for range 100 {
			waiters.Go(func() { assertFetches(t, c.Node(3), s, r) })
		}
		resume()
		waiters.Wait()
		require.NoError(t, c.Peers.Net(1).Close())
		require.LessOrEqual(t, c.Node(1).Count(servedBytes), float64(len(s.Body)))
	})
}

func TestAHotSegmentSpreadsByReferral(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodes = 30
		var hosts []string
		for i := range nodes {
			hosts = append(hosts, fmt.Sprint("h", i))
		}
		c, s := copiestest.InMemory(t, hosts...), copiestest.NewSegment(0, 100_000)
		r := c.Place(s, 1, 2)
		for id := member.ID(3); id <= nodes; id++ {
			assertFetches(t, c.Node(id), s, r)
			if id == 20 { // a referral to a dead node costs time, not the segment
				c.Peers.Partition(3, 4, 5, 6, 7, 8, 9, 10)
			}
			if id == 22 {
				c.Peers.Heal()
			}
		}
		fromHolders := (c.Node(1).Count(servedBytes) + c.Node(2).Count(servedBytes)) / float64(len(s.Body))
		require.Less(t, fromHolders, float64(nodes-2)*2/3)
	})
}
