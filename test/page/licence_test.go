//go:build linux

package page

import (
	"bytes"
	"encoding/base64"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/wick-cluster/wick/internal/catalog/cpix/cpixtest"
	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/test/rig"
)

func TestThePagePlaysThroughALicenceServer(t *testing.T) {
	rig.Parallel(t)
	rig.Encoder(t)
	vendor, refusesUHD := new(cpixtest.Server), new(atomic.Bool)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body) // the vendor refuses what is cut short
		r.Body = io.NopCloser(bytes.NewReader(body))
		assert.Empty(t, r.Header.Get("Authorization"), "the admin token is for the node alone")
		if keys := vendor.Keys(); refusesUHD.Load() && strings.Contains(string(body), base64.RawURLEncoding.EncodeToString(keys[len(keys)-1].ID[:])) {
			w.Header().Set("Access-Control-Allow-Origin", "*")
			w.WriteHeader(http.StatusForbidden)
			return
		}
		vendor.ServeHTTP(w, r)
	}))
	defer server.Close()

	// A still picture at one frame a second is cheap to encode, and lasts longer than the test on any machine.
	source := videotest.Make(t, "film.mp4", "-t 240 -c:v libx264 -preset ultrafast -g 4 -c:a aac", "color=teal:rate=1:size=2560x1440", "sine=400:r=48000")
	c := rig.Up(t, rig.Options{Slots: 2, Catalog: "id,duration\nother,4\n"})
	c.Wick("profile", "set", "large", "--rungs", "360,1440")
	protect := []string{"--cpix", server.URL, "--systems", "widevine,clearkey"}
	c.Wick(append([]string{"catalog", "import", c.WriteFile("film.csv", "id,source,profile\nfilm,"+source+",large\n")}, protect...)...)
	c.Wick("warm", "film", "--wait")
	direct(t, map[string]func(){
		"name the server": func() {
			c.Wick("config", "set", "licence-server", "clearkey="+server.URL+cpixtest.LicencePath, "playready="+server.URL+"/unused")
		},
		"change the keys": func() { c.Wick(append([]string{"catalog", "protect", "film", "--new-keys"}, protect...)...) },
		"refuse UHD":      func() { refusesUHD.Store(true) },
		"unprotect":       func() { c.Wick("catalog", "unprotect", "film") },
	}, "licence.js", c.Nodes[0].URL, c.Token)
}
