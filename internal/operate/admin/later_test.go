package admin

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/catalog"
	"github.com/wick-cluster/wick/internal/need"
	"github.com/wick-cluster/wick/internal/operate/api"
)

// atEachMoment runs a test twice, on a film whose source has been corrected. What the test passes to meanwhile
// happens during an import's probe, and then between the import's last look at the ledger and its commit.
func atEachMoment(t *testing.T, test func(t *testing.T, f *follower, meanwhile func(func()))) {
	for _, moment := range []string{"probe", "commit"} {
		t.Run(moment, func(t *testing.T) {
			f := newFollower(t)
			f.mustImport(t, "id,source\nfilm,film.mp4\n")
			f.change(func() { f.fingerprint = "corrected" })
			hook := map[string]*atomic.Pointer[func()]{"probe": &f.onProbe, "commit": &f.onCommit}[moment]
			test(t, f, func(action func()) { hook.Store(&action) })
			require.Nil(t, hook.Load(), "the moment came")
		})
	}
}

var corrected = api.TitleChange{
	Source: new("/library/film.mp4"), Replace: true, Undelete: true,
	Name: new("Earlier"), Withdrawn: new(false), AvailableFrom: "none", AvailableUntil: "2999-01-01",
}

func TestADeletionOutlastsAnEarlierImport(t *testing.T) {
	atEachMoment(t, func(t *testing.T, f *follower, meanwhile func(func())) {
		for range 2 { // the second time, it is deleted already
			meanwhile(func() { assert.NoError(t, f.client.Delete(t.Context(), []string{"film"})) })
			_, err := f.client.PutTitle(t.Context(), "film", corrected)
			requireRefusal(t, err, http.StatusPreconditionFailed, "after this import began")
			require.Zero(t, f.leader.TitleCount())
		}
		title, err := f.client.PutTitle(t.Context(), "film", corrected)
		require.NoError(t, err)
		require.Equal(t, 2, title.Revision)
	})
}

func TestLaterValuesStandAndAnEarlierImportSetsTheRest(t *testing.T) {
	atEachMoment(t, func(t *testing.T, f *follower, meanwhile func(func())) {
		require.NoError(t, f.client.Withdraw(t.Context(), []string{"film"}))
		meanwhile(func() {
			_, err := f.client.PatchTitle(t.Context(), "film", api.TitleChange{Withdrawn: new(true), Name: new("Later"), AvailableFrom: "2998-01-01"})
			assert.NoError(t, err)
		})
		_, err := f.client.PutTitle(t.Context(), "film", corrected)
		requireLost(t, err, "film")
		title := f.mustTitle(t, "film")
		require.Equal(t, []any{2, api.Withdrawn, "Later", 2998, 2999},
			[]any{title.Revision, title.State, title.Name, title.AvailableFrom.Year(), title.AvailableUntil.Year()})
	})
}

func TestALaterImportOutlastsAnEarlierOne(t *testing.T) {
	atEachMoment(t, func(t *testing.T, f *follower, meanwhile func(func())) {
		meanwhile(func() {
			f.change(func() { f.fingerprint = "latest" })
			_, err := f.client.PutTitle(t.Context(), "film", api.TitleChange{Source: new("/library/latest.mp4"), Replace: true})
			assert.NoError(t, err)
			f.change(func() { f.fingerprint = "corrected" })
		})
		_, err := f.client.PutTitle(t.Context(), "film", corrected)
		requireRefusal(t, err, http.StatusPreconditionFailed, "after this import began")
		require.Equal(t, "/library/latest.mp4", f.mustTitle(t, "film").Source)
	})
}

func TestARevokedTokenCommitsNothing(t *testing.T) {
	atEachMoment(t, func(t *testing.T, f *follower, meanwhile func(func())) {
		token, err := f.client.CreateToken(t.Context(), "cms", api.RoleTitles)
		require.NoError(t, err)
		meanwhile(func() {
			assert.NoError(t, f.client.RevokeToken(t.Context(), "cms"))
			_, err := f.client.CreateToken(t.Context(), "cms", api.RoleTitles) // another of the same name
			assert.NoError(t, err)
		})
		_, err = api.New(f.url, token).PutTitle(t.Context(), "film", corrected)
		requireRefusal(t, err, http.StatusUnauthorized, "token")

		meanwhile(func() {
			assert.NoError(t, f.client.Call(t.Context(), http.MethodPost, "/api/v1/token/rotate", nil, nil))
		})
		_, err = f.client.PutTitle(t.Context(), "film", corrected)
		requireRefusal(t, err, http.StatusUnauthorized, "token")
		current, _, err := f.leader.Newest("film")
		require.NoError(t, err)
		require.EqualValues(t, "film", current.ID)
	})
}

