//go:build linux

package cdn

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/test/rig"
)

// A range that needed the disk would begin before the rest of its segment was written, and could be cut short.
func TestTheCacheWritesNothingDownForARangeWithAnEnd(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Flags: []string{"--public"}})
	front, path := c.FrontOnDisk("1m"), c.Folder("t00001")+"1080p/0.m4s?CMCD=bl%3D20000"
	segment := rig.Download(t.Context(), c.Nodes[0].URL+path)
	segment.Whole(t)
	rig.Await(t, "a node is in reach", func() bool { return rig.Get(t.Context(), front.Balancer+path).Status == ok })
	cache := edge{&rig.Front{URL: front.Cache.URL}, t}

	part := cache.get(path, http.StatusPartialContent, "MISS", "Range", "bytes=10-1999999")
	require.Equal(t, segment.Body[10:2000000], part.Body)
	require.Equal(t, fmt.Sprint("bytes 10-1999999/", segment.Size), part.Header.Get("Content-Range"))

	other := cache.get(path, ok, "MISS", "Range", "bytes=10-1999999", "If-Range", `"another"`)
	require.Equal(t, segment.Digest, other.Digest)
}

func TestNoCacheMayKeepAnErrorAboutAKeptSegment(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Flags: []string{"--public"}})
	edge, path := startFront(t, c), c.Folder("t00001")+"360p/0.m4s"
	edge.awaitKept(path)
	for status, header := range map[int][2]string{
		http.StatusRequestedRangeNotSatisfiable: {"Range", "bytes=99999999-"},
		http.StatusPreconditionFailed:           {"If-Match", `"another"`},
	} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, edge.URL+path, nil)
		require.NoError(t, err)
		request.Header.Set(header[0], header[1])
		reply, err := verbatim.Do(request)
		require.NoError(t, err)
		require.NoError(t, reply.Body.Close())
		require.Equal(t, status, reply.StatusCode)
		require.Equal(t, []string{"no-store, private, max-age=0"}, reply.Header.Values("Cache-Control"), status)
		require.Equal(t, []string{"*"}, reply.Header.Values("Access-Control-Allow-Origin"), status)
	}
}
