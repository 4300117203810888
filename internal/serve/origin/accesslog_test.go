package origin

import (
	"bytes"
	"net/http"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/serve/accesslog"
	"github.com/wick-cluster/wick/internal/serve/signing"
	"github.com/wick-cluster/wick/internal/serve/ticket"
)

// keepLog gives the world an access log, and returns a function that reads all of it.
func (w *world) keepLog(t *testing.T) func() accesslog.Found {
	w.ticketKey = []byte("key")
	w.cfg.AccessLog = accesslog.New(accesslog.Config{Dir: t.TempDir(), Node: "n1", Bytes: 1 << 20, Free: func() uint64 { return 1 << 40 }})
	return func() accesslog.Found {
		found, err := w.cfg.AccessLog.Search(t.Context(), accesslog.Query{Terms: []accesslog.Term{""}, Bytes: 1 << 20})
		require.NoError(t, err)
		return found
	}
}

func TestTheAccessLogHasEachRequestsViewerTimingsAndRefusal(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		logged := w.keepLog(t)
		text := w.get(filmsMaster, "Cmcd-Session", `cid="a,b",sid="tv 1"`).Header().Get(ticket.Header)
		w.get(third+"?v="+text, "Cmcd-Request", "bl=100", "Cmcd-Status", "bs")
		w.get(third+"?CMCD=sid%3D%22tv+2%22", "Range", "bytes=0-9")
		w.get("/titles/gone/720p/0.m4s?v=" + text)

		entries, viewer := logged().Entries(), ticket.NameIn(text)
		require.Len(t, viewer, 12)
		opening, cold, part, refused := entries[0], entries[1], entries[2], entries[3]
		require.Equal(t, []any{viewer, "tv 1", filmsMaster, 200}, []any{opening.Viewer, opening.Session, opening.Path, opening.Status})
		require.Equal(t, []any{viewer, "cold", 300 * time.Millisecond, true, true}, []any{cold.Viewer, cold.Start, cold.Encode.Duration(), cold.Starved, cold.Late})
		require.Equal(t, []any{"", "tv 2", "warm", 206, 10, false}, []any{part.Viewer, part.Session, part.Start, part.Status, part.Bytes, part.Late})
		require.Equal(t, []any{viewer, 404, "not_found"}, []any{refused.Viewer, refused.Status, refused.Reason})
	})
}

func TestTheAccessLogCountsNoBodyThatWasNotSent(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		logged := w.keepLog(t)
		whole := w.get(third)
		w.do(request(http.MethodHead, third))
		w.get(third, "If-None-Match", whole.Header().Get("ETag"))
		entries := logged().Entries()
		require.Equal(t, []int{whole.Body.Len(), 0, 0}, []int{entries[0].Bytes, entries[1].Bytes, entries[2].Bytes})
	})
}

func TestTheAccessLogHoldsNoSecret(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		logged := w.keepLog(t)
		signed := w.ring.Sign("film", time.Now().Add(time.Hour))
		grant := strings.Split(signed, "/")[2]
		text := w.get(signed, "Authorization", "Bearer hush", "Cookie", "hush", "Referer", "https://a.example/?hush").Header().Get(ticket.Header)
		paths := []string{
			signed + "?token=hush&v=" + text, "/s/" + grant, "/s/" + grant + "/titles/other/master.m3u8", "/s/x" + signed,
			"/titles/film" + signed, "/titles/film/" + grant, "/titles/" + grant + filmsMaster,
		}
		for _, path := range paths {
			w.get(path)
		}
		lines := logged().Lines
		require.Len(t, lines, 1+len(paths))
		for _, secret := range []string{grant[strings.LastIndex(grant, "."):], text, "hush"} {
			require.NotContains(t, string(bytes.Join(lines, nil)), secret)
		}
	})
}

func FuzzReadSession(f *testing.F) {
	f.Add(`cid="a\",b",sid="c\xff"`)
	f.Fuzz(func(t *testing.T, pairs string) {
		require.True(t, utf8.ValidString(readSession(request(http.MethodGet, third, "Cmcd-Session", pairs))))
	})
}

func TestTheAccessLogNamesTheSubjectOfASoundSignature(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		logged := w.keepLog(t)
		master := w.under(signing.Terms{Subject: "ann", Signed: 1}) + "film/master.m3u8"
		require.Equal(t, http.StatusOK, w.get(master).Code)
		require.Equal(t, http.StatusForbidden, w.get(strings.Replace(master, "-at1-", "-at2-", 1)).Code)
		time.Sleep(2 * time.Hour)
		require.Equal(t, http.StatusForbidden, w.get(master).Code)

		entries := logged().Entries()
		require.Equal(t, []string{"ann", "", "ann"}, []string{entries[0].Subject, entries[1].Subject, entries[2].Subject})
	})
}
