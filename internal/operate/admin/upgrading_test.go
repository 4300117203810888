package admin

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/legacy"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
)

// newUpgradingFollower is in a cluster that still has the last release's version, and the title "film".
func newUpgradingFollower(t *testing.T) *follower {
	plan := media.StandInPlan(10*time.Second, media.StandIn{Burn: 1, BytesScale: 1})
	row := legacy.TitleRow{ID: "film", Frames: plan.Frames}
	plan.Frames = 0
	shape, err := cbor.Marshal(plan)
	require.NoError(t, err)
	entry, err := cbor.Marshal(legacy.Changes{Titles: []legacy.TitleRow{row}, Shapes: [][]byte{shape}})
	require.NoError(t, err)
	return newFollowerFrom(t, append([]byte{'w', 'l', byte(member.Previous)}, entry...))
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

// No change that loosens is written, so none can arrive late and undo a withdrawal.
func TestDuringAnUpgradeOtherChangesAreRefused(t *testing.T) {
	f := newUpgradingFollower(t)
	f.mustSend(t, "POST /catalog/withdraw", `{"ids": ["film"]}`)
	synctest.Test(t, func(t *testing.T) {
		for _, request := range [][2]string{
			{"POST /catalog/release", `{"ids": ["film"]}`},
			{"POST /catalog/delete", `{"ids": ["film"]}`},
			{"PATCH /titles/film", `{"name": "Another"}`},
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

// changeAtAnOldNode makes a change in a cluster of version 8, as a node does that has not been upgraded.
// It gives the answer, and a function that sends the request to an upgraded node, with a key.
func changeAtAnOldNode(t *testing.T, route, body string, keepsAnswer bool) (*httptest.ResponseRecorder, func(key string) *httptest.ResponseRecorder) {
	first := ledger.Command{}.Encode()
	first[2] = byte(member.Version8)
	f := newFollowerFrom(t, first)
	if !keepsAnswer {
		f.handler.Commit = diesBeforeItAnswers{f}
	}
	r, reply := f.request(t.Context(), route, strings.NewReader(body)), httptest.NewRecorder()
	r.Header.Set(api.IdempotencyHeader, "one")
	require.NoError(t, f.Barrier(t.Context()))
	f.handler.serveOnce(reply, f.handler.asCaller(reply, r))
	require.Equal(t, 2, reply.Code/100, reply.Body.String())
	require.Equal(t, member.Version8, f.leader.Version())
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
