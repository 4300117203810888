package admin

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/api"
)

type link func(*http.Request) (*http.Response, error)

func (l link) RoundTrip(r *http.Request) (*http.Response, error) { return l(r) }

func (f *follower) deliver(r *http.Request) (*http.Response, error) {
	if r.Body == nil {
		r.Body = http.NoBody
	}
	reply := httptest.NewRecorder()
	f.handler.ServeHTTP(reply, r)
	return reply.Result(), nil
}

// command is a client as the commands have it. Its changes go over the given link.
func (f *follower) command(changes link) *api.Client {
	c := api.New(f.url, f.client.Token())
	c.Patience, c.InOrder = time.Minute, true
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
	title, _, err := f.leader.Current("film")
	require.NoError(t, err)
	return []any{title, f.leader.Settings("")}
}

type deed func(context.Context, *api.Client) error

func toFilm(do func(*api.Client, context.Context, []string) error) deed {
	return func(ctx context.Context, c *api.Client) error { return do(c, ctx, []string{"film"}) }
}

func importing(csv string) deed {
	return func(ctx context.Context, c *api.Client) error {
		_, err := c.Import(ctx, api.Catalog{CSV: []byte(csv), Undelete: true, Replace: true}, nil)
		return err
	}
}

func until(date api.Date) deed {
	return func(ctx context.Context, c *api.Client) error {
		_, err := c.PatchTitle(ctx, "film", api.TitleChange{AvailableUntil: date})
		return err
	}
}

func pausing(paused bool) deed {
	return func(ctx context.Context, c *api.Client) error { return c.PausePrewarm(ctx, paused) }
}

func rotating[T any](rotate func(*api.Client, context.Context, time.Duration) (T, error), grace time.Duration) deed {
	return func(ctx context.Context, c *api.Client) error {
		_, err := rotate(c, ctx, grace)
		return err
	}
}

func createToken(ctx context.Context, c *api.Client) error {
	_, err := c.CreateTitleToken(ctx, "cms")
	return err
}

func revokeToken(ctx context.Context, c *api.Client) error { return c.RevokeTitleToken(ctx, "cms") }

// contraries has changes, each with what might come before it, and with decisions that it would undo.
var contraries = map[string]struct {
	before, change deed
	later          []deed
}{
	"release":  {toFilm((*api.Client).Withdraw), toFilm((*api.Client).Release), []deed{toFilm((*api.Client).Withdraw)}},
	"withdraw": {nil, toFilm((*api.Client).Withdraw), []deed{toFilm((*api.Client).Release)}},
	"delete":   {nil, toFilm((*api.Client).Delete), []deed{toFilm((*api.Client).Delete), importing("id,duration\nfilm,20\n")}},
	"edit":     {nil, until("2999-01-01"), []deed{until("2020-01-01")}},
	"import":   {nil, importing("id,duration,available_until\nfilm,10,2999-01-01\n"), []deed{until("2020-01-01")}},
	"pin":      {nil, toFilm((*api.Client).Warm), []deed{toFilm((*api.Client).CancelWarm)}},
	"pause":    {nil, pausing(true), []deed{pausing(false)}},
	"keys":     {nil, rotating((*api.Client).RotateKeys, 0), []deed{rotating((*api.Client).RotateKeys, time.Hour)}},
	"token":    {nil, rotating((*api.Client).RotateToken, time.Minute), []deed{rotating((*api.Client).RotateToken, time.Hour)}},
	"create":   {nil, createToken, []deed{createToken, revokeToken}},
	"revoke":   {createToken, revokeToken, []deed{revokeToken, createToken}},
}

