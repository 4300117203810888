package repair_test

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// Among 20 nodes, a round rests for up to 4 s before its first entry. These nodes sweep after 0.2 s.
func TestMovesEndThoughSweepsAreQuickerThanTheirTurnsInTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hosts []string
		for i := range 20 {
			hosts = append(hosts, fmt.Sprint("host", i/2))
		}
		c := emptyCluster(t, hosts...)
		for id := member.ID(1); int(id) < len(hosts); id += 2 {
			c.add(1, id, id+1) // on one host
		}
		c.startAll()
		c.awaitHealth()
	})
}
