package admin

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/api"
)

type link func(*http.Request) (*http.Response, error)

func (l link) RoundTrip(r *http.Request) (*http.Response, error) { return l(r) }

func (f *follower) deliver(r *http.Request) (*http.Response, error) {
	return f.receive(r).Result(), nil
}

func (f *follower) receive(r *http.Request) *httptest.ResponseRecorder {
	if r.Body == nil {
		r.Body = http.NoBody
	}
	reply := httptest.NewRecorder()
	f.handler.ServeHTTP(reply, r)
	return reply
}

// command is a client as the commands have it. Its changes go over the given link.
func (f *follower) command(changes link) *api.Client {
	c := api.New(f.url, f.client.Token())
	c.Patience = time.Minute
	c.HTTP.Transport = link(func(r *http.Request) (*http.Response, error) {
		if onlyReads(r) || strings.HasSuffix(r.URL.Path, "/place") {
			return f.deliver(r)
		}
		return changes(r)
	})
	return c
}

// decisions is what operators have decided about the title "film", and about the cluster.
func (f *follower) decisions(t *testing.T) []any {
	title, _, err := f.leader.Newest("film")
	require.NoError(t, err)
	return []any{title, f.leader.Settings("")}
}

type action func(context.Context, *api.Client) error

func toFilm(do func(*api.Client, context.Context, []string) error) action {
	return func(ctx context.Context, c *api.Client) error { return do(c, ctx, []string{"film"}) }
}

func importing(csv string) action {
	return func(ctx context.Context, c *api.Client) error {
		_, err := c.Import(ctx, api.Catalog{CSV: []byte(csv), Undelete: true, Replace: true}, nil)
		return err
	}
}

func until(date api.Date) action {
	return func(ctx context.Context, c *api.Client) error {
		_, err := c.PatchTitle(ctx, "film", api.TitleChange{AvailableUntil: date})
		return err
	}
}

func pausing(paused bool) action {
	return func(ctx context.Context, c *api.Client) error { return c.PausePrewarm(ctx, paused) }
}

func rotating[T any](rotate func(*api.Client, context.Context, time.Duration) (T, error), grace time.Duration) action {
	return func(ctx context.Context, c *api.Client) error {
		_, err := rotate(c, ctx, grace)
		return err
	}
}

func createToken(ctx context.Context, c *api.Client) error {
	_, err := c.CreateToken(ctx, "cms", api.RoleTitles)
	return err
}

func revokeToken(ctx context.Context, c *api.Client) error { return c.RevokeToken(ctx, "cms") }

// contraries has changes, each with what might come before it, and with decisions that it would undo.
var contraries = map[string]struct {
	before, change action
	later          []action
}{
	"release":  {toFilm((*api.Client).Withdraw), toFilm((*api.Client).Release), []action{toFilm((*api.Client).Withdraw)}},
	"withdraw": {nil, toFilm((*api.Client).Withdraw), []action{toFilm((*api.Client).Release)}},
	"delete":   {nil, toFilm((*api.Client).Delete), []action{toFilm((*api.Client).Delete), importing("id,duration\nfilm,20\n")}},
	"edit":     {nil, until("2999-01-01"), []action{until("2020-01-01")}},
	"import":   {nil, importing("id,duration,available_until\nfilm,10,2999-01-01\n"), []action{until("2020-01-01")}},
	"pin":      {nil, toFilm((*api.Client).Warm), []action{toFilm((*api.Client).CancelWarm)}},
	"pause":    {nil, pausing(true), []action{pausing(false)}},
	"keys":     {nil, rotating((*api.Client).RotateKeys, 0), []action{rotating((*api.Client).RotateKeys, time.Hour)}},
	"token":    {nil, rotating((*api.Client).RotateToken, time.Minute), []action{rotating((*api.Client).RotateToken, time.Hour)}},
	"create":   {nil, createToken, []action{createToken, revokeToken}},
	"revoke":   {createToken, revokeToken, []action{revokeToken, createToken}},
}

