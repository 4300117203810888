package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/dispatch/queue"
	"github.com/wick-cluster/wick/internal/need"
)

// The steps in this time are those that are paused at. It holds the moving of workers and titles, and an election.
const stepsFrom, electionAt, stepsUntil = 1200 * time.Millisecond, 1600 * time.Millisecond, 1900 * time.Millisecond

// playPausing divides a cluster while viewers start, and then holds an election. One process is paused just before one of
// its steps: a message, a timer, a round of its queue, or the carrying out of that round. It reports false if there are
// not so many.
func playPausing(t *testing.T, choose func(*world) *process, step int, length time.Duration) (paused bool) {
	w := newWorld(1, nil)
	w.shared, w.twoShares, w.hasTickets = true, true, true
	require.NoError(t, w.play(func() {
		w.found(setup{slots: slices.Repeat([]int{4}, 5), titles: 6, segments: 4, policy: queue.DefaultPolicy()})
		w.log.stubborn = time.Second
		for range 6 {
			w.addViewer(w.between(stepsFrom-500*time.Millisecond, electionAt))
		}
		w.schedule(electionAt, length, func() func() { return depose(w, nil, 0) })
		w.RunUntil(stepsFrom)
		require.True(t, w.referee.last().Divided())
		victim, left := choose(w), step
		w.beforeStep = func(p *process) {
			if p == victim && w.Now < stepsUntil && !paused {
				left--
				if left < 0 {
					paused = true
					pause(w, p.node, length)
				}
			}
		}
		w.finish()
	}), "paused at step %d for %v", step, length)
	require.Positive(t, w.stats.Served)
	return paused
}

func TestADeputyOrTheCoordinatorPausesAtEveryStep(t *testing.T) {
	need.FullRun(t, "it plays 700 runs")
	for name, choose := range map[string]func(*world) *process{
		"the coordinator": func(w *world) *process { return w.log.leader },
		"a deputy":        func(w *world) *process { return w.node(w.referee.last().Shares[1].Deputy).process },
	} {
		// One pause ends just as its process is being replaced, and the other long after.
		for _, length := range []time.Duration{600 * time.Millisecond, 2 * time.Second} {
			t.Run(name+" for "+length.String(), func(t *testing.T) {
				t.Parallel()
				step := 0
				for playPausing(t, choose, step, length) {
					step++
				}
				t.Logf("%d steps", step)
				require.Greater(t, step, 100)
			})
		}
	}
}
