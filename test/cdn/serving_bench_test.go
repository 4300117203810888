//go:build linux

package cdn

import (
	"crypto/tls"
	"flag"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/test/rig"
)

var storedGB = flag.Float64("gb", 6, "gigabytes of copies in BenchmarkServing")

const (
	servers     = 12
	connections = 32
	round       = 4 * time.Second
	// hotSegments of each rendition fit in every node's cache.
	hotSegments = 6
)

// BenchmarkServing fetches the standard mix from twelve nodes, and from twelve nginx processes that
// read the same files, in turn. It reports the medians of requests for each second of the servers'
// CPU time, and the share of bytes that crossed between nodes. RIG_WICK names another wick to time.
//
//	go test ./test/cdn -run '^$' -bench Serving -benchtime 3x
func BenchmarkServing(b *testing.B) {
	const copiesOfAnIndex = 10e6 // bytes: four renditions, twice
	lib := newLibrary(b, uint32(*storedGB*1e9/copiesOfAnIndex))
	var nodes, direct, proxies fleet
	for _, n := range lib.cluster.Nodes {
		nodes.add(n.URL, n.ProcessID())
	}
	backs := rig.Ports(b)
	for i := range servers {
		s := lib.nginx(b, backs, i)
		direct.add(s.URL+"/files", s.ProcessID())
		proxies.add(s.URL, s.ProcessID())
	}
	balanced := fleet{[]string{lib.cluster.Front(lib.cluster.Nodes...).Balancer}, nodes.pids}

	figures := map[string][]float64{}
	note := func(unit string, figure float64) { figures[unit] = append(figures[unit], figure) }
	lib.play(b, nodes, lib.segments)
	lib.play(b, proxies, lib.segments)
	for b.Loop() {
		for _, way := range []struct {
			name     string
			fleet    fleet
			segments uint32
		}{
			{"wick", nodes, lib.segments},
			{"proxy", proxies, lib.segments},
			{"balanced", balanced, lib.segments},
			{"direct", direct, lib.segments},
			{"hot", nodes, hotSegments},
		} {
			before := lib.cluster.Metric(crossedBytes)
			rate, bytes := lib.play(b, way.fleet, way.segments)
			note(way.name+"-req/core-s", rate)
			if way.name == "wick" || way.name == "balanced" {
				note(way.name+"-crossing", (lib.cluster.Metric(crossedBytes)-before)/bytes)
			}
		}
	}
	b.ReportMetric(0, "ns/op")
	for unit, all := range figures {
		b.Logf("%s: %.5g", unit, all)
		b.ReportMetric(median(all), unit)
	}
	b.ReportMetric(median(figures["wick-req/core-s"])/median(figures["proxy-req/core-s"]), "ratio")
}

func median(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }

// fleet is the URLs that viewers choose from, and the processes whose CPU time counts.
type fleet struct {
	urls []string
	pids []int
}

func (f *fleet) add(url string, pid int) { f.urls, f.pids = append(f.urls, url), append(f.pids, pid) }

func (f fleet) cpuSeconds(b *testing.B) (sum float64) {
	const ticksASecond, user, system = 100, 11, 12
	for _, pid := range f.pids {
		stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
		require.NoError(b, err)
		_, rest, _ := strings.Cut(string(stat), ") ")
		for _, field := range strings.Fields(rest)[user : system+1] {
			ticks, err := strconv.ParseFloat(field, 64)
			require.NoError(b, err)
			sum += ticks / ticksASecond
		}
	}
	return sum
}

// library is one warmed title, and a folder of links to its copies.
type library struct {
	cluster  *rig.Cluster
	segments uint32
	root     string
	sums     map[media.Key]uint32
}

func newLibrary(b *testing.B, segments uint32) *library {
	lib := &library{segments: segments, root: b.TempDir(), sums: map[media.Key]uint32{}}
	lib.cluster = rig.Up(b, rig.Options{Nodes: servers, Slots: 32, OnDisk: true, Catalog: rig.Titles(1, 4*float64(segments)), Flags: []string{"--public"}})
	lib.cluster.Wick("warm", "t00001", "--wait")
	for _, n := range lib.cluster.Nodes {
		for _, c := range n.Copies() {
			c.Key.Title = c.Key.Title.Base() // a copy is named by its track, and the viewers ask by the title's id
			if _, linked := lib.sums[c.Key]; linked {
				continue
			}
			body, err := os.ReadFile(c.Path)
			require.NoError(b, err)
			require.Equal(b, c.Digest, media.Sum(body))
			lib.sums[c.Key] = crc32.ChecksumIEEE(body)
			link := filepath.Join(lib.root, "files", rig.Path(c.Key))
			require.NoError(b, os.MkdirAll(filepath.Dir(link), 0o700))
			require.NoError(b, os.Link(c.Path, link))
		}
	}
	return lib
}

// nginx serves the files, and like a node it fetches any other path from one of the rest, over TLS.
func (lib *library) nginx(b *testing.B, firstPort, number int) *rig.Server {
	var others strings.Builder
	for i := range servers {
		if i != number {
			fmt.Fprintf(&others, "server 127.0.0.1:%d; ", firstPort+i)
		}
	}
	return rig.Nginx(b, func(_, listen string) string {
		return fmt.Sprintf(`
			sendfile on; tcp_nopush on; keepalive_requests 1000000; root %s;
			upstream others { random; %s keepalive 64; keepalive_requests 1000000; }
			server {
				listen 127.0.0.1:%d ssl; ssl_certificate %[4]s; ssl_certificate_key %[4]s;
				ssl_protocols TLSv1.3; ssl_conf_command Ciphersuites %s; output_buffers 2 256k;
			}
			server {
				listen %s;
				location /titles/ {
					proxy_pass https://others/files/titles/; proxy_ssl_protocols TLSv1.3;
					proxy_http_version 1.1; proxy_set_header Connection "";
					proxy_buffers 16 256k; proxy_buffer_size 256k; proxy_max_temp_file_size 0;
				}
			}`, lib.root, &others, firstPort+number, rig.CertificateFile(), tls.CipherSuiteName(tls.TLS_AES_128_GCM_SHA256), listen)
	})
}

// play fetches among the first so many segments for one round, and checks every body.
func (lib *library) play(b *testing.B, from fleet, segments uint32) (perCoreSecond, bytes float64) {
	var mix []media.Rendition
	for _, r := range media.Ladder {
		mix = append(mix, slices.Repeat([]media.Rendition{r}, int(20*r.Share()+0.5))...)
	}
	client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: connections}}
	defer client.CloseIdleConnections()
	var (
		viewers        sync.WaitGroup
		requests, size atomic.Int64
	)
	before, end := from.cpuSeconds(b), time.Now().Add(round)
	for range connections {
		viewers.Go(func() {
			for piece := make([]byte, 256<<10); time.Now().Before(end); requests.Add(1) {
				key := media.Key{Title: "t00001", Rendition: mix[rand.N(len(mix))], Index: rand.N(segments)}
				reply, err := client.Get(from.urls[rand.N(len(from.urls))] + rig.Path(key))
				if !assert.NoError(b, err) {
					return
				}
				sum := crc32.NewIEEE()
				n, err := io.CopyBuffer(sum, reply.Body, piece)
				size.Add(n)
				if !assert.NoError(b, err) || !assert.NoError(b, reply.Body.Close()) || !assert.Equal(b, lib.sums[key], sum.Sum32(), reply.Status) {
					return
				}
			}
		})
	}
	viewers.Wait()
	return float64(requests.Load()) / (from.cpuSeconds(b) - before), float64(size.Load())
}
