package origin

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/signing"
)

const sharedFilm = edgeRoot + "secret/titles/film/"

func newEdgeWorld(t *testing.T) *world {
	w := newWorld(t, func(c *Config) { c.IsEdge = func(token string) bool { return token == "good" } })
	w.save(segment(0), 1)
	return w
}

func (w *world) grant(terms signing.Terms) string { return strings.Split(w.under(terms), "/")[2] }

func TestOnlyAnEdgeCanFillASharedURLAndOnlyWithATracksFile(t *testing.T) {
	w := newEdgeWorld(t)
	plain, preview := w.grant(signing.Terms{}), w.grant(signing.Terms{Preview: true})
	for _, c := range []struct {
		path, token, grant string
		control            []string
	}{
		{sharedFilm + "720p/0.m4s", "good", plain, forAYear}, // though the grant ends in an hour
		{sharedFilm + "720p/index.m3u8", "good", plain, forAYear},
		{sharedFilm + "720p/0.m4s", "", plain, neverStore},
		{sharedFilm + "720p/0.m4s", "guessed", plain, neverStore},
		{sharedFilm + "720p/approval", "guessed", plain, neverStore},
		{sharedFilm + "720p/0.m4s", "good", preview, neverStore},
		{sharedFilm + "720p/approval", "good", preview, neverStore},
		{sharedFilm + "master-720p.m3u8", "good", plain, neverStore}, // a cap would change it
		{w.under(signing.Terms{}) + "film/720p/0.m4s", "good", "", neverStore},
	} {
		reply := w.get(c.path, edgeHeader, c.token, grantHeader, c.grant)
		require.Equal(t, http.StatusOK, reply.Code, c)
		require.Equal(t, c.control, reply.Header()["Cache-Control"], c)
	}
}

func TestANodeChecksTheGrantThatAnEdgeForwards(t *testing.T) {
	w := newEdgeWorld(t)
	plain := w.grant(signing.Terms{})
	for _, grant := range []string{"", strings.Replace(plain, "v1", "v1-preview", 1), w.grant(signing.Terms{MaxHeight: 480})} {
		for _, file := range []string{"720p/0.m4s", "720p/approval"} {
			require.Equal(t, http.StatusForbidden, w.get(sharedFilm+file, edgeHeader, "good", grantHeader, grant).Code, grant)
		}
	}
	other := edgeRoot + "secret/titles/other/720p/init.mp4"
	require.Equal(t, http.StatusForbidden, w.get(other, edgeHeader, "good", grantHeader, plain+"/titles/film/720p/init.mp4").Code)

	w.get(sharedFilm+"720p/0.m4s", edgeHeader, "good", grantHeader, plain, queryHeader, "CMCD=bl%3D7000")
	require.Equal(t, 7*time.Second, w.seen[len(w.seen)-1].Buffer)
}

func TestAnApprovalGivesTheTracksHeightAndBothEnds(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.titles["film"].Until = media.DateOf(time.Now().Add(2 * time.Hour))
		reply := w.get(sharedFilm+"720p/approval", grantHeader, w.grant(signing.Terms{}))
		require.JSONEq(t, `{"lines": 810, "title_ends": 946692000, "url_ends": 946688400}`, reply.Body.String()) // it is wider than 16:9
	})
}

func TestOnlyAnEdgeGetsTheRulesAndOnlyUnderALease(t *testing.T) {
	w := newEdgeWorld(t)
	w.cfg.OnSent = func(media.TitleID, int, time.Duration, bool) { t.Error("the rules were counted as a title's") }
	const rules = edgeRoot + "secret/rules"
	reply := w.get(rules, edgeHeader, "good")
	require.Contains(t, reply.Body.String(), `"id":"0000000a"`)
	require.Equal(t, neverStore, reply.Header()["Cache-Control"])
	require.Equal(t, http.StatusForbidden, w.get(rules, edgeHeader, "guessed").Code)
	require.Equal(t, http.StatusForbidden, w.get(rules).Code)
	w.unvouched = ErrCatchingUp
	require.Equal(t, http.StatusServiceUnavailable, w.get(rules, edgeHeader, "good").Code)
}
