//go:build linux

package play_test

import (
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/wick-cluster/wick/internal/catalog/cpix/cpixtest"
	"github.com/wick-cluster/wick/test/rig"
)

const givenKID, givenKey = "00112233445566778899aabbccddeeff", "5ec2e75ec2e75ec2e75ec2e75ec2e700"

func TestPlayersDecrypt(t *testing.T) {
	rig.Parallel(t)
	vendor := &cpixtest.Server{APIKey: "hunter2"}
	keyServer := httptest.NewServer(vendor)
	defer keyServer.Close()
	c := rig.Up(t, rig.Options{Slots: 2, Flags: []string{"--signed"}, Catalog: "id,source\nfilm," + rig.Clip(t, "1280x720", 22) + "\n"})
	c.Wick("warm", "film", "--wait")
	encodes := c.Metric("wick_encodes_total")
	watch := func(name, player, opening string, licence map[string]any) {
		t.Run(name+" "+player+" "+opening, func(t *testing.T) {
			url := strings.Replace(strings.TrimSpace(c.Wick("sign", "film")), "master.m3u8", opening, 1)
			seen := inBrowser[struct {
				Frames, AudioBytes int
				HasKeys            bool
			}](t, 0, "encrypted.js", "watch", player, url, licence, 720)
			assert.True(t, seen.HasKeys)
			assert.Greater(t, seen.Frames, 24)
			assert.Positive(t, seen.AudioBytes)
		})
	}

	// Audio, SD and HD each have their own key.
	c.Wick("catalog", "protect", "film", "--scheme", "both", "--systems", "widevine,playready,fairplay,clearkey",
		"--cpix", keyServer.URL, "--cpix-header", "X-Api-Key: hunter2")
	licensed := map[string]any{"server": keyServer.URL + cpixtest.LicencePath}
	watch("CPIX", "hls.js", "master.m3u8", licensed)
	watch("CPIX", "shaka", "manifest.mpd", licensed)
	watch("CPIX", "dash.js", "manifest.mpd", licensed)

	c.Wick("catalog", "protect", "film", "--key", givenKID+":"+givenKey)
	given := map[string]any{"keys": map[string]string{givenKID: givenKey}}
	watch("given", "shaka", "master.m3u8", given)
	watch("given", "dash.js", "manifest.mpd", given)
	assert.Equal(t, encodes, c.Metric("wick_encodes_total"))
	for _, n := range c.Nodes {
		assert.NotRegexp(t, givenKey+"|hunter2", n.Log())
	}
}
