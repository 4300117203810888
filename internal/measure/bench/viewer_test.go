package bench

import (
	"fmt"
	"io"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/measure/bench/benchtest"
	"github.com/wick-cluster/wick/internal/measure/check"
	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/media"
)

// masters answers the requests for multivariant playlists, unless answer returns false.
func masters(answer func(w http.ResponseWriter, id, file string) bool) benchtest.Fault {
	return func(_ int, w http.ResponseWriter, r *http.Request) bool {
		return strings.HasPrefix(r.URL.Path, "/titles/") && answer(w, path.Base(path.Dir(r.URL.Path)), path.Base(r.URL.Path))
	}
}

func redirect(w http.ResponseWriter, to, caching string) bool {
	w.Header().Set("Location", to)
	w.Header().Set("Cache-Control", caching)
	w.WriteHeader(http.StatusFound)
	return true
}

func send(w http.ResponseWriter, text string) bool {
	_, _ = io.WriteString(w, text)
	return true
}

func TestViewersFollowRedirectsToARevisionAndAShortLadder(t *testing.T) {
	t.Parallel()
	c := shortRun()
	c.Mix, c.Ramp = [4]float64{media.R1080: 1}, 0
	var arrivals atomic.Int64
	rec := runAgainst(t, c, masters(func(w http.ResponseWriter, id, file string) bool {
		switch {
		case file == "short.m3u8":
			return send(w, benchtest.Master(id, 2, false))
		case !strings.HasSuffix(id, "~2"):
			return redirect(w, "../"+id+"~2/master.m3u8", "no-store")
		}
		return arrivals.Add(1)%2 == 0 && redirect(w, "short.m3u8", "no-store")
	}))
	assert.Empty(t, check.Record(rec, unhurried).Broken(), "the two playlists of a title have two URLs")
	for _, s := range rec.Starts {
		assert.Equal(t, map[uint8]media.Rendition{2: media.R480, 4: media.R1080}[s.Rungs], s.Key.Rendition)
		assert.Contains(t, s.Key.Title, "~2")
	}
	q := QualityIn(rec, record.Interval{To: record.Forever})
	assert.InDelta(t, 0.5, q.WholeLadder, 0.06)
	assert.InDelta(t, 5e6, q.Wanted, 1)
	assert.InDelta(t, (5+1.4)/2/5, q.GotShare, 0.25)
}

func TestWrongRedirectsAndLaddersBreakTheirPromise(t *testing.T) {
	t.Parallel()
	for says, answer := range map[string]func(w http.ResponseWriter, id, file string) bool{
		"max-age=60":        func(w http.ResponseWriter, _, _ string) bool { return redirect(w, "short.m3u8", "max-age=60") },
		"//elsewhere.test/": func(w http.ResponseWriter, _, _ string) bool { return redirect(w, "//elsewhere.test/a", "no-store") },
		"do not end":        func(w http.ResponseWriter, _, _ string) bool { return redirect(w, "master.m3u8", "no-store") },
		"no redirect led":   func(w http.ResponseWriter, id, _ string) bool { return send(w, benchtest.Master(id, 3, false)) },
		"master.m3u8 changed": func(w http.ResponseWriter, id, _ string) bool {
			return send(w, fmt.Sprintln(benchtest.Master(id, 4, false)+"#", time.Now()))
		},
	} {
		t.Run(says, func(t *testing.T) {
			t.Parallel()
			result := check.Record(runAgainst(t, shortRun(), masters(answer)), unhurried)
			assert.Contains(t, strings.Join(result.Of(check.ManifestsHold).Examples, "\n"), says)
		})
	}
}

func TestAStartLastsUntilItsSoundHasCome(t *testing.T) {
	t.Parallel()
	const slow = 300 * time.Millisecond
	withAudio := masters(func(w http.ResponseWriter, id, _ string) bool { return send(w, benchtest.Master(id, 4, true)) })
	rec := runAgainst(t, shortRun(), func(node int, w http.ResponseWriter, r *http.Request) bool {
		if benchtest.IsSegment(r) && strings.Contains(r.URL.Path, "/audio1/") {
			time.Sleep(slow)
		}
		return withAudio(node, w, r)
	})
	assert.Empty(t, check.Record(rec, unhurried).Broken())
	require.NotEmpty(t, rec.Starts)
	for _, s := range rec.Starts {
		assert.GreaterOrEqual(t, s.Took.Duration(), slow)
		audio := rec.Find(media.Key{Title: s.Key.Title, Rendition: s.Sound, Index: s.Key.Index})
		require.NotNil(t, audio)
		assert.Equal(t, media.Audio, audio.Key.Rendition.Kind())
	}
	rec.Run.Window.To += 60 * second // takes in the segments that a starved machine made late
	load := Summarize(rec).FetchedLoad
	assert.Positive(t, load)
	rec.Segments = slices.DeleteFunc(rec.Segments, func(s record.Segment) bool { return s.Key.Rendition.Kind() == media.Audio })
	assert.Equal(t, load, Summarize(rec).FetchedLoad, "sound has no list price")
}

func TestAdaptingViewersStepDownFromASlowRendition(t *testing.T) {
	t.Parallel()
	for _, players := range []Players{Fixed, HLSJS, Shaka} {
		t.Run(string(players), func(t *testing.T) {
			t.Parallel()
			c := shortRun()
			c.Viewers, c.Session, c.Switches, c.Ramp, c.Duration, c.Buffer = 0, time.Hour, 0, 0, 20*time.Second, time.Minute
			c.Players, c.Mix, c.Premiere = players, [4]float64{media.R1080: 1}, Premiere{Viewers: 1, Title: "t0"}
			rec := runAgainst(t, c, func(_ int, _ http.ResponseWriter, r *http.Request) bool {
				if benchtest.IsSegment(r) && strings.Contains(r.URL.Path, "/1080p/") {
					time.Sleep(2 * time.Second)
				}
				return false
			})
			slices.SortFunc(rec.Segments, func(a, b record.Segment) int { return int(a.Key.Index) - int(b.Key.Index) })
			slow := slices.IndexFunc(rec.Segments, func(s record.Segment) bool { return s.Key.Rendition == media.R1080 })
			require.GreaterOrEqual(t, slow, 0)
			require.Greater(t, len(rec.Segments), slow+1)
			assert.Equal(t, players == Fixed, rec.Segments[slow+1].Key.Rendition == media.R1080, rec.Segments)
		})
	}
}
