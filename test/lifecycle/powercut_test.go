//go:build linux

package lifecycle

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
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

// The node returns just as another is lost, so it can't catch up before the two have waited for that one.
func TestAWarmStartIsAnsweredInASecondByANodeThatMissedItsSave(t *testing.T) {
	s := newShelf(t)
	returning, key := s.Nodes[2], opening("kept")
	key.Rendition = media.R720
	returning.Kill()
	s.Coordinator(s.Nodes[:2]...)
	var saved string
	rig.Await(t, "another node's ledger has the segment", func() bool {
		reply := s.Nodes[0].Segment(key)
		if reply.Status != http.StatusOK {
			return false
		}
		saved = reply.Whole(t)
		return reply.Header.Get("X-Wick-Start") == "warm"
	})
	s.Nodes[1].Kill()
	returning.Start()
	rig.Await(t, "it has opened its folder", func() bool { return returning.Get("/metrics").Status == http.StatusOK })
	reply := returning.Segment(key).Within(t, rig.WarmLimit)
	if reply.Status == http.StatusOK {
		require.Equal(t, saved, reply.Whole(t))
	} else {
		reply.Refused(t)
	}
}
