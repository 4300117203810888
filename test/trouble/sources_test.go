//go:build linux

package trouble_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/need"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/test/rig"
)

// library is a source server, and a cluster that has imported its films and read none of them since it started.
type library struct {
	*rig.Cluster
	films []media.Key
	// fault, if set, sees each request first, and reports whether it has dealt with it.
	fault  atomic.Pointer[func(http.ResponseWriter, *http.Request) bool]
	faults atomic.Int64
}

func newLibrary(t *testing.T, films int) *library {
	clip, l := rig.TinyClip(t, 16), &library{}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if fault := l.fault.Load(); fault == nil || !(*fault)(w, r) {
			http.ServeFile(w, r, clip)
		}
	}))
	t.Cleanup(server.Close)
	l.Cluster = rig.Up(t, rig.Options{Slots: 8})
	csv := "id,source\n"
	for i := range films {
		key := media.Key{Title: media.TitleID(fmt.Sprint("film", i)), Rendition: media.R480, Index: 2}
		l.films, csv = append(l.films, key), csv+fmt.Sprintf("%s,%s/%[1]s.mp4\n", key.Title, server.URL)
	}
	l.Wick("catalog", "import", l.WriteFile("films.csv", csv))
	l.Stop()
	l.Start()
	l.AwaitIdleEncoders()
	return l
}

func (l *library) fail(when func() bool, how http.HandlerFunc) {
	l.fault.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
		if !when() {
			return false
		}
		l.faults.Add(1)
		how(w, r)
		return true
	}))
}

// watching asks for a segment as a player does that has something in its buffer.
func watching(n *rig.Node, key media.Key) <-chan rig.Reply {
	return n.Begin(rig.Path(key) + "?CMCD=bl%3D20000")
}

// insisting asks for a segment as a player does that starts with it, and tries again when it is refused.
// The channel gives every reply.
func insisting(ctx context.Context, n *rig.Node, key media.Key) <-chan []rig.Reply {
	done := make(chan []rig.Reply, 1)
	go func() {
		replies := []rig.Reply{n.Segment(key)}
		for replies[len(replies)-1].Status == http.StatusServiceUnavailable && sleep.For(ctx, 100*time.Millisecond) {
			replies = append(replies, n.Segment(key))
		}
		done <- replies
	}()
	return done
}

// requireInTimeOrRefused requires that of each try, and that the last gave the segment. It gives the time of all.
func requireInTimeOrRefused(t *testing.T, replies []rig.Reply) (took time.Duration) {
	t.Helper()
	for i, reply := range replies {
		took += reply.Took
		if i < len(replies)-1 {
			reply.Refused(t)
		} else {
			reply.Within(t, rig.ColdLimit).Whole(t)
		}
	}
	return took
}

// attention is what "wick status" says is wrong.
func attention(t *testing.T, c *rig.Cluster) string {
	status, _ := rig.Command(rig.Binary(t), "status", "--server", c.Nodes[0].URL, "--token", c.Token).CombinedOutput()
	return string(status)
}

func requireAllInService(t *testing.T, c *rig.Cluster) {
	for _, n := range c.Nodes {
		require.Empty(t, c.Nodes[0].Sees(n).Fault, "%s is out of service", n)
	}
}

// Eight starts would take every slot twice over. Half of their viewers ask once and leave. Two more are watching.
func TestSourceThatNeverAnswers(t *testing.T) {
	need.Cores(t, 4)
	rig.Parallel(t)
	l := newLibrary(t, 10)
	audience := l.Watch(quarterLoad...)
	stall, answer := context.WithCancel(t.Context())
	defer answer()
	l.fail(func() bool { return stall.Err() == nil }, func(w http.ResponseWriter, r *http.Request) {
		select {
		case <-stall.Done():
			w.WriteHeader(http.StatusGatewayTimeout)
		case <-r.Context().Done():
		}
	})
	var staying []<-chan []rig.Reply
	for turn, key := range l.films[:4] {
		staying = append(staying, insisting(t.Context(), l.Nodes[turn%len(l.Nodes)], key))
	}
	watchers := []<-chan rig.Reply{watching(l.Nodes[0], l.films[8]), watching(l.Nodes[1], l.films[9])}
	for _, key := range l.films[4:8] {
		brief, leave := context.WithTimeout(t.Context(), 300*time.Millisecond)
		require.Error(t, rig.Get(brief, l.Nodes[0].URL+rig.Path(key)).Err)
		leave()
	}
	for turn, key := range l.NewTitles(6) {
		l.Nodes[turn%len(l.Nodes)].Segment(key).Within(t, rig.ColdLimit).Whole(t)
		time.Sleep(time.Second)
	}
	status := attention(t, l.Cluster)
	for _, key := range l.films[:4] {
		assert.Contains(t, status, string(key.Title)+"/")
	}
	requireAllInService(t, l.Cluster)
	master := fmt.Sprintf("/titles/%s/master.m3u8", l.films[0].Title)
	for _, n := range l.Nodes {
		rig.Await(t, "new viewers of the title are refused", func() bool { return n.Get(master).Status != http.StatusOK })
	}
	require.EqualValues(t, len(l.Nodes), l.Metric(`wick_origin_refusals_total{reason="no_source"}`))

	answer()
	for _, pending := range staying {
		replies := <-pending
		require.Greater(t, len(replies), 1)
		requireInTimeOrRefused(t, replies)
	}
	var slow float64
	for _, n := range l.Nodes {
		now := n.Scrape()
		slow += now.Metric(`wick_origin_start_seconds_count{start="cold"}`) - now.Metric(`wick_origin_start_seconds_bucket{start="cold",le="3"}`)
	}
	assert.EqualValues(t, len(staying), slow, "each start is timed once, from its first request")
	assert.GreaterOrEqual(t, l.Metric("wick_origin_starts_abandoned_total"), 4.0)
	for _, reply := range watchers {
		(<-reply).Whole(t)
	}
	rig.Await(t, "new viewers are let in again", func() bool { return l.Nodes[0].Get(master).Status == http.StatusOK })
	judge(t, audience)
}