func TestAnImportOutlivesARotationWithinItsGrace(t *testing.T) {
	atEachMoment(t, func(t *testing.T, f *follower, meanwhile func(func())) {
		meanwhile(func() {
			assert.NoError(t, f.client.Call(t.Context(), http.MethodPost, "/api/v1/token/rotate", api.RotateRequest{Grace: new(3600.0)}, nil))
		})
		title, err := f.client.PutTitle(t.Context(), "film", corrected)
		require.NoError(t, err)
		require.Equal(t, 2, title.Revision)
	})
}

func TestAStandInNeverReplacesASource(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,source\nfilm,film.mp4\ngone,gone.mp4\n")
	require.NoError(t, f.client.Delete(t.Context(), []string{"gone"}))
	for _, id := range []string{"film", "gone"} {
		_, err := f.client.PutTitle(t.Context(), id, api.TitleChange{Duration: new(60.0), Replace: true, Undelete: true})
		requireRefusal(t, err, http.StatusConflict, "a stand-in never replaces a source")
	}
	_, err := f.importCSV(t, "id,duration\nfilm,60\n")
	require.NotContains(t, err.Error(), "--replace")
	require.Equal(t, []any{1, 1}, []any{f.leader.TitleCount(), f.mustTitle(t, "film").Revision})
}

func TestATitleTokenMakesNoStandInAndProbesNothingOutsideItsPrefixes(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,duration\nplain,10\n")
	c := newCMS(t, f)
	c.call(403, "PUT /titles/new", `{"duration": 5}`)
	c.call(403, "PATCH /titles/plain", `{"duration": 5, "replace": true}`)
	c.call(403, "POST /catalog", "id,duration\nnew,5\n")
	c.call(200, "PUT /titles/plain", `{"duration": 10, "name": "Renamed"}`)

	c.call(403, "PUT /titles/new", `{"source": "/library-old/film.mp4"}`)
	c.call(403, "POST /catalog?base=/library", "id,source\nnew,../film.mp4\n")
	c.call(403, "POST /catalog?base=/library/..", "id,source\nnew,film.mp4\n")
	c.call(403, "POST /imports?prefix=s3://masters", "")
	f.change(func() { require.Zero(t, f.probes) })
	require.Equal(t, 1, f.leader.TitleCount())
}

func TestImportsPastTheNodesLimitAreRefusedUntilOthersEnd(t *testing.T) {
	f := newFollower(t)
	body, upload := io.Pipe()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, f.url+"/api/v1/catalog", body)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+f.client.Token())
	first := make(chan error, 1)
	go func() {
		reply, err := http.DefaultClient.Do(request)
		if err == nil {
			err = reply.Body.Close()
		}
		first <- err
	}()
	_, err = upload.Write(make([]byte, catalog.MaxBytes)) // more than the sockets hold, so the node is reading it
	require.NoError(t, err)

	large := "id,duration\nlarge,5" + strings.Repeat("\n", 500_000)
	_, err = f.importCSV(t, large)
	requireRefusal(t, err, http.StatusTooManyRequests, "its limit is 600000")
	require.Equal(t, 1, f.mustImport(t, "id,duration\nsmall,5\n").Added)
	require.NoError(t, upload.Close())
	require.NoError(t, <-first)
	require.Equal(t, 1, f.mustImport(t, large).Added)
}

func TestAnImportOfVeryManyTitlesIsCheckedWholeAndGoesInInSteps(t *testing.T) {
	need.FullRun(t, "it is slow")
	f := newFollower(t)
	f.mustImport(t, "id,duration\nzz,10\n")
	var rows strings.Builder
	for i := range 50_001 {
		fmt.Fprintf(&rows, "t%d,5\n", i)
	}
	_, err := f.importCSV(t, "id,duration\n"+rows.String()+"zz,11\n")
	requireRefusal(t, err, http.StatusConflict, "line 50003")
	require.Equal(t, 1, f.leader.TitleCount())
	require.Equal(t, 50_001, f.mustImport(t, "id,duration\n"+rows.String()).Added)
	require.Equal(t, 50_002, f.leader.TitleCount())
	f.change(func() { require.Greater(t, len(f.log), 25) })
}
