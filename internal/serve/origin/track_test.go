package origin

import (
	"net/http"
	"path"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/ticket"
)

// addNamed adds a stand-in as this release imports it, and the names that the ledger would find it by.
func (w *world) addNamed(id media.TitleID, length time.Duration) *media.Title {
	title := &media.Title{ID: id, Plan: media.StandInPlan(length, media.StandIn{})}
	title.Plan.Named = true
	track := title.OfTrack(media.R720)
	w.titles[id], w.titles[title.Content()], w.titles[track.ID] = title, title, track
	return title
}

var playlistOf720p = regexp.MustCompile(`(?m)^.*/720p/index\.m3u8$`)

func TestOnlyAPathWithAHashedNameIsCacheable(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		first, second := w.addNamed("film", time.Minute), w.addNamed("film~2", time.Hour)
		signed := strings.TrimSuffix(w.ring.Sign("film", time.Now().Add(time.Hour)), "film/master.m3u8")
		for _, root := range []string{"/titles/", signed} {
			master := w.get(root + "film/master.m3u8")
			requireWhole(t, master)
			require.Equal(t, []string{"2", askFirst[0]}, []string{master.Header().Get("X-Wick-Revision"), master.Header().Get("Cache-Control")})
			folder := path.Dir(path.Join(root, "film", playlistOf720p.FindString(master.Body.String())))
			require.Equal(t, root+string(second.Key(media.R720, 0).Title)+"/720p", folder)
			for _, name := range []string{"/index.m3u8", "/init.mp4", "/3.m4s"} {
				named, byID := w.get(folder+name), w.get(root+"film/720p"+name)
				requireWhole(t, named)
				requireWhole(t, byID)
				require.Contains(t, named.Header().Get("Cache-Control"), "immutable")
				require.Equal(t, "title:film", named.Header().Get("Cache-Tag"))
				require.Equal(t, neverStore, byID.Header()["Cache-Control"])
				require.Empty(t, byID.Header().Get("Expires"))
			}
			require.Equal(t, bodyOf(first.Key(media.R720, 3)), w.get(root+"film/720p/3.m4s").Body.Bytes())
			require.Equal(t, neverStore, w.get(root + "film/master-480p.m3u8").Header()["Cache-Control"])
			requireRefusal(t, http.StatusNotFound, w.get(path.Dir(folder)+"/master.m3u8"))
			requireRefusal(t, http.StatusNotFound, w.get(path.Dir(folder)+"/steering.json"))
			requireRefusal(t, http.StatusNotFound, w.get(root+string(second.Content())+"/720p/3.m4s"))
		}
	})
}

func TestAShortLadderLiesUnderItsRevisionsContent(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		title := w.addNamed("film", time.Minute)
		w.rungsCut = 1
		for name, short := range map[string]string{"master.m3u8": "master-720p.m3u8", "manifest.mpd": "manifest-720p.mpd"} {
			location := w.get("/titles/film/" + name).Header().Get("Location")
			require.Equal(t, "../"+string(title.Content())+"/"+short, location)
			reply := w.get(path.Join("/titles/film", location))
			requireWhole(t, reply)
			require.Equal(t, forAYear, reply.Header()["Cache-Control"])
			require.Contains(t, reply.Body.String(), "../"+string(title.Key(media.R720, 0).Title)+"/")
			require.NotContains(t, reply.Body.String(), "1080p")
		}
	})
}

// addSpread adds a film whose 720p has a file of its own, as a rung has that outlasts a change of profile.
func (w *world) addSpread() *media.Title {
	film := &media.Title{ID: "film", Plan: media.StandInPlan(time.Minute, media.StandIn{})}
	film.Plan.Named, film.Plan.Files = true, make([]media.File, 1)
	film.Plan.Listed = []media.Track{{Rendition: media.R360}, {Rendition: media.R720, File: 1}}
	for i := range film.Plan.Listed {
		film.Plan.Listed[i].ID = film.NewName(&film.Plan.Listed[i], "")
	}
	for _, track := range film.Plan.Listed {
		w.titles[track.ID] = film.OfTrack(track.Rendition)
	}
	w.titles["film"] = film
	return film
}

func TestAViewerIsSteeredAndGuessedAcrossFiles(t *testing.T) {
	w := newWorldWithTickets(t)
	film := w.addSpread()
	low, high := film.Key(media.R360, 0), film.Key(media.R720, 1)
	query := "?v=" + w.get(filmsMaster).Header().Get(ticket.Header)

	first := w.firstEntry(t, "/titles/"+string(high.Title)+"/viewer/720p/index.m3u8"+query+"&top=360p")
	require.Equal(t, "/titles/"+string(low.Title)+"/360p/0.m4s"+query, first)
	require.Equal(t, http.StatusOK, w.get(first+"&CMCD=su", "User-Agent", "Mozilla/5.0").Code)
	require.Equal(t, []media.Key{high}, w.begun)
}
