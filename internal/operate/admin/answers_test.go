package admin

import (
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/catalog/importer"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
)

func TestTheLastDayOf9999IsADateLikeAnyOther(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,duration\nfilm,10\n")
	for _, change := range []api.TitleChange{{AvailableUntil: "9999-12-31"}, {AvailableFrom: "9999-12-31T23:59:59-05:00", AvailableUntil: "none"}} {
		title, err := f.client.PatchTitle(t.Context(), "film", change)
		require.NoError(t, err)
		require.Equal(t, 9999, max(title.AvailableFrom.Year(), title.AvailableUntil.Year()))
		page, err := f.client.Titles(t.Context(), "", 10)
		require.NoError(t, err)
		require.Len(t, page.Titles, 1)
	}
}

func TestAnAnswerThatCantBeEncodedIsNoSuccess(t *testing.T) {
	reply := httptest.NewRecorder()
	writeJSON(reply, http.StatusOK, math.NaN())
	require.Equal(t, http.StatusInternalServerError, reply.Code)
	require.Contains(t, reply.Body.String(), "NaN")
}

func TestPagingListsEachUntouchedTitleOnce(t *testing.T) {
	for name, touch := range map[string]func(f *follower, id string) error{
		"lowered": func(f *follower, id string) error {
			_, err := f.client.PatchTitle(t.Context(), id, api.TitleChange{Popularity: new(0.0)})
			return err
		},
		"raised": func(f *follower, id string) error {
			_, err := f.client.PatchTitle(t.Context(), id, api.TitleChange{Popularity: new(99.0)})
			return err
		},
		"deleted": func(f *follower, id string) error { return f.client.Delete(t.Context(), []string{id}) },
	} {
		f := newFollower(t)
		f.mustImport(t, "id,duration,popularity\na,5,9\nb,5,0.1\nc,5,0.1\nd,5,0.05\n")
		first, err := f.client.Titles(t.Context(), "", 2)
		require.NoError(t, err)
		require.NoError(t, touch(f, "b"))
		second, err := f.client.Titles(t.Context(), first.Next, 2)
		require.NoError(t, err, name)
		require.Len(t, second.Titles, 2, name)
		require.Equal(t, []string{"c", "d"}, []string{second.Titles[0].ID, second.Titles[1].ID}, name)
	}
}

func TestALookupJustAfterAReplacementIsOfTheNewRevision(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,duration\nfilm,10\n")
	f.saveElsewhere(t, media.Key{Title: "film", Rendition: media.R360}, "old")
	require.NoError(t, f.Barrier(t.Context()))
	_, err := f.Commit(t.Context(), ledger.Command{Titles: []media.Title{{ID: "film~2", Plan: media.StandInPlan(time.Minute, f.file.Profile)}}})
	require.NoError(t, err)
	f.saveElsewhere(t, media.Key{Title: "film~2", Rendition: media.R360}, "new")
	segment, err := f.client.Segment(t.Context(), "film", "360p", 0)
	require.NoError(t, err)
	require.Equal(t, media.Sum([]byte("new")).String(), segment.SHA256)
}

func TestASearchIsMeasuredInCharacters(t *testing.T) {
	f := newFollower(t)
	search := func(letters int) error {
		return f.client.Call(t.Context(), http.MethodGet, "/api/v1/search?q="+url.QueryEscape(strings.Repeat("ж", letters)), nil, nil)
	}
	require.NoError(t, search(400))
	requireRefusal(t, search(401), http.StatusBadRequest, "400 characters")
}

func TestImportsAreRememberedUntilTheirResultsFillTheirRoom(t *testing.T) {
	var all imports
	finish := func(id string, listed int) {
		j := &job{id: id, background: true, board: &importer.Board{}, ended: make(chan struct{})}
		require.True(t, all.add(j))
		result := &api.ImportResult{LeftOut: make([]api.BadRow, listed)}
		all.end(j, api.Import{ID: id, State: api.ImportDone, ImportEvent: api.ImportEvent{Result: result}})
	}
	find := func(id string) api.Import { return all.answer(t.Context(), importQuestion{ID: id}).State }
	for i := range 5000 {
		finish(fmt.Sprint(i), 1)
	}
	require.Equal(t, api.ImportDone, find("0").State)
	finish("vast", maxRemembered)
	require.Equal(t, []string{"", "vast"}, []string{find("0").ID, find("vast").ID})
}
