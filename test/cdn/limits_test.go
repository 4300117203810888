//go:build linux

package cdn

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/need"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/test/rig"
)

func TestTheCacheServesNothingThatWasTakenDown(t *testing.T) {
	c := rig.Up(t, rig.Options{Flags: []string{"--public"}})
	edge := startFront(t, c)
	signed, err := c.Nodes[0].API.Sign(t.Context(), api.SignRequest{ID: "t00003"})
	require.NoError(t, err)
	refusals := map[string]int{
		c.Folder("t00001") + "360p/0.m4s":    http.StatusNotFound,
		c.Folder("t00002") + "720p/init.mp4": http.StatusNotFound,
		c.Folder("t00004") + "../" + strings.TrimPrefix(c.Folder("t00001"), "/titles/") + "360p/0.m4s": http.StatusNotFound,
		strings.Replace(signed.Path, "/titles/t00003/master.m3u8", c.Folder("t00003")+"360p/0.m4s", 1): http.StatusForbidden,
	}
	for path := range refusals {
		if !strings.Contains(path, "..") {
			edge.awaitKept(path)
		}
	}
	c.Wick("catalog", "withdraw", "t00001")
	c.Wick("catalog", "delete", "t00002", "--yes")
	c.Wick("keys", "rotate", "--grace", "0")
	time.Sleep(allowedFor)
	for path, status := range refusals {
		require.Equal(t, status, edge.Get(path).Status, path)
	}
}

func TestTheFrontTakesHeadersAsLargeAsANodeDoes(t *testing.T) {
	rig.Parallel(t)
	edge := startFront(t, rig.Up(t, rig.Options{Flags: []string{"--public"}}))
	for _, base := range []string{edge.Cache.URL, edge.URL} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, base+title+"720p/index.m3u8", nil)
		require.NoError(t, err)
		request.Header.Set("Cookie", "a="+strings.Repeat("b", 16<<10-200))
		var status int
		rig.Await(t, "a node is in reach", func() bool {
			reply, err := verbatim.Do(request)
			require.NoError(t, err)
			require.NoError(t, reply.Body.Close())
			status = reply.StatusCode
			return status < http.StatusBadGateway
		})
		require.Equal(t, ok, status, base)
	}
}

func TestAHeadPassesTheCacheAsAHead(t *testing.T) {
	c := rig.Up(t, rig.Options{Flags: []string{"--public"}})
	edge, path := startFront(t, c), c.Folder("t00001")+"360p/5.m4s"
	reply, err := verbatim.Head(edge.URL + path)
	require.NoError(t, err)
	require.NoError(t, reply.Body.Close())
	require.Equal(t, ok, reply.StatusCode)
	require.Zero(t, c.Metric("wick_origin_start_seconds_count"))
	require.EqualValues(t, reply.ContentLength, edge.awaitKept(path).Size)
}

// The rig's nginx has 512 connections, and requests whose headers never end take them all.
func TestACrowdGoesAroundACacheThatHasNoConnectionLeft(t *testing.T) {
	c := rig.Up(t, rig.Options{Slots: 1, BytesScale: 0.005, Flags: []string{"--public"}})
	edge, rungs := startFront(t, c), c.Folder("t00001")
	edge.Get(rungs + "1080p/init.mp4").Whole(t)
	for range 600 {
		conn, err := net.Dial("tcp", strings.TrimPrefix(edge.Cache.URL, "http://"))
		require.NoError(t, err)
		defer conn.Close()
		_, _ = conn.Write([]byte("GET /alive HTTP/1.1\r\n")) // nginx closes the last ones
	}
	replies := make(chan rig.Reply, 500)
	for range cap(replies) {
		go func() { replies <- edge.Get(rungs + "1080p/7.m4s?CMCD=bl%3D20000") }()
	}
	for range cap(replies) {
		(<-replies).Whole(t)
	}
}

func TestTheCacheMakesRoomOnASmallDisk(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Flags: []string{"--public"}})
	front, rungs := c.FrontOnDisk("8m"), c.Folder("t00001")
	for index := range 4 { // 10 MB
		front.Get(fmt.Sprint(rungs, "1080p/", index, ".m4s"))
	}
	rig.Await(t, "a new segment comes whole", func() bool {
		reply := front.Get(rungs + "1080p/4.m4s")
		return reply.Err == nil && reply.Status == ok
	})
}

func TestTheCachePassesOnWholeWhatItHasNoRoomFor(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Flags: []string{"--public"}})
	front, path := c.FrontOnDisk("1m"), c.Folder("t00001")+"1080p/0.m4s?CMCD=bl%3D20000" // of 2.5 MB
	digest := c.Nodes[0].Get(path).Whole(t)
	require.Zero(t, rig.Get(t.Context(), front.Cache.URL+path).Status, "the cache begins no reply that it can't end")
	require.Equal(t, digest, front.Get(path).Whole(t))
}

func TestViewersGoAroundAFrozenCache(t *testing.T) {
	rig.Parallel(t)
	edge := startFront(t, rig.Up(t, rig.Options{Flags: []string{"--public"}}))
	require.NoError(t, syscall.Kill(edge.Cache.ProcessID(), syscall.SIGSTOP))
	defer edge.Cache.Kill()
	time.Sleep(2 * time.Second) // for the health check
	edge.Get(title+"360p/0.m4s").Within(t, rig.ColdLimit).Whole(t)
}

func TestABootEmptiesTheCache(t *testing.T) {
	root := t.TempDir()
	folder := filepath.Join(root, "var/lib/nginx/wick")
	require.NoError(t, os.MkdirAll(filepath.Join(folder, "a/bc"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(folder, "a/bc/short"), nil, 0o600))
	for _, boot := range []bool{false, true} {
		args := []string{"--remove", "--root", root, filepath.Join(rig.Root(), "deploy", "wick-cache.tmpfiles")}
		if boot {
			args = append(args, "--boot")
		}
		rig.Run(t, need.Program(t, "systemd-tmpfiles"), args...)
		left, err := os.ReadDir(folder)
		require.NoError(t, err)
		require.Equal(t, boot, len(left) == 0)
	}
}

func (n edge) awaitKept(path string) (reply rig.Reply) {
	n.t.Helper()
	rig.Await(n.t, path+" is kept", func() bool {
		reply = n.Get(path)
		return reply.Header.Get("X-Cache") == "HIT"
	})
	return reply
}