// forEachContrary runs a test that must call later once, and requires that what this decides stands.
func forEachContrary(t *testing.T, test func(t *testing.T, f *follower, change action, later func())) {
	for name, c := range contraries {
		t.Run(name, func(t *testing.T) {
			f := newFollower(t)
			f.mustImport(t, "id,duration\nfilm,10\n")
			if c.before != nil {
				require.NoError(t, c.before(t.Context(), f.client))
			}
			var want []any
			synctest.Test(t, func(t *testing.T) {
				test(t, f, c.change, func() {
					for _, do := range c.later {
						require.NoError(t, do(t.Context(), f.command(f.deliver)))
					}
					want = f.decisions(t)
				})
			})
			require.Equal(t, want, f.decisions(t))
		})
	}
}

// No time passes, and no hang-up ever arrives.
func TestACommandsRequestThatIsDeliveredAfterItGaveUpUndoesNothing(t *testing.T) {
	forEachContrary(t, func(t *testing.T, f *follower, change action, later func()) {
		var held *http.Request
		require.Error(t, change(t.Context(), f.command(func(r *http.Request) (*http.Response, error) {
			held = r
			return nil, errCutOff
		})))
		later()
		f.receive(held)
	})
}

func TestALateWithdrawalSparesATitleThatWasDeletedAndImportedAgain(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,duration\nfilm,10\n")
	synctest.Test(t, func(t *testing.T) {
		var held *http.Request
		require.Error(t, f.command(func(r *http.Request) (*http.Response, error) {
			held = r
			return nil, errCutOff
		}).Withdraw(t.Context(), []string{"film"}))
		for _, do := range contraries["delete"].later {
			require.NoError(t, do(t.Context(), f.command(f.deliver)))
		}
		f.receive(held)
	})
	title, live, err := f.leader.Newest("film")
	require.NoError(t, err)
	require.True(t, live)
	require.False(t, title.Withdrawn)
}

func TestACommandThatIsOvertakenOnItsWayToTheLogIsNotMadeAgain(t *testing.T) {
	forEachContrary(t, func(t *testing.T, f *follower, change action, later func()) {
		sent := 0
		_ = change(t.Context(), f.command(func(r *http.Request) (*http.Response, error) {
			sent++
			if sent == 1 {
				f.onCommit.Store(&later)
			}
			return f.deliver(r)
		}))
		require.Equal(t, 1, sent)
	})
}

func TestACommandsRepeatAfterA503UndoesNothing(t *testing.T) {
	forEachContrary(t, func(t *testing.T, f *follower, change action, later func()) {
		sent := 0
		_ = change(t.Context(), f.command(func(r *http.Request) (*http.Response, error) {
			sent++
			if sent > 1 {
				return f.deliver(r)
			}
			later()
			return &http.Response{StatusCode: http.StatusServiceUnavailable, Body: io.NopCloser(strings.NewReader(""))}, nil
		}))
		require.Equal(t, 2, sent)
	})
}

func TestACommandsImportThatAnOutageStopsLiftsNoDateThatWasSetWhileItProbed(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,source\nfilm,film.mp4\n")
	synctest.Test(t, func(t *testing.T) {
		f.onProbe.Store(new(func() {
			assert.Equal(t, http.StatusOK, f.send(t, "PATCH /titles/film", `{"available_from": "2999-01-01"}`).Code)
			f.change(func() { f.cutOff = true })
		}))
		_, err := f.command(func(r *http.Request) (*http.Response, error) {
			defer f.change(func() { f.cutOff = false })
			return f.deliver(r)
		}).Import(t.Context(), api.Catalog{CSV: []byte("id,source,available_from\nfilm,film.mp4,2020-01-01\nnew,new.mp4,\n"), Base: "/library"}, nil)
		requireRefusal(t, err, http.StatusPreconditionFailed, "about film stands")
	})
	assert.Equal(t, api.Embargoed, f.mustTitle(t, "film").State)
}

