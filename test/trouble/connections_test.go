//go:build linux

package trouble_test

import (
	"crypto/sha256"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/need"
	"github.com/wick-cluster/wick/test/rig"
)

// slowLink has the small window of a slow line. On loopback it would otherwise take in megabytes at once.
var slowLink = &http.Client{Transport: &http.Transport{
	MaxIdleConnsPerHost: 4096,
	DialContext: (&net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) {
			_ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 32<<10)
			_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 1460)
		})
	}}).DialContext,
}}

// trickle takes a segment at 0.8 Mbit/s, and checks it.
func trickle(url string) error {
	const each, every = 20_000, 200 * time.Millisecond
	response, err := slowLink.Get(url)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	hash, buffer := sha256.New(), make([]byte, each)
	for next, left := time.Now(), response.ContentLength; left > 0; left -= each {
		n, err := io.ReadFull(response.Body, buffer[:min(each, left)])
		if err != nil {
			return fmt.Errorf("%s, with %d bytes to come: %w", url, left, err)
		}
		hash.Write(buffer[:n])
		next = next.Add(every)
		time.Sleep(time.Until(next))
	}
	if etag := fmt.Sprintf(`"%x"`, hash.Sum(nil)); response.StatusCode != http.StatusOK || etag != response.Header.Get("ETag") {
		return fmt.Errorf("%s answered %d with a body of hash %s", url, response.StatusCode, etag)
	}
	return nil
}

// memory is what a node takes, in MiB: its resident size, and what waits in its viewers' sockets.
func memory(t *testing.T, n *rig.Node) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.ProcessID()))
	require.NoError(t, err)
	kib, err := strconv.Atoi(string(regexp.MustCompile(`RssAnon:\s*(\d+)`).FindSubmatch(status)[1]))
	require.NoError(t, err)
	address, _ := url.Parse(n.URL)
	port, _ := strconv.Atoi(address.Port())
	sockets, err := os.ReadFile("/proc/net/tcp")
	require.NoError(t, err)
	queued, local := int64(0), fmt.Sprintf(":%04X", port)
	for line := range strings.Lines(string(sockets)) {
		if fields := strings.Fields(line); strings.HasSuffix(fields[1], local) {
			unsent, _ := strconv.ParseInt(fields[4][:8], 16, 64)
			queued += unsent
		}
	}
	return kib>>10 + int(queued>>20)
}

// It runs alone, because it moves 200 MB a second.
func TestTwoThousandViewersOnSlowLinks(t *testing.T) {
	need.Cores(t, 8)
	const viewers, savers, bound = 2000, 150, 3*64 + 512 // MiB, for the default --cache and --reply-memory
	c := rig.Up(t, rig.Options{Slots: 64})
	target, node := newTarget(c, viewers), c.Nodes[0]
	segment := func(viewer int) media.Key {
		if viewer%4 == 0 { // these have not stepped down yet
			return media.Key{Title: target.Titles[viewer], Rendition: media.R720, Index: segments - 1}
		}
		return media.Key{Title: target.Titles[viewer], Rendition: media.R360, Index: segments - 1}
	}
	var saving sync.WaitGroup
	for first := range savers {
		saving.Go(func() {
			for viewer := first; viewer < viewers; viewer += savers {
				assert.Equal(t, http.StatusOK, c.Nodes[1+viewer%2].Get(rig.Path(segment(viewer))+"?CMCD=bl%3D20000").Status)
			}
		})
	}
	saving.Wait()

	audience := c.Watch(quarterLoad...)
	var crowd sync.WaitGroup
	for viewer := range viewers {
		crowd.Go(func() {
			time.Sleep(2 * time.Second * time.Duration(viewer) / viewers)
			for range 1 + min(1, viewer%4) {
				assert.NoError(t, trickle(node.URL+rig.Path(segment(viewer))))
			}
		})
	}
	done := make(chan struct{})
	go func() { crowd.Wait(); close(done) }()
	most, slowest := 0, time.Duration(0)
	for turn := 0; turn >= 0; turn++ {
		most = max(most, memory(t, node))
		quick := node.Segment(segment((viewers - 4 - 4*turn) % viewers))
		assert.Equal(t, http.StatusOK, quick.Status)
		slowest = max(slowest, quick.Took)
		select {
		case <-done:
			turn = -2
		case <-time.After(200 * time.Millisecond):
		}
	}
	t.Logf("the node took %d MiB at most, and a quick viewer's warm start %v", most, slowest)
	assert.LessOrEqual(t, most, bound)
	assert.LessOrEqual(t, slowest, rig.WarmLimit)
	slowLink.CloseIdleConnections()
	judge(t, audience)
}

func TestIdleConnectionsGiveWayUnderASmallFileLimit(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Slots: 8})
	node := c.Nodes[0]
	node.Kill()
	node.Argv = append([]string{need.Program(t, "prlimit"), "--nofile=1024"}, node.Argv...)
	node.Start()
	c.Coordinator()
	audience := c.Watch(quarterLoad...)

	for _, said := range []string{"", "GET /readyz HTTP/1.1\r\nHost: localhost\r\n\r\n", "GET /readyz HTTP/1.1\r\n"} {
		for range 1200 {
			idle, err := net.Dial("tcp", strings.TrimPrefix(node.URL, "http://"))
			require.NoError(t, err)
			t.Cleanup(func() { idle.Close() })
			_, _ = io.WriteString(idle, said) // it may have given way already
		}
		newcomer := &http.Client{Timeout: rig.WarmLimit, Transport: &http.Transport{DisableKeepAlives: true}}
		response, err := newcomer.Get(node.URL + "/titles/t00001/master.m3u8")
		require.NoError(t, err, "after connections that said %q", said)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusOK, response.StatusCode)
		time.Sleep(2 * time.Second)
	}
	judge(t, audience)
	assert.NotContains(t, node.Log(), "too many open files")
	assert.NotContains(t, c.Wick("status"), "disk failing")
}

func TestStartTimesCountTheViewerWhoGaveUp(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Slots: 1})
	node, fresh := c.Nodes[0], c.NewTitles(2)
	// On one slot, these segments of 1080p take at least a second.
	impatient := func(key media.Key, patience time.Duration) {
		response, err := (&http.Client{Timeout: patience}).Get(node.URL + rig.Path(key))
		if err == nil {
			response.Body.Close()
		}
		require.Error(t, err)
	}
	began := time.Now()
	impatient(fresh[0], 700*time.Millisecond)
	time.Sleep(100 * time.Millisecond)
	node.Segment(fresh[0]).Whole(t)
	waited := time.Since(began)
	assert.EqualValues(t, 1, node.Metric("wick_origin_start_seconds_count"))
	assert.InDelta(t, waited.Seconds(), node.Metric("wick_origin_start_seconds_sum"), 0.4, "the retry is timed from the first request")

	impatient(fresh[1], 700*time.Millisecond)
	rig.Await(t, "the viewer who left is counted", func() bool { return node.Metric("wick_origin_starts_abandoned_total") == 1 })
}
