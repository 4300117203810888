package coordinator

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/inbox"
	"github.com/wick-cluster/wick/internal/dispatch/queue"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/ledger"
)

type threeMembers struct{ Consensus }

func (threeMembers) Members() []member.Member { return []member.Member{{ID: 1}, {ID: 2}, {ID: 3}} }

func (threeMembers) Degraded() member.Set { return nil }

func TestANewCoordinatorCallsNoNodeDownBeforeItCanHaveReported(t *testing.T) {
	for _, live := range [][]member.ID{{1, 2, 3}, {1, 2}} {
		synctest.Test(t, func(t *testing.T) {
			c := &Coordinator{Config: Config{Self: 1, Consensus: threeMembers{}, Ledger: ledger.OpenMemory()}}
			fresh := &term{
				Coordinator: c, feeder: &feeder{}, ctx: t.Context(), events: make(chan func(time.Time)),
				queue: queue.New(time.Now(), queue.Config{Self: 1, Epoch: 2, Policy: queue.DefaultPolicy()}),
			}
			office := newOffice(t.Context(), c, 2)
			fresh.queue.SetMembers(c.Consensus.Members())
			c.term.Store(fresh)
			go func() {
				for reportsCome := time.After(300 * time.Millisecond); t.Context().Err() == nil; {
					select {
					case event := <-fresh.events:
						fresh.queue.SetCensus(office.census(time.Now()))
						event(time.Now())
					case now := <-reportsCome:
						for _, id := range live {
							office.holders.Hear(now, id, &wire.Uplink{Report: &wire.Report{}})
							fresh.queue.Take(now, inbox.Round{Reports: []inbox.Report{{Report: &wire.Report{Slots: 1}, From: id, At: now}}})
						}
					case <-t.Context().Done():
					}
				}
			}()

			asked := time.Now()
			o, err := c.informedOverview(t.Context())
			require.NoError(t, err)
			o = office.overview([]wire.Overview{o})
			require.Less(t, time.Since(asked), time.Second)
			require.Len(t, o.Nodes, 3)
			for _, n := range o.Nodes {
				require.Equal(t, slices.Contains(live, n.ID), n.Up, n.ID)
				require.Equal(t, n.Up, o.View.Up.Has(n.ID), n.ID)
			}
		})
	}
}
