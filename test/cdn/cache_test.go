//go:build linux

package cdn

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/test/rig"
)

const (
	ok    = http.StatusOK
	title = "/titles/t00001/"
	// allowedFor is how long the cache goes by a node's word. It counts in whole seconds.
	allowedFor = 2 * time.Second
)

// around is the X-Cache of a reply that did not pass through the cache.
const around = ""

// awaitRecorded waits until every node knows that a segment is saved, so that none turns it back from the cache.
func awaitRecorded(t *testing.T, c *rig.Cluster, key media.Key) {
	for _, n := range c.Nodes {
		rig.Await(t, n.ID+" has the record", func() bool { return n.Record(key).Saved })
	}
}

func TestBehindTheFront(t *testing.T) {
	c := rig.Up(t, rig.Options{Flags: []string{"--public"}})
	edge, rungs := startFront(t, c), c.Folder("t00001")

	// Admission sees every viewer.
	etag := edge.get(title+"master.m3u8", ok, around).Header.Get("ETag")
	edge.get(title+"master.m3u8", ok, around)
	edge.get(title+"master.m3u8", ok, around, "If-None-Match", etag) // a new viewer gets a new ticket

	// Each encoding of a media playlist is kept, and goes only to those who asked for it.
	zipped := edge.get(rungs+"720p/index.m3u8", ok, "MISS", "Accept-Encoding", "gzip").Body
	plain := edge.get(rungs+"720p/index.m3u8", ok, "MISS").Body
	require.Equal(t, zipped, edge.get(rungs+"720p/index.m3u8", ok, "HIT", "Accept-Encoding", "gzip").Body)
	require.Equal(t, plain, edge.get(rungs+"720p/index.m3u8", ok, "HIT").Body)
	unzip, err := gzip.NewReader(bytes.NewReader(zipped))
	require.NoError(t, err)
	unzipped, err := io.ReadAll(unzip)
	require.NoError(t, err)
	require.Equal(t, plain, unzipped)

	// A segment is kept whole, whatever range or CMCD the first player sent.
	require.Equal(t, edge.get(rungs+"720p/init.mp4", ok, "MISS").Whole(t), edge.get(rungs+"720p/init.mp4", ok, "HIT").Whole(t))
	edge.get(rungs+"720p/0.m4s", ok, around).Whole(t) // it has to wait for its encode
	awaitRecorded(t, c, media.Key{Title: "t00001", Rendition: media.R720})
	edge.get(rungs+"720p/0.m4s?CMCD=su", http.StatusPartialContent, "MISS", "Range", "bytes=0-")
	kept := edge.get(rungs+"720p/0.m4s", ok, "HIT")
	require.Equal(t, c.Nodes[0].Get(rungs+"720p/0.m4s").Whole(t), kept.Whole(t))
	require.Equal(t, "warm", kept.Header.Get("X-Wick-Start"))
	require.Empty(t, kept.Header.Get("Server-Timing"))
	require.Equal(t, "*", kept.Header.Get("Access-Control-Allow-Origin"))
	require.Equal(t, kept.Body[10:20], edge.get(rungs+"720p/0.m4s", http.StatusPartialContent, "HIT", "Range", "bytes=10-19").Body)

	// A 404 ends with the import.
	edge.get("/titles/new/360p/0.m4s", http.StatusNotFound, "MISS")
	c.Wick("catalog", "import", c.WriteFile("new.csv", "id,duration\nnew,8\n"))
	edge.get("/titles/new/360p/0.m4s", ok, around).Whole(t)
	awaitRecorded(t, c, media.Key{Title: "new", Rendition: media.R360})

	// An id may be given to other media one day, so nothing is kept under it.
	edge.get("/titles/new/360p/0.m4s", ok, "MISS").Whole(t)
	added := c.Folder("new") + "360p/0.m4s"
	edge.get(added, ok, "MISS").Whole(t)
	edge.get(added, ok, "HIT").Whole(t)

	for _, inside := range []string{"/", "/metrics", "/api/v1/status"} {
		edge.get(inside, http.StatusNotFound, "")
	}

	// A title is purged by its tag, with the command that the manual gives.
	require.Equal(t, []string{"title:t00001", "title:t00001"}, []string{kept.Header.Get("Cache-Tag"), kept.Header.Get("Surrogate-Key")})
	rig.Run(t, "sh", "-c", `grep -rlZ -m1 -P '^cache-tag: title:new\r' "$0" | xargs -0 rm`, edge.Cache.Dir)
	edge.get(added, ok, "MISS").Whole(t)

	// With no node at all, nobody vouches for what is kept, and the front refuses as a node would.
	rig.Kill(c.Nodes...)
	time.Sleep(allowedFor)
	refused := func(path string) rig.Reply {
		reply := edge.Get(path)
		reply.Refused(t)
		require.Equal(t, "*", reply.Header.Get("Access-Control-Allow-Origin"))
		require.Contains(t, reply.Header.Get("Access-Control-Expose-Headers"), "Retry-After")
		require.Equal(t, "no-store, private, max-age=0", reply.Header.Get("Cache-Control"))
		return reply
	}
	refused(rungs + "720p/0.m4s")
	require.Equal(t, "no node answered\n", string(refused(title+"master.m3u8").Body))
	rig.Await(t, "the front is not ready", func() bool { return edge.Get("/readyz").Status == http.StatusServiceUnavailable })

	// A node that starts alone vouches for nothing either.
	c.Nodes[0].Start()
	rig.Await(t, "the lone node refuses", func() bool { return strings.Contains(string(edge.Get(rungs+"480p/index.m3u8").Body), "majority") })
	refused(rungs + "720p/0.m4s")

	// One that has lost its majority serves what it can, and its refusal is asked for once.
	c.Nodes[1].Start()
	c.Coordinator(c.Nodes[:2]...)
	c.Nodes[1].Kill()
	rig.Await(t, "the survivor is not ready", func() bool { return c.Nodes[0].Get("/readyz").Status == http.StatusServiceUnavailable })
	rig.Await(t, "the front is not ready", func() bool { return edge.Get("/readyz").Status == http.StatusServiceUnavailable })
	rig.Await(t, "the survivor serves", func() bool { return edge.Get(rungs+"480p/index.m3u8").Status == ok })
	const refusals = `wick_origin_refusals_total{reason="no_majority"}`
	before := c.Nodes[0].Metric(refusals)
	require.Contains(t, string(refused(rungs+"720p/90.m4s").Body), "majority")
	require.Equal(t, before+1, c.Nodes[0].Metric(refusals))

	c.Nodes[1].Start()
	c.Coordinator(c.Nodes[:2]...)
	edge.get(rungs+"720p/90.m4s", ok, around).Whole(t)
	edge.get(rungs+"720p/0.m4s", ok, "HIT").Whole(t)

	// The third node is still dead, and now the cache too. No viewer notices.
	edge.Cache.Kill()
	for range 20 {
		edge.get(title+"master.m3u8", ok, "").Within(t, rig.WarmLimit)
	}
}

