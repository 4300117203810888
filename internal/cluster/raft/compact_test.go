package raft

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
)

func TestTheLogIsKeptInProportionToTheStateMachine(t *testing.T) {
	const entry, gap = 1000, 4 * time.Second
	const perWindow = entry * int(recentLog/gap)
	for name, c := range map[string]struct {
		snapshot, snapshots, keeps int
	}{
		"a large one spares a node that was away for ten minutes": {1 << 30, 0, perWindow},
		"a small one is quicker to copy":                          {100 * entry, 1, 10 * entry},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			simulate(t, 1, 3, func(s *sim) {
				s.snapshotSize = c.snapshot
				s.start(s.all()...)
				leader := s.node(s.converge())
				write := func(d time.Duration) {
					for range d / gap {
						_, err := leader.Propose(s.t.Context(), make([]byte, entry))
						require.NoError(s.t, err)
						time.Sleep(gap)
					}
				}
				write(10 * time.Minute)
				away := without(s.all(), leader.self)[0]
				s.crash(away)
				write(10 * time.Minute)
				s.start(away)
				s.converge()
				require.EqualValues(s.t, c.snapshots, testutil.ToFloat64(s.node(away).metrics.snapshots))
				require.InDelta(s.t, c.keeps, leader.Node.disk.Size(), float64(10*entry+c.keeps/8))
			})
		})
	}
}
