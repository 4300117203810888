//go:build linux

package play_test

import (
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/need"
	"github.com/wick-cluster/wick/test/rig"
)

// hashed is a reply without its body. A crowd's bodies come to 11 GB, and under the race detector
// keeping them makes the test slower than the cluster.
type hashed struct {
	rig.Reply
	digest string
	size   int64
}

var crowdClient = &http.Client{Timeout: rig.Patience, Transport: &http.Transport{MaxIdleConnsPerHost: 64}}

func hash(url string) (h hashed) {
	began := time.Now()
	response, err := crowdClient.Get(url)
	h.URL, h.Err = url, err
	if err != nil {
		return h
	}
	defer response.Body.Close()
	sum := sha256.New()
	h.size, h.Err = io.Copy(sum, response.Body)
	h.Status, h.Header, h.Took, h.digest = response.StatusCode, response.Header, time.Since(began), fmt.Sprintf("%x", sum.Sum(nil))
	return h
}

// It runs alone, because the players' real encodes would take all the cores of a small machine.
func TestPremiereEncodesEachSegmentOnce(t *testing.T) {
	need.Cores(t, 8)
	const viewers, arrivals, segments = 3000, 10 * time.Second, 3
	c := rig.Up(t, rig.Options{Nodes: 5})
	c.Wick("catalog", "import", c.WriteFile("premiere.csv", "id,duration\npremiere,12\n"))

	type visit struct {
		playlists [2]rig.Reply
		segments  [segments]hashed
	}
	opening := func(viewer int) media.Key {
		return media.Key{Title: "premiere", Rendition: media.Ladder[viewer%len(media.Ladder)]}
	}
	visits := make([]visit, viewers)
	var crowd sync.WaitGroup
	began := time.Now()
	for i := range visits {
		time.Sleep(time.Until(began.Add(arrivals * time.Duration(i) / viewers)))
		crowd.Go(func() {
			v, node, key := &visits[i], c.Nodes[i%len(c.Nodes)], opening(i)
			v.playlists[0] = node.Get("/titles/premiere/master.m3u8")
			v.playlists[1] = node.Get("/titles/premiere/" + key.Rendition.String() + "/index.m3u8")
			for index := range v.segments {
				v.segments[index] = hash(node.URL + rig.Path(key.At(uint32(index))))
			}
		})
	}
	crowd.Wait()

	recorded, waited := map[media.Key]string{}, 0
	for i, v := range visits {
		require.Equal(t, []int{200, 200}, []int{v.playlists[0].Status, v.playlists[1].Status}, "viewer %d", i)
		require.LessOrEqual(t, v.playlists[0].Took+v.playlists[1].Took+v.segments[0].Took, rig.ColdLimit, "viewer %d", i)
		for index, reply := range v.segments {
			key := opening(i).At(uint32(index))
			if recorded[key] == "" {
				recorded[key] = c.Nodes[0].Record(key).SHA256
			}
			require.NoError(t, reply.Err)
			require.Equal(t, http.StatusOK, reply.Status, reply.URL)
			require.Equal(t, recorded[key], reply.digest)
			require.Equal(t, `"`+reply.digest+`"`, reply.Header.Get("ETag"))
			require.Equal(t, fmt.Sprint(reply.size), reply.Header.Get("Content-Length"))
		}
		if v.segments[0].Header.Get("X-Wick-Start") == "cold" {
			waited++
		}
	}
	assert.Greater(t, waited, 2*len(media.Ladder), "viewers who shared an encode")
	assert.EqualValues(t, len(recorded), c.Metric("wick_encodes_total"))
	assert.EqualValues(t, len(recorded), c.Metric("wick_segments_saved_total"))
}

func TestRestartKeepsEverySavedSegment(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Catalog: rig.Titles(3, 21)})
	c.Wick("warm", "t00001", "t00003", "--wait")
	saved := map[media.Key]string{}
	for _, id := range []media.TitleID{"t00001", "t00003"} {
		for _, r := range media.Ladder {
			for index := range uint32(6) {
				key := media.Key{Title: id, Rendition: r, Index: index}
				saved[key] = c.Nodes[0].Segment(key).Whole(t)
			}
		}
	}
	playlist := c.Nodes[0].Get("/titles/t00001/720p/index.m3u8").Body

	c.Stop()
	c.Start()

	for _, n := range c.Nodes {
		assert.Equal(t, playlist, n.Get("/titles/t00001/720p/index.m3u8").Body)
		for key, digest := range saved {
			reply := n.Segment(key).Within(t, rig.WarmLimit)
			require.Equal(t, digest, reply.Whole(t))
			require.Equal(t, "warm", reply.Header.Get("X-Wick-Start"))
		}
	}
	assert.Zero(t, c.Metric("wick_encodes_total"), "the copies were read, not made again")
	c.Nodes[1].Segment(media.Key{Title: "t00002"}).Within(t, rig.ColdLimit).Whole(t)
}