func TestAFrontOnTheNodesMachineOpensNothing(t *testing.T) {
	edge := startFront(t, rig.Up(t, rig.Options{}))
	edge.get(title+"360p/0.m4s", http.StatusForbidden, "MISS")
	edge.Cache.Kill()
	edge.get(title+"360p/0.m4s", http.StatusForbidden, "")
}

func TestSignedURLsAreCachedUntilTheyExpire(t *testing.T) {
	c := rig.Up(t, rig.Options{Flags: []string{"--signed"}})
	edge := startFront(t, c)
	segment := c.Folder("t00001") + "360p/0.m4s"
	segmentOf := func(master string) string { return strings.Replace(master, title+"master.m3u8", segment, 1) }
	sign := func(n *rig.Node, request api.SignRequest) api.Signed {
		request.ID = "t00001"
		signed, err := n.API.Sign(t.Context(), request)
		require.NoError(t, err)
		return signed
	}

	// Two viewers, whose URLs come from different nodes, share the cache.
	c.Nodes[0].Get(segmentOf(sign(c.Nodes[0], api.SignRequest{}).Path)).Whole(t)
	awaitRecorded(t, c, media.Key{Title: "t00001", Rendition: media.R360})
	const year = 365 * 24 * 3600
	edge.get(segmentOf(sign(c.Nodes[0], api.SignRequest{Window: year}).Path), ok, "MISS")
	edge.get(segmentOf(sign(c.Nodes[1], api.SignRequest{Window: year}).Path), ok, "HIT").Whole(t)
	edge.get(segment, http.StatusForbidden, "MISS")

	brief := sign(c.Nodes[0], api.SignRequest{TTL: 5, Window: 1})
	edge.get(segmentOf(brief.Path), ok, "HIT") // so does a URL with another expiry
	time.Sleep(time.Until(brief.Expires) - 2*time.Second)
	edge.get(segmentOf(brief.Path), ok, "HIT")

	// A second cache that fills late keeps it no longer than the first.
	second := rig.Nginx(t, func(dir, listen string) string {
		return "proxy_cache_path " + dir + "/c keys_zone=c:1m; server { listen " + listen + "; location / { proxy_cache c; proxy_pass " + edge.URL + "; } }"
	})
	rig.Get(t.Context(), second.URL+segmentOf(brief.Path)).Whole(t)
	time.Sleep(time.Until(brief.Expires) + time.Second) // nginx counts in whole seconds
	edge.get(segmentOf(brief.Path), http.StatusForbidden, "MISS")
	require.Equal(t, http.StatusForbidden, rig.Get(t.Context(), second.URL+segmentOf(brief.Path)).Status)
}

