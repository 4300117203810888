package bench

import (
	"cmp"
	"fmt"
	"net/http"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/measure/bench/benchtest"
	"github.com/wick-cluster/wick/internal/measure/bench/playlist"
	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/media"
)

func TestAQuarterOfViewersBufferAsHLSJSShips(t *testing.T) {
	c, depths := Realistic(), map[time.Duration]int{}
	for session := range 1000 {
		depths[c.bufferOf(session, media.R1080)]++
		depths[c.bufferOf(session, media.R240)]++
	}
	assert.InDeltaMapValues(t, map[time.Duration]int{30 * time.Second: 1500, 96 * time.Second: 250, 10 * time.Minute: 250}, depths, 5)
}

func TestOnlyTheWaitForTheSecondSegmentIsExcused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, c := range []struct{ wait, excused, stalled record.Time }{{2, 1, 1}, {6, 3, 3}} {
			b := buffer{log: newLogbook(time.Now(), record.Run{Window: record.Interval{To: record.Forever}})}
			b.add(4*time.Second, 3*time.Second, media.R360, media.R720)
			time.Sleep((c.wait * second).Duration())
			b.add(4*time.Second, 0, media.RLite, media.R720)
			time.Sleep(5 * time.Second)
			b.add(4*time.Second, 0, media.R360, media.R720)
			assert.Equal(t, c.excused*second, b.viewing.Excused)
			assert.Equal(t, c.stalled*second, b.viewing.Stalled)
			assert.EqualValues(t, 12*second, b.viewing.Fetched)
			assert.EqualValues(t, 4*second, b.viewing.Lite)
		}
	})
}

func TestAViewerUsesTheRungsOfAnyLadderThatItsScreenShows(t *testing.T) {
	v := &viewer{run: &run{script: &script{Config: new(Standard())}}, master: document{Playlist: &playlist.Playlist{}}}
	for _, r := range []media.Rendition{media.R540, media.R720, media.RSource} {
		v.master.Variants = append(v.master.Variants, playlist.Variant{Video: playlist.Track{Rendition: r}, Peak: r.Bitrate()})
	}
	for wanted, usable := range map[media.Rendition]int{media.R360: 1, media.R720: 2, media.R1080: 3} {
		assert.Len(t, v.state(&leg{rendition: wanted}).Variants, usable, wanted)
	}
}

func TestOnlyViewersWithATicketAreSteered(t *testing.T) {
	t.Parallel()
	for ticketless, want := range map[float64]string{0: "/v/t0/360p/1/media?v=T", 1: "/v/t0/1080p/1/media"} {
		c := shortRun()
		c.Viewers, c.Session, c.Switches, c.Ramp, c.Duration = 0, 100*time.Hour, 0, 0, 5*time.Second
		c.Ticketless, c.Mix, c.Premiere = ticketless, [4]float64{media.R1080: 1}, Premiere{Viewers: 1, Title: "t0"}
		var polls atomic.Int64
		var secondSegment atomic.Value
		obeyed := make(chan struct{})
		runAgainst(t, c, func(_ int, w http.ResponseWriter, r *http.Request) bool {
			switch file := r.URL.Path; {
			case path.Base(file) == entryFile:
				master := strings.NewReplacer("/t0/", "/t0/viewer/", "/list", "/list?v=T").Replace(benchtest.Master("t0", 4, false))
				return send(w, master+`#EXT-X-CONTENT-STEERING:SERVER-URI="steering.json?v=T"`+"\n")
			case path.Base(file) == "steering.json":
				if polls.Add(1) == 2 {
					close(obeyed)
				}
				w.Header().Set("Cache-Control", "no-store")
				return send(w, `{"TTL":1,"PATHWAY-PRIORITY":["low"],"PATHWAY-CLONES":[{"ID":"low","URI-REPLACEMENT":{"PARAMS":{"top":"360p"}}}]}`)
			case strings.Contains(file, "/viewer/"):
				const list = "#EXTM3U\n#EXT-X-TARGETDURATION:4\n#EXT-X-MAP:URI=\"%s/head\"\n#EXTINF:4,\n%[1]s/0/media?v=T\n#EXTINF:4,\n%[1]s/1/media?v=T\n#EXT-X-ENDLIST\n"
				return send(w, fmt.Sprintf(list, "../../"+cmp.Or(r.FormValue("top"), "1080p")))
			case strings.HasSuffix(r.RequestURI, "/0/media?v=T"):
				select {
				case <-obeyed:
				case <-r.Context().Done():
				}
			case strings.HasSuffix(file, "/1/media"):
				secondSegment.Store(r.RequestURI)
			}
			return false
		})
		require.Equal(t, want, secondSegment.Load())
		assert.Equal(t, ticketless == 0, polls.Load() > 0)
	}
}

