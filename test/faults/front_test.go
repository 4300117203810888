//go:build linux

package faults_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/need"
	"github.com/wick-cluster/wick/test/rig"
)

// Viewers who know only the front's address can't move to another node, so the checker excuses no
// time that a request spent on one that was struck.
func TestThroughTheFront(t *testing.T) {
	need.Cores(t, 4)
	eachFault(t, rig.Options{Nodes: 5, Flags: []string{"--public"}}, func(t *testing.T, x *trial) {
		front := x.Front(x.Nodes...)
		audience := x.Watch("--front", front.URL)
		coordinator, _ := x.Coordinator()
		others, cold := x.Except(coordinator), x.NewTitles(10)
		askAll := func(path func(int) string) (replies chan rig.Reply) {
			replies = make(chan rig.Reply, len(cold))
			for i := range cold {
				go func() { replies <- front.Get(path(i)) }()
			}
			return replies
		}

		x.hit(coordinator)
		openings := askAll(func(i int) string { return "/titles/" + string(cold[i].Title) + "/720p/init.mp4" })
		for range cold {
			(<-openings).Within(t, rig.WarmLimit).Whole(t)
		}
		x.mend()

		end := audience.NoMajority()
		for _, n := range others[1:] {
			x.hit(n)
		}
		for range 2 { // as the nodes go, and once the front knows
			segments := askAll(func(i int) string { return rig.Path(cold[i]) })
			for range cold {
				reply := <-segments
				reply.Refused(t)
				require.Equal(t, "*", reply.Header.Get("Access-Control-Allow-Origin"))
			}
		}
		x.mendAfter(time.Second)
		end()
		audience.Judge()
	})
}
