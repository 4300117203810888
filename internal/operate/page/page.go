// Package page serves the operator's page: static files that need no build step. They hold no
// secret; the page asks for the admin token and calls the API with it.
package page

import (
	"bytes"
	"embed"
	"html"
	"net/http"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/media"
)

// The folder hls.js has that library as its makers publish it on npm, so that the page needs no internet.
//
//go:embed static hls.js
var files embed.FS

// assetRoot starts the path of every file but the page itself.
const assetRoot = "/page/"

// policy lets the page run its own scripts, and talk only to this node and to the licence servers, which follow it.
// The page holds the admin token, so it must not be able to reach just any site.
const policy = "default-src 'none'; script-src 'self'; " +
	"style-src 'self'; img-src 'self' data:; media-src 'self' blob: data:; worker-src blob:; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; connect-src 'self'"

// sitesMark is where index.html gets the sites that its policy allows, since a script can't read the policy.
const sitesMark = "{{licence sites}}"

// Mount adds the page to a node's routes. licenceSites gives the origins of the licence servers.
func Mount(mux *http.ServeMux, licenceSites func() []string) {
	handle := func(w http.ResponseWriter, r *http.Request) { serve(w, r, strings.Join(licenceSites(), " ")) }
	mux.HandleFunc("GET /{$}", handle)
	mux.HandleFunc("GET "+assetRoot+"{name...}", handle)
}

// NotFound is a 404 that no cache may keep.
func NotFound(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Cache-Control", "no-store")
	http.NotFound(w, r)
}

func serve(w http.ResponseWriter, r *http.Request, sites string) {
	name, isAsset := strings.CutPrefix(r.URL.Path, assetRoot)
	if !isAsset {
		name = "index.html"
	}
	if !strings.HasPrefix(name, "hls.js/") {
		name = "static/" + name
	}
	h := w.Header()
	body, err := files.ReadFile(name)
	if err != nil {
		NotFound(w, r)
		return
	}
	if name == "static/index.html" {
		body = bytes.Replace(body, []byte(sitesMark), []byte(html.EscapeString(sites)), 1)
	}
	h.Set("Cache-Control", "no-cache")
	h.Set("ETag", `"`+media.Sum(body).String()+`"`)
	h.Set("Content-Security-Policy", strings.TrimSpace(policy+" "+sites))
	h.Set("Referrer-Policy", "no-referrer")
	h.Set("X-Content-Type-Options", "nosniff")
	http.ServeContent(w, r, name, time.Time{}, bytes.NewReader(body))
}