func TestBadSteeringIsAFault(t *testing.T) {
	t.Parallel()
	const sound = `{"TTL":1,"PATHWAY-PRIORITY":["low"],"PATHWAY-CLONES":[{"ID":"low","URI-REPLACEMENT":{"PARAMS":{"top":"360p"}}}]}`
	for detail, reply := range map[string]struct{ caching, manifest string }{
		"Cache-Control":  {"max-age=60", sound},
		"end of JSON":    {"no-store", "{"},
		"it lists 1080p": {"no-store", sound},
	} {
		t.Run(detail, func(t *testing.T) {
			t.Parallel()
			c := shortRun()
			c.Viewers, c.Session, c.Switches, c.Ramp, c.Duration = 0, 100*time.Hour, 0, 0, 5*time.Second
			c.Ticketless, c.Mix, c.Premiere = 0, [4]float64{media.R360: 1}, Premiere{Viewers: 1, Title: "t0"}
			var polls atomic.Int64
			obeyed := make(chan struct{})
			rec := runAgainst(t, c, func(_ int, w http.ResponseWriter, r *http.Request) bool {
				switch file := r.URL.Path; {
				case path.Base(file) == entryFile:
					return send(w, benchtest.Master("t0", 4, false)+`#EXT-X-CONTENT-STEERING:SERVER-URI="steering.json"`+"\n")
				case path.Base(file) == "steering.json":
					if polls.Add(1) == 2 {
						close(obeyed)
					}
					w.Header().Set("Cache-Control", reply.caching)
					return send(w, reply.manifest)
				case r.FormValue("top") != "":
					return send(w, "#EXTM3U\n#EXT-X-TARGETDURATION:4\n#EXT-X-MAP:URI=\"../1080p/head\"\n#EXTINF:4,\n../1080p/0/media\n#EXT-X-ENDLIST\n")
				case benchtest.IsSegment(r):
					select {
					case <-obeyed:
					case <-r.Context().Done():
					}
				}
				return false
			})
			require.NotEmpty(t, rec.Faults)
			assert.Equal(t, record.BadSteering, rec.Faults[0].Kind)
			assert.Contains(t, rec.Faults[0].Detail, detail)
		})
	}
}

func TestOnlyAnUnsavedStartIsAFault(t *testing.T) {
	t.Parallel()
	c := shortRun()
	c.Viewers, c.Session, c.Switches, c.Ramp, c.Duration = 0, 100*time.Hour, 0, 0, 5*time.Second
	c.Premiere = Premiere{Viewers: 1, Title: "t0"}
	rec := runAgainst(t, c, func(_ int, w http.ResponseWriter, r *http.Request) bool {
		if !benchtest.IsSegment(r) {
			return false
		}
		w.Header().Set("X-Wick-Saved", "no")
		w.Header().Set("X-Wick-Unsaved", "commit-late=1500")
		w.Header().Set("Cache-Control", "no-store")
		w.Header().Set("ETag", `"`+media.Sum([]byte(r.URL.Path)).String()+`"`)
		return send(w, r.URL.Path)
	})
	require.Len(t, rec.Faults, 1)
	assert.Equal(t, record.UnsavedStart, rec.Faults[0].Kind)
	assert.Greater(t, len(rec.Unsaved), 1)
	assert.Contains(t, rec.Late, record.LateCommit{Reply: rec.Unsaved[0], By: record.TimeOf(1500 * time.Millisecond)})
}
