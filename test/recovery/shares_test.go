//go:build linux

package recovery

import (
	"fmt"
	"slices"
	"testing"

	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/test/rig"
)

// Each ledger that returns then has a table of shares, whose leases have long ended.
func TestSeed3InShares(t *testing.T) { simulate(t, 3, true) }

// divide gives the cluster so many slots that it has two shares, and waits until both have titles. The workers are new
// each time, since a disaster may have taken their token.
func (s *story) divide() {
	if !s.divided {
		return
	}
	s.fleets++
	token := s.WorkerToken(fmt.Sprint("fleet", s.fleets))
	for range 7 {
		s.workers = append(s.workers, s.StartWorker(token, s.Nodes[0], "--slots", "1024"))
	}
	rig.Await(s.t, "the cluster is divided", func() bool {
		cluster, err := s.Nodes[0].API.Cluster(s.t.Context())
		isUnready := func(share api.Share) bool { return share.Titles == 0 || share.Slots == 0 }
		return err == nil && len(cluster.Shares) > 1 && !slices.ContainsFunc(cluster.Shares, isUnready)
	})
}

func (s *story) endWorkers() {
	for _, w := range s.workers {
		_ = w.Kill() // it may have ended with its token
		_ = w.Wait()
	}
	s.workers = nil
}
