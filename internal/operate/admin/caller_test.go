package admin

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/merge"
	"github.com/wick-cluster/wick/internal/operate/api"
)

func (f *follower) request(ctx context.Context, route string, body io.Reader) *http.Request {
	method, path, _ := strings.Cut(route, " ")
	r := httptest.NewRequestWithContext(ctx, method, "/api/v1"+path, body)
	r.Header.Set("Authorization", "Bearer "+f.client.Token())
	if strings.HasPrefix(route, "POST /tokens/") || route == "POST /keys/rotate" { // which always need a place
		r.Header.Set(api.PlaceHeader, merge.Stamp{TermID: merge.TermID(f.History()), Index: f.leader.Applied()}.String())
	}
	return r
}

// serve hands a request straight to the handler, so that a test controls its body and its context.
func (f *follower) serve(ctx context.Context, route string, body io.Reader) *httptest.ResponseRecorder {
	reply := httptest.NewRecorder()
	f.handler.ServeHTTP(reply, f.request(ctx, route, body))
	return reply
}

// meanwhile is an empty reader that does something when it is read.
type meanwhile func()

func (m meanwhile) Read([]byte) (int, error) {
	m()
	return 0, io.EOF
}

func late(action func(), body string) io.Reader {
	return io.MultiReader(meanwhile(action), strings.NewReader(body))
}

func rotate(t *testing.T, c *api.Client, grace float64) string {
	var next api.Token
	assert.NoError(t, c.Call(t.Context(), http.MethodPost, "/api/v1/token/rotate", api.RotateRequest{Grace: &grace}, &next))
	return next.Token
}

func (f *follower) honours(t *testing.T, token string) bool {
	_, err := api.New(f.url, token).Status(t.Context())
	return err == nil
}

func TestATokenThatIsRevokedBeforeItsBodyComesGetsNothing(t *testing.T) {
	for route, body := range map[string]string{"POST /token/rotate": "{}", "POST /keys/rotate": "{}", "POST /sign": `{"id": "film"}`} {
		f := newFollower(t)
		f.mustImport(t, "id,duration\nfilm,10\n")
		var next string
		reply := f.serve(t.Context(), route, late(func() { next = rotate(t, f.client, 0) }, body))
		require.Equal(t, http.StatusUnauthorized, reply.Code, route)
		require.True(t, f.honours(t, next), route)
	}
}

func TestEveryChangeRestsOnItsToken(t *testing.T) {
	for _, route := range []string{"POST /tokens/new", "DELETE /tokens/cms", "POST /prewarm/pause", "POST /keys/rotate"} {
		f := newFollower(t)
		_, err := f.client.CreateToken(t.Context(), "cms", api.RoleTitles)
		require.NoError(t, err)
		f.onCommit.Store(new(func() { rotate(t, f.client, 0) }))
		require.Equal(t, http.StatusUnauthorized, f.serve(t.Context(), route, http.NoBody).Code, route)
	}
}

func TestTwoRotationsAtOnceReviveNoToken(t *testing.T) {
	f := newFollower(t)
	var other string
	f.onCommit.Store(new(func() { other = rotate(t, f.client, 0) }))
	reply := f.serve(t.Context(), "POST /token/rotate", strings.NewReader(`{"grace": 3600}`))
	require.Equal(t, []any{http.StatusUnauthorized, false, true}, []any{reply.Code, f.honours(t, f.client.Token()), f.honours(t, other)})
}

func TestOfTwoCreationsOfOneTokenOneIsRefused(t *testing.T) {
	f := newFollower(t)
	var first string
	f.onCommit.Store(new(func() { first, _ = f.client.CreateToken(t.Context(), "cms", api.RoleTitles) }))
	_, err := f.client.CreateToken(t.Context(), "cms", api.RoleTitles)
	requireRefusal(t, err, http.StatusConflict, "already")
	require.True(t, f.honours(t, first))
}

