package bench

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/measure/bench/benchtest"
	"github.com/wick-cluster/wick/internal/measure/check"
	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/media"
)

// oneViewer wants 480p, on a ladder that ends there. The requests whose paths have the given part are held for 5 s.
func oneViewer(t *testing.T, impatient float64, held string) (*record.Record, Waits) {
	c := shortRun()
	c.Viewers, c.Session, c.Switches, c.Ramp, c.Duration = 0, time.Hour, 0, 0, 12*time.Second
	c.Impatient, c.Mix, c.Premiere = impatient, [4]float64{media.R480: 1}, Premiere{Viewers: 1, Title: "t0"}
	short := masters(func(w http.ResponseWriter, id, file string) bool {
		redirected := file == entryFile && redirect(w, "short.m3u8", "no-store")
		return redirected || send(w, benchtest.Master(id, 2, false))
	})
	rec := runAgainst(t, c, func(node int, w http.ResponseWriter, r *http.Request) bool {
		if strings.Contains(r.URL.Path, held) {
			time.Sleep(5 * time.Second)
		}
		return short(node, w, r)
	})
	require.Len(t, rec.Starts, 1)
	waits := *Summarize(rec).Waits
	assert.GreaterOrEqual(t, waits.Longest, Millis(4000))
	waits.Longest = 0
	return rec, waits
}

func TestImpatientViewers(t *testing.T) {
	t.Parallel()
	t.Run("others wait", func(t *testing.T) {
		t.Parallel()
		rec, waits := oneViewer(t, 0, "480p/0/")
		assert.Equal(t, Waits{Slow: 1}, waits)
		assert.Equal(t, media.R480, rec.Starts[0].Key.Rendition)
	})
	t.Run("a start goes on in another variant, for good", func(t *testing.T) {
		t.Parallel()
		rec, waits := oneViewer(t, 1, "480p/list")
		assert.Equal(t, Waits{Slow: 1, GivenUp: 1}, waits)
		assert.Equal(t, record.Played, rec.Starts[0].Outcome)
		assert.Greater(t, rec.Starts[0].Took.Duration(), giveUpAfter)
		assert.InDelta(t, 0.8/1.4, Summarize(rec).Quality.GotShare, 0.01)
		assert.Len(t, check.Late(rec), 1)
	})
	t.Run("without a multivariant playlist they fail", func(t *testing.T) {
		t.Parallel()
		rec, waits := oneViewer(t, 1, entryFile)
		assert.Equal(t, Waits{Slow: 1, GivenUp: 1, Failed: 1}, waits)
		assert.Equal(t, record.Failed, rec.Starts[0].Outcome)
	})
	t.Run("with no variant left they fail", func(t *testing.T) {
		t.Parallel()
		rec, waits := oneViewer(t, 1, "/1/media")
		assert.Equal(t, Waits{Slow: 2, GivenUp: 2, Failed: 1}, waits)
		assert.Equal(t, []check.Promise{check.PlaybackKept}, check.Record(rec, unhurried).Broken())
		all := rec.Timeline.Sum(rec.Run.Window)
		assert.Positive(t, all.Missed)
		assert.InDelta(t, 12-rec.Starts[0].Took.Seconds(), (all.Played + all.Stalled + all.Missed).Seconds(), 0.5)
	})
}

func TestEveryShardAndKindOfPlayerHasItsShareOfImpatientViewers(t *testing.T) {
	c := Config{Impatient: 0.25}
	for _, every := range []int{1, 2, 14, 63} {
		impatient := 0
		for i := range 1000 {
			if c.impatient(1 + i*every) {
				impatient++
			}
		}
		assert.InDelta(t, 250, impatient, 10, "of every %d", every)
	}
}

func TestEach503ToAViewerWhoIsWatchingCounts(t *testing.T) {
	t.Parallel()
	c := shortRun()
	c.Viewers, c.Session, c.Switches, c.Ramp, c.Premiere = 0, time.Hour, 0, 0, Premiere{Viewers: 1, Title: "t0"}
	refused := make(chan struct{}, 1)
	rec := runAgainst(t, c, func(_ int, w http.ResponseWriter, r *http.Request) bool {
		if !strings.HasSuffix(r.URL.Path, "/1/media") || len(refused) > 0 {
			return false
		}
		refused <- struct{}{}
		w.Header().Set("Retry-After", "1")
		w.WriteHeader(http.StatusServiceUnavailable)
		return true
	})
	assert.Empty(t, rec.Faults, "another node served it")
	assert.EqualValues(t, 1, Summarize(rec).Waits.RefusedLater)
}