func TestACommandSaysThatItWasOvertaken(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,duration\nfilm,10\n")
	f.onCommit.Store(new(func() { assert.NoError(t, f.client.Release(t.Context(), []string{"film"})) }))
	requireLost(t, f.command(f.deliver).Withdraw(t.Context(), []string{"film"}), "film")
}

func TestACommandsTakedownDoesNotYieldToAPin(t *testing.T) {
	for _, takeDown := range []action{toFilm((*api.Client).Withdraw), toFilm((*api.Client).Delete)} {
		f := newFollower(t)
		f.mustImport(t, "id,duration\nfilm,10\n")
		synctest.Test(t, func(t *testing.T) {
			pin := func() { f.mustSend(t, "POST /warm", `{"ids": ["film"]}`) }
			pin()
			f.onCommit.Store(&pin)
			require.NoError(t, takeDown(t.Context(), f.command(f.deliver)))
		})
		require.Empty(t, f.leader.Settings(ledger.WarmPrefix))
	}
}

func TestAPlaceInALostLogOrdersNothing(t *testing.T) {
	f, lost := newFollower(t), newFollower(t)
	for _, each := range []*follower{f, lost} {
		each.mustImport(t, "id,duration\nfilm,10\n")
	}
	const pastTheEnd = "1-999" // of this cluster's own history
	for place, status := range map[string]int{
		lost.place(t): http.StatusPreconditionFailed, pastTheEnd: http.StatusPreconditionFailed,
		"3-0": http.StatusBadRequest, "soon": http.StatusBadRequest,
	} {
		assert.Equal(t, status, f.sendAt(t, place, "POST /prewarm/pause", "").Code, place)
	}
	require.Empty(t, f.leader.Settings(ledger.PrewarmPaused))
}

// loosenings are the requests that need a place, in a cluster as restrictedFilms leaves it.
var loosenings = [][2]string{
	{"POST /catalog/release", `{"ids": ["film"]}`},
	{"PATCH /titles/film", `{"withdrawn": false}`},
	{"PUT /titles/film", `{"duration": 10, "withdrawn": false}`},
	{"PATCH /titles/film", `{"available_from": null}`},
	{"PATCH /titles/film", `{"available_from": "2989-01-01"}`},
	{"PATCH /titles/film", `{"available_until": null}`},
	{"PATCH /titles/film", `{"available_until": "2996-01-01", "available_from": "2991-01-01"}`},
	{"POST /catalog?skip_bad=true", "id,duration,available_until\nnew,10,\nfilm,10,none\n"},
	{"PUT /titles/film", `{"duration": 20, "replace": true}`},
	{"POST /catalog?replace=true&reencode=true", "id,duration\nfilm,10\n"},
	{"PUT /titles/gone", `{"duration": 10, "undelete": true}`},
	{"DELETE /titles/film", ""},
	{"POST /catalog/delete", `{"ids": ["film"]}`},
}

func restrictedFilms(t *testing.T) *follower {
	f := newFollower(t)
	f.mustImport(t, "id,duration,available_from,available_until\nfilm,10,2990-01-01,2995-01-01\ngone,10,,\n")
	require.NoError(t, f.client.Withdraw(t.Context(), []string{"film"}))
	require.NoError(t, f.client.Delete(t.Context(), []string{"gone"}))
	return f
}

func TestAChangeThatLoosensOrDestroysNeedsAPlace(t *testing.T) {
	for _, request := range loosenings {
		f := restrictedFilms(t)
		before := f.leader.Applied()
		reply := f.send(t, request[0], request[1])
		require.Equal(t, http.StatusPreconditionRequired, reply.Code, request)
		require.Equal(t, before, f.leader.Applied(), request)
		require.Contains(t, reply.Body.String(), "Wick-Place: "+f.place(t), "the example can be pasted")
		require.Equal(t, 2, f.sendAt(t, f.place(t), request[0], request[1]).Code/100, request)
	}
}

