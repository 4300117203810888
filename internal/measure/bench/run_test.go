package bench

import (
	"context"
	"encoding/json"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/measure/bench/benchtest"
	"github.com/wick-cluster/wick/internal/measure/check"
	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
)

// unhurried keeps the speed of the test machine out of a verdict.
var unhurried = check.Options{Cold: time.Minute, Warm: time.Minute}

func shortRun() Config {
	c := Standard()
	c.Seed, c.Viewers, c.Session, c.Buffer = 3, 30, 2*time.Second, 8*time.Second
	c.Ramp, c.Duration = 500*time.Millisecond, 2*time.Second
	return c
}

func runAgainst(t *testing.T, c Config, fault benchtest.Fault) *record.Record {
	cluster := benchtest.New(t)
	c.OnBegin = func(time.Time) { cluster.Break(fault) }
	rec, err := Run(t.Context(), cluster.Client(), c)
	require.NoError(t, err)
	return rec
}

func TestRunOnASoundCluster(t *testing.T) {
	t.Parallel()
	c := shortRun()
	c.Fold, c.Head, c.CMCD = 2, 10, true
	c.Premiere = Premiere{Viewers: 20, At: time.Second, Over: 200 * time.Millisecond}
	var hinted atomic.Bool
	rec := runAgainst(t, c, func(_ int, _ http.ResponseWriter, r *http.Request) bool {
		hinted.CompareAndSwap(false, strings.Contains(r.Header.Get("CMCD-Request"), "dl="))
		return false
	})
	rec.Run.Window.To += 60 * second // takes in the starts that a starved machine made late
	report := Summarize(rec)

	assert.Empty(t, check.Record(rec, unhurried).Broken())
	assert.True(t, hinted.Load())
	assert.Equal(t, 20, report.Premiere.Count)
	assert.Positive(t, report.ColdSeeks.Count+report.WarmSeeks.Count)
	assert.Positive(t, report.Warm.Count)
	assert.GreaterOrEqual(t, report.Cold.Max, millis(record.TimeOf(benchtest.EncodeTime)))
	assert.Equal(t, millis(record.TimeOf(benchtest.EncodeTime)), report.Breakdown["encode"].P99)
	assert.InDelta(t, benchtest.Nodes*benchtest.Slots*c.Duration.Seconds(), rec.Cluster.SlotSeconds, 0.01)
	assert.Positive(t, report.OfferedLoad)
	assert.Positive(t, report.FetchedLoad)
	assert.NotEmpty(t, rec.Probes)
	assert.InDelta(t, 1, report.Quality.GotShare, 1e-9)
	assert.InDelta(t, 1, report.Quality.WholeLadder, 1e-9)
	assert.Contains(t, report.String(), "the top 10 ranks, folded onto 2 warmed titles")
}

func TestViewersPickOnlyTitlesThatPlay(t *testing.T) {
	t.Parallel()
	cluster := benchtest.New(t)
	page := api.TitlePage{Titles: []api.Title{
		{ID: "t0", State: api.Withdrawn},
		{ID: "t1", State: api.Embargoed},
		{ID: "t2", State: api.Expired},
		{ID: "t3", State: api.Available, AvailableUntil: time.Now().Add(time.Second)},
		{ID: "t4", State: api.Available, AvailableUntil: time.Now().Add(24 * time.Hour)},
		{ID: "t5", State: api.Available},
	}}
	for i := range page.Titles {
		page.Titles[i].Segments, page.Titles[i].Duration = benchtest.Segments, 4*benchtest.Segments
	}
	cluster.Break(func(_ int, w http.ResponseWriter, r *http.Request) bool {
		return r.URL.Path == "/api/v1/titles" && json.NewEncoder(w).Encode(page) == nil
	})
	rec, err := Run(t.Context(), cluster.Client(), shortRun())
	require.NoError(t, err)
	picked := map[media.TitleID]bool{}
	for _, s := range rec.Starts {
		picked[s.Key.Title] = true
	}
	assert.Equal(t, map[media.TitleID]bool{"t4": true, "t5": true}, picked)
}

func TestShardsPlayTheScriptOnceBetweenThem(t *testing.T) {
	t.Parallel()
	cluster, c := benchtest.New(t), shortRun()
	c.Shards, c.StartAt, c.Seeks = 3, time.Now().Add(6*time.Second), 0
	parts := make([]*record.Record, c.Shards)
	var group errgroup.Group
	for shard := range parts {
		c := c
		c.Shard = shard
		group.Go(func() (err error) {
			parts[shard], err = Run(t.Context(), cluster.Client(), c)
			return err
		})
	}
	require.NoError(t, group.Wait())
	all, err := record.Merge(parts...)
	require.NoError(t, err)

	s, err := writeScript(t.Context(), cluster.Client(), &c, 1)
	require.NoError(t, err)
	sessions, _ := s.cast()
	assert.Len(t, all.Starts, len(sessions))
	assert.Contains(t, Summarize(parts[1]).String(), "this is 1 of 3 shards")
}

func TestViewersLeaveANodeThatFails(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(w http.ResponseWriter, r *http.Request){
		"silent": func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() },
		"dead":   func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"cut off": func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Retry-After", "1")
			w.WriteHeader(http.StatusServiceUnavailable)
		},
		"cut off, and slow to say so": func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/readyz" {
				time.Sleep(checkTimeout * 3 / 2)
			}
			w.Header().Set("Retry-After", "1")
			w.WriteHeader(http.StatusServiceUnavailable)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := shortRun()
			c.Ramp, c.Premiere = 0, Premiere{Viewers: 9, Title: "t0"} // on every node, before any health check
			rec := runAgainst(t, c, func(node int, w http.ResponseWriter, r *http.Request) bool {
				if node == 1 {
					fail(w, r)
				}
				return node == 1
			})
			var longest record.Time
			for _, s := range rec.Starts {
				assert.Equal(t, record.Played, s.Outcome)
				assert.NotEqual(t, uint32(1), s.Node)
				if s.Moves > 0 {
					longest = max(longest, s.Took)
				}
			}
			assert.Positive(t, longest)
			assert.Empty(t, rec.Faults)
			if name == "silent" {
				assert.Greater(t, longest.Duration(), checkTimeout, "the wait on the silent node counts")
			}
		})
	}
}

