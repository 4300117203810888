//go:build linux

package lifecycle

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/test/rig"
)

func TestAWarmStartAfterAPowerCutIsAnsweredInASecond(t *testing.T) {
	s := newShelf(t)
	majority := s.Nodes[:2]
	s.Nodes[2].Kill()
	var slowest time.Duration
	for range 3 { // since a test that is held up may ask only once the nodes are ready
		rig.Kill(majority...)
		for _, n := range majority {
			n.Start()
		}
		awaitAnswer(t, majority...)
		reply := majority[0].Segment(opening("kept"))
		if reply.Status == http.StatusOK {
			require.Equal(t, s.saved["kept"], reply.Whole(t))
		} else {
			reply.Refused(t)
		}
		slowest = max(slowest, reply.Took)
		s.Coordinator(majority...)
	}
	require.LessOrEqual(t, slowest, rig.WarmLimit)
}