func TestASecondRotationKeepsTheFirstOnesGraceUnlessItGivesNone(t *testing.T) {
	f := newFollower(t)
	tokens := []string{f.client.Token()}
	for i := range 3 {
		tokens = append(tokens, rotate(t, api.New(f.url, tokens[i]), 3600))
	}
	for _, token := range tokens {
		require.True(t, f.honours(t, token))
	}
	rotate(t, api.New(f.url, tokens[3]), 0)
	for _, token := range tokens {
		require.False(t, f.honours(t, token))
	}
}

func TestAChangeWhoseClientHasHungUpIsNotBegun(t *testing.T) {
	for route, body := range map[string]string{
		"POST /catalog/withdraw": `{"ids": ["film"]}`, "POST /catalog/delete": `{"ids": ["film"]}`, "PATCH /titles/film": `{"withdrawn": true}`,
		"POST /imports": "id,duration,available_until\nfilm,10,2020-01-01\n", "POST /token/rotate": "{}",
	} {
		f := newFollower(t)
		f.mustImport(t, "id,duration\nfilm,10\n")
		ctx, hangUp := context.WithCancel(t.Context())
		reply := f.serveAt(ctx, f.place(t), route, late(hangUp, body))
		require.Equal(t, http.StatusServiceUnavailable, reply.Code, route)
		require.Equal(t, api.Available, f.mustTitle(t, "film").State, route)
	}
}

func TestAReadThatCatchesUpWithItsTokensRevocationIsRefused(t *testing.T) {
	f := newFollower(t)
	_, err := f.Commit(t.Context(), ledger.Command{Settings: []ledger.Setting{adminTokens{Hash: hashOf("next")}.setting()}})
	require.NoError(t, err)
	require.Equal(t, http.StatusUnauthorized, f.serve(t.Context(), "GET /titles", http.NoBody).Code)
}

// The client hangs up while its command is on its way, and goes on elsewhere.
func TestACommandThatArrivesLateUndoesNoLaterDecision(t *testing.T) {
	film := []string{"film"}
	for route, later := range map[string]func(*follower){
		"POST /catalog/release": func(f *follower) { require.NoError(t, f.client.Withdraw(t.Context(), film)) },
		"POST /catalog/delete": func(f *follower) {
			require.NoError(t, f.client.Delete(t.Context(), film))
			f.importWith(t, api.Catalog{Undelete: true}, "id,duration\nfilm,20\n")
		},
	} {
		f := newFollower(t)
		f.mustImport(t, "id,duration\nfilm,10\n")
		ctx, hangUp := context.WithCancel(t.Context())
		var want api.Title
		f.onCommit.Store(new(func() {
			hangUp()
			later(f)
			want = f.mustTitle(t, "film")
		}))
		f.serveAt(ctx, f.place(t), route, strings.NewReader(`{"ids": ["film"]}`))
		assert.Equal(t, want, f.mustTitle(t, "film"), route)
	}
}

func TestAChangeThatWasHeldUpYieldsWhereItWasOvertakenAndSaysSo(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,duration\na,10\nb,10\n")
	require.NoError(t, f.client.Withdraw(t.Context(), []string{"a", "b"}))
	f.onCommit.Store(new(func() { assert.NoError(t, f.client.Withdraw(t.Context(), []string{"a"})) }))
	requireLost(t, f.client.Release(t.Context(), []string{"a", "b"}), "a")
	assert.Equal(t, api.Withdrawn, f.mustTitle(t, "a").State)
	assert.Equal(t, api.Available, f.mustTitle(t, "b").State)
}

func TestAWithdrawalThatIsConfirmedIsMadeThoughAReleaseOvertookIt(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,duration\nfilm,10\n")
	f.onCommit.Store(new(func() { assert.NoError(t, f.client.Release(t.Context(), []string{"film"})) }))
	err := f.client.Withdraw(t.Context(), []string{"film"})
	assert.Equal(t, err != nil, f.mustTitle(t, "film").State == api.Available, err)
}

