package admin

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/sleep"
)

// sendWith sends a request with headers, which are given as names and values in turn.
func (f *follower) sendWith(t *testing.T, route, body string, headers ...string) *httptest.ResponseRecorder {
	r, reply := f.request(t.Context(), route, strings.NewReader(body)), httptest.NewRecorder()
	for ; len(headers) > 0; headers = headers[2:] {
		r.Header.Set(headers[0], headers[1])
	}
	f.handler.ServeHTTP(reply, r)
	return reply
}

// keyedChanges has requests, each with one by which an operator then decides otherwise.
var keyedChanges = [][4]string{
	{"PUT /titles/new", `{"duration": 10, "name": "First"}`, "PATCH /titles/new", `{"name": "Later"}`},
	{"PATCH /titles/film", `{"name": "First"}`, "PATCH /titles/film", `{"name": "Later"}`},
	{"POST /catalog", "id,duration,name\nfilm,10,First\n", "PATCH /titles/film", `{"name": "Later"}`},
	{"POST /catalog/withdraw", `{"ids": ["film"]}`, "POST /catalog/release", `{"ids": ["film"]}`},
	{"DELETE /titles/film", "", "PUT /titles/film", `{"duration": 20, "undelete": true}`},
	{"POST /prewarm/pause", "", "POST /prewarm/resume", ""},
	{"POST /keys/rotate", `{"grace": 0}`, "POST /keys/rotate", `{"grace": 60}`},
	{"POST /tokens/cms", "", "DELETE /tokens/cms", ""},
}

// repeatAfterAnother requires that a repeat changes nothing, though it names a later place.
func repeatAfterAnother(t *testing.T, f *follower, change [4]string) (first, repeat *httptest.ResponseRecorder) {
	f.mustImport(t, "id,duration\nfilm,10\n")
	send := func() *httptest.ResponseRecorder {
		return f.sendWith(t, change[0], change[1], api.IdempotencyHeader, "one", api.PlaceHeader, f.place(t))
	}
	first = send()
	require.Equal(t, 2, first.Code/100, first.Body.String())
	require.Equal(t, 2, f.sendAt(t, f.place(t), change[2], change[3]).Code/100)
	state := func() []any { return append(f.decisions(t), f.send(t, "GET /titles", "").Body.String()) }
	want := state()
	repeat = send()
	require.Equal(t, want, state(), change[0])
	return first, repeat
}

func TestARepeatGetsTheFirstAnswer(t *testing.T) {
	for _, change := range keyedChanges {
		first, repeat := repeatAfterAnother(t, newFollower(t), change)
		require.Equal(t, []any{first.Code, first.Header(), first.Body.String()}, []any{repeat.Code, repeat.Header(), repeat.Body.String()}, change[0])
	}
}

// keepsAnAnswer is false for the place of an import, which is kept in the same way.
func keepsAnAnswer(cmd ledger.Command) bool {
	return len(cmd.Answer) > binary.MaxVarintLen64 && !entersAnAttempt(cmd)
}

func entersAnAttempt(cmd ledger.Command) bool {
	return bytes.HasPrefix(cmd.Answer, []byte("n2-")) && len(cmd.Answer) == 29
}

// diesBeforeItAnswers commits all but answers.
type diesBeforeItAnswers struct{ Committer }

func (d diesBeforeItAnswers) Commit(ctx context.Context, cmd ledger.Command) (*ledger.Result, error) {
	if keepsAnAnswer(cmd) {
		return nil, errCutOff
	}
	return d.Committer.Commit(ctx, cmd)
}

func TestARepeatChangesNothingThoughTheFirstAnswerWasNeverKept(t *testing.T) {
	for _, change := range keyedChanges {
		f := newFollower(t)
		f.handler.Commit = diesBeforeItAnswers{f}
		_, repeat := repeatAfterAnother(t, f, change)
		if change[0] == "POST /tokens/cms" {
			require.Equal(t, http.StatusConflict, repeat.Code, "it must give no token that does not work")
		} else {
			require.Equal(t, 2, repeat.Code/100, change[0])
		}
	}
}

func TestARepeatOfAnImportGetsTheFirstResult(t *testing.T) {
	f := newFollower(t)
	for _, route := range []string{"POST /catalog?base=/library", "POST /imports?base=/library"} {
		send := func() *httptest.ResponseRecorder {
			return f.sendWith(t, route, "id,source\nfilm,film.mp4\n", api.IdempotencyHeader, route, "Accept", api.ProgressType)
		}
		first, repeat := send(), send()
		require.Equal(t, first.Header(), repeat.Header())
		require.Regexp(t, `"added":1|"running"`, repeat.Body.String())
		require.True(t, strings.HasSuffix(first.Body.String(), repeat.Body.String()))
	}
}

