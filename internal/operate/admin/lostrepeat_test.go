package admin

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/api"
)

func TestTheRepeatOfAChangeThatLostSaysSoThoughItsTitleHasSinceBeenReplaced(t *testing.T) {
	for route, body := range map[string]string{
		"POST /catalog":    "id,duration,available_until\nfilm,10,2020-01-01\nother,10,2020-01-01\n",
		"PUT /titles/film": `{"duration": 10, "available_until": "2020-01-01"}`,
	} {
		f := newFollower(t)
		f.mustImport(t, "id,duration\nfilm,10\nother,10\n")
		headers := []string{api.IdempotencyHeader, "one", api.PlaceHeader, f.place(t)}
		f.mustSend(t, "PATCH /titles/film", `{"available_until": "2090-01-01"}`)
		var repeat *httptest.ResponseRecorder
		f.handler.Commit = &lateResult{f, func() {
			replacement := f.sendAt(t, f.place(t), "POST /catalog?replace=true", "id,duration\nfilm,20\nother,20\n")
			require.Equal(t, http.StatusOK, replacement.Code, replacement.Body)
			f.loseSightOfAttempts()
			repeat = f.sendWith(t, route, body, headers...)
		}}
		f.sendWith(t, route, body, headers...)
		require.Equal(t, http.StatusPreconditionFailed, repeat.Code, "%s: %s", route, repeat.Body)
		require.Contains(t, repeat.Body.String(), `"titles":["film"]`)
	}
}
