//go:build linux

// Package prepared tests prepared ladders in whole clusters.
package prepared

import (
	"net/http"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/test/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }

const (
	entrance = "/titles/t00001/master.m3u8" + withAV1
	withAV1  = "?codec=h264,av1"
	quick    = "360p 480p 720p 1080p"
	slow     = "360p-h264 480p-h264 720p-h264 1080p-h264"
	av1      = "360p-av1 480p-av1 720p-av1 1080p-av1"
)

func up(t *testing.T, o rig.Options) *rig.Cluster {
	o.Burn, o.BytesScale = 0.0001, rig.PackScale
	return rig.Up(t, o)
}

// variant is a line of a multivariant playlist.
type variant struct {
	rendition     string
	playlist      string // its path and query
	peak, average int
}

var variantLines = regexp.MustCompile(`STREAM-INF:BANDWIDTH=(\d+),AVERAGE-BANDWIDTH=(\d+).*\n(.+)`)

func resolve(t *testing.T, base, relative string) string {
	from, err := url.Parse(base)
	require.NoError(t, err)
	to, err := from.Parse(relative)
	require.NoError(t, err)
	return to.RequestURI()
}

// open admits a viewer, and gives its variants by rendition.
func open(t *testing.T, n *rig.Node, entrance string) map[string]variant {
	t.Helper()
	reply := n.Get(entrance)
	require.Equal(t, http.StatusOK, reply.Status, "%s: %s", entrance, reply.Body)
	variants := map[string]variant{}
	for _, line := range variantLines.FindAllStringSubmatch(string(reply.Body), -1) {
		v := variant{playlist: resolve(t, entrance, line[3])}
		file, _, _ := strings.Cut(v.playlist, "?")
		v.rendition = path.Base(path.Dir(file))
		v.peak, _ = strconv.Atoi(line[1])
		v.average, _ = strconv.Atoi(line[2])
		variants[v.rendition] = v
	}
	return variants
}

// offered names the renditions of a new viewer, by form and then by height.
func offered(t *testing.T, n *rig.Node, entrance string) string {
	t.Helper()
	var renditions []media.Rendition
	for name := range open(t, n, entrance) {
		r, err := media.ParseRendition(name)
		require.NoError(t, err)
		renditions = append(renditions, r)
	}
	slices.Sort(renditions)
	var names []string
	for _, r := range renditions {
		names = append(names, r.String())
	}
	return strings.Join(names, " ")
}

// segments lists the paths in a variant's playlist.
func (v variant) segments(t *testing.T, n *rig.Node) (paths []string) {
	t.Helper()
	reply := n.Get(v.playlist)
	require.Equal(t, http.StatusOK, reply.Status, v.playlist)
	for line := range strings.Lines(string(reply.Body)) {
		if !strings.HasPrefix(line, "#") {
			paths = append(paths, resolve(t, v.playlist, strings.TrimSpace(line)))
		}
	}
	return paths
}

func awaitOffer(t *testing.T, n *rig.Node, want string, within time.Duration) {
	t.Helper()
	for giveUp := time.Now().Add(within); offered(t, n, entrance) != want; time.Sleep(2 * time.Second) {
		require.True(t, time.Now().Before(giveUp), "%s offers %s, and not %s", n, offered(t, n, entrance), want)
	}
}

func TestAWatchedTitleTurnsCheaperByItself(t *testing.T) {
	if rig.Simulates(t, TestAWatchedTitleTurnsCheaperByItself) {
		return
	}
	c := up(t, rig.Options{Prewarm: true, Catalog: rig.Titles(2, 42)})
	n := c.Nodes[0]
	c.Wick("profile", "set", "standard", "--prepare", "h264")
	time.Sleep(time.Minute)
	before := open(t, n, entrance)["720p"].segments(t, n)
	digest := n.Get(before[0]).Whole(t)
	offered(t, n, "/titles/t00002/master.m3u8")
	time.Sleep(2 * time.Minute)

	for _, n := range c.Nodes {
		assert.Equal(t, slow, offered(t, n, entrance))
	}
	assert.Equal(t, quick, offered(t, n, "/titles/t00002/master.m3u8"), "only a monitor had asked for that")
	assert.Equal(t, digest, n.Get(before[0]).Whole(t), "a viewer of the quick ladder plays on")
	assert.Regexp(t, `Prepared +h264 for \d\d% of viewers, which saves about \d+% of the bits\n`, c.Wick("status"))

	for _, v := range open(t, n, entrance) {
		var bits, most float64
		for i, path := range v.segments(t, n) {
			reply := n.Get(path)
			require.Equal(t, "warm", reply.Header.Get("X-Wick-Start"), path)
			bits, most = bits+8*float64(reply.Size), max(most, 8*float64(reply.Size)/min(4, 42-4*float64(i)))
		}
		assert.InEpsilon(t, bits/42, v.average, 0.001, v.rendition)
		assert.InEpsilon(t, most*1.001, v.peak, 0.001, v.rendition)
	}

	c.Wick("profile", "set", "standard", "--prepare", "none")
	assert.Equal(t, quick, offered(t, n, entrance))
	assert.Contains(t, c.Refuses("warm", "t00001", "--prepared"), "wick profile set standard --prepare h264")
}

