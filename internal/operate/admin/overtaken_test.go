package admin

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/webhook"
)

func (f *follower) send(t *testing.T, route, body string) *httptest.ResponseRecorder {
	return f.serve(t.Context(), route, strings.NewReader(body))
}

func (f *follower) mustSend(t *testing.T, route, body string) {
	reply := f.send(t, route, body)
	require.Equal(t, http.StatusOK, reply.Code, reply.Body.String())
}

// place is what a client gets that reads now.
func (f *follower) place(t *testing.T) string {
	return f.send(t, "GET /titles", "").Header().Get(api.PlaceHeader)
}

func (f *follower) serveAt(ctx context.Context, place, route string, body io.Reader) *httptest.ResponseRecorder {
	r, reply := f.request(ctx, route, body), httptest.NewRecorder()
	r.Header.Set(api.PlaceHeader, place)
	f.handler.ServeHTTP(reply, r)
	return reply
}

func (f *follower) sendAt(t *testing.T, place, route, body string) *httptest.ResponseRecorder {
	return f.serveAt(t.Context(), place, route, strings.NewReader(body))
}

// requireLost requires a 412 that names just these titles.
func requireLost(t *testing.T, err error, titles ...string) {
	t.Helper()
	var refused *api.Error
	require.ErrorAs(t, err, &refused)
	require.Equal(t, http.StatusPreconditionFailed, refused.Status, refused.Message)
	require.Equal(t, titles, refused.Titles)
}

// The script's link was cut, and it has given up and withdrawn the title elsewhere. No hang-up ever arrives.
func TestAResentReleaseWhoseHangUpIsLostUndoesNoWithdrawal(t *testing.T) {
	const film = `{"ids": ["film"]}`
	f := newFollower(t)
	f.mustImport(t, "id,duration\nfilm,10\n")
	for _, place := range []string{"", f.place(t)} {
		f.mustSend(t, "POST /catalog/withdraw", film)
		f.sendAt(t, place, "POST /catalog/release", film)
		require.Equal(t, api.Withdrawn, f.mustTitle(t, "film").State)
	}
}

// The node is cut off, and so does not hear its client hang up.
func TestAReleaseWhoseClientGaveUpWithinASecondUndoesNoWithdrawal(t *testing.T) {
	const film = `{"ids": ["film"]}`
	f := newFollower(t)
	f.mustImport(t, "id,duration\nfilm,10\n")
	f.onCommit.Store(new(func() { f.mustSend(t, "POST /catalog/withdraw", film) }))
	require.Equal(t, http.StatusPreconditionRequired, f.send(t, "POST /catalog/release", film).Code)
	require.Equal(t, http.StatusPreconditionFailed, f.sendAt(t, f.place(t), "POST /catalog/release", film).Code)
	require.Equal(t, api.Withdrawn, f.mustTitle(t, "film").State)
}

func TestABareWithdrawalIsMadeThoughAReleaseGotInBeforeIt(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,duration\nfilm,10\n")
	f.onCommit.Store(new(func() { assert.NoError(t, f.client.Release(t.Context(), []string{"film"})) }))
	f.mustSend(t, "POST /catalog/withdraw", `{"ids": ["film"]}`)
	require.Equal(t, api.Withdrawn, f.mustTitle(t, "film").State)
}

func TestABareDateWidensNoneThatGotInBeforeIt(t *testing.T) {
	for route, status := range map[string]int{"PATCH /titles/film": http.StatusPreconditionRequired, "PUT /titles/film": http.StatusOK} {
		f := newFollower(t)
		f.mustImport(t, "id,duration\nfilm,10\n")
		body := `{"available_until": "2099-01-01"}`
		if status == http.StatusOK {
			body = `{"available_until": "2099-01-01", "duration": 10}`
		}
		f.onCommit.Store(new(func() { f.mustSend(t, "PATCH /titles/film", `{"available_until": "2020-01-01"}`) }))
		require.Equal(t, status, f.send(t, route, body).Code, route)
		require.Equal(t, api.Expired, f.mustTitle(t, "film").State, route)
	}
}

func TestAnImportYieldsToNoOtherTitlesChange(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,duration\nfilm,10\nother,10\n")
	place := f.place(t)
	f.mustSend(t, "POST /catalog/withdraw", `{"ids": ["other"]}`)
	require.Equal(t, http.StatusOK, f.sendAt(t, place, "POST /catalog", "id,duration,name\nfilm,10,Renamed\nnew,10,New\n").Code)
	require.Equal(t, "Renamed", f.mustTitle(t, "film").Name)
}

