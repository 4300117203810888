package bench

import (
	"context"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/measure/bench/benchtest"
	"github.com/wick-cluster/wick/internal/measure/check"
	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/media"
)

// Figures of different releases are compared by seed, so no new habit may change the script of the defaults.
func TestTheDefaultScriptIsThatOfEarlierReleases(t *testing.T) {
	s := testScript(1000, func(c *Config) {
		*c = Realistic()
		c.Seed, c.Viewers = 7, 500
	})
	sessions, fingerprint := s.cast()
	assert.Len(t, sessions, 790)
	assert.Equal(t, "72703e69738f4bdc", fingerprint.String())
	assert.InDelta(t, 19163.6, s.offered(nil), 0.01)
}

func TestDownloadsAndPreloadsLeaveTheViewersAsTheyWere(t *testing.T) {
	alone := testScript(100, func(c *Config) { c.Viewers = 100 })
	beside := testScript(100, func(c *Config) { c.Viewers, c.Downloads, c.Preloads = 100, 3, 2 })
	viewers, first := alone.cast()
	all, second := beside.cast()
	assert.Len(t, all, len(viewers)+3+2*120)
	assert.Equal(t, viewers, slices.DeleteFunc(all, func(s *session) bool { return !s.habit.Plays() }))
	assert.NotEqual(t, first, second, "shards with different flags must not merge")
}

func TestTelevisionsKeepTheirShareOfTheAudience(t *testing.T) {
	s := testScript(1000, func(c *Config) {
		c.Viewers, c.Televisions, c.Resting, c.Fast, c.Duration = 10_000, 0.7, 0.5, 0.1, 30*time.Minute
	})
	moments := [...]time.Duration{s.Ramp, s.Ramp + 5*time.Minute, s.end()}
	var sessions, stayed [record.Habits]float64
	var watching, televisions [len(moments)]float64
	var previous time.Duration
	for v := range s.sessions() {
		from, to := v.legs[0].from, v.legs[len(v.legs)-1].to
		require.GreaterOrEqual(t, from, previous, "in order of arrival")
		previous = from
		sessions[v.habit]++
		stayed[v.habit] += (to - from).Minutes()
		onTelevision := v.habit == record.Television
		require.False(t, onTelevision && slices.ContainsFunc(v.legs, func(l leg) bool { return l.rendition != media.R1080 || l.switched }))
		for i, at := range moments {
			if from > at || to <= at {
				continue
			}
			watching[i]++
			if onTelevision {
				televisions[i]++
			}
		}
	}
	for i, at := range moments {
		assert.InEpsilon(t, 10_000, watching[i], 0.04, at)
		assert.InDelta(t, 0.7, televisions[i]/watching[i], 0.02, at)
	}
	assert.InDelta(t, 17.5, stayed[record.Television]/sessions[record.Television], 1.5, "20 minutes, unless the title ends first")
	others := sessions[record.Ordinary] + sessions[record.Resting] + sessions[record.Fast]
	assert.InDelta(t, 0.5, sessions[record.Resting]/others, 0.01)
	assert.InDelta(t, 0.1, sessions[record.Fast]/others, 0.01)
}

// fetchFor keeps a buffer filled from a cluster that takes 100 ms a segment, and gives the length of the buffer at each request.
func fetchFor(habit record.Habit, length time.Duration) (held []time.Duration, _ *record.Record) {
	c, began := Standard(), time.Now()
	b := buffer{habit: habit, log: newLogbook(began, record.Run{Window: record.Interval{To: record.Forever}})}
	b.log.byHabit = true
	for time.Since(began) < length {
		time.Sleep(time.Until(b.refillAt(c.marks(&session{habit: habit}, media.R720))))
		held = append(held, b.length())
		time.Sleep(100 * time.Millisecond)
		b.add(media.SegmentLength, 0, media.R720, media.R720)
	}
	return held, &b.log.record
}

func TestEachHabitFetchesAtItsOwnPace(t *testing.T) {
	for habit, want := range map[record.Habit]struct {
		least, most time.Duration
		segments    int
	}{
		record.Ordinary:   {30 * time.Second, 30 * time.Second, 158},
		record.Television: {30 * time.Second, 30 * time.Second, 158},
		record.Resting:    {15 * time.Second, 46 * time.Second, 158},
		record.Fast:       {30 * time.Second, 30 * time.Second, 308},
	} {
		synctest.Test(t, func(t *testing.T) {
			held, rec := fetchFor(habit, 10*time.Minute)
			assert.InDelta(t, want.segments, len(held), 7, habit)
			assert.Equal(t, want.least, slices.Min(held[15:]), habit)
			assert.InDelta(t, want.most, slices.Max(held[15:]), float64(time.Second), habit)
			always := record.Interval{To: record.Forever}
			assert.InDelta(t, 600, rec.Groups[habit].Timeline.Sum(always).Played.Seconds(), 40, habit)
			assert.Equal(t, habit != record.Fast, rec.Timeline.Sum(always).Played > 0, "only ordinary speed counts in the run's own timeline")
		})
	}
}