func TestTheRevisionOnAirIsPreparedThoughAnotherIsStaged(t *testing.T) {
	if rig.Simulates(t, TestTheRevisionOnAirIsPreparedThoughAnotherIsStaged) {
		return
	}
	c := up(t, rig.Options{Prewarm: true, Catalog: rig.Titles(1, 12)})
	n := c.Nodes[0]
	c.Wick("profile", "set", "standard", "--prepare", "h264")
	c.Wick("catalog", "import", c.WriteFile("longer.csv", "id,duration\nt00001,16\n"), "--replace", "--stage")
	n.Get(open(t, n, entrance)["720p"].segments(t, n)[0]).Whole(t)
	awaitOffer(t, n, slow, 5*time.Minute)
	assert.Len(t, open(t, n, entrance)["720p-h264"].segments(t, n), 3)

	c.Wick("catalog", "promote", "t00001")
	awaitOffer(t, n, slow, 5*time.Minute)
	assert.Len(t, open(t, n, entrance)["720p-h264"].segments(t, n), 4)
}

func TestPreparedTracksFollowTheirTitle(t *testing.T) {
	if rig.Simulates(t, TestPreparedTracksFollowTheirTitle) {
		return
	}
	c := up(t, rig.Options{Catalog: rig.Titles(1, 20)})
	c.ShortenLease()
	n := c.Nodes[0]
	c.Wick("profile", "set", "standard", "--prepare", "h264,av1")
	c.Wick("warm", "t00001", "--prepared", "--wait")
	awaitOffer(t, n, slow+" "+av1, 5*time.Second)
	assert.False(t, n.Record(media.Key{Title: "t00001", Rendition: media.R360}).Saved, "no quick rung was needed")
	top := open(t, n, entrance)["1080p-av1"].segments(t, n)[0]
	digest := n.Get(top).Whole(t)

	signed, err := url.Parse(strings.TrimSpace(c.Wick("sign", "t00001", "--max-height", "480")))
	require.NoError(t, err)
	assert.Equal(t, "360p-h264 480p-h264 360p-av1 480p-av1", offered(t, n, signed.Path+withAV1))
	allowed := open(t, n, signed.Path+withAV1)["480p-av1"].segments(t, n)[0]
	n.Get(allowed).Whole(t)
	assert.Equal(t, http.StatusForbidden, n.Get(strings.Replace(allowed, "480p", "720p", 1)).Status)

	c.Wick("catalog", "withdraw", "t00001")
	assert.Equal(t, http.StatusNotFound, n.Get(top).Status)
	c.Wick("catalog", "release", "t00001")

	c.Wick("catalog", "import", c.WriteFile("longer.csv", "id,duration\nt00001,24\n"), "--replace", "--stage")
	c.Wick("warm", "t00001", "--prepared", "--wait")
	preview, err := url.Parse(strings.TrimSpace(c.Wick("sign", "t00001", "--preview")))
	require.NoError(t, err)
	staged := open(t, n, preview.Path)["720p-h264"].segments(t, n)
	require.Len(t, staged, 6)
	_, unsigned, _ := strings.Cut(staged[0], "/t00001~")
	assert.Equal(t, http.StatusNotFound, n.Get("/titles/t00001~"+unsigned).Status)
	assert.Len(t, open(t, n, entrance)["720p-h264"].segments(t, n), 5, "viewers keep the live revision")
	c.Wick("catalog", "promote", "t00001")
	assert.Len(t, open(t, n, entrance)["720p-h264"].segments(t, n), 6)
	assert.Equal(t, digest, n.Get(top).Whole(t))

	c.Wick("catalog", "protect", "t00001", "--key", "11111111111111111111111111111111:22222222222222222222222222222222")
	assert.Equal(t, http.StatusNotFound, n.Get(top).Status)
	encrypted := open(t, n, entrance)["720p-h264"]
	assert.Contains(t, string(n.Get(encrypted.playlist).Body), "#EXT-X-KEY:")
	reply := n.Get(encrypted.segments(t, n)[0])
	require.Equal(t, http.StatusOK, reply.Status)
	assert.NotEqual(t, n.Record(media.Key{Title: "t00001", Rendition: media.R720.In(media.SlowH264)}).SHA256, reply.Digest.String())

	c.Wick("catalog", "delete", "t00001", "--yes")
	rig.Await(t, "every copy is erased", func() bool {
		time.Sleep(time.Second)
		return !slices.ContainsFunc(c.Nodes, func(n *rig.Node) bool { return len(n.Copies()) > 0 })
	})
}
