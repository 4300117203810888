//go:build linux

package cdn

import (
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/need"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/test/rig"
)

// cdn is a plain nginx cache in front of a cluster. It keys on the whole URL, as Cloudflare does unless told otherwise.
type cdn struct {
	*rig.Cluster
	t     *testing.T
	cache *rig.Server
	token string

	mu     sync.Mutex
	misses []string // the paths that the cache has asked the cluster for
}

func startCDN(t *testing.T, origin func(*rig.Cluster) string) *cdn {
	c := rig.Up(t, rig.Options{Flags: []string{"--signed"}, BytesScale: 0.02, Catalog: "id,duration\nfilm,8\nother,4\n"})
	c.Wick("warm", "film", "other", "--wait")
	d := &cdn{Cluster: c, t: t, token: strings.TrimSpace(c.Wick("token", "create", "cdn", "--role", "edge"))}
	behind, err := url.Parse(origin(c))
	require.NoError(t, err)
	counter := httptest.NewServer(&httputil.ReverseProxy{Transport: verbatim.Transport, Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(behind)
		d.mu.Lock()
		defer d.mu.Unlock()
		d.misses = append(d.misses, r.In.URL.Path)
	}})
	t.Cleanup(counter.Close)
	d.cache = rig.Nginx(t, func(dir, listen string) string {
		return fmt.Sprintf(`proxy_cache_path %s/c keys_zone=c:1m;
			server { listen %s; location / { proxy_cache c; proxy_cache_lock on; proxy_http_version 1.1; proxy_pass %s; } }`, dir, listen, counter.URL)
	})
	return d
}

// missed counts the requests with some ending that have passed the cache.
func (d *cdn) missed(suffix string) (count int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, asked := range d.misses {
		if strings.HasSuffix(asked, suffix) {
			count++
		}
	}
	return count
}

// grantFor gives the start of a signed path, up to /titles.
func grantFor(t *testing.T, c *rig.Cluster, request api.SignRequest) string {
	signed, err := c.Nodes[0].API.Sign(t.Context(), request)
	require.NoError(t, err)
	grant, _, _ := strings.Cut(signed.Path, "/titles/")
	return grant
}

func (d *cdn) requireRefused(function *rig.Server, path string, status int) {
	d.t.Helper()
	require.Equal(d.t, status, rig.Get(d.t.Context(), function.URL+path).Status, "%s at the edge", path)
	require.Equal(d.t, status, d.Nodes[0].Get(path).Status, "%s at a node", path)
}