// onlyBystanders is a run in which, all but certainly, no viewer comes.
func onlyBystanders(downloads int, preloads float64) Config {
	c := shortRun()
	c.Viewers, c.Ramp, c.Downloads, c.Preloads = 1e-9, 0, downloads, preloads
	return c
}

// runUntil lasts until the fault says that it has seen enough, however slow the machine is.
func runUntil(t *testing.T, c Config, fault func(w http.ResponseWriter, r *http.Request, enough func()) bool) *record.Record {
	ctx, enough := context.WithCancel(t.Context())
	defer enough()
	cluster := benchtest.New(t)
	c.Duration = time.Minute
	c.OnBegin = func(time.Time) {
		cluster.Break(func(_ int, w http.ResponseWriter, r *http.Request) bool { return fault(w, r, enough) })
	}
	rec, err := Run(ctx, cluster.Client(), c)
	require.NoError(t, err)
	require.Error(t, ctx.Err(), "the run ended first")
	return rec
}

func TestEachLaneOfADownloadFetchesEveryFifthSegment(t *testing.T) {
	t.Parallel()
	var mu sync.Mutex
	var asked []string
	rec := runUntil(t, onlyBystanders(1, 0), func(_ http.ResponseWriter, r *http.Request, enough func()) bool {
		if !benchtest.IsSegment(r) {
			return false
		}
		mu.Lock()
		asked = append(asked, strings.TrimPrefix(path.Dir(r.URL.Path), "/v/t199/1080p/"))
		if len(asked) == 7 {
			enough()
		}
		mu.Unlock()
		if index := path.Base(path.Dir(r.URL.Path)); index == "2" || index == "7" {
			return false
		}
		<-r.Context().Done()
		return true
	})
	assert.ElementsMatch(t, []string{"0", "1", "2", "3", "4", "7", "12"}, asked)
	assert.EqualValues(t, 8*second, rec.Groups[record.Download].Fetched)
	assert.Len(t, rec.Segments, 2)
	assert.Empty(t, rec.Starts)
	assert.Empty(t, rec.Timeline)
	assert.Empty(t, rec.Waits)
}

func TestADownloadMayBeRefusedButNotGivenWrongBytes(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		answer func(w http.ResponseWriter)
		tries  int64 // of the first segment, up to the one that follows an error
		broken []check.Promise
	}{
		"a refusal": {func(w http.ResponseWriter) {
			w.Header().Set("Retry-After", "1")
			w.WriteHeader(http.StatusServiceUnavailable)
		}, maxRefusals + 1, nil},
		"wrong bytes": {func(w http.ResponseWriter) { send(w, "no ETag") }, 2, []check.Promise{check.ManifestsHold}},
	} {
		var tries atomic.Int64
		rec := runUntil(t, onlyBystanders(1, 0), func(w http.ResponseWriter, r *http.Request, enough func()) bool {
			if !strings.HasSuffix(r.URL.Path, "/0/media") {
				return false
			}
			if tries.Add(1) == c.tries {
				enough()
			}
			c.answer(w)
			return true
		})
		assert.Equal(t, c.broken, check.Record(rec, unhurried).Broken(), name)
		assert.EqualValues(t, 1, rec.Groups[record.Download].Errors, name)
	}
}

func TestPreloadsAskForNothingButOneTitlesMultivariantPlaylist(t *testing.T) {
	t.Parallel()
	var loads atomic.Int64
	rec := runUntil(t, onlyBystanders(0, 20), func(_ http.ResponseWriter, r *http.Request, enough func()) bool {
		if strings.HasPrefix(r.URL.Path, "/titles/") || strings.HasPrefix(r.URL.Path, "/v/") {
			assert.Equal(t, "/titles/t0/master.m3u8", r.URL.Path)
			if loads.Add(1) == 30 {
				enough()
			}
		}
		return false
	})
	assert.Positive(t, rec.Groups[record.Preload].Arrivals)
	assert.Empty(t, rec.Starts)
	assert.Contains(t, Summarize(rec).String(), "\npreload ")
}

func TestATelevisionCarriesItsTicketAndIgnoresSteering(t *testing.T) {
	t.Parallel()
	c := onlyBystanders(0, 0)
	c.Televisions, c.Buffer, c.Premiere = 1, time.Minute, Premiere{Viewers: 1, Title: "t0"}
	runUntil(t, c, func(w http.ResponseWriter, r *http.Request, enough func()) bool {
		switch file := path.Base(r.URL.Path); {
		case file == entryFile:
			master := strings.ReplaceAll(benchtest.Master("t0", 4, false), "/list", "/list?v=T")
			return send(w, master+`#EXT-X-CONTENT-STEERING:SERVER-URI="steering.json?v=T"`+"\n")
		case file == "steering.json":
			t.Error("it asked for steering")
		case file == "list":
			assert.Equal(t, "/v/t0/1080p/list?v=T", r.RequestURI)
		case strings.HasSuffix(r.URL.Path, "/5/media"):
			enough()
		}
		return false
	})
}
