package origin

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/offer/offertest"
)

func TestABrowserIsSteeredWithinItsOwnGroupOfSubtitles(t *testing.T) {
	w := newWorldWithTickets(t)
	w.titles["film"].Plan = *offertest.Film(nil, []media.Track{{Language: "de"}})
	w.cap = wire.Cap{Capped: true, Top: media.R480}
	playlist := w.get(filmsMaster, "User-Agent", "Mozilla/5.0").Body.String()
	find := func(pattern string) string {
		match := regexp.MustCompile(pattern).FindStringSubmatch(playlist)
		require.NotNil(t, match, playlist)
		return resolve(t, filmsMaster, match[1])
	}

	assert.JSONEq(t, `{"VERSION": 1, "TTL": 4, "PATHWAY-PRIORITY": ["480p", "."]}`, w.get(find(`SERVER-URI="(.*?)"`)).Body.String())
	assert.Equal(t, len(media.Ladder), strings.Count(playlist, `SUBTITLES="subtitles",PATHWAY-ID="."`))
	assert.Equal(t, 1, strings.Count(playlist, "TYPE=SUBTITLES"))
	assert.Contains(t, w.firstEntry(t, find(`x1080,.*SUBTITLES="subtitles",PATHWAY-ID="480p".*\n(.*)`)), "/480p/0.m4s")

	assert.Equal(t, len(media.Ladder), strings.Count(w.get(filmsMaster, "User-Agent", "Lavf/59").Body.String(), "#EXT-X-STREAM-INF"))
}