func TestAKeyNamesOneRequestOfOneToken(t *testing.T) {
	f := newFollower(t)
	put := func(name string, headers ...string) int {
		return f.sendWith(t, "PUT /titles/film", `{"source": "/library/a.mp4", "name": "`+name+`"}`, append(headers, api.IdempotencyHeader, "one")...).Code
	}
	require.Equal(t, http.StatusCreated, put("First"))
	require.Equal(t, http.StatusUnprocessableEntity, put("Other"))
	token, err := f.client.CreateToken(t.Context(), "cms", api.RoleTitles)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, put("By the CMS", "Authorization", "Bearer "+token))
	require.Equal(t, "By the CMS", f.mustTitle(t, "film").Name)
	require.Equal(t, http.StatusBadRequest, f.sendWith(t, "POST /prewarm/pause", "", api.IdempotencyHeader, strings.Repeat("k", 256)).Code)
}

func TestARefusedRequestMayBeTriedAgainUnderItsKey(t *testing.T) {
	f := restrictedFilms(t)
	const route, film = "POST /catalog/release", `{"ids": ["film"]}`
	require.Equal(t, http.StatusPreconditionRequired, f.sendWith(t, route, film, api.IdempotencyHeader, "one").Code)
	require.Equal(t, http.StatusOK, f.sendWith(t, route, film, api.IdempotencyHeader, "one", api.PlaceHeader, f.place(t)).Code)
}

func TestTheLedgerHoldsNoKeptTokenInClear(t *testing.T) {
	f := newFollower(t)
	token, err := f.client.CreateToken(t.Context(), "cms", api.RoleTitles)
	require.NoError(t, err)
	_, snapshot, err := f.leader.Snapshot()
	require.NoError(t, err)
	defer snapshot.Close()
	stored, err := io.ReadAll(snapshot)
	require.NoError(t, err)
	require.NotContains(t, string(stored), strings.TrimPrefix(token, "cms."))
}

func TestAKeyThatWasUsedWithoutProtectionRefusesARequestWithIt(t *testing.T) {
	f := newFollower(t)
	const route, csv = "POST /catalog", "id,duration\nfilm,10\n"
	keys := strings.Replace(protectWith("1"), `"ids": ["film"], `, "", 1)
	require.Equal(t, http.StatusOK, f.sendWith(t, route, csv, api.IdempotencyHeader, "one").Code)
	require.Equal(t, http.StatusUnprocessableEntity, f.sendWith(t, route, csv, api.IdempotencyHeader, "one", api.ProtectHeader, keys).Code)
}

func TestARepeatedImportTakesAFileThatWasDeliveredAnew(t *testing.T) {
	f := newFollower(t)
	f.handler.Commit = diesBeforeItAnswers{f}
	for i, master := range []string{"first", "second"} {
		f.change(func() { f.fingerprint = master })
		reply := f.sendWith(t, "POST /catalog?base=/library&replace=true", oneFilm, api.IdempotencyHeader, "one", api.PlaceHeader, f.place(t))
		require.Equal(t, http.StatusOK, reply.Code)
		require.Equal(t, i+1, f.mustTitle(t, "film").Revision)
	}
}

// beforeItAnswers does something once, just before an answer is kept.
type beforeItAnswers struct {
	Committer
	do atomic.Pointer[func()]
}

func (b *beforeItAnswers) Commit(ctx context.Context, cmd ledger.Command) (*ledger.Result, error) {
	if keepsAnAnswer(cmd) {
		runOnce(&b.do)
	}
	return b.Committer.Commit(ctx, cmd)
}

func TestTwoAttemptsAtOnceStartOneImport(t *testing.T) {
	f := newFollower(t)
	synctest.Test(t, func(t *testing.T) {
		var ids []string
		place := f.place(t)
		start := func() {
			reply := f.sendWith(t, "POST /imports?base=/library&replace=true", oneFilm, api.IdempotencyHeader, "one", api.PlaceHeader, place)
			ids = append(ids, reply.Header().Get("Location"))
		}
		slow := &beforeItAnswers{Committer: f}
		slow.do.Store(&start)
		f.handler.Commit, f.handler.Life = slow, t.Context()
		start()
		time.Sleep(time.Minute)
		require.Equal(t, ids[0], ids[1])
		require.Contains(t, f.send(t, "GET "+strings.TrimPrefix(ids[0], "/api/v1"), "").Body.String(), `"added":1`)
	})
	require.Equal(t, 1, f.probes)
}

func TestARepeatedImportThatCommitsItsRowsInOtherGroupsUndoesNothing(t *testing.T) {
	f := newFollower(t)
	f.handler.Commit = diesBeforeItAnswers{f}
	f.handler.importing.importer.Sources = slowToRead{f, "/library/long.mp4"}
	synctest.Test(t, func(t *testing.T) {
		const route, csv = "POST /catalog?base=/library", "id,source,name\nfilm,film.mp4,First\nlong,long.mp4,\n"
		require.Equal(t, http.StatusOK, f.sendWith(t, route, csv, api.IdempotencyHeader, "one").Code)
		f.mustSend(t, "PATCH /titles/film", `{"name": "Later"}`)
		repeat := f.sendWith(t, route, csv, api.IdempotencyHeader, "one") // whose answer is new, since the first was lost
		require.Equal(t, http.StatusPreconditionFailed, repeat.Code)
		require.Contains(t, repeat.Body.String(), `"titles":["film"]`)
	})
	require.Equal(t, "Later", f.mustTitle(t, "film").Name)
}

