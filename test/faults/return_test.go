//go:build linux

package faults_test

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/ticket"
	"github.com/wick-cluster/wick/test/rig"
)

// A viewer starts every 25 ms through an outage's last three seconds, so that each step of the return meets somebody's
// deadline. Each title has two: one begins at its opening, and the other at the next segment.
func TestAStartIsAnsweredInTimeWheneverTheMajorityReturns(t *testing.T) {
	for _, f := range faults {
		if !f.answers {
			continue
		}
		t.Run(f.name, rig.Simulated(func(t *testing.T) {
			c := rig.Up(t, rig.Options{Nodes: 5, BytesScale: 0.01})
			c.Unbundle(nil)
			var keys []media.Key
			tickets := map[media.Key]string{}
			for _, opening := range c.NewTitles(60) {
				keys = append(keys, opening, opening.At(1))
			}
			for _, key := range keys {
				admitted := c.Nodes[0].Get("/titles/" + string(key.Title) + "/master.m3u8")
				require.Equal(t, http.StatusOK, admitted.Status)
				tickets[key] = admitted.Header.Get(ticket.Header)
			}
			coordinator, _ := c.Coordinator()
			for _, n := range c.Except(coordinator)[1:] {
				f.strike(c, []*rig.Node{n})
			}
			time.Sleep(2 * time.Second)

			var viewers sync.WaitGroup
			for i, key := range keys {
				n, reply := c.Nodes[i%len(c.Nodes)], make(chan rig.Reply, 1)
				n.Prepare(rig.Path(key)+"?v="+tickets[key], reply)()
				viewers.Go(func() {
					time.Sleep(rig.ColdLimit)
					if len(reply) == 0 {
						assert.True(t, followsSavedSegment(t, n, key), "%s is neither served nor refused", key)
					}
					answer := <-reply
					assert.True(t, answer.Status == http.StatusOK || answer.Header.Get("Retry-After") != "", "%s: %d", key, answer.Status)
				})
				time.Sleep(25 * time.Millisecond)
			}
			c.Heal()
			viewers.Wait()
		}))
	}
}

// followsSavedSegment reports whether a request for a segment may be that of a viewer who plays on, and so should wait.
func followsSavedSegment(t *testing.T, n *rig.Node, key media.Key) bool {
	if key.Index == 0 {
		return false
	}
	before, err := n.API.Segment(t.Context(), string(key.Title), key.Rendition.String(), int(key.Index-1))
	return assert.NoError(t, err) && before.Saved
}
