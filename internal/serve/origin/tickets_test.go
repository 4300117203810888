package origin

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/demand"
	"github.com/wick-cluster/wick/internal/serve/ticket"
)

const filmsMaster = "/titles/film/master.m3u8"

func newWorldWithTickets(t *testing.T) *world {
	w := newWorld(t)
	w.ticketKey = []byte("key")
	w.save(segment(0), 1)
	return w
}

func resolve(t *testing.T, base, reference string) string {
	from, err := url.Parse(base)
	require.NoError(t, err)
	to, err := from.Parse(reference)
	require.NoError(t, err)
	return to.String()
}

// firstEntry fetches a playlist that no cache may share, and gives the URL of its first entry.
func (w *world) firstEntry(t *testing.T, playlist string) string {
	reply := w.get(playlist)
	require.Equal(t, http.StatusOK, reply.Code, playlist)
	assert.Contains(t, reply.Header().Get("Cache-Control"), "private", playlist)
	return resolve(t, playlist, regexp.MustCompile(`(?m)^[^#\n].*`).FindString(reply.Body.String()))
}

func TestPlaylistsCarryATicketToSegmentsThatAllViewersShare(t *testing.T) {
	w := newWorldWithTickets(t)
	for range 2 {
		first := w.firstEntry(t, w.firstEntry(t, filmsMaster))
		assert.Regexp(t, `^/titles/film/720p/0\.m4s\?v=[\w-]+$`, first)
		assert.Equal(t, forAYear, w.get(first).Header()["Cache-Control"])
	}
	assert.NotContains(t, w.viewers, wire.ViewerID(0))
	assert.NotEqual(t, w.viewers[0], w.viewers[1])
}

func TestAManifestCarriesItsTicket(t *testing.T) {
	reply := newWorldWithTickets(t).get("/titles/film/manifest.mpd")
	assert.Contains(t, reply.Body.String(), `$Number$.m4s?v=`+reply.Header().Get(ticket.Header)+`"`)
}

func TestAShortLadderCarriesItsTicket(t *testing.T) {
	w := newWorldWithTickets(t)
	w.rungsCut = 1
	admitted := w.get(filmsMaster).Header()
	first := w.firstEntry(t, w.firstEntry(t, resolve(t, filmsMaster, admitted.Get("Location"))))
	assert.Equal(t, "/titles/film/720p/0.m4s?v="+admitted.Get(ticket.Header), first)
}

func TestAnAppThatFollowsTheRedirectToAShortLadderSeesItsTicket(t *testing.T) {
	w := newWorldWithTickets(t)
	w.rungsCut = 1
	admitted := w.get(filmsMaster).Header()
	require.NotEmpty(t, admitted.Get(ticket.Header))
	ladder := w.get(resolve(t, filmsMaster, admitted.Get("Location")))
	require.Equal(t, admitted.Get(ticket.Header), ladder.Header().Get(ticket.Header))
}

func TestAForgedTicketIsLikeNone(t *testing.T) {
	w := newWorldWithTickets(t)
	forged := url.QueryEscape(ticket.Key("a guess").Sign(ticket.Ticket{Viewer: 1}, "film") + "\n#EXT")
	assert.Equal(t, "/titles/film/720p/0.m4s", w.firstEntry(t, "/titles/film/viewer/720p/index.m3u8?v="+forged))
	assert.Equal(t, http.StatusOK, w.get("/titles/film/720p/0.m4s?v="+forged).Code)
	assert.Equal(t, []wire.ViewerID{0}, w.viewers)
}

func TestASegmentBesideAViewersPlaylistIsNotCachedTwice(t *testing.T) {
	reply := newWorldWithTickets(t).get("/titles/film/viewer/720p/0.m4s")
	assert.Equal(t, http.StatusOK, reply.Code)
	assert.Equal(t, neverStore, reply.Header()["Cache-Control"])
}

const browser = "Mozilla/5.0"