func TestARequestThatOverlapsAnotherWithItsKeyIsRefusedOnlyIfItChangedNothing(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,duration\na,10\nb,10\nc,10\n")
	statuses := map[string]int{}
	rename := func(id string) {
		statuses[id] = f.sendWith(t, "PATCH /titles/"+id, `{"name": "New"}`, api.IdempotencyHeader, "one").Code
	}
	slow, overlap := &beforeItAnswers{Committer: f}, func() { rename("b") }
	slow.do.Store(&overlap)
	f.handler.Commit = slow
	rename("a")
	rename("c")
	require.Equal(t, http.StatusUnprocessableEntity, statuses["c"])
	for id, status := range statuses {
		require.Equal(t, status == http.StatusOK, f.mustTitle(t, id).Name == "New", "%s got %d", id, status)
	}
}

// electsBeforeItAnswers has no coordinator for ten seconds, just when an answer is to be kept.
type electsBeforeItAnswers struct{ Committer }

func (e electsBeforeItAnswers) Commit(ctx context.Context, cmd ledger.Command) (*ledger.Result, error) {
	if keepsAnAnswer(cmd) && !sleep.For(ctx, 10*time.Second) {
		return nil, ctx.Err()
	}
	return e.Committer.Commit(ctx, cmd)
}

func TestASuccessIsRememberedThoughAnElectionFollowsItsChange(t *testing.T) {
	f := newFollower(t)
	f.handler.Commit = electsBeforeItAnswers{f}
	synctest.Test(t, func(t *testing.T) {
		first := f.sendWith(t, "POST /tokens/cms", "", api.IdempotencyHeader, "one")
		repeat := f.sendWith(t, "POST /tokens/cms", "", api.IdempotencyHeader, "one")
		require.Contains(t, first.Body.String(), `"token"`)
		require.Equal(t, first.Body.String(), repeat.Body.String())
	})
}

// failsBeforeItAnswers loses its majority just when an answer is to be kept.
type failsBeforeItAnswers struct{ Committer }

func (f failsBeforeItAnswers) Commit(ctx context.Context, cmd ledger.Command) (*ledger.Result, error) {
	if keepsAnAnswer(cmd) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return f.Committer.Commit(ctx, cmd)
}

func TestAnAnswerThatCanNotBeKeptGoesOutBeforeAClientGivesUp(t *testing.T) {
	f := newFollower(t)
	f.handler.Commit = failsBeforeItAnswers{f}
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		reply := f.sendWith(t, "POST /tokens/cms", "", api.IdempotencyHeader, "one")
		require.Contains(t, reply.Body.String(), `"token"`)
		require.Less(t, time.Since(began), 30*time.Second)
	})
}

func TestARequestThatChangesNothingUsesUpNoKey(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, oneFilm)
	f.mustSend(t, "POST /keys/rotate", `{"grace": 0}`)
	before := f.leader.Applied()
	for route, body := range map[string]string{"POST /sign": `{"id": "film"}`, "POST /place": ""} {
		require.Equal(t, http.StatusOK, f.sendWith(t, route, body, api.IdempotencyHeader, route).Code)
		require.Equal(t, before, f.leader.Applied(), route)
	}
}

// keepsNoAnswerUntil commits all but answers, until a time.
type keepsNoAnswerUntil struct {
	Committer
	end time.Time
}

func (k keepsNoAnswerUntil) Commit(ctx context.Context, cmd ledger.Command) (*ledger.Result, error) {
	if keepsAnAnswer(cmd) && time.Now().Before(k.end) {
		return nil, errCutOff
	}
	return k.Committer.Commit(ctx, cmd)
}

func TestAnImportWhoseAnswerCouldNotBeKeptGetsNoTwin(t *testing.T) {
	const outage = 2500 * time.Millisecond
	for _, repeatAfter := range []time.Duration{outage, time.Minute} {
		f := newFollower(t)
		synctest.Test(t, func(t *testing.T) {
			place := f.place(t)
			start := func() *httptest.ResponseRecorder {
				return f.sendWith(t, "POST /imports?base=/library", oneFilm, api.IdempotencyHeader, "one", api.PlaceHeader, place)
			}
			f.handler.Commit, f.handler.Life = keepsNoAnswerUntil{f, time.Now().Add(outage)}, t.Context()
			first := start()
			time.Sleep(repeatAfter)
			announced := start().Header().Get("Location")
			time.Sleep(time.Minute)
			synctest.Wait()
			var ran []string
			for id, j := range f.handler.importing.imports.byID {
				if j.state().State != api.ImportCancelled {
					ran = append(ran, "/api/v1/imports/"+id)
				}
			}
			require.Equal(t, []string{announced}, ran)
			require.Equal(t, http.StatusServiceUnavailable, first.Code)
			require.Equal(t, 1, f.leader.TitleCount())
		})
	}
}
