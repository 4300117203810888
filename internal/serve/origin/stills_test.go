package origin

import (
	"image"
	"image/jpeg"
	"net/http"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/cenc"
	"github.com/wick-cluster/wick/internal/encode/standin"
	"github.com/wick-cluster/wick/internal/serve/signing"
	"github.com/wick-cluster/wick/internal/serve/stills"
)

func (w *world) withStills() *world {
	w.cfg.Stills = stills.NewMaker(encode.Mux{StandIn: new(standin.Encoder)}, 1)
	return w
}

// leadsTo gives the path to which an entrance redirects.
func (w *world) leadsTo(t *testing.T, from string) string {
	reply := w.get(from)
	require.Equal(t, http.StatusFound, reply.Code, from)
	require.Contains(t, reply.Header().Get("Cache-Control"), "no-store")
	return path.Join(path.Dir(from), reply.Header().Get("Location"))
}

func (w *world) sizeOfJPEG(t *testing.T, path string) image.Point {
	reply := w.get(path)
	require.Equal(t, "image/jpeg", reply.Header().Get("Content-Type"), path)
	require.Contains(t, reply.Header().Get("Cache-Control"), "immutable")
	config, err := jpeg.DecodeConfig(reply.Body)
	require.NoError(t, err)
	return image.Pt(config.Width, config.Height)
}

func TestThumbnailsCoverTheTitle(t *testing.T) {
	w := newWorld(t).withStills()
	list := w.leadsTo(t, "/titles/film/thumbnails.vtt")
	cues := regexp.MustCompile(`(.*) --> (.*)\n(.*)#xywh=(.*)`).FindAllStringSubmatch(w.get(list).Body.String(), -1)
	require.Len(t, cues, 90*6)
	last := cues[len(cues)-1]
	assert.Equal(t, []string{"01:29:50.000", "01:30:00.000", "640,160,320,160"}, []string{last[1], last[2], last[4]})
	sheet := path.Join(path.Dir(list), last[3])
	assert.Equal(t, image.Pt(960, 320), w.sizeOfJPEG(t, sheet))
	for _, other := range []string{"-90.jpg", "-089.jpg", "-*.jpg"} {
		assert.Equal(t, http.StatusNotFound, w.get(strings.Replace(sheet, "-89.jpg", other, 1)).Code)
	}
	assert.Zero(t, w.orders, "no segment is encoded for them")
	w.titles["film"].Withdrawn = true
	assert.Equal(t, http.StatusNotFound, w.get(sheet).Code)
}

// The pictures are twice as wide as they are high, so each rung counts as higher than its name.
func TestAPosterIsAsLargeAsItsURLAllows(t *testing.T) {
	w := newProtectable(t)
	w.withStills()
	capped := w.under(signing.Terms{MaxHeight: 480})
	large := w.leadsTo(t, "/titles/film/poster.jpg?t=5400")
	assert.Equal(t, 720, w.sizeOfJPEG(t, large).Y)
	assert.Equal(t, 160, w.sizeOfJPEG(t, w.leadsTo(t, "/titles/film/poster.jpg?size=small")).Y)
	assert.Equal(t, 360, w.sizeOfJPEG(t, w.leadsTo(t, capped+"film/poster.jpg?t=0")).Y)
	assert.Equal(t, http.StatusForbidden, w.get(strings.Replace(large, "/titles/", capped, 1)).Code)
	for _, query := range []string{"t=", "t=-1", "t=5400.1", "t=NaN", "t=1e99", "size=large"} {
		assert.Equal(t, http.StatusBadRequest, w.get("/titles/film/poster.jpg?"+query).Code, query)
	}

	tagged := w.protect(t, 1, cenc.CBCS)[0]
	assert.Equal(t, 160, w.sizeOfJPEG(t, w.leadsTo(t, "/titles/film/poster.jpg?t=5400")).Y)
	assert.Contains(t, w.get(w.leadsTo(t, "/titles/film/thumbnails.vtt")).Body.String(), "../"+tagged+"/360p/sheet-")
	for _, closed := range []string{large, strings.Replace(large, "film", tagged, 1)} {
		assert.Equal(t, http.StatusNotFound, w.get(closed).Code)
	}
}