func TestAViewerReturnsWithItsTicket(t *testing.T) {
	w := newWorldWithTickets(t)
	first := w.get(filmsMaster, "User-Agent", browser).Header()
	w.get(filmsMaster + "?v=" + first.Get(ticket.Header))
	w.get(filmsMaster, "If-None-Match", "W/"+first.Get("ETag"))
	returning := demand.Visitor{Viewer: w.visitors[0].Viewer, Had: media.Tiers}
	assert.Equal(t, []demand.Visitor{returning, returning}, w.visitors[1:])

	w.get(filmsMaster + "?v=" + ticket.Key("a guess").Sign(ticket.Ticket{Viewer: returning.Viewer, Tiers: 4, Issued: time.Now()}, "film"))
	assert.Zero(t, w.visitors[3].Had)
	assert.NotEqual(t, returning.Viewer, w.visitors[3].Viewer)
}

func TestACapLeadsHigherRungsToItsSegments(t *testing.T) {
	w := newWorldWithTickets(t)
	master := w.get(filmsMaster)
	query := "?v=" + master.Header().Get(ticket.Header)
	require.Contains(t, master.Body.String(), `SERVER-URI="steering.json`+query+`"`)

	w.cap = wire.Cap{Capped: true, Top: media.R480}
	assert.JSONEq(t, `{"VERSION": 1, "TTL": 4, "PATHWAY-PRIORITY": ["480p", "."],
		"PATHWAY-CLONES": [{"BASE-ID": ".", "ID": "480p", "URI-REPLACEMENT": {"PARAMS": {"top": "480p"}}}]}`,
		w.get("/titles/film/steering.json"+query+"&_HLS_pathway=720p").Body.String())
	assert.Equal(t, wire.Cap{Viewer: w.visitors[0].Viewer, Capped: true, Top: media.R720}, w.polled)
	for asked, listed := range map[string]string{"360p": "360p", "480p": "480p", "1080p": "480p"} {
		assert.Equal(t, "/titles/film/"+listed+"/0.m4s"+query, w.firstEntry(t, "/titles/film/viewer/"+asked+"/index.m3u8"+query+"&top=480p"))
	}
	for _, nonsense := range []string{"audio1", "144p", "x"} {
		assert.Equal(t, "/titles/film/720p/0.m4s"+query, w.firstEntry(t, "/titles/film/viewer/720p/index.m3u8"+query+"&top="+nonsense))
	}
}

func TestOnlyAnAdmittedViewersPositionBeginsASegment(t *testing.T) {
	w := newWorldWithTickets(t)
	for _, position := range []string{"", "-1", "NaN", "1e30", "5400", "soon", "41.5"} {
		assert.Equal(t, http.StatusOK, w.get(filmsMaster+"?t="+position).Code)
	}
	w.refusal = wire.NoSlots
	w.get(filmsMaster + "?t=80")
	assert.Equal(t, []media.Key{segment(10)}, w.begun)
}

func TestAPlayersFirstTwoSegmentsAreGuessed(t *testing.T) {
	guessedFor := func(agent string) (guessed []string) {
		w := newWorldWithTickets(t)
		query := "?v=" + w.get(filmsMaster, "User-Agent", agent).Header().Get(ticket.Header)
		for _, file := range []string{"viewer/360p/index.m3u8", "360p/0.m4s", "manifest.mpd"} {
			require.Equal(t, http.StatusOK, w.get("/titles/film/"+file+query+"&CMCD=su", "User-Agent", agent).Code)
		}
		for _, key := range w.begun {
			guessed = append(guessed, fmt.Sprint(key.Rendition, "/", key.Index))
		}
		return guessed
	}
	synctest.Test(t, func(t *testing.T) {
		assert.Equal(t, []string{"720p/0", "360p/0", "1080p/1", "480p/0"}, guessedFor("Mozilla/5.0"))
		assert.Empty(t, guessedFor("curl/8"))
	})
}

func TestABrowserIsSentRoundBeforeItIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorldWithTickets(t)
		w.refusal = wire.NoSlots
		at := filmsMaster
		for range browserTurns {
			began := time.Now()
			reply := w.get(at, "User-Agent", browser)
			require.Equal(t, http.StatusTemporaryRedirect, reply.Code)
			assert.Equal(t, demand.RefuseAfter, time.Since(began))
			assert.Equal(t, neverStore, reply.Header()["Cache-Control"])
			assert.NotEmpty(t, reply.Header().Get("Retry-After"))
			at = resolve(t, at, reply.Header().Get("Location"))
		}
		assert.Equal(t, http.StatusServiceUnavailable, w.get(at, "User-Agent", browser).Code)
		assert.Equal(t, http.StatusServiceUnavailable, w.get(filmsMaster).Code, "any other client")
	})
}