func TestAnImportNamesTheTitlesThatKeepALaterValue(t *testing.T) {
	for _, csv := range []string{"id,duration,name\nfilm,10,Earlier\nnew,10,New\n", "id,duration,name\nfilm,20,Earlier\nnew,10,New\n"} {
		f := newFollower(t)
		f.mustImport(t, "id,duration\nfilm,10\n")
		f.onCommit.Store(new(func() { f.mustSend(t, "PATCH /titles/film", `{"name": "Later"}`) }))
		result, err := f.client.Import(t.Context(), api.Catalog{CSV: []byte(csv), Replace: true}, nil)
		requireRefusal(t, err, http.StatusPreconditionFailed, "a later decision about film stands")
		require.Equal(t, []string{"film"}, result.Overtaken)
		require.Equal(t, []string{"Later", "New"}, []string{f.mustTitle(t, "film").Name, f.mustTitle(t, "new").Name})
	}
}

func TestNoPinOutlastsAWithdrawalThatRacesWithIt(t *testing.T) {
	const pin, withdraw, film = "POST /warm", "POST /catalog/withdraw", `{"ids": ["film"]}`
	for _, race := range [][2]string{{pin, withdraw}, {withdraw, pin}} {
		for _, pinned := range []bool{false, true} {
			f := newFollower(t)
			f.mustImport(t, "id,duration\nfilm,10\n")
			if pinned {
				f.mustSend(t, pin, film)
			}
			synctest.Test(t, func(t *testing.T) {
				f.onCommit.Store(new(func() { f.mustSend(t, race[1], film) }))
				assert.Equal(t, race[0] == withdraw, f.send(t, race[0], film).Code == http.StatusOK)
			})
			assert.Empty(t, f.leader.Settings(ledger.WarmPrefix), "%s lands last, and a pin was there: %v", race[0], pinned)
		}
	}
}

func TestARotationOfTheKeysThatIsHeldUpEndsNoLaterGrace(t *testing.T) {
	f := newFollower(t)
	f.mustSend(t, "POST /keys/rotate", "") // a new cluster has no key
	var signed string
	f.onCommit.Store(new(func() {
		ring, err := f.handler.signer.keyring()
		require.NoError(t, err)
		signed = ring.Sign("film", time.Now().Add(time.Hour))
		f.mustSend(t, "POST /keys/rotate", `{"grace": 3600}`)
	}))
	require.Equal(t, http.StatusPreconditionRequired, f.sendAt(t, "", "POST /keys/rotate", `{"grace": 0}`).Code)
	require.Equal(t, http.StatusPreconditionFailed, f.sendAt(t, f.place(t), "POST /keys/rotate", `{"grace": 0}`).Code)
	ring, err := f.handler.signer.keyring()
	require.NoError(t, err)
	_, _, err = ring.Check(signed, time.Now())
	require.NoError(t, err)
}

// distant takes a round trip for each barrier.
type distant struct{ Consensus }

func (d distant) Barrier(ctx context.Context) error {
	time.Sleep(40 * time.Millisecond)
	return d.Consensus.Barrier(ctx)
}

func TestARepeatedDeletionTakesNoRoundTripForEachTitle(t *testing.T) {
	f, csv, ids := newFollower(t), "id,duration\nlast,10\n", ""
	for i := range 100 {
		csv, ids = csv+fmt.Sprintf("t%d,10\n", i), ids+fmt.Sprintf(`"t%d", `, i)
	}
	f.mustImport(t, csv)
	f.handler.Consensus = distant{f}
	synctest.Test(t, func(t *testing.T) {
		for range 2 {
			began := time.Now()
			require.Equal(t, http.StatusOK, f.sendAt(t, f.place(t), "POST /catalog/delete", `{"ids": [`+ids+`"last"]}`).Code)
			require.Less(t, time.Since(began), time.Second)
		}
	})
}

func TestNobodySeesHalfOfABareChange(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,duration\nfilm,10\n")
	f.onCommit.Store(new(func() {
		f.mustSend(t, "PATCH /titles/film", `{"popularity": 1}`)
		f.onCommit.Store(new(func() { assert.Empty(t, f.mustTitle(t, "film").Name, "between its two attempts") }))
	}))
	f.mustSend(t, "PATCH /titles/film", `{"name": "New", "popularity": 2}`)
	require.Nil(t, f.onCommit.Load(), "it had a second attempt")
}

func TestAChangeOfTracksFailsNoImportOfTheSameMaster(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, oneFilm)
	f.onProbe.Store(new(func() { f.addSubtitles(t, "/subtitles/de.srt", "de") }))
	result := f.mustImport(t, "id,source,name\nfilm,film.mp4,Renamed\nnew,new.mp4,\n")
	require.Equal(t, []int{1, 1, 2}, []int{result.Added, result.Updated, f.mustTitle(t, "film").Revision})
}