// forEachContrary runs a test that must call later once, and requires that what this decides stands.
func forEachContrary(t *testing.T, test func(t *testing.T, f *follower, change deed, later func())) {
	for name, c := range contraries {
		t.Run(name, func(t *testing.T) {
			f := newFollower(t)
			if f.mustImport(t, "id,duration\nfilm,10\n"); c.before != nil {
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
	forEachContrary(t, func(t *testing.T, f *follower, change deed, later func()) {
		var held *http.Request
		require.Error(t, change(t.Context(), f.command(func(r *http.Request) (*http.Response, error) {
			held = r
			return nil, errCutOff
		})))
		later()
		f.handler.ServeHTTP(httptest.NewRecorder(), held)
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
		f.handler.ServeHTTP(httptest.NewRecorder(), held)
	})
	title, live, err := f.leader.Current("film")
	require.NoError(t, err)
	require.True(t, live)
	known.Bug(t, func(t require.TestingT) { require.False(t, title.Withdrawn) })
}

func TestACommandThatIsOvertakenOnItsWayToTheLogIsNotMadeAgain(t *testing.T) {
	forEachContrary(t, func(t *testing.T, f *follower, change deed, later func()) {
		sent := 0
		_ = change(t.Context(), f.command(func(r *http.Request) (*http.Response, error) {
			if sent++; sent == 1 {
				f.onCommit.Store(&later)
			}
			return f.deliver(r)
		}))
		require.Equal(t, 1, sent)
	})
}

func TestACommandsRepeatAfterA503UndoesNothing(t *testing.T) {
	forEachContrary(t, func(t *testing.T, f *follower, change deed, later func()) {
		sent := 0
		_ = change(t.Context(), f.command(func(r *http.Request) (*http.Response, error) {
			if sent++; sent > 1 {
				return f.deliver(r)
			}
			later()
			return &http.Response{StatusCode: http.StatusServiceUnavailable, Body: io.NopCloser(strings.NewReader(""))}, nil
		}))
		require.Equal(t, 2, sent)
	})
}

func TestACommandWhoseLargeDeletionWasPausedDeletesNoTitleTwice(t *testing.T) {
	csv, ids := "id,duration\n", []string{}
	for i := range deleteStep + 1 {
		csv, ids = csv+fmt.Sprintf("t%d,10\n", i), append(ids, fmt.Sprint("t", i))
	}
	f := newFollower(t)
	f.mustImport(t, csv)
	synctest.Test(t, func(t *testing.T) {
		f.onCommit.Store(new(func() { f.change(func() { f.overslept = true }) }))
		wake := sync.OnceFunc(func() {
			f.change(func() { f.overslept = false })
			require.Equal(t, http.StatusCreated, f.send(t, "PUT /titles/t0", `{"duration": 20, "undelete": true}`).Code)
		})
		assert.Error(t, f.command(func(r *http.Request) (*http.Response, error) {
			defer wake()
			return f.deliver(r)
		}).Delete(t.Context(), ids))
	})
	_, live, err := f.leader.Current("t0")
	require.NoError(t, err)
	assert.True(t, live)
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
		assert.NoError(t, err)
	})
	assert.Equal(t, api.Embargoed, f.mustTitle(t, "film").State)
}

func TestACommandSaysThatItWasOvertaken(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,duration\nfilm,10\n")
	f.onCommit.Store(new(func() { assert.NoError(t, f.client.Release(t.Context(), []string{"film"})) }))
	require.Equal(t, api.ErrOvertaken, f.command(f.deliver).Withdraw(t.Context(), []string{"film"}))
}

func TestACommandsTakedownDoesNotYieldToAPin(t *testing.T) {
	for _, takeDown := range []deed{toFilm((*api.Client).Withdraw), toFilm((*api.Client).Delete)} {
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
	f := newFollower(t)
	require.Equal(t, api.ErrOvertaken, f.command(func(r *http.Request) (*http.Response, error) {
		f.change(func() { f.history = 3 })
		return f.deliver(r)
	}).PausePrewarm(t.Context(), true))

	for place, status := range map[string]int{"3-999": http.StatusServiceUnavailable, "3-0": http.StatusBadRequest, "soon": http.StatusBadRequest} {
		r, reply := f.request(t.Context(), "POST /prewarm/pause", http.NoBody), httptest.NewRecorder()
		r.Header.Set(api.PlaceHeader, place)
		f.handler.ServeHTTP(reply, r)
		assert.Equal(t, status, reply.Code, place)
	}
	require.Empty(t, f.leader.Settings(ledger.PrewarmPaused))
}