func TestSourceThatAnswers503(t *testing.T) {
	rig.Parallel(t)
	l := newLibrary(t, 10)
	audience := l.Watch(quarterLoad...)
	busy := func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }

	// The longer spell outlasts the patience of a single read.
	for turn, spell := range []time.Duration{2 * time.Second, 12 * time.Second} {
		until := time.Now().Add(spell)
		l.fail(func() bool { return time.Now().Before(until) }, busy)
		films := l.films[3*turn:]
		starting := insisting(t.Context(), l.Nodes[2], films[2])
		for _, pending := range []<-chan rig.Reply{watching(l.Nodes[0], films[0]), watching(l.Nodes[1], films[1])} {
			reply := <-pending
			reply.Within(t, spell+rig.ColdLimit).Whole(t)
			require.Greater(t, reply.Took, spell/2, "the segment needed no read")
		}
		require.LessOrEqual(t, requireInTimeOrRefused(t, <-starting), spell+rig.ColdLimit)
		requireAllInService(t, l.Cluster)
	}

	before := l.faults.Load()
	var drawing sync.Mutex
	random := rand.New(rand.NewPCG(1, 0))
	l.fail(func() bool {
		drawing.Lock()
		defer drawing.Unlock()
		return l.faults.Load() == before || random.IntN(3) == 0
	}, busy)
	for _, key := range l.films[6:] {
		l.Nodes[0].Segment(key).Within(t, rig.ColdLimit).Whole(t)
	}
	require.Greater(t, l.faults.Load(), before)
	requireAllInService(t, l.Cluster)
	judge(t, audience)
}

// Prewarm meets titles whose files have gone.
func TestLibraryThatDisappears(t *testing.T) {
	rig.Parallel(t)
	const films, watched = 20, 15 * time.Second
	clip, folder := rig.TinyClip(t, 16), filepath.Join(t.TempDir(), "library")
	require.NoError(t, os.Mkdir(folder, 0o700))
	c := rig.Up(t, rig.Options{Slots: 8})
	csv, warm := "id,source\n", []string{"warm"}
	for i := range films {
		id := fmt.Sprint("film", i)
		require.NoError(t, os.Link(clip, filepath.Join(folder, id+".mp4")))
		csv, warm = csv+fmt.Sprintf("%s,%s/%[1]s.mp4\n", id, folder), append(warm, id)
	}
	c.Wick("catalog", "import", c.WriteFile("films.csv", csv))
	c.Stop() // so that no node remembers what the files held
	c.Start()
	c.AwaitIdleEncoders()
	audience := c.Watch(quarterLoad...)
	require.NoError(t, os.Rename(folder, folder+".gone"))
	logged := func() (bytes int) {
		for _, n := range c.Nodes {
			bytes += len(n.Log())
		}
		return bytes
	}

	before := logged()
	c.Wick(warm...)
	time.Sleep(watched)
	assert.Less(t, logged()-before, 20<<10, "bytes of log")
	assert.Regexp(t, `film\d+/.* fails: .*no such file`, attention(t, c))
	requireAllInService(t, c)
	c.Wick(append(warm, "--cancel")...)
	assert.NotContains(t, attention(t, c), "Warming")

	require.NoError(t, os.Rename(folder+".gone", folder))
	c.Nodes[0].Segment(media.Key{Title: "film0", Rendition: media.R720, Index: 3}).Whole(t)
	judge(t, audience)
}

func TestAnExpiredURLBreaksItsTitleOnceItHasLasted(t *testing.T) {
	rig.Parallel(t)
	l := newLibrary(t, 1)
	var mended atomic.Bool
	l.fail(func() bool { return !mended.Load() }, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) })
	health := func() string {
		title, err := l.Nodes[0].API.Title(t.Context(), "film0")
		require.NoError(t, err)
		return title.Health.State
	}
	began := time.Now()
	l.Nodes[0].Segment(l.films[0]).Refused(t)
	for time.Since(began) < 40*time.Second {
		require.NotEqual(t, api.Broken, health())
		time.Sleep(time.Second)
	}
	rig.Await(t, "status calls the title broken", func() bool { return strings.Contains(attention(t, l.Cluster), "Title film0 is broken") })
	require.Equal(t, api.Broken, health())
	require.Contains(t, l.Refuses("warm", "film0", "--wait"), "403 Forbidden")

	mended.Store(true)
	l.Wick("warm", "film0", "--wait")
}

func TestAFileThatIsPutBackLeavesNoFailureAtTheCoordinator(t *testing.T) {
	rig.Parallel(t)
	l := newLibrary(t, 1)
	var mended atomic.Bool
	l.fail(func() bool { return !mended.Load() }, http.NotFound)
	require.NotEqual(t, http.StatusOK, (<-watching(l.Nodes[0], l.films[0])).Status)
	failed := time.Now()
	rig.Await(t, "status calls the title broken", func() bool { return strings.Contains(attention(t, l.Cluster), "Title film0 is broken") })

	mended.Store(true)
	rig.Await(t, "the title is healthy", func() bool {
		title, err := l.Nodes[0].API.Title(t.Context(), "film0")
		return err == nil && title.Health.State == api.Healthy
	})
	require.Less(t, time.Since(failed), 25*time.Second, "the failure only ran out")
	(<-watching(l.Nodes[0], l.films[0])).Whole(t)
}