func TestRetriesFindALiveNodeBeforeTheNextCheck(t *testing.T) {
	c := rig.Up(t, rig.Options{Nodes: 7, Flags: []string{"--public"}})
	edge := startFront(t, c)
	rig.Kill(c.Nodes[4:]...)
	replies := make(chan rig.Reply, 40)
	for i := range cap(replies) {
		go func() { replies <- edge.Get(fmt.Sprintf("/titles/t%05d/720p/init.mp4", i+1)) }()
	}
	for range cap(replies) {
		(<-replies).Within(t, rig.WarmLimit).Whole(t)
	}
}

func TestEachSiteGetsItsOwnHeadersOnAKeptPlaylist(t *testing.T) {
	rig.Parallel(t)
	sites := []string{"https://www.example", "https://tv.example"}
	c := rig.Up(t, rig.Options{Flags: []string{"--public", "--allow-origin", strings.Join(sites, ",")}})
	edge, path := startFront(t, c), c.Folder("t00001")+"720p/index.m3u8"
	edge.awaitKept(path)
	for _, site := range sites {
		rig.Await(t, "it is kept for "+site, func() bool {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, edge.URL+path, nil)
			require.NoError(t, err)
			request.Header.Set("Origin", site)
			request.Header.Set("Accept-Encoding", "gzip")
			reply, err := verbatim.Do(request)
			require.NoError(t, err)
			require.NoError(t, reply.Body.Close())
			if reply.StatusCode == ok {
				require.Equal(t, site, reply.Header.Get("Access-Control-Allow-Origin"))
			}
			return reply.Header.Get("X-Cache") == "HIT"
		})
	}
}

func TestWhatIsKeptFollowsAChangeOfTheAllowedSites(t *testing.T) {
	rig.Parallel(t)
	const site = "https://shop.example"
	c := rig.Up(t, rig.Options{Flags: []string{"--public"}})
	edge, folder := startFront(t, c), c.Folder("t00001")
	get := func(url, from string) http.Header {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
		require.NoError(t, err)
		request.Header.Set("Origin", from)
		request.Header.Set("Accept-Encoding", "gzip")
		reply, err := verbatim.Do(request)
		require.NoError(t, err)
		require.NoError(t, reply.Body.Close())
		return reply.Header
	}
	// The first files are kept before the site is added, and the second before it is removed.
	for _, step := range []struct{ rung, allowed string }{{"720p", site}, {"360p", "none"}} {
		paths := []string{folder + step.rung + "/init.mp4", folder + step.rung + "/index.m3u8"}
		awaitHit := func(path, from string) (hit http.Header) {
			rig.Await(t, path+" is kept for "+from, func() bool {
				hit = get(edge.URL+path, from)
				return hit.Get("X-Cache") == "HIT"
			})
			return hit
		}
		for _, path := range paths {
			awaitHit(path, site)
		}
		c.Wick("config", "set", "allow-origin", step.allowed)
		time.Sleep(time.Second) // for which the cache keeps a node's word
		for _, path := range paths {
			for _, from := range []string{site, "https://other.example"} {
				hit, direct := awaitHit(path, from), get(c.Nodes[0].URL+path, from)
				for _, name := range []string{"Access-Control-Allow-Origin", "Access-Control-Allow-Credentials", "Timing-Allow-Origin", "Vary"} {
					require.Equal(t, direct.Values(name), hit.Values(name), "%s of %s for %s", name, path, from)
				}
			}
		}
	}
}

func TestWhatIsKeptTellsOfAnExpiryThatWasSetSince(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Flags: []string{"--public"}})
	edge, path := startFront(t, c), c.Folder("t00001")+"720p/init.mp4"
	kept := edge.awaitKept(path)
	require.Equal(t, "public, max-age=31536000, immutable", kept.Header.Get("Cache-Control"))
	require.Empty(t, kept.Header.Values("Expires"))

	until := time.Now().Add(time.Hour).UTC()
	_, err := c.Nodes[0].API.PatchTitle(t.Context(), "t00001", api.TitleChange{AvailableUntil: api.Date(until.Format(time.RFC3339))})
	require.NoError(t, err)
	rig.Await(t, "a hit tells of the date", func() bool {
		kept = edge.awaitKept(path)
		return kept.Header.Get("Expires") != ""
	})
	require.Equal(t, []string{until.Format(http.TimeFormat)}, kept.Header.Values("Expires"))
	require.Equal(t, []string{"public, must-revalidate, immutable"}, kept.Header.Values("Cache-Control"))
}

func TestTheCacheServesNothingOnceAWithdrawalHasReturned(t *testing.T) {
	c := rig.Up(t, rig.Options{Flags: []string{"--public"}})
	edge, init := startFront(t, c), c.Folder("t00001")+"720p/init.mp4"
	rig.Await(t, "the cache serves it", func() bool { return edge.Get(init).Header.Get("X-Cache") == "HIT" })
	require.NoError(t, c.Nodes[0].API.Withdraw(t.Context(), []string{"t00001"}))
	require.Equal(t, http.StatusNotFound, edge.Get(init).Status)
}
