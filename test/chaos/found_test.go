//go:build linux

package chaos

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/ticket"
	"github.com/wick-cluster/wick/test/rig"
)

// These are the shortest forms of what the seeds have found.

// Each viewer first waits for the node's read lease, and then in line for a slot.
func TestACrowdThatReturnsAfterAPowerCutIsAnsweredInTime(t *testing.T) {
	if rig.Simulates(t, TestACrowdThatReturnsAfterAPowerCutIsAnsweredInTime) {
		return
	}
	c := rig.Up(t, rig.Options{Slots: 2, BytesScale: rig.PackScale})
	rig.Kill(c.Nodes...)
	c.Nodes[0].Start()
	rig.Await(t, "the node listens", func() bool { return c.Nodes[0].Get("/readyz").Err == nil })
	var replies []<-chan rig.Reply
	for i := range 40 {
		replies = append(replies, c.Nodes[0].Begin(fmt.Sprintf("/titles/t%05d/master.m3u8", i+1)))
	}
	time.Sleep(time.Second)
	for _, n := range c.Nodes[1:] {
		n.Start()
	}
	admitted := 0
	for _, reply := range replies {
		r := (<-reply).Within(t, rig.ColdLimit)
		if r.Status == http.StatusOK {
			admitted++
		} else {
			r.Refused(t)
		}
	}
	require.NotZero(t, admitted)
	require.Less(t, admitted, len(replies), "there was no line")
}

func TestANodeThatIsCutOffServesAViewerWhoHasBegunAndRefusesASeek(t *testing.T) {
	if rig.Simulates(t, TestANodeThatIsCutOffServesAViewerWhoHasBegunAndRefusesASeek) {
		return
	}
	c := rig.Up(t, rig.Options{BytesScale: rig.PackScale})
	coordinator, _ := c.Coordinator()
	n, folder := c.Except(coordinator)[0], c.Folder("t00001")
	viewer := n.Get("/titles/t00001/master.m3u8").Header.Get(ticket.Header)
	ask := func(segment, cmcd string) <-chan rig.Reply {
		return n.Begin(folder + segment + "?CMCD=" + cmcd + "&v=" + viewer)
	}
	(<-ask("360p/9.m4s", "su")).Whole(t)
	(<-ask("360p/29.m4s", "su")).Whole(t)
	c.Except(n, coordinator)[0].Kill()
	time.Sleep(media.SegmentLength)

	c.CutOff(n)
	playsOn, justAfter, elsewhere := ask("1080p/10.m4s", "su,bl%3D3000"), ask("1080p/30.m4s", "su"), ask("1080p/50.m4s", "su")
	time.Sleep(1500 * time.Millisecond)
	require.Equal(t, http.StatusServiceUnavailable, n.Get("/readyz").Status, "though the majority was bare")
	(<-elsewhere).Refused(t)
	(<-justAfter).Refused(t)
	(<-playsOn).Within(t, rig.ColdLimit).Unsaved(t)
}

// A command learns of the other members from its node, which here is down when it first asks.
func TestACommandGoesOnElsewhereThoughItsNodeWasDownOnceBefore(t *testing.T) {
	if rig.Simulates(t, TestACommandGoesOnElsewhereThoughItsNodeWasDownOnceBefore) {
		return
	}
	c := rig.Up(t, rig.Options{Slots: 4, BytesScale: rig.PackScale, Catalog: rig.Titles(1, 200)})
	n := c.Nodes[2]
	var said strings.Builder
	warm := rig.Command(rig.Binary(t), "warm", "t00001", "--wait", "--server", n.URL, "--token", c.Token)
	warm.Stdout, warm.Stderr = &said, &said
	require.NoError(t, warm.Start())
	time.Sleep(50 * time.Millisecond)
	n.Kill()
	time.Sleep(2 * time.Second)
	n.Start()
	c.Coordinator()
	time.Sleep(2 * time.Second)
	n.Kill()
	require.False(t, c.Nodes[0].Record(media.Key{Title: "t00001", Rendition: media.R1080, Index: 49}).Saved, "the command has ended too soon")
	require.NoError(t, warm.Wait(), "%s", &said)
}

// The restore begins and ends between two of the looks that repair takes at the cluster.
func TestAQuickRestoreSetsOffRepairAtOnce(t *testing.T) {
	if rig.Simulates(t, TestAQuickRestoreSetsOffRepairAtOnce) {
		return
	}
	c := rig.Up(t, rig.Options{BytesScale: rig.PackScale})
	saved, backup := c.Save(4), filepath.Join(t.TempDir(), "backup")
	c.Wick("ledger", "backup", backup)
	rig.Kill(c.Nodes...)
	for _, n := range c.Nodes {
		n.Wipe()
		n.Start()
		rig.Await(t, n.ID+" answers", func() bool { return n.Get("/readyz").Err == nil })
	}
	c.Operate("recover", "--accept-loss")
	time.Sleep(5 * time.Second) // by when the surveys that follow a start are over

	c.Restore(backup)
	restored := time.Now()
	saved.AwaitRepair(c.Nodes[0])
	require.Less(t, time.Since(restored), 10*time.Second)
}