func TestAChangeThatLoosensOrDestroysLosesToEveryDecisionAfterItsPlace(t *testing.T) {
	for _, request := range loosenings {
		f := restrictedFilms(t)
		place := f.place(t)
		_, err := f.client.PutTitle(t.Context(), "film", api.TitleChange{
			Duration: new(10.0), Withdrawn: new(true), AvailableFrom: "2990-01-01", AvailableUntil: "2995-01-01",
		})
		require.NoError(t, err)
		require.NoError(t, f.client.Delete(t.Context(), []string{"gone"}))
		want := f.decisions(t)

		reply := f.sendAt(t, place, request[0], request[1])
		require.Equal(t, http.StatusPreconditionFailed, reply.Code, request)
		require.Regexp(t, `"titles":\["(film|gone)"\]`, reply.Body.String(), request)
		require.Equal(t, want, f.decisions(t), request)
		require.Equal(t, http.StatusNotFound, f.send(t, "GET /titles/gone", "").Code)
	}
}

func TestEveryOtherChangeWorksBare(t *testing.T) {
	f := restrictedFilms(t)
	for _, request := range [][2]string{
		{"PUT /titles/new", `{"duration": 10, "withdrawn": false, "available_from": null, "replace": true, "undelete": true}`},
		{"PUT /titles/new", `{"duration": 10, "withdrawn": false, "available_until": "2999-01-01", "replace": true}`},
		{"PATCH /titles/film", `{"name": "Another", "popularity": 3, "withdrawn": true}`},
		{"PATCH /titles/film", `{"available_from": "2991-01-01", "available_until": "2994-01-01"}`},
		{"POST /catalog?replace=true&dry_run=true", "id,duration,available_until\nfilm,20,none\n"},
		{"POST /warm", `{"ids": ["new"]}`},
		{"POST /catalog/withdraw", `{"ids": ["new"]}`},
		{"POST /tokens/cms", ""},
		{"DELETE /tokens/cms", ""},
		{"POST /keys/rotate", ""},
		{"POST /token/rotate", ""},
	} {
		reply := f.send(t, request[0], request[1])
		require.Equal(t, 2, reply.Code/100, "%s: %s", request, reply.Body)
	}
}

func TestABareImportThatNeedsAPlaceIsRefusedBeforeItReadsASource(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,source,available_until\nfilm,film.mp4,2020-01-01\n")
	reply := f.send(t, "POST /catalog?base=/library", "id,source,available_until\nnew,new.mp4,\nfilm,film.mp4,none\n")
	require.Equal(t, http.StatusPreconditionRequired, reply.Code)
	f.change(func() { require.Equal(t, 1, f.probes) })
}

func TestEveryReadGivesAPlaceThatCoversWhatItShows(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,duration\nfilm,10\n")
	for _, route := range []string{"GET /status", "GET /titles", "GET /titles/film?stale=1", "GET /search?q=film", "GET /titles/none"} {
		assert.NotEmpty(t, f.send(t, route, "").Header().Get(api.PlaceHeader), route)
	}
	withdrawal := ledger.Command{Edits: []ledger.Edit{{ID: "film", Withdrawn: new(true)}}}
	for _, read := range []struct {
		route  string
		status int
	}{{"GET /titles/film?stale=1", http.StatusPreconditionFailed}, {"GET /titles/film", http.StatusOK}} {
		_, err := f.Commit(t.Context(), withdrawal) // which this node has yet to hear of
		require.NoError(t, err)
		place := f.send(t, read.route, "").Header().Get(api.PlaceHeader)
		assert.Equal(t, read.status, f.sendAt(t, place, "POST /catalog/release", `{"ids": ["film"]}`).Code, read.route)
	}
}