func TestAnImportThatTurnsOutToNeedAPlaceHasChangedNothing(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, oneFilm)
	f.change(func() { f.fingerprint = "corrected" })
	synctest.Test(t, func(t *testing.T) {
		f.handler.importing.importer.Sources = slowToRead{f, "/library/film.mp4"}
		reply := f.send(t, "POST /catalog?base=/library&replace=true", "id,source\nfilm,film.mp4\nnew,new.mp4\n")
		require.Equal(t, http.StatusPreconditionRequired, reply.Code)
	})
	require.Equal(t, 1, f.leader.TitleCount())
}

// slowToRead takes a minute to probe one file.
type slowToRead struct {
	*follower
	location string
}

func (s slowToRead) ProbeWith(ctx context.Context, location string, options recipe.Options) (media.Plan, []string, error) {
	if location == s.location {
		time.Sleep(time.Minute)
	}
	return s.follower.ProbeWith(ctx, location, options)
}

func TestTwoAdditionsAtOncePassNoLimit(t *testing.T) {
	for _, kind := range []struct {
		route, body string
		limit       int
	}{
		{"POST /webhooks/", `{"url": "https://cms.example"}`, webhook.MaxHooks},
		{"PUT /profiles/", `{"rungs": ["360p"]}`, maxProfiles},
		{"POST /tokens/", "", maxNamedTokens},
	} {
		f := newFollower(t)
		token, err := f.client.RotateToken(t.Context(), 0) // which gives the admin token a setting that must not count
		require.NoError(t, err)
		f.client = api.New(f.url, token)
		for i := range kind.limit - 1 {
			f.mustSend(t, fmt.Sprint(kind.route, "n", i), kind.body)
		}
		f.onCommit.Store(new(func() { f.mustSend(t, kind.route+"last", kind.body) }))
		assert.Equal(t, http.StatusConflict, f.send(t, kind.route+"extra", kind.body).Code, kind.route)
	}
}

func TestADeletionDoesNotYieldToLaterKeys(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, oneFilm)
	place := f.place(t)
	f.mustSend(t, "POST /catalog/protect", protectWith("1"))
	require.Equal(t, http.StatusOK, f.sendAt(t, place, "DELETE /titles/film", "").Code)
}

func TestAnImportThatLostADateToALateChangeFails(t *testing.T) {
	const expired = "id,duration,available_until\nfilm,10,2020-01-01\n"
	for route, body := range map[string]string{
		"PATCH /titles/film": `{"available_until": "2099-01-01"}`,
		"PUT /titles/film":   `{"available_until": "2099-01-01", "duration": 10}`,
	} {
		f := newFollower(t)
		f.mustImport(t, "id,duration\nfilm,10\n")
		earlier := f.place(t)
		f.onCommit.Store(new(func() { assert.Equal(t, http.StatusOK, f.sendAt(t, earlier, route, body).Code, route) }))
		reply := f.send(t, "POST /catalog", expired)
		require.Equal(t, http.StatusPreconditionFailed, reply.Code, route)
		require.Contains(t, reply.Body.String(), `"titles":["film"]`, route)
		require.Equal(t, http.StatusOK, f.send(t, "POST /catalog", expired).Code, route)
		require.Equal(t, api.Expired, f.mustTitle(t, "film").State)
	}
}

func TestACreationOfATokenThatIsHeldUpUndoesNoRevocation(t *testing.T) {
	f := newFollower(t)
	f.onCommit.Store(new(func() {
		f.mustSend(t, "POST /tokens/cms", "")
		f.mustSend(t, "DELETE /tokens/cms", "")
	}))
	require.Equal(t, http.StatusPreconditionFailed, f.sendAt(t, f.place(t), "POST /tokens/cms", "").Code)
	require.NotContains(t, f.send(t, "GET /tokens", "").Body.String(), "cms")
	f.mustSend(t, "POST /tokens/cms", "")
}

func TestABareCreationOfATokenThatArrivesLateUndoesNoRevocation(t *testing.T) {
	f := newFollower(t)
	place := f.place(t)
	f.mustSend(t, "POST /tokens/cms", "") // the repeat of a request that is still in the network
	f.mustSend(t, "DELETE /tokens/cms", "")
	require.Equal(t, http.StatusPreconditionRequired, f.sendAt(t, "", "POST /tokens/cms", "").Code)
	require.Equal(t, http.StatusPreconditionFailed, f.sendAt(t, place, "POST /tokens/cms", "").Code)
	require.NotContains(t, f.send(t, "GET /tokens", "").Body.String(), "cms")
}
