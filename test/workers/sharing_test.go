//go:build linux

package workers_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/test/rig"
)

// The stand-in takes 400 ms for 1080p on one node of eight slots, 333 ms on two of six, and longer if a part is not passed on.
func TestWorkersShareAStartWithAMemberAndWithEachOther(t *testing.T) {
	for name, shape := range map[string]struct{ memberSlots, workers int }{"a member": {6, 1}, "each other": {1, 2}} {
		t.Run(name, func(t *testing.T) {
			c := rig.Up(t, rig.Options{Slots: shape.memberSlots, BytesScale: 0.1})
			n, token := c.Nodes[0], c.WorkerToken("evening")
			for range shape.workers {
				c.StartWorker(token, n, "--slots", "8")
			}
			n.AwaitWorkers(shape.workers)
			title := 0
			rig.Await(t, "a start is quicker than one node could make it", func() bool {
				title++
				reply := n.Segment(media.Key{Title: media.TitleID(fmt.Sprintf("t%05d", title)), Rendition: media.R1080})
				_, timing, _ := strings.Cut(reply.Header.Get("Server-Timing"), "encode;dur=")
				var milliseconds float64
				_, err := fmt.Sscanf(timing, "%f", &milliseconds)
				return err == nil && milliseconds < 390
			})
		})
	}
}