func TestAThousandAccountsCauseOneFetchOfEachSegment(t *testing.T) {
	d := startCDN(t, func(c *rig.Cluster) string { return c.Nodes[0].URL })
	function, folder := rig.Edge(t, d.cache.URL, d.token, 300), d.Folder("film")
	rungs := map[int]string{360: "360p", 480: "480p", 720: "720p", 0: "1080p"}
	digests := map[string]string{}
	uncapped := grantFor(t, d.Cluster, api.SignRequest{ID: "film"})
	for _, rung := range rungs {
		for _, name := range []string{"/0.m4s", "/1.m4s"} {
			digests[rung+name] = d.Nodes[0].Get(uncapped + folder + rung + name).Whole(t)
		}
	}

	// refusedAtEdge reports whether a file that the cache has is refused without a word with the nodes.
	refusedAtEdge := func(grant, file string) bool {
		rig.Get(t.Context(), function.URL+uncapped+folder+file).Whole(t)
		before := d.missed(file)
		d.requireRefused(function, grant+folder+file, http.StatusForbidden)
		return d.missed(file) == before
	}
	capped := grantFor(t, d.Cluster, api.SignRequest{ID: "film", MaxHeight: 720})
	for _, grant := range []string{strings.Replace(capped, "-720p", "", 1), capped, grantFor(t, d.Cluster, api.SignRequest{ID: "other"})} {
		rig.Await(t, "the edge itself refuses "+grant, func() bool { return refusedAtEdge(grant, "1080p/init.mp4") })
	}

	approvals := d.missed("/approval")
	var viewers errgroup.Group
	viewers.SetLimit(8)
	for i := range 1000 {
		height := []int{360, 480, 720, 0}[i%4]
		grant := grantFor(t, d.Cluster, api.SignRequest{ID: "film", Subject: fmt.Sprint("account-", i), TTL: float64(3600 + i), Window: 1, MaxHeight: height})
		viewers.Go(func() error {
			for _, file := range []string{"360p/0.m4s", rungs[height] + "/0.m4s", rungs[height] + "/1.m4s"} {
				reply := rig.Get(t.Context(), fmt.Sprintf("%s%s%s%s?v=ticket%d", function.URL, grant, folder, file, i))
				assert.Equal(t, digests[file], reply.Digest.String(), "%s: %d %s", reply.URL, reply.Status, reply.Body)
			}
			return nil
		})
	}
	require.NoError(t, viewers.Wait())
	for file := range digests {
		require.Equal(t, 1, d.missed(folder+file), file)
	}
	require.LessOrEqual(t, d.missed("/approval")-approvals, 2*len(rungs), "each track's period may have ended once")
	segment := folder + "1080p/0.m4s"
	d.requireRefused(function, capped+segment, http.StatusForbidden)
	d.requireRefused(function, segment, http.StatusForbidden)

	// A viewer who reaches the cache around the function finds nothing, and can leave nothing for others.
	own := "/s/edge.mine" + segment
	plain := edge{&rig.Front{URL: d.cache.URL}, t}
	filled := plain.get(own, ok, "", "X-Wick-Grant", path.Base(uncapped), "X-Wick-Edge", "cdn.GUESSED")
	require.Contains(t, filled.Header.Get("Cache-Control"), "no-store")
	require.Equal(t, http.StatusForbidden, plain.Get(own).Status)
	require.Equal(t, http.StatusForbidden, plain.Get("/s/edge.mine/rules").Status)

	// Players get all that a node would give them.
	rig.Run(t, need.Program(t, "ffmpeg"), "-v", "error", "-xerror", "-i", function.URL+capped+"/titles/film/master.m3u8", "-f", "null", "-")
	viewer := edge{&rig.Front{URL: function.URL}, t}
	whole := rig.Download(t.Context(), function.URL+uncapped+segment)
	require.Regexp(t, `^private, max-age=2\d{4}, immutable$`, whole.Header.Get("Cache-Control"))
	require.Equal(t, fmt.Sprint(whole.Size), whole.Header.Get("Content-Length"))
	require.Equal(t, whole.Body[10:20], viewer.get(uncapped+segment, http.StatusPartialContent, "", "Range", "bytes=10-19").Body)
	viewer.get(uncapped+segment, http.StatusNotModified, "", "If-None-Match", whole.Header.Get("ETag"))
	playlist := uncapped + folder + "720p/index.m3u8"
	require.Equal(t, d.Nodes[0].Get(playlist).Body, viewer.Get(playlist).Body)
	require.Equal(t, http.StatusNotFound, viewer.Get("/api/v1/status").Status)
}

func TestTheEdgeFollowsTakedownsWithoutAPurge(t *testing.T) {
	const trust = 2
	d := startCDN(t, func(c *rig.Cluster) string { return c.Front(c.Nodes...).URL })
	function, atOnce := rig.Edge(t, d.cache.URL, d.token, trust), rig.Edge(t, d.cache.URL, d.token, 0)
	plays := func(path string) {
		t.Helper()
		for _, server := range []*rig.Server{function, atOnce} {
			rig.Get(t.Context(), server.URL+path).Whole(t)
		}
	}
	takeDown := func(path string, status int, command ...string) {
		t.Helper()
		plays(path)
		d.Wick(command...)
		d.requireRefused(atOnce, path, status)
		time.Sleep(trust * time.Second)
		for range 3 { // the first has the edge renew its rules
			d.requireRefused(function, path, status)
		}
	}
	film, other := d.Folder("film")+"360p/0.m4s", d.Folder("other")+"360p/0.m4s"
	ann := api.SignRequest{ID: "film", Subject: "ann"}

	takeDown(grantFor(t, d.Cluster, ann)+film, http.StatusForbidden, "subject", "revoke", "ann")
	takeDown(grantFor(t, d.Cluster, ann)+film, http.StatusForbidden, "keys", "rotate", "--grace", "0")
	takeDown(grantFor(t, d.Cluster, ann)+film, http.StatusNotFound, "catalog", "withdraw", "film")
	d.Wick("catalog", "release", "film")
	plays(grantFor(t, d.Cluster, ann) + film)
	require.Equal(t, 1, d.missed("/s/edge."+d.cacheSecret()+film), "none of that has emptied the cache")

	// What a preview has fetched stays its own.
	subscriber := grantFor(t, d.Cluster, api.SignRequest{ID: "other"}) + other
	d.Wick("catalog", "import", d.WriteFile("embargo.csv", "id,duration,available_from\nother,4,2999-01-01\n"))
	plays(grantFor(t, d.Cluster, api.SignRequest{ID: "other", Preview: true}) + other)
	require.Equal(t, 2, d.missed(other))
	d.requireRefused(function, subscriber, http.StatusNotFound)

	// An edge whose token is gone stops nobody, since the nodes then approve each request.
	d.Wick("token", "revoke", "cdn")
	time.Sleep(trust * time.Second)
	plays(grantFor(t, d.Cluster, ann) + film)
}