func TestABulkWithdrawalIsNotStarvedByChangesOfItsTitles(t *testing.T) {
	f, overtakes := newFollower(t), 0
	f.mustImport(t, "id,duration\na,10\nb,10\n")
	var overtake func()
	overtake = func() {
		assert.NoError(t, f.client.Withdraw(t.Context(), []string{"a"}))
		overtakes++
		if overtakes < 5 {
			f.onCommit.Store(&overtake)
		}
	}
	f.onCommit.Store(&overtake)
	require.NoError(t, f.client.Withdraw(t.Context(), []string{"a", "b"}))
	assert.Equal(t, 1, overtakes, "attempts")
	assert.NotEqual(t, api.Available, f.mustTitle(t, "b").State)
}

func TestARevocationThatWasHeldUpSparesALaterToken(t *testing.T) {
	f := newFollower(t)
	_, err := f.client.CreateToken(t.Context(), "cms", api.RoleTitles)
	require.NoError(t, err)
	f.onCommit.Store(new(func() {
		assert.Equal(t, http.StatusOK, f.serve(t.Context(), "DELETE /tokens/cms", http.NoBody).Code)
		_, err := f.client.CreateToken(t.Context(), "cms", api.RoleTitles)
		assert.NoError(t, err)
	}))
	requireLost(t, f.client.RevokeToken(t.Context(), "cms"))
	require.Contains(t, f.serve(t.Context(), "GET /tokens", http.NoBody).Body.String(), "cms")
}

func TestAPauseOfPrewarmThatArrivesLateUndoesNoResumption(t *testing.T) {
	f := newFollower(t)
	ctx, hangUp := context.WithCancel(t.Context())
	var resumed []ledger.Setting
	f.onCommit.Store(new(func() {
		hangUp()
		require.Equal(t, http.StatusOK, f.serve(t.Context(), "POST /prewarm/resume", http.NoBody).Code)
		resumed = f.leader.Settings("")
	}))
	f.serve(ctx, "POST /prewarm/pause", http.NoBody)
	require.Equal(t, resumed, f.leader.Settings(""))
}

func TestAPinThatArrivesLateUndoesNoCancellation(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,duration\nfilm,10\n")
	ctx, hangUp := context.WithCancel(t.Context())
	f.onCommit.Store(new(func() {
		hangUp()
		require.Equal(t, http.StatusOK, f.serve(t.Context(), "POST /warm/cancel", strings.NewReader(`{"ids": ["film"]}`)).Code)
	}))
	require.Equal(t, http.StatusServiceUnavailable, f.serve(ctx, "POST /warm", strings.NewReader(`{"ids": ["film"]}`)).Code)
	require.Empty(t, f.leader.Settings(ledger.WarmPrefix))
}

func TestTwoPinsOfOneTitleAreNoConflict(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,duration\nfilm,10\n")
	pin := func(ctx context.Context) int {
		return f.serve(ctx, "POST /warm", strings.NewReader(`{"ids": ["film"]}`)).Code
	}
	ctx, hangUp := context.WithCancel(t.Context())
	f.onCommit.Store(new(func() {
		hangUp() // so a second attempt would be refused
		require.Equal(t, http.StatusOK, pin(t.Context()))
	}))
	require.Equal(t, http.StatusOK, pin(ctx))
	require.Len(t, f.leader.Settings(ledger.WarmPrefix), 1)
}

func TestAChangeIsNeverAnsweredWithTheTitleAsItWas(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,duration\nfilm,10\n")
	f.onCommit.Store(new(func() { f.change(func() { f.cutOff = true }) }))
	_, err := f.client.PatchTitle(t.Context(), "film", api.TitleChange{Withdrawn: new(true)})
	requireRefusal(t, err, http.StatusServiceUnavailable, "the change was made")
}

func TestADeletionThatWasHeldUpStopsAtALaterImport(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,duration\nfilm,10\n")
	f.onCommit.Store(new(func() {
		f.mustImport(t, "id,duration\nother,10\n")
		f.importWith(t, api.Catalog{Replace: true}, "id,duration\nfilm,20\n")
	}))
	requireLost(t, f.client.Delete(t.Context(), []string{"film"}), "film")
	require.Equal(t, 2, f.leader.TitleCount())
}
