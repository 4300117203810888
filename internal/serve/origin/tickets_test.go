package origin

import (
	"net/http"
	"net/url"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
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
