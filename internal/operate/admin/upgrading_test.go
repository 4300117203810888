package admin

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/catalog/cpix/cpixtest"
	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
)

// newUpgradingFollower is in a cluster that still has the last release's version, and the title "film".
func newUpgradingFollower(t *testing.T) *follower {
	film := media.Title{ID: "film", Plan: media.StandInPlan(10*time.Second, media.StandIn{Burn: 1, BytesScale: 1})}
	first := ledger.Command{Titles: []media.Title{film}}.Encode()
	first[len("wl")] = byte(member.Previous)
	return newFollowerFrom(t, first)
}

func TestDuringAnUpgradeWithdrawalsAndRevocationsAreTaken(t *testing.T) {
	for route, body := range map[string]string{"POST /catalog/withdraw": `{"ids": ["film"]}`, "PATCH /titles/film": `{"withdrawn": true}`} {
		f := newUpgradingFollower(t)
		f.mustSend(t, route, body)
		assert.Equal(t, api.Withdrawn, f.mustTitle(t, "film").State, route)
		assert.Equal(t, member.Previous, f.leader.Version(), route)
	}
	f := newUpgradingFollower(t)
	require.NoError(t, f.client.Withdraw(t.Context(), []string{"film"}), "as the command sends it")
	f.mustSend(t, "POST /keys/rotate", `{}`)
	f.mustSend(t, "POST /token/rotate", `{}`)
	assert.Equal(t, http.StatusUnauthorized, f.send(t, "GET /titles/film", "").Code)
	assert.Equal(t, member.Previous, f.leader.Version())
}

func TestDuringAnUpgradeOtherChangesAreRefused(t *testing.T) {
	f := newUpgradingFollower(t)
	f.mustSend(t, "POST /catalog/withdraw", `{"ids": ["film"]}`)
	synctest.Test(t, func(t *testing.T) {
		for _, request := range [][2]string{
			{"POST /catalog/release", `{"ids": ["film"]}`},
			{"POST /catalog/delete", `{"ids": ["film"]}`},
			{"PUT /titles/new", `{"duration": 10}`},
			{"POST /warm", `{"ids": ["film"]}`},
			{"POST /prewarm/pause", ""},
			{"POST /tokens/cms", ""},
			{"POST /ledger", ""},
		} {
			reply := f.send(t, request[0], request[1])
			assert.Equal(t, http.StatusConflict, reply.Code, request[0])
			assert.Contains(t, reply.Body.String(), "start every node with the new program", request[0])
		}
	})
	assert.Equal(t, api.Withdrawn, f.mustTitle(t, "film").State)
	assert.Empty(t, f.leader.Settings(ledger.PrewarmPaused))
}

// changeAtAnOldNode makes a change in a cluster of the last release, as a node does that has not been upgraded.
// It gives the answer, and a function that sends the request to an upgraded node, with a key.
func changeAtAnOldNode(t *testing.T, route, body string, keepsAnswer bool) (*httptest.ResponseRecorder, func(key string) *httptest.ResponseRecorder) {
	first := ledger.Command{}.Encode()
	first[2] = byte(member.Previous)
	f := newFollowerFrom(t, first)
	if !keepsAnswer {
		f.handler.Commit = diesBeforeItAnswers{f}
	}
	r, reply := f.request(t.Context(), route, strings.NewReader(body)), httptest.NewRecorder()
	r.Header.Set(api.IdempotencyHeader, "one")
	require.NoError(t, f.Barrier(t.Context()))
	r = f.handler.asCaller(reply, r)
	require.NoError(t, f.handler.readPlace(callerOf(r.Context())))
	f.handler.serveOnce(reply, r)
	require.Equal(t, 2, reply.Code/100, reply.Body.String())
	require.Equal(t, member.Previous, f.leader.Version())
	return reply, func(key string) (repeat *httptest.ResponseRecorder) {
		synctest.Test(t, func(t *testing.T) { repeat = f.sendWith(t, route, body, api.IdempotencyHeader, key) })
		return repeat
	}
}

var changesOfAnOldNode = map[string]string{"POST /tokens/cms": "", "POST /prewarm/pause": "", "PUT /read-lease": `{"length": 40}`}

func TestDuringAnUpgradeARepeatGetsTheFirstAnswer(t *testing.T) {
	for route, body := range changesOfAnOldNode {
		first, send := changeAtAnOldNode(t, route, body, true)
		repeat := send("one")
		assert.Equal(t, first.Code, repeat.Code, route)
		assert.Equal(t, first.Body.String(), repeat.Body.String(), route)
		assert.Equal(t, http.StatusConflict, send("another").Code, route)
	}
}

func TestDuringAnUpgradeAChangeThatLostItsAnswerIsNotCalledRefused(t *testing.T) {
	for route, body := range changesOfAnOldNode {
		_, send := changeAtAnOldNode(t, route, body, false)
		assert.Equal(t, http.StatusServiceUnavailable, send("one").Code, route)
		assert.Equal(t, http.StatusConflict, send("another").Code, route)
	}
}

func TestDuringAnUpgradeAURLNamesNoToken(t *testing.T) {
	f := newUpgradingFollower(t)
	const token = "shop.secret"
	created := ledger.Command{Settings: []ledger.Setting{{Name: namedSetting(api.RoleSign, "shop"), Value: hashOf(token)}}}
	_, err := f.Commit(t.Context(), created)
	require.NoError(t, err)
	signed, err := api.New(f.url, token).Sign(t.Context(), api.SignRequest{ID: "film"})
	require.NoError(t, err)
	assert.Contains(t, signed.Path, "/s/v1.", "which is all that an older node honours")
	require.NoError(t, f.client.RevokeToken(t.Context(), "shop"))
	assert.Equal(t, member.Previous, f.leader.Version())
}

func TestDuringAnUpgradeATitleGetsOnlyKeysThatAnOlderNodeUses(t *testing.T) {
	f := newUpgradingFollower(t)
	patch := func(how api.Protect) *httptest.ResponseRecorder {
		body, err := json.Marshal(api.TitleChange{Protect: &how})
		require.NoError(t, err)
		return f.send(t, "PATCH /titles/film", string(body))
	}
	vendor := new(cpixtest.Server)
	fetched := keyServer(t, vendor)
	synctest.Test(t, func(t *testing.T) {
		for _, how := range []api.Protect{withUHD, fetched} {
			reply := patch(how)
			assert.Equal(t, http.StatusConflict, reply.Code)
			assert.Regexp(t, "a key for UHD.*start every node with the new program", reply.Body.String())
		}
	})
	assert.Empty(t, vendor.Keys())
	require.Equal(t, http.StatusOK, patch(firstKey).Code)
	assert.Len(t, f.mustTitle(t, "film").Keys, 3)
	assert.Equal(t, member.Previous, f.leader.Version())
}
