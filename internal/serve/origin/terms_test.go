package origin

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/signing"
)

// under gives the signed prefix of the folders of "film".
func (w *world) under(terms signing.Terms) string {
	return strings.TrimSuffix(w.ring.SignWith(terms, "film", time.Now().Add(time.Hour)), "film/master.m3u8")
}

func TestAPreviewOpensOnlyAnEmbargo(t *testing.T) {
	w := newWorld(t)
	plain, preview := w.under(signing.Terms{}), w.under(signing.Terms{Preview: true})
	w.save(segment(0), 1)
	later := media.DateOf(time.Now().Add(time.Hour))
	for availability, status := range map[media.Availability]int{
		{From: later}: http.StatusOK, {From: later, Withdrawn: true}: http.StatusNotFound, {Until: 1}: http.StatusNotFound,
	} {
		w.titles["film"].Availability = availability
		for _, file := range []string{"film/master.m3u8", "film/720p/0.m4s"} {
			assert.Equal(t, status, w.get(preview+file).Code)
			assert.Equal(t, http.StatusNotFound, w.get(plain+file).Code)
			assert.Equal(t, http.StatusForbidden, w.get(strings.Replace(plain, "v1", "v1-preview", 1)+file).Code)
		}
	}
}

func TestOnlyAPreviewReachesAStagedRevision(t *testing.T) {
	w := newWorld(t)
	w.addTitle("film~2")
	w.titles["film~2"].Staged, w.titles["film~2"].Live = true, "film"
	assert.Equal(t, "1", w.get("/titles/film/master.m3u8").Header().Get("X-Wick-Revision"))
	preview := w.under(signing.Terms{Preview: true})
	assert.Equal(t, "../film~2/master.m3u8", w.get(preview+"film/master.m3u8").Header().Get("Location"))
	for _, file := range []string{"film~2/master.m3u8", "film~2/720p/init.mp4"} {
		assert.Equal(t, http.StatusNotFound, w.get("/titles/"+file).Code)
		assert.Equal(t, http.StatusOK, w.get(preview+file).Code)
	}
}

func TestACapHoldsForEveryFileOfARung(t *testing.T) {
	w := newWorld(t)
	w.save(segment(0), 1)
	capped := w.under(signing.Terms{MaxHeight: 576})
	for _, opening := range []string{"master.m3u8", "master-720p.m3u8", "manifest.mpd"} {
		text := w.get(capped + "film/" + opening).Body.String()
		assert.Contains(t, text, "480p")
		assert.NotRegexp(t, "720p|1080p", text)
	}
	assert.Equal(t, http.StatusOK, w.get(capped+"film/480p/init.mp4").Code)
	for _, file := range []string{"720p/index.m3u8", "720p/init.mp4", "720p/0.m4s", "viewer/720p/0.m4s"} {
		assert.Equal(t, http.StatusForbidden, w.get(capped+"film/"+file).Code)
	}
	for _, altered := range []string{"", "-720p", "-0p", "-0576p"} {
		assert.Equal(t, http.StatusForbidden, w.get(strings.Replace(capped, "-576p", altered, 1)+"film/480p/init.mp4").Code)
	}
	assert.Equal(t, http.StatusForbidden, w.get(w.under(signing.Terms{MaxHeight: 100})+"film/master.m3u8").Code)
}
