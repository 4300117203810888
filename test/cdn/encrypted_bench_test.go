//go:build linux

package cdn

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/test/rig"
)

// BenchmarkEncryptedServing fetches saved segments of 1080p one at a time, clear and under each scheme in turn.
// It reports the medians of the nodes' CPU time for a segment, and of the time to its last byte. The hot
// figures are for a few segments that every node has in memory.
//
//	go test ./test/cdn -run '^$' -bench EncryptedServing -benchtime 5x
func BenchmarkEncryptedServing(b *testing.B) {
	const segments, requests = 60, 1000
	c := rig.Up(b, rig.Options{Slots: 32, Burn: 0.01, BytesScale: 1, OnDisk: true, Catalog: rig.Titles(1, 4*segments), Flags: []string{"--public"}})
	c.Wick("warm", "t00001", "--wait")
	var nodes fleet
	for _, n := range c.Nodes {
		nodes.add(n.URL, n.ProcessID())
	}
	figures := map[string][]float64{}
	for b.Loop() {
		for _, scheme := range []string{"clear", "cbcs", "cenc"} {
			if scheme == "clear" {
				c.Wick("catalog", "unprotect", "t00001")
			} else {
				c.Wick("catalog", "protect", "t00001", "--key", keyPair, "--scheme", scheme)
			}
			playlist := c.Nodes[0].Get(follow(b, c.Nodes[0].Get(title+"master.m3u8"), "1080p/index.m3u8"))
			folder := strings.TrimSuffix(follow(b, playlist, "init.mp4"), "init.mp4")
			for name, among := range map[string]int{scheme: segments, "hot-" + scheme: hotSegments} {
				var waits []float64
				before := nodes.cpuSeconds(b)
				for i := range requests {
					reply := c.Nodes[i%len(c.Nodes)].Get(fmt.Sprint(folder, rand.N(among), ".m4s"))
					require.Equal(b, ok, reply.Status)
					waits = append(waits, 1000*reply.Took.Seconds())
				}
				figures[name+"-cpu-ms"] = append(figures[name+"-cpu-ms"], 1000*(nodes.cpuSeconds(b)-before)/requests)
				figures[name+"-wait-ms"] = append(figures[name+"-wait-ms"], median(waits))
			}
		}
	}
	b.ReportMetric(0, "ns/op")
	for unit, all := range figures {
		b.Logf("%s: %.3g", unit, all)
		b.ReportMetric(median(all), unit)
	}
}
