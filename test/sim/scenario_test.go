package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/dispatch/queue"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/need"
)

func (w *world) leases() int {
	return w.log.leader.scheduler.Coordinator.Queue.View(w.log.leader.Time()).Leases
}

// The coordinator pauses for 30 s with 2,000 leases out. Some workers finish with bytes of their
// own, send their claims to it, and die. Its successor has those segments made again. Then it wakes,
// goes on assigning, and proposes the claims that were waiting for it.
func TestAPausedCoordinatorWakesAndKeepsAssigning(t *testing.T) {
	const pauseFor = 30 * time.Second
	w := newWorld(1, nil)
	require.NoError(t, w.play(func() {
		w.found(setup{slots: slices.Repeat([]int{100}, 41), titles: 40, segments: 40, policy: queue.DefaultPolicy(), prewarm: true})
		w.log.stubborn = 3 * time.Second
		for w.RunUntil(time.Second); w.leases() < 2000; w.RunUntil(w.Now + time.Millisecond) {
			require.Less(t, w.Now, 5*time.Second, "there were never 2,000 leases")
		}
		old, paused, savedBefore := w.log.leader, w.Now, w.stats.Saved
		old.pausedUntil, w.calm = paused+pauseFor, paused+pauseFor+w.log.stubborn
		for _, n := range w.nodes[:5] {
			if n != old.node {
				n.wrongBytes++
				w.schedule(electionAfter-heartbeatEvery, 5*time.Second, func() func() {
					n.wrongBytes--
					return crash(w, n, 0)
				})
			}
		}
		for range 20 {
			w.addViewer(w.between(0, time.Second))
		}

		w.RunUntil(paused + time.Second)
		require.NotSame(t, old, w.log.leader)
		assert.Greater(t, w.stats.Saved, savedBefore+100, "within a second, the successor records work that it adopted")
		w.RunUntil(old.pausedUntil - time.Millisecond)
		before := w.stats
		w.finish()

		t.Logf("%+v", w.stats)
		assert.Greater(t, w.stats.StaleOrders, before.StaleOrders, "workers rejected its assignments")
		assert.Greater(t, w.stats.StaleRivals, before.StaleRivals, "the ledger rejected its different bytes")
		for key, record := range w.referee.records {
			assert.False(t, record.Epoch == 1 && record.Digest != w.soundDigest(key), "%v has the old epoch's bytes", key)
		}
	}))
}

func TestAPremiereEncodesEachSegmentOnce(t *testing.T) {
	t.Run("in one share", func(t *testing.T) { playPremiere(t, false, time.Second) })
	t.Run("in two", func(t *testing.T) { playPremiere(t, true, 8*time.Second) })
}

func playPremiere(t *testing.T, shared bool, at time.Duration) {
	w := newWorld(1, nil)
	w.shared, w.twoShares = shared, shared
	require.NoError(t, w.play(func() {
		w.found(setup{slots: slices.Repeat([]int{10}, 20), titles: 1, segments: 100, policy: queue.DefaultPolicy()})
		w.calm = at + 7*time.Second
		for range 3000 {
			w.addViewer(w.between(at, at+10*time.Second)).key.Index = 0
		}
		w.finish()
	}))
	assert.Greater(t, w.stats.Served, 3000)
	assert.Equal(t, w.stats.Saved, w.stats.Encodes)
}

func (w *world) soundDigest(key media.Key) media.Digest {
	title, _, err := w.referee.ledger.Title(key.Title)
	w.must(err)
	var body []byte
	for part := range title.Plan.Parts(key) {
		body = append(body, partBytes(key, part)...)
	}
	return media.Sum(body)
}

// Each attempt is late, and so is hedged before it fails. The job then always has a lease left.
func TestASegmentThatFailsSlowlyEverywhereIsGivenUp(t *testing.T) {
	w := newWorld(1, nil)
	require.NoError(t, w.play(func() {
		policy := queue.DefaultPolicy()
		policy.Lookahead = 0
		w.found(setup{slots: slices.Repeat([]int{8}, 4), titles: 1, segments: 10, policy: policy})
		for _, n := range w.nodes {
			crashEncoder(w, n, 0)
			n.slowness = 12
		}
		w.addViewer(watchAfterCalm - time.Millisecond).key = media.Key{Title: w.catalogue[0].ID, Rendition: media.R720}
		w.RunUntil(watchAfterCalm + answerWithin + time.Second)
	}))
	assert.False(t, w.watching())
	assert.Positive(t, w.stats.Hedges)
	assert.LessOrEqual(t, w.stats.Encodes, 6)
}

// A pause of 30 s with 2,000 leases out, in a cluster of two shares.
func TestAPausedDeputyOrCoordinatorWakesInSeveralShares(t *testing.T) {
	need.FullRun(t, "it takes half a minute of CPU")
	for name, isDeputy := range map[string]bool{"a deputy": true, "the coordinator": false} {
		w := newWorld(1, nil)
		w.shared, w.twoShares = true, true
		require.NoError(t, w.play(func() {
			w.found(setup{slots: slices.Repeat([]int{100}, 41), titles: 80, segments: 40, policy: queue.DefaultPolicy()})
			w.log.stubborn = 3 * time.Second
			w.RunUntil(8 * time.Second)
			w.prewarm = true
			for w.leasesOfAllShares() < 2000 {
				require.Less(t, w.Now, 12*time.Second, "there were never 2,000 leases")
				w.RunUntil(w.Now + 10*time.Millisecond)
			}
			table, victim, before := w.referee.last(), w.log.leader, w.stats
			if isDeputy {
				victim = w.node(table.Shares[1].Deputy).process
			}
			pause(w, victim.node, 30*time.Second)
			w.calm = victim.pausedUntil + w.log.stubborn
			for range 20 {
				w.addViewer(w.between(0, time.Second))
			}
			w.RunUntil(w.Now + 2*time.Second)
			after := w.referee.last()
			assert.Equal(t, table.Shares[0], after.Shares[0], name)
			assert.Equal(t, isDeputy, table.Shares[1] != after.Shares[1], name)
			assert.Greater(t, w.stats.Saved, before.Saved+1000, name)
			w.finish()
		}), name)
	}
}

func (w *world) leasesOfAllShares() (leases int) {
	for _, p := range w.queues() {
		leases += p.scheduler.Coordinator.Queue.View(p.Time()).Leases
	}
	return leases
}
