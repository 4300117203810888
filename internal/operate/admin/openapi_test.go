package admin

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/legacy"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
)

// cms is a client that knows only the OpenAPI file. It holds each request and answer against that.
type cms struct {
	*testing.T
	url, token string
	place      func() string
	router     routers.Router
	untried    map[string]bool // an operation and a status that it can succeed with
}

func newCMS(t *testing.T, f *follower) *cms {
	doc, err := openapi3.NewLoader().LoadFromFile("../../../docs/openapi.yaml")
	require.NoError(t, err)
	c := &cms{T: t, url: f.url, place: func() string { return f.place(t) }, untried: map[string]bool{}}
	c.router, err = legacy.NewRouter(doc) // which validates the file
	require.NoError(t, err)
	c.token, err = f.client.CreateToken(t.Context(), "cms", api.RoleTitles)
	require.NoError(t, err)

	for _, operation := range api.Operations {
		require.Contains(t, f.handler.operations, operation.Pattern(), "it has no handler")
		for status := range doc.Paths.Value(operation.Path).GetOperation(operation.Method).Responses.Map() {
			if operation.Role == api.RoleTitles && status != "default" {
				c.untried[operation.ID+" "+status] = true
			}
		}
	}
	return c
}

// call sends "METHOD PATH" with a body of JSON or CSV, and requires a status. It gives the answer's text.
func (c *cms) call(status int, line, body string) string {
	c.Helper()
	method, path, _ := strings.Cut(line, " ")
	request, err := http.NewRequestWithContext(c.Context(), method, c.url+"/api/v1"+path, strings.NewReader(body))
	require.NoError(c, err)
	request.Header.Set("Authorization", "Bearer "+c.token)
	request.Header.Set("Content-Type", map[bool]string{true: "application/json", false: "text/csv"}[strings.HasPrefix(body, "{")])
	if method != http.MethodGet && status != http.StatusPreconditionRequired {
		request.Header.Set(api.PlaceHeader, c.place())
	}
	route, parameters, err := c.router.FindRoute(request)
	require.NoError(c, err)
	input := &openapi3filter.RequestValidationInput{Request: request, Route: route, PathParams: parameters, Options: &openapi3filter.Options{
		AuthenticationFunc: openapi3filter.NoopAuthenticationFunc, SkipSettingDefaults: true,
	}}
	if err := openapi3filter.ValidateRequest(c.Context(), input); status != http.StatusBadRequest {
		require.NoError(c, err, line)
	}

	response, err := http.DefaultClient.Do(request)
	require.NoError(c, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(c, err)
	require.Equal(c, status, response.StatusCode, "%s: %s", line, text)
	require.NoError(c, openapi3filter.ValidateResponse(c.Context(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: input, Status: status, Header: response.Header, Body: io.NopCloser(bytes.NewReader(text)),
	}), line)
	delete(c.untried, fmt.Sprint(route.Operation.OperationID, " ", status))
	return string(text)
}

func (c *cms) title(status int, line, body string) (title api.Title) {
	c.Helper()
	require.NoError(c, json.Unmarshal([]byte(c.call(status, line, body)), &title))
	return title
}

func TestTheOpenAPIFileDescribesTheServer(t *testing.T) {
	f := newFollower(t)
	f.change(func() { f.failures = []wire.FailedSegment{} })
	c := newCMS(t, f)

	film := c.title(201, "PUT /titles/film", `{"name": "Фильм", "source": "https://me:secret@masters.example/film.mp4?sig=1", "available_from": "2999-01-01"}`)
	assert.Equal(t, []any{api.Embargoed, "https://masters.example/film.mp4", 1}, []any{film.State, film.Source, film.Revision})
	assert.Len(t, film.Tracks, len(media.Ladder))
	film = c.title(200, "PATCH /titles/film", `{"popularity": 7, "available_from": null, "available_until": "2999-01-01"}`)
	assert.Equal(t, []any{api.Available, "Фильм", 7.0}, []any{film.State, film.Name, film.Popularity})
	c.call(404, "PATCH /titles/other", `{"duration": 5}`)
	c.call(400, "PATCH /titles/film", `{"label": "x"}`)
	c.call(400, "PUT /titles/other", `{"name": "no media"}`)
	c.call(409, "PATCH /titles/film", `{"available_from": "3000-01-01"}`)

	f.saveElsewhere(t, media.Key{Title: "film"}, "12345")
	film = c.title(200, "GET /titles/film", "")
	assert.Equal(t, []any{int64(5), api.Degraded}, []any{film.SavedBytes, film.Health.State})
	assert.Contains(t, c.call(200, "GET /segments/film/360p/0", ""), `"saved":true`)
	assert.Empty(t, c.title(200, "GET /titles/film?down=n1,n2", "").OutOfReach)
	assert.Equal(t, map[string][]uint32{"360p": {0}}, c.title(200, "GET /titles/film?down=n1,n3", "").OutOfReach)
	c.call(400, "GET /titles/film?down=1", "")

	f.change(func() { f.fingerprint = "corrected" })
	c.call(409, "PUT /titles/film", `{"source": "/library/film.mp4"}`)
	film = c.title(200, "PUT /titles/film", `{"source": "/library/film.mp4", "replace": true}`)
	assert.Equal(t, []any{[]int{1, 2}, "Фильм", 0}, []any{film.Revisions, film.Name, film.SavedSegments})
	assert.Contains(t, c.call(200, "GET /segments/film~1/360p/0", ""), `"saved":true`)
	assert.Contains(t, c.call(200, "GET /search?q=фильм", ""), `"revision":2`)

	assert.NotContains(t, c.call(200, "GET /titles?health=broken", ""), "film")
	failed := f.keyOf(t, media.Key{Title: "film~2"})
	f.change(func() { f.failures = []wire.FailedSegment{{Key: failed, Reason: "no such file"}} })
	assert.Contains(t, c.call(200, "GET /titles?health=broken", ""), "no such file")
	c.call(200, "GET /titles/film/jobs", "")

	const key = `"keys": [{"kid": "00000000000000000000000000000001", "key": "00000000000000000000000000000002"}]`
	c.call(200, "POST /catalog/protect", `{"ids": ["film"], `+key+`}`)
	c.call(403, "POST /catalog/protect", `{"ids": ["film"], "cpix": {"url": "`+f.url+`"}}`)
	assert.Len(t, c.title(200, "PATCH /titles/film", `{"protect": {"scheme": "both", `+key+`}}`).Keys, 6)
	for _, line := range []string{"POST /catalog/unprotect", "POST /warm", "POST /warm/prepared", "POST /warm/cancel", "POST /catalog/withdraw", "POST /catalog/release"} {
		c.call(200, line, `{"ids": ["film"]}`)
		c.call(404, line, `{"ids": ["film", "other"]}`)
	}
	assert.Equal(t, api.Available, c.title(200, "GET /titles/film?stale=1", "").State)

	const rows = "id,source\nclip,clip.mp4\nnotes,notes.txt\n"
	c.call(400, "POST /catalog?base=/library", rows)
	assert.Contains(t, c.call(200, "POST /catalog?base=/library&skip_bad=true", rows), "not media")
	for query, end := range map[string]string{"prefix=s3://masters/new": `"done"`, "base=/library": `"failed"`} {
		var started api.Import
		require.NoError(t, json.Unmarshal([]byte(c.call(202, "POST /imports?"+query, rows)), &started))
		state := ""
		for ; state == "" || strings.Contains(state, `"running"`); time.Sleep(time.Millisecond) {
			state = c.call(200, "GET /imports/"+started.ID, "")
		}
		assert.Contains(t, state, end)
		assert.Contains(t, c.call(200, "DELETE /imports/"+started.ID, ""), end, "one that has ended stays as it is")
		assert.Regexp(t, `"imported"|not media`, c.call(200, "GET /imports/"+started.ID+"/titles", ""))
	}
	c.call(404, "GET /imports/n2-unknown", "")

	c.call(201, "PUT /titles/short", `{"source": "/library/short.mp4"}`)
	c.call(200, "POST /titles/short/tracks", `{"source": "/library/de.srt", "language": "de"}`)
	c.call(403, "POST /titles/short/tracks", `{"source": "/elsewhere/de.srt", "language": "de"}`)
	c.call(200, "PATCH /titles/short/tracks/de", `{"role": "captions", "default": true}`)
	c.call(428, "DELETE /titles/short/tracks/subtitles1", "")
	c.call(200, "DELETE /titles/short/tracks/subtitles1", "")

	c.call(428, "DELETE /titles/film~1", "")
	c.call(409, "DELETE /titles/film~2", "")
	c.call(200, "DELETE /titles/film~1", "")
	c.call(200, "POST /catalog/delete", `{"ids": ["clip", "film~1"]}`)
	assert.Contains(t, c.call(404, "GET /titles/clip", ""), "it was deleted")
	assert.Contains(t, c.call(200, "GET /catalog/deletions", ""), `"revisions":2`)
	c.call(409, "PUT /titles/clip", `{"source": "/library/clip.mp4", "replace": true}`)
	c.call(201, "PUT /titles/clip", `{"source": "/library/clip.mp4", "undelete": true}`)
	c.call(403, "POST /catalog?undelete=true", "id,source\nclip,/elsewhere/clip.mp4\n")
	assert.Contains(t, c.call(200, "GET /titles?limit=1", ""), `"next":"film~2@`)
	for _, line := range []string{"POST /catalog/discard", "POST /catalog/promote"} {
		assert.True(t, c.title(200, "PUT /titles/short", `{"source": "/library/short.mp4", "stage": true, "reencode": true}`).Staged)
		c.call(200, line, `{"ids": ["short"]}`)
	}
	c.call(200, "GET /status", "")
	c.call(200, "POST /place", "")
	c.call(200, "GET /profiles", "")

	f.change(func() { f.cutOff = true })
	c.call(503, "GET /titles", "")
	assert.Empty(t, c.untried)
}

func TestTheOpenAPIFileDescribesTheAdminsRoutes(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,duration\nfilm,5\n")
	c := newCMS(t, f)
	c.token = f.file.FirstToken()
	readAll := func() { // an empty list must not be null
		for _, path := range strings.Fields("cluster node workers profiles imports keys?secrets=1 tokens webhooks read-lease titles/film/preview") {
			c.call(200, "GET /"+path, "")
		}
	}
	readAll()
	c.call(200, "PUT /profiles/small", `{"rungs": ["240p"]}`)
	c.call(200, "POST /webhooks/cms", `{"url": "`+f.url+`"}`)
	c.call(200, "POST /tokens/signer?role=sign", "")
	c.call(200, "POST /sign", `{"id": "film", "ttl": 60}`)
	c.call(200, "POST /keys/rotate", "")
	c.call(200, "PUT /read-lease", `{"length": 60}`)
	c.call(200, "POST /prewarm/pause", "")
	readAll()
	for _, path := range strings.Fields("profiles/small webhooks/cms tokens/signer nodes/n1/lost-folders") {
		c.call(200, "DELETE /"+path, "")
	}
	c.call(403, "GET /recovery", "")
	c.call(200, "POST /token/rotate", `{"grace": 5}`)
}

func TestAQueryThatARouteDoesNotTakeIsRefused(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,duration\nfilm,5\n")
	placed, err := f.client.Placed(t.Context())
	require.NoError(t, err)
	for line, cause := range map[string]string{
		"DELETE /titles/film?dry_run=true": "this request takes none",
		"GET /titles?status=withdrawn":     "this request takes after, limit, state",
		"GET /titles?limit=1&limit=2":      "twice",
		"DELETE /nodes/n1?force=yes":       "force must be 1",
	} {
		method, path, _ := strings.Cut(line, " ")
		requireRefusal(t, placed.Call(t.Context(), method, api.Root+path, nil, nil), http.StatusBadRequest, cause)
	}
	_, err = f.client.Title(t.Context(), "film")
	require.NoError(t, err)
}

func TestATitleTokenManagesNeitherNodesNorKeys(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,duration\nfilm,5\n")
	c := newCMS(t, f)
	client := api.New(f.url, c.token)
	for _, line := range []string{
		"GET /v1/cluster", "GET /v1/keys", "POST /v1/keys/rotate", "POST /v1/sign", "GET /v1/titles/film/preview", "POST /v1/token/rotate",
		"POST /v1/tokens/more", "GET /v1/ledger", "POST /v1/ledger", "DELETE /v1/nodes/n1", "POST /v1/node/restart", "GET /debug/pprof/heap",
	} {
		method, path, _ := strings.Cut(line, " ")
		requireRefusal(t, client.Call(t.Context(), method, "/api"+path, nil, nil), http.StatusForbidden, "only titles")
	}
	c.call(200, "GET /titles/film", "")
	require.NoError(t, f.client.RevokeToken(t.Context(), "cms"))
	c.call(401, "GET /titles/film", "")
}
