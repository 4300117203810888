//go:build linux

package trouble_test

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/need"
	"github.com/wick-cluster/wick/test/rig"
	"github.com/wick-cluster/wick/test/trouble"
)

func TestMain(m *testing.M) { rig.Main(m) }

const (
	troubleLength = 12 * time.Second
	segments      = 1350 // of each title that trouble is made with
)

// quarterLoad starts two viewers a second, which takes about a quarter of 24 slots.
var quarterLoad = []string{"--viewers", "16", "--session", "8s", "--seeks", "0"}

// newTarget imports titles that the audience does not know.
func newTarget(c *rig.Cluster, titles int) trouble.Target {
	target, csv := trouble.Target{Segments: segments}, "id,duration\n"
	for i := range titles {
		id := media.TitleID(fmt.Sprint("trouble", i))
		target.Titles, csv = append(target.Titles, id), csv+fmt.Sprintf("%s,%d\n", id, 4*segments)
	}
	c.Wick("catalog", "import", c.WriteFile("trouble.csv", csv))
	for _, n := range c.Nodes {
		target.Nodes = append(target.Nodes, n.URL)
	}
	return target
}

// judge requires that the audience was never late, refused or stalled.
func judge(t *testing.T, audience *rig.Audience) {
	t.Helper()
	for _, viewing := range audience.Judge().Viewing {
		assert.Zero(t, viewing.Stalls, "viewers stalled, for %s in all", viewing.Stalled)
	}
}

// beside runs a client beside an audience. Every other second, a player that skips the multivariant
// playlist starts the segment that pick gives.
func beside(t *testing.T, client trouble.Client, pick func(turn int, target trouble.Target, fresh media.Key) media.Key) (sent, served int) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Slots: 8})
	audience := c.Watch(quarterLoad...)
	target, fresh := newTarget(c, 1000), c.NewTitles(int(troubleLength/(2*time.Second)))
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	done := make(chan struct{})
	go func() {
		defer close(done)
		sent, served = client(ctx, target)
	}()

	var replies []<-chan rig.Reply
	for turn := range fresh {
		time.Sleep(2 * time.Second)
		key, node := pick(turn, target, fresh[turn]), c.Nodes[turn%len(c.Nodes)]
		assert.Equal(t, http.StatusOK, node.Get(fmt.Sprintf("/titles/%s/%s/index.m3u8", key.Title, key.Rendition)).Status)
		replies = append(replies, node.Begin(rig.Path(key)))
	}
	for _, pending := range replies {
		reply := <-pending
		assert.LessOrEqual(t, reply.Took, rig.ColdLimit, "%s: %s", reply.URL, reply.Header.Get("Server-Timing"))
		reply.Whole(t)
	}
	stop()
	<-done
	t.Logf("the client was served %d of %d segments", served, sent)
	judge(t, audience)
	return sent, served
}

func freshTitle(_ int, _ trouble.Target, fresh media.Key) media.Key { return fresh }

func TestCrawler(t *testing.T) {
	t.Parallel()
	for _, method := range []string{http.MethodHead, http.MethodGet} {
		t.Run(method, func(t *testing.T) {
			sent, _ := beside(t, trouble.Crawler(method, 4), freshTitle)
			assert.Greater(t, sent, 4)
		})
	}
}

func TestScrubber(t *testing.T) {
	t.Parallel()
	for name, playlist := range map[string]string{"admitted": "master.m3u8", "skipping admission": "1080p/index.m3u8"} {
		t.Run(name, func(t *testing.T) {
			sent, _ := beside(t, trouble.Scrubber(playlist), freshTitle)
			assert.Greater(t, sent, 50)
		})
	}
}

// The title's other viewers start within what the download has asked for, beyond it, and in another rendition.
func TestDownloadWith128Connections(t *testing.T) {
	_, served := beside(t, trouble.Download(128), func(turn int, target trouble.Target, _ media.Key) media.Key {
		key := media.Key{Title: target.Titles[0], Rendition: media.R1080}
		switch index := uint32(turn); turn % 3 {
		case 0:
			return key.At(120 + 12*index)
		case 1:
			return key.At(1000 + 20*index)
		default:
			key.Rendition = media.R720
			return key.At(20 * index)
		}
	})
	assert.Greater(t, served, 24, "the download gets the idle slots")
}

const burstNodes, burstSlots = 5, 7

func TestBurstOf120ColdStarts(t *testing.T) {
	need.Cores(t, 8)
	rig.Parallel(t)
	requireEverySlotUsed(t, burst(t))
}

func TestABurstOfColdStartsUsesEverySlot(t *testing.T) {
	if rig.Simulates(t, TestABurstOfColdStartsUsesEverySlot) {
		return
	}
	requireEverySlotUsed(t, burst(t))
}

// In 2 of the 3 s, each slot can make one first segment at 1080p, so at least that many viewers must be let in.
func requireEverySlotUsed(t *testing.T, work time.Duration) {
	t.Helper()
	require.GreaterOrEqual(t, work, burstNodes*burstSlots*media.R1080.Price(), "each slot has time for a start in 1080p, or as much work in lower rungs")
}

// burst requires that each of 120 viewers plays or is turned away in time. It gives the price of what they played.
func burst(t *testing.T) (work time.Duration) {
	c := rig.Up(t, rig.Options{Nodes: burstNodes, Slots: burstSlots})
	audience := c.Watch("--viewers", "8", "--session", "8s", "--seeks", "0")
	target := newTarget(c, 120)

	end := audience.NoRoom()
	var late int
	var slowest time.Duration
	played := map[media.Rendition]int{}
	for _, start := range trouble.Burst(t.Context(), target) {
		require.NoError(t, start.Err)
		slowest = max(slowest, start.Took)
		if start.Took > rig.ColdLimit {
			late++
		}
		if !start.TurnedAway {
			played[start.Rendition]++
			work += start.Rendition.Price()
		}
	}
	end()
	t.Logf("viewers played %v, which is %s of work, and the slowest answer took %s", played, work, slowest)
	assert.Zero(t, late, "answers that took over 3 s")
	judge(t, audience)
	return work
}
