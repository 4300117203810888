package page

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func get(path string, licenceSites ...string) *httptest.ResponseRecorder {
	mux, reply := http.NewServeMux(), httptest.NewRecorder()
	Mount(mux, func() []string { return licenceSites })
	mux.ServeHTTP(reply, httptest.NewRequest(http.MethodGet, path, nil))
	return reply
}

func TestFilesHaveTheirTypes(t *testing.T) {
	for path, want := range map[string]string{"/": "text/html", "/page/main.js": "javascript", "/page/style.css": "text/css"} {
		reply := get(path)
		require.Equal(t, http.StatusOK, reply.Code, path)
		require.Contains(t, reply.Header().Get("Content-Type"), want)
	}
	for _, path := range []string{"/other", "/page/none.js", "/page/..%2fpage.go"} {
		require.Equal(t, http.StatusNotFound, get(path).Code, path)
	}
}

func TestThePlayerComesWithItsLicenceAndNeedsNoOtherSite(t *testing.T) {
	require.Contains(t, get("/page/hls.js/hls.min.js").Header().Get("Content-Type"), "javascript")
	require.Contains(t, get("/page/hls.js/LICENSE").Body.String(), "Apache License")
	require.NotContains(t, get("/").Header().Get("Content-Security-Policy"), "http")
}

func TestThePageMayCallTheLicenceServers(t *testing.T) {
	reply := get("/", "https://a.example", "https://b.example")
	require.Regexp(t, `; connect-src 'self' https://a.example https://b.example$`, reply.Header().Get("Content-Security-Policy"))
	require.Contains(t, reply.Body.String(), `content="https://a.example https://b.example"`)
	require.NotEqual(t, get("/").Header().Get("ETag"), reply.Header().Get("ETag"), "or a reload could keep the old policy")
}
