package audit_test

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer/peertest"
	"github.com/wick-cluster/wick/internal/cluster/rendezvous"
	"github.com/wick-cluster/wick/internal/dispatch/audit"
	"github.com/wick-cluster/wick/internal/media"
)

// Workers with no folder come and go on three hosts, while one member at a time is down. At the end a member is lost
// for good, and a worker errs.
func TestAConvictionListsAllTheTracksOfItsHostAndNoOthers(t *testing.T) {
	const members, outsider = 4, member.ID(5)
	for seed := range uint64(10) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			peers, c := peertest.InMemory(t, members+1), &cluster{suspects: map[media.TitleID]member.ID{}}
			var down atomic.Uint32
			config := func(id member.ID, host string) audit.Config {
				up := func(id member.ID) bool { return id != outsider && uint32(id) != down.Load() }
				return audit.Config{Members: &rendezvous.Nodes{Net: peers.Net(id), Up: up}, Host: host, CheckFirst: true, Log: slog.New(slog.DiscardHandler)}
			}
			for id := member.ID(1); id <= members; id++ {
				audit.New(config(id, "")).Judge(audit.JudgeConfig{
					Life: t.Context(), Encoder: &machine{}, Suspect: c.suspect, Metrics: prometheus.NewRegistry(), Deposits: t.TempDir(),
					Plan: func(media.Key) (*media.Plan, error) { return &plan, nil },
				})
			}

			worked := map[string][]media.TitleID{}
			for life := range 12 {
				down.Store(random.Uint32N(members + 1))
				host := fmt.Sprint("host", random.IntN(3))
				worker := audit.New(config(outsider, host))
				ctx, stop := context.WithCancel(t.Context())
				go worker.Run(ctx)
				for n := range 1 + random.IntN(4) {
					track := media.TitleID(fmt.Sprintf("film%d-%d", life, n))
					worker.Touched(track)
					worked[host] = append(worked[host], track)
					time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond)
				}
				stop()
				synctest.Wait()
			}

			down.Store(1 + random.Uint32N(members))
			faulty := &machine{flaw: "x", Auditor: audit.New(config(outsider, "host0"))}
			go faulty.Run(t.Context())
			faulty.encode("last")
			time.Sleep(time.Minute)
			c.mu.Lock()
			defer c.mu.Unlock()
			require.ElementsMatch(t, append(worked["host0"], "last"), slices.Collect(maps.Keys(c.suspects)), "seed %d", seed)
		})
	}
}
