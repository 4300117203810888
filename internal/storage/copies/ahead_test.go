package copies_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/copies/copiestest"
)

const storedBytes = "wick_copy_stored_bytes_total"

// In these tests n1 holds the lease and makes the first part, and n2 is the origin.

func TestTheOriginGetsItsCopyWhateverCameAhead(t *testing.T) {
	s := copiestest.NewSegment(0, 100_000)
	first, second := s.Body[:40_000], s.Body[40_000:]
	for name, sendSecond := range map[string]func(*copiestest.Cluster){
		"both parts":             func(c *copiestest.Cluster) { c.Node(1).SendAhead(2, s.Key, 1, second) },
		"a part that it made":    func(c *copiestest.Cluster) { c.Node(2).SendAhead(2, s.Key, 1, second) },
		"a part that is wrong":   func(c *copiestest.Cluster) { c.Node(2).SendAhead(2, s.Key, 1, first) },
		"a part that is too big": func(c *copiestest.Cluster) { c.Node(2).SendAhead(2, s.Key, 1, make([]byte, 65<<20)) },
		"one part":               func(*copiestest.Cluster) {},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := copiestest.InMemory(t, "a", "b")
				c.Node(1).SendAhead(2, s.Key, 0, first)
				sendSecond(c)
				claim, err := c.Node(1).Save(t.Context(), s.Key, s.Body, media.Start, 2)
				require.NoError(t, err)
				require.Equal(t, ledger.Accepted, c.Claim(s, claim.Receipts))
				require.ElementsMatch(t, []member.ID{1, 2}, c.Record(s).Holders)
				body, err := c.Node(2).Store.Get(s.Copy)
				require.NoError(t, err)
				require.Equal(t, s.Body, body)
				require.EqualValues(t, len(s.Body), c.Node(2).Count(storedBytes))
			})
		})
	}
}

func TestAPartIsCollectedWhetherItIsLeftBeforeOrAfter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := copiestest.InMemory(t, "a", "b", "c")
		for index, delay := range []time.Duration{0, time.Second} {
			s := copiestest.NewSegment(index, 100)
			time.AfterFunc(delay, func() { assert.NoError(t, c.Node(1).LeavePart(t.Context(), 2, s.Key, 1, s.Body)) })
			time.Sleep(500 * time.Millisecond)
			part, err := c.Node(3).CollectPart(t.Context(), 2, s.Key, 1)
			require.NoError(t, err)
			require.Equal(t, s.Body, part)
		}
		_, err := c.Node(3).CollectPart(t.Context(), 2, copiestest.NewSegment(2, 100).Key, 1)
		require.ErrorContains(t, err, "did not come")
	})
}

func TestAnOriginThatHasThePartsNeedsOnlyTheName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, s := copiestest.InMemory(t, "a", "b"), copiestest.NewSegment(0, 100_000)
		require.Eventually(t, func() bool { // parts are kept only for a moment
			c.Node(1).SendAhead(2, s.Key, 0, s.Body[:40_000])
			c.Node(2).SendAhead(2, s.Key, 1, s.Body[40_000:])
			resp, err := c.Peers.Net(1).Do(t.Context(), 2, http.MethodPut, "/copies/v1/join?copy="+s.String(), nil)
			return err == nil && resp.Body.Close() == nil && resp.StatusCode == http.StatusOK
		}, time.Minute, time.Millisecond)
		require.EqualValues(t, len(s.Body), c.Node(2).Count(storedBytes))
	})
}

func TestAnOriginGetsTheWholeCopyOnlyIfItCanNotJoin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, joins := range []bool{true, false} { // the first release does not
			c, s := copiestest.InMemory(t, "a", "b"), copiestest.NewSegment(0, 100_000)
			var got atomic.Int64
			take := func(w http.ResponseWriter, r *http.Request) {
				got.Add(r.ContentLength)
				assert.NoError(t, cbor.NewEncoder(w).Encode(ledger.Receipt{Node: 2}))
			}
			mux := c.Peers.Restart(2).Mux()
			mux.HandleFunc("PUT /copies/v1", take)
			if joins {
				mux.HandleFunc("PUT /copies/v1/join", take)
			}
			require.Eventually(t, func() bool {
				got.Store(0)
				c.Node(1).SendAhead(2, s.Key, 0, s.Body)
				_, err := c.Node(1).Save(t.Context(), s.Key, s.Body, media.Start, 2)
				return assert.NoError(t, err) && joins == (got.Load() == 0)
			}, time.Minute, time.Millisecond)
		}
	})
}

func TestASmallSegmentGoesInOneRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, s := copiestest.InMemory(t, "a", "b"), copiestest.NewSegment(0, 10_000)
		c.Peers.Restart(2).Mux().HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
			assert.Equal(t, "/copies/v1", r.URL.Path)
			assert.NoError(t, cbor.NewEncoder(w).Encode(ledger.Receipt{Node: 2}))
		})
		c.Node(1).SendAhead(2, s.Key, 0, s.Body)
		_, err := c.Node(1).Save(t.Context(), s.Key, s.Body, media.Start, 2)
		require.NoError(t, err)
	})
}
