package origin

import (
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
)

// Only the film's 1080p has over 30 frames a second.
func TestAFilterAppliesToBothFormats(t *testing.T) {
	w := newWorld(t)
	for _, name := range []string{"master.m3u8", "manifest.mpd"} {
		require.Contains(t, w.get("/titles/film/"+name).Body.String(), "1080p")
		reply := w.get("/titles/film/" + name + "?max_fps=30")
		require.Contains(t, reply.Body.String(), "720p")
		require.NotContains(t, reply.Body.String(), "1080p")
		require.Equal(t, askFirst, reply.Header()["Cache-Control"])
	}
}

func TestAFilterFollowsARedirectAndChangesNothingThatIsCached(t *testing.T) {
	w := newWorld(t)
	w.rungsCut = 1
	short := w.get("/titles/film/master.m3u8?max_fps=30&lang=de&other=1").Header().Get("Location")
	require.Equal(t, "viewer-master-720p.m3u8?lang=de&max_fps=30", short)
	require.Equal(t, askFirst, w.get("/titles/film/" + short).Header()["Cache-Control"])
	require.Equal(t, http.StatusBadRequest, w.get("/titles/film/viewer-master-720p.m3u8?max_fps=1").Code)

	const lasting = "/titles/film/master-720p.m3u8"
	require.Equal(t, w.get(lasting).Body.String(), w.get(lasting+"?max_fps=1").Body.String())
}

func TestAFilterThatLeavesNothingBooksNobody(t *testing.T) {
	w := newWorld(t)
	for _, query := range []string{"max_fps=1", "audio=mono"} {
		require.Equal(t, http.StatusBadRequest, w.get("/titles/film/master.m3u8?"+query).Code)
	}
	require.Empty(t, w.visitors)
}

func TestAFilterHidesStills(t *testing.T) {
	w := newWorld(t)
	plan := &w.titles["film"].Plan
	plan.Source, plan.Listed = new(media.Source), slices.Clone(plan.Tracks())
	plan.Listed[0].ID = "film~abcdefghijklmnop"
	for name, stills := range map[string]string{"master.m3u8": "I-FRAME|IMAGE", "manifest.mpd": "image/jpeg"} {
		require.Regexp(t, stills, w.get("/titles/film/"+name+"?images=yes").Body.String())
		hidden := w.get("/titles/film/" + name + "?images=no")
		require.Equal(t, http.StatusOK, hidden.Code)
		require.NotRegexp(t, stills, hidden.Body.String())
	}
}
