//go:build linux

package cdn

import (
	"io"
	"net/http"
	"regexp"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/test/rig"
)

// BenchmarkUncached gives a node's CPU time for each request that no CDN can answer. The title lasts two hours
// and is wholly saved, and the URL names a subject. RIG_WICK names another wick to time.
//
//	go test ./test/cdn -run '^$' -bench Uncached -benchtime 20000x -count 3
func BenchmarkUncached(b *testing.B) {
	c := rig.Up(b, rig.Options{Nodes: 2, Slots: 64, BytesScale: 0.001, Catalog: rig.Titles(1, 7200), Flags: []string{"--burn", "0.0002"}})
	c.Wick("warm", "t00001", "--wait")
	node := c.Nodes[0]
	signed, err := node.API.Sign(b.Context(), api.SignRequest{ID: "t00001", Subject: "account-1042"})
	require.NoError(b, err)
	master := node.Get(signed.Path)
	find := func(pattern string) string {
		folder := signed.Path[:len(signed.Path)-len("t00001/master.m3u8")]
		return folder + regexp.MustCompile(pattern).FindStringSubmatch(string(master.Body))[1]
	}
	playlist := find(`\.\./(\S+/720p/index\S+)`)
	steering := signed.Path[:len(signed.Path)-len("master.m3u8")] + "steering.json?v=" + master.Header.Get("X-Wick-Ticket")

	for _, kind := range []struct{ name, path, encoding string }{
		{"master", signed.Path, "gzip"}, {"playlist", playlist, "gzip"}, {"plain-playlist", playlist, "identity"}, {"steering", steering, "gzip"},
	} {
		b.Run(kind.name, func(b *testing.B) {
			cpu := fleet{pids: []int{node.ProcessID()}}
			before := cpu.cpuSeconds(b)
			size := fetchAgainAndAgain(b, node.URL+kind.path, kind.encoding)
			b.ReportMetric((cpu.cpuSeconds(b)-before)*1e6/float64(b.N), "cpu-µs/op")
			b.ReportMetric(float64(size), "bytes")
			b.ReportMetric(0, "ns/op")
		})
	}
}

// fetchAgainAndAgain sends b.N requests, and gives the size of a reply.
func fetchAgainAndAgain(b *testing.B, url, encoding string) (size int64) {
	client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: connections}}
	defer client.CloseIdleConnections()
	var viewers sync.WaitGroup
	for first := range connections {
		viewers.Go(func() {
			request, _ := http.NewRequestWithContext(b.Context(), http.MethodGet, url, nil) // the node's own playlist gave it
			request.Header.Set("Accept-Encoding", encoding)
			for i := first; i < b.N; i += connections {
				reply, err := client.Do(request)
				if !assert.NoError(b, err) {
					return
				}
				read, err := io.Copy(io.Discard, reply.Body)
				assert.Equal(b, []any{nil, nil, ok}, []any{err, reply.Body.Close(), reply.StatusCode})
				if i == 0 {
					size = read
				}
			}
		})
	}
	viewers.Wait()
	return size
}