func TestTheEdgeFollowsAChangeOfTheAllowedSites(t *testing.T) {
	const site = "https://shop.example"
	d := startCDN(t, func(c *rig.Cluster) string { return c.Nodes[0].URL })
	function := rig.Edge(t, d.cache.URL, d.token, 0)
	for _, step := range []struct{ title, allowed string }{{"film", site}, {"other", "none"}} {
		file := d.Folder(media.TitleID(step.title)) + "360p/0.m4s"
		path := grantFor(t, d.Cluster, api.SignRequest{ID: step.title}) + file
		corsOf(t, function.URL+path, site)
		d.Wick("config", "set", "allow-origin", step.allowed)
		require.Equal(t, corsOf(t, d.Nodes[0].URL+path, site), corsOf(t, function.URL+path, site))
		require.Equal(t, 1, d.missed(file))
	}
}

// corsOf gives what a reply tells a browser on a site's page.
func corsOf(t *testing.T, address, site string) []string {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, address, nil)
	require.NoError(t, err)
	request.Header.Set("Origin", site)
	reply, err := verbatim.Do(request)
	require.NoError(t, err)
	defer reply.Body.Close()
	_, err = io.Copy(io.Discard, reply.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, reply.StatusCode)
	h := reply.Header
	return []string{h.Get("Access-Control-Allow-Origin"), h.Get("Access-Control-Allow-Credentials"), h.Get("Timing-Allow-Origin")}
}

// cacheSecret reads the function's secret from what it has asked for.
func (d *cdn) cacheSecret() string {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, asked := range d.misses {
		if prefix, isRules := strings.CutSuffix(asked, "/rules"); isRules {
			return strings.TrimPrefix(prefix, "/s/edge.")
		}
	}
	return ""
}

func TestAccountsShareTheFrontsCache(t *testing.T) {
	c := rig.Up(t, rig.Options{Flags: []string{"--signed"}})
	front, init := startFront(t, c), c.Folder("t00001")+"720p/init.mp4"
	sign := func(request api.SignRequest) string {
		request.ID = "t00001"
		return grantFor(t, c, request) + init
	}
	status := func(path string) int { return front.Get(path).Status }

	front.awaitKept(sign(api.SignRequest{Preview: true}))
	first, second := sign(api.SignRequest{Subject: "ann", TTL: 600}), sign(api.SignRequest{Subject: "bob"})
	require.NotEqual(t, "HIT", front.Get(first).Header.Get("X-Cache"), "a preview's file was shared")
	front.awaitKept(first)

	// The file outlasts the URL that has fetched it. nginx keeps its expiry in the file's second word.
	name, _ := rig.Run(t, "grep", "-rla", "^KEY: "+init+"$", front.Cache.Dir)
	file, err := os.ReadFile(strings.TrimSpace(name))
	require.NoError(t, err)
	require.Greater(t, time.Until(time.Unix(int64(binary.NativeEndian.Uint64(file[8:])), 0)), 300*24*time.Hour)
	expires, err := http.ParseTime(front.awaitKept(second).Header.Get("Expires"))
	require.NoError(t, err)
	require.WithinDuration(t, time.Now().Add(api.DefaultSignTTL), expires, api.DefaultSignWindow+time.Minute)

	for _, refused := range []string{init, sign(api.SignRequest{MaxHeight: 480}), strings.Replace(second, "-at", "-at1", 1)} {
		require.Equal(t, http.StatusForbidden, status(refused), refused)
	}
	c.Wick("subject", "revoke", "bob")
	require.Equal(t, http.StatusForbidden, status(second))
}