func TestFFmpegsStartWhoseOwnEncodeIsSlowIsAnsweredInTimeAndNeverRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorldWithTickets(t)
		w.startsAreSlow = true
		at := "/titles/film/720p/7.m4s"
		for range ffmpegTurns {
			began := time.Now()
			reply := w.get(at, "User-Agent", "Lavf/59")
			require.Equal(t, http.StatusTemporaryRedirect, reply.Code)
			assert.Less(t, time.Since(began), promised[false])
			at = resolve(t, at, reply.Header().Get("Location"))
		}
		assert.Equal(t, bodyOf(segment(7)), w.get(at, "User-Agent", "Lavf/59").Body.Bytes())
	})
}

func TestACDNThatKeysOnTheTicketIsNoticed(t *testing.T) {
	for name, c := range map[string]struct {
		via     func(viewer int) string
		gap     time.Duration
		noticed bool
	}{
		"one edge":     {func(int) string { return "1.1 edge" }, time.Minute, true},
		"many edges":   {func(viewer int) string { return fmt.Sprint("1.1 edge", viewer) }, time.Minute, false},
		"no proxy":     {func(int) string { return "" }, time.Minute, false},
		"a crowd":      {func(int) string { return "1.1 edge" }, time.Second, false},
		"rare viewers": {func(int) string { return "1.1 edge" }, time.Hour, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorldWithTickets(t)
			for viewer := range 6 {
				require.Equal(t, http.StatusOK, w.get(w.firstEntry(t, w.firstEntry(t, filmsMaster)), "Via", c.via(viewer)).Code)
				time.Sleep(c.gap)
			}
			assert.Equal(t, c.noticed, testutil.ToFloat64(w.unshared.count) > 0, name)
		})
	}
}

// hintRecorder notes whether each request ranks behind all viewers.
type hintRecorder struct {
	Demand
	last *[]bool
}

func (h hintRecorder) Seen(r demand.Request) bool {
	*h.last = append(*h.last, r.Hint.Probe)
	return h.Demand.Seen(r)
}

func TestAnOperatorCanRankRequestsWithoutATicketLast(t *testing.T) {
	var last []bool
	w := newWorld(t, func(c *Config) { c.Limits.TicketlessLast, c.Demand = true, hintRecorder{c.Demand, &last} })
	w.save(segment(0), 1)
	w.get("/titles/film/720p/0.m4s") // the cluster gives no tickets yet
	w.ticketKey = []byte("key")
	w.get(w.firstEntry(t, w.firstEntry(t, filmsMaster)))
	assert.Equal(t, http.StatusOK, w.get("/titles/film/720p/0.m4s").Code)
	assert.Equal(t, []bool{false, false, true}, last)
}

func TestATicketStatesHowLongAFaultKeptItsViewerWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorldWithTickets(t)
		w.onAdmit = func() { time.Sleep(1900 * time.Millisecond) }
		got, valid := ticket.Key(w.ticketKey).Check(w.get(filmsMaster).Header().Get(ticket.Header), "film", time.Now())
		require.True(t, valid)
		require.Equal(t, 1900*time.Millisecond, got.Delayed)
		require.Equal(t, media.Tiers, got.Tiers)
	})
}

func TestATicketStatesHowLongItsViewerWaitedForAReadLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const wait = 1900 * time.Millisecond
		w, leased := newWorldWithTickets(t), time.Now().Add(wait)
		w.cfg.AwaitReadLease = func(context.Context, time.Time) error {
			time.Sleep(time.Until(leased))
			return nil
		}
		got, valid := ticket.Key(w.ticketKey).Check(w.get(filmsMaster).Header().Get(ticket.Header), "film", time.Now())
		require.True(t, valid)
		require.Equal(t, wait, got.Delayed)
	})
}
