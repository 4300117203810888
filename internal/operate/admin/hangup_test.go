package admin

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/api"
)

// lateResult lets something happen between the first command's commit and its result.
type lateResult struct {
	Committer
	meanwhile func()
}

func (l *lateResult) Commit(ctx context.Context, cmd ledger.Command) (*ledger.Result, error) {
	result, err := l.Committer.Commit(ctx, cmd)
	if meanwhile := l.meanwhile; meanwhile != nil && !entersAnAttempt(cmd) {
		l.meanwhile = nil
		meanwhile()
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return result, err
}

func TestARepeatGetsTheAnswerThatItsClientDidNotWaitFor(t *testing.T) {
	for _, change := range []struct {
		route, body, later string
		status             int
	}{
		{"PUT /titles/new", `{"duration": 10}`, "DELETE /titles/new", http.StatusCreated},
		{"PUT /titles/film", `{"duration": 20, "replace": true}`, "DELETE /titles/film", http.StatusOK},
		{"PATCH /titles/film", `{"withdrawn": true}`, "DELETE /titles/film", http.StatusOK},
		{"POST /catalog?base=/library", "id,source\nnew,new.mp4\n", "DELETE /titles/new", http.StatusOK},
		{"POST /tokens/new", "", "GET /tokens", http.StatusOK},
		{"DELETE /tokens/old", "", "GET /tokens", http.StatusOK},
	} {
		f := newFollower(t)
		f.mustImport(t, "id,duration\nfilm,10\n")
		f.mustSend(t, "POST /tokens/old", "")
		ctx, hangUp := context.WithCancel(t.Context())
		f.handler.Commit = &lateResult{f, hangUp}
		first, place := f.request(ctx, change.route, strings.NewReader(change.body)), f.place(t)
		first.Header.Set(api.IdempotencyHeader, "one")
		first.Header.Set(api.PlaceHeader, place)
		f.handler.ServeHTTP(httptest.NewRecorder(), first)

		require.Equal(t, http.StatusOK, f.sendAt(t, f.place(t), change.later, "").Code)
		repeat := f.sendWith(t, change.route, change.body, api.IdempotencyHeader, "one", api.PlaceHeader, place)
		assert.Equal(t, change.status, repeat.Code, change.route)
	}
}

// loseSightOfAttempts has a repeat take the attempts that run now for those of a node that is dead or cut off.
func (f *follower) loseSightOfAttempts() { f.handler.attempts.Clear() }

// repeatMeanwhile gives the status of a repeat that follows another request, before the first attempt has its answer.
func repeatMeanwhile(t *testing.T, f *follower, route, body, another string) (status int) {
	headers := []string{api.IdempotencyHeader, "one", api.PlaceHeader, f.place(t)}
	f.handler.Commit = &lateResult{f, func() {
		require.Equal(t, http.StatusOK, f.sendAt(t, f.place(t), another, "").Code)
		f.loseSightOfAttempts()
		status = f.sendWith(t, route, body, headers...).Code
	}}
	f.sendWith(t, route, body, headers...)
	return status
}

func TestTheRepeatOfARevocationThatIsUnderWaySucceeds(t *testing.T) {
	f := newFollower(t)
	f.mustSend(t, "POST /tokens/old", "")
	require.Equal(t, http.StatusOK, repeatMeanwhile(t, f, "DELETE /tokens/old", "", "GET /tokens"))
}

func TestTheRepeatOfAnImportThatIsUnderWayIgnoresALaterChange(t *testing.T) {
	status := repeatMeanwhile(t, newFollower(t), "POST /catalog", "id,duration\nfilm,10\n", "DELETE /titles/film")
	require.Equal(t, http.StatusOK, status)
}

func TestBothAttemptsAtAnImportSucceedAndUndoNoLaterChange(t *testing.T) {
	type request struct{ route, body string }
	for _, first := range []request{
		{"POST /catalog", "id,duration,name\nfilm,10,First\nother,10,\n"},
		{"POST /catalog?base=/library", "id,source,name\nfilm,film.mp4,First\n"},
		{"POST /catalog?skip_bad=true", "id,duration,name\nfilm,10,First\nother,10,\n"},
		{"PUT /titles/film", `{"duration": 10, "name": "First", "available_until": "2099-01-01"}`},
	} {
		laters := []request{
			{"PATCH /titles/film", `{"name": "Later", "available_until": "2098-01-01"}`},
			{"PUT /titles/film", `{"source": "/library/another.mp4", "replace": true}`},
			{"DELETE /titles/film", ""},
		}
		for _, later := range laters {
			for _, isPlaced := range []bool{true, false} {
				f, headers := newFollower(t), []string{api.IdempotencyHeader, "one"}
				if isPlaced {
					headers = append(headers, api.PlaceHeader, f.place(t))
				}
				var repeat *httptest.ResponseRecorder
				var version uint64
				f.handler.Commit = &lateEdit{lateResult{f, func() {
					require.Equal(t, http.StatusOK, f.sendAt(t, f.place(t), later.route, later.body).Code)
					version = f.leader.CatalogVersion()
					f.loseSightOfAttempts()
					repeat = f.sendWith(t, first.route, first.body, headers...)
				}}}
				answer := f.sendWith(t, first.route, first.body, headers...)
				require.Equal(t, http.StatusOK, repeat.Code, "%s, and then %s: %s", first.route, later.route, repeat.Body)
				require.NotRegexp(t, "left_out|overtaken", repeat.Body.String())
				require.Equal(t, repeat.Body.String(), answer.Body.String())
				require.Equal(t, version, f.leader.CatalogVersion())
			}
		}
	}
}

// lateEdit is lateResult for the first command that changes a title.
type lateEdit struct{ lateResult }

func (l *lateEdit) Commit(ctx context.Context, cmd ledger.Command) (*ledger.Result, error) {
	if len(cmd.Edits) == 0 {
		return l.Committer.Commit(ctx, cmd)
	}
	return l.lateResult.Commit(ctx, cmd)
}

func TestTheRepeatOfAnImportNamesWhatTheFirstAttemptLost(t *testing.T) {
	const csv = "id,duration,name\nfilm,10,Earlier\n"
	f := newFollower(t)
	f.mustImport(t, "id,duration\nfilm,10\n")
	headers := []string{api.IdempotencyHeader, "one", api.PlaceHeader, f.place(t)}
	f.mustSend(t, "PATCH /titles/film", `{"name": "Later"}`)
	var repeat *httptest.ResponseRecorder
	f.handler.Commit = &lateResult{f, func() {
		f.loseSightOfAttempts()
		repeat = f.sendWith(t, "POST /catalog", csv, headers...)
	}}
	require.Equal(t, http.StatusPreconditionFailed, f.sendWith(t, "POST /catalog", csv, headers...).Code)
	require.Equal(t, http.StatusPreconditionFailed, repeat.Code)
}

func TestAKeyExcusesNoRowThatNeverWentIn(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,duration\nfilm,10\n")
	headers := []string{api.IdempotencyHeader, "one", api.PlaceHeader, f.place(t)}
	require.Equal(t, http.StatusOK, f.sendAt(t, f.place(t), "DELETE /titles/film", "").Code)
	require.Equal(t, http.StatusPreconditionFailed, f.sendWith(t, "POST /catalog", "id,duration\nfilm,10\n", headers...).Code)
}

func TestTheRepeatOfAPutThatIsUnderWayIgnoresADeletion(t *testing.T) {
	status := repeatMeanwhile(t, newFollower(t), "PUT /titles/film", `{"duration": 10}`, "DELETE /titles/film")
	require.Equal(t, http.StatusOK, status)
}

func TestARepeatWaitsForTheAnswerOfItsFirstAttempt(t *testing.T) {
	for _, change := range []struct {
		route, body, deletion string
		status                int
	}{
		{"PUT /titles/new", `{"duration": 10}`, "DELETE /titles/new", http.StatusCreated},
		{"PATCH /titles/film", `{"name": "New"}`, "DELETE /titles/film", http.StatusOK},
		{"PATCH /titles/film", `{"duration": 20, "replace": true}`, "DELETE /titles/film", http.StatusOK},
		{"POST /catalog", "id,duration\nnew,10\n", "DELETE /titles/new", http.StatusOK},
	} {
		f := newFollower(t)
		f.mustImport(t, "id,duration\nfilm,10\n")
		headers := []string{api.IdempotencyHeader, "one", api.PlaceHeader, f.place(t)}
		f.handler.Commit = &lateResult{f, func() {
			require.Equal(t, http.StatusOK, f.sendAt(t, f.place(t), change.deletion, "").Code)
			early := f.sendWith(t, change.route, change.body, headers...)
			require.Equal(t, []any{http.StatusServiceUnavailable, "1"}, []any{early.Code, early.Header().Get("Retry-After")}, change)
		}}
		first, repeat := f.sendWith(t, change.route, change.body, headers...), f.sendWith(t, change.route, change.body, headers...)
		require.Equal(t, []int{change.status, change.status}, []int{first.Code, repeat.Code}, change)
		require.Equal(t, first.Body.String(), repeat.Body.String())
	}
}

func TestOfTwoAttemptsThatBeginTogetherOnlyOneRuns(t *testing.T) {
	const route, csv = "POST /catalog?base=/library", "id,source\nfilm,film.mp4\n"
	f := newFollower(t)
	headers := []string{api.IdempotencyHeader, "one", api.PlaceHeader, f.place(t)}
	var second *httptest.ResponseRecorder
	f.onProbe.Store(new(func() { second = f.sendWith(t, route, csv, headers...) }))
	first := f.sendWith(t, route, csv, headers...)
	require.Contains(t, second.Body.String(), `"added":1`)
	require.Equal(t, second.Body.String(), first.Body.String())
}

func TestANodeTellsItsPeersWhichAttemptsItRuns(t *testing.T) {
	f := newFollower(t)
	peer := &Handler{decider: &decider{guard: &guard{view: &view{&Config{Self: 1, Net: f.peers.Net(1)}}}}}
	f.handler.attempts.Store("n2-A", true)
	require.True(t, peer.isRunning(t.Context(), "n2-A"))
	require.False(t, peer.isRunning(t.Context(), "n2-B"), "one from before a restart")
	require.False(t, peer.isRunning(t.Context(), "n9-A"), "one of a node that is gone")
}

func TestTheRepeatOfAnImportInSeveralGroupsIgnoresALaterChange(t *testing.T) {
	t.Parallel()
	const route, csv = "POST /catalog?base=/library", "id,source,name\nquick,quick.mp4,First\nslow,slow.mp4,First\n"
	f := newFollower(t)
	headers := []string{api.IdempotencyHeader, "one", api.PlaceHeader, f.place(t)}
	var repeat *httptest.ResponseRecorder
	commits := &lateEdit{lateResult{Committer: f}}
	afterLastGroup := func() {
		require.True(t, f.has(t, "slow"))
		f.mustSend(t, "PATCH /titles/quick", `{"name": "Later"}`)
		repeat = f.sendWith(t, route, csv, headers...)
	}
	commits.meanwhile = func() { // after the first group
		close(f.reading.gate("slow"))
		commits.meanwhile = afterLastGroup
	}
	f.handler.Commit = commits
	f.sendWith(t, route, csv, headers...)
	require.Equal(t, http.StatusServiceUnavailable, repeat.Code)
	require.Equal(t, http.StatusOK, f.sendWith(t, route, csv, headers...).Code)
	require.Equal(t, "Later", f.mustTitle(t, "quick").Name)
}

func TestAKeyedChangeIsNotWorkedOutAgainAfterAHangUp(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,duration\nfilm,10\n")
	ctx, hangUp := context.WithCancel(t.Context())
	f.onCommit.Store(new(func() {
		hangUp()
		f.mustSend(t, "PATCH /titles/film", `{"name": "Later"}`)
	}))
	first := f.request(ctx, "PATCH /titles/film", strings.NewReader(`{"name": "First"}`))
	first.Header.Set(api.IdempotencyHeader, "one")
	f.handler.ServeHTTP(httptest.NewRecorder(), first)
	require.Equal(t, "Later", f.mustTitle(t, "film").Name)
}

// slowDrain is a roster whose caller hangs up while a drain is made.
type slowDrain struct {
	Roster
	hangUp func()
	drains int
}

func (s *slowDrain) Drain(ctx context.Context, _ member.ID) error {
	s.drains++
	s.hangUp()
	synctest.Wait()
	return ctx.Err()
}

func TestADrainIsMadeOnceThoughItsClientHangsUp(t *testing.T) {
	f := newFollower(t) // its sockets would keep a bubble from ever coming to rest
	synctest.Test(t, func(t *testing.T) {
		ctx, hangUp := context.WithCancel(t.Context())
		nodes := &slowDrain{hangUp: hangUp}
		f.handler.Roster, f.handler.Life = nodes, t.Context()
		first := f.request(ctx, "PUT /nodes/n3/drain", http.NoBody)
		first.Header.Set(api.IdempotencyHeader, "one")
		f.handler.ServeHTTP(httptest.NewRecorder(), first)
		require.Equal(t, http.StatusOK, f.sendWith(t, "PUT /nodes/n3/drain", "", api.IdempotencyHeader, "one").Code)
		require.Equal(t, 1, nodes.drains)
	})
}

func TestTheRepeatOfACreationThatIsUnderWayGetsItsSecret(t *testing.T) {
	for route, body := range map[string]string{"POST /tokens/new": "", "POST /webhooks/new": `{"url": "https://cms.example/hook"}`} {
		f := newFollower(t)
		create := func() string {
			return f.sendWith(t, route, body, api.IdempotencyHeader, "one").Body.String()
		}
		late, repeated := &lateResult{Committer: f}, make(chan string, 1)
		late.meanwhile = func() {
			held, release := context.WithCancel(t.Context())
			late.meanwhile = release
			go func() {
				defer release()
				repeated <- create()
			}()
			<-held.Done()
		}
		f.handler.Commit = late
		first := create()
		assert.Regexp(t, `"(token|secret)":`, first)
		assert.Equal(t, first, <-repeated)
	}
}