// The replies that a cluster must never give, each as the simulator and the checker together judge it.
func TestWrongRepliesBreakTheirPromise(t *testing.T) {
	t.Parallel()
	onSegments := func(answer func(node int, w http.ResponseWriter, r *http.Request)) benchtest.Fault {
		return func(node int, w http.ResponseWriter, r *http.Request) bool {
			if benchtest.IsSegment(r) {
				answer(node, w, r)
			}
			return benchtest.IsSegment(r)
		}
	}
	for name, test := range map[string]struct {
		fault benchtest.Fault
		want  check.Promise
		says  string
	}{
		"bytes differ by node": {onSegments(func(node int, w http.ResponseWriter, r *http.Request) {
			w.Header().Set("X-Wick-Start", "warm")
			benchtest.Serve(w, strings.Repeat(r.URL.Path, node+1))
		}), check.SavedForever, "was served as"},
		"served unsaved": {onSegments(func(_ int, w http.ResponseWriter, r *http.Request) {
			benchtest.Serve(w, r.URL.Path)
		}), check.SavedForever, "it is not saved"},
		"partial body": {onSegments(func(_ int, w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("ETag", `"of the whole"`)
			_, _ = w.Write([]byte("half"))
		}), check.ManifestsHold, "does not match its ETag"},
		"listed but missing": {onSegments(func(_ int, w http.ResponseWriter, r *http.Request) {
			http.NotFound(w, r)
		}), check.ManifestsHold, "404"},
		"no retry hint": {onSegments(func(_ int, w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(http.StatusServiceUnavailable)
		}), check.StartsInTime, "without a retry hint"},
		"shed": {onSegments(func(_ int, w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Retry-After", "1")
			w.WriteHeader(http.StatusServiceUnavailable)
		}), check.PlaybackKept, "was refused"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := check.Record(runAgainst(t, shortRun(), test.fault), check.Options{})
			assert.Contains(t, strings.Join(result.Of(test.want).Examples, "\n"), test.says)
		})
	}
}

func TestARefusalByAdmissionIsAMiss(t *testing.T) {
	t.Parallel()
	rec := runAgainst(t, shortRun(), func(_ int, w http.ResponseWriter, r *http.Request) bool {
		entry := strings.HasSuffix(r.URL.Path, "master.m3u8")
		if entry {
			w.Header().Set("Retry-After", "5")
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		return entry
	})
	report := Summarize(rec)
	assert.Positive(t, report.TurnedAway.Count)
	assert.Equal(t, report.TurnedAway.Count, report.Cold.Missed)
	assert.Equal(t, Miss, report.Cold.P50)
	assert.Positive(t, report.Quality.Wanted)
	assert.Zero(t, report.Quality.GotShare+report.Quality.WholeLadder)
	assert.Empty(t, check.Record(rec, unhurried).Broken())
}

func TestALateSegmentStallsItsViewer(t *testing.T) {
	t.Parallel()
	c := shortRun()
	c.Viewers, c.Session, c.Switches, c.Ramp, c.Duration = 0, time.Hour, 0, 0, 8*time.Second
	c.Premiere = Premiere{Viewers: 1, Title: "t0"}
	rec := runAgainst(t, c, func(_ int, _ http.ResponseWriter, r *http.Request) bool {
		if strings.HasSuffix(r.URL.Path, "/1/media") {
			<-r.Context().Done()
		}
		return false
	})
	crowd := rec.Viewing[record.Crowd]
	assert.EqualValues(t, 1, crowd.Stalls)
	assert.Positive(t, crowd.Stalled)
	assert.LessOrEqual(t, crowd.Stalled.Seconds(), 4.0, "the first segment covers 4 s of the 8")
}

func TestAnInterruptedRunKeepsItsRecord(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	c := shortRun()
	c.Duration, c.OnBegin = time.Minute, func(time.Time) { time.AfterFunc(time.Second, cancel) }
	rec, err := Run(ctx, benchtest.New(t).Client(), c)
	require.NoError(t, err)
	assert.NotEmpty(t, rec.Starts)
	assert.Empty(t, rec.Faults)
	report := Summarize(rec)
	assert.Contains(t, report.String(), "was interrupted")
	assert.Less(t, report.Seconds, 10.0)
	assert.InEpsilon(t, benchtest.Nodes*benchtest.Slots, report.LiveSlots, 0.5)
}

func TestACrowdsTitleIsImportedBeforeItComes(t *testing.T) {
	t.Parallel()
	for at, beforeTheRun := range map[time.Duration]bool{0: true, premiereNotice: false} {
		cluster, c := benchtest.New(t), shortRun()
		c.Viewers, c.Ramp, c.Duration, c.Premiere = 0, 0, at+time.Millisecond, Premiere{Viewers: 1, At: at}
		var imported atomic.Bool
		cluster.Break(func(_ int, _ http.ResponseWriter, r *http.Request) bool {
			imported.CompareAndSwap(false, r.URL.Path == "/api/v1/catalog")
			return false
		})
		c.OnBegin = func(time.Time) { assert.Equal(t, beforeTheRun, imported.Load(), at) }
		_, err := Run(t.Context(), cluster.Client(), c)
		require.NoError(t, err)
		assert.True(t, imported.Load(), at)
	}
}
