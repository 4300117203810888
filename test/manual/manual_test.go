//go:build linux

// Package manual runs the commands in the manual's pages, and compares their output with what the pages show.
//
// The commands come from the pages' own text. Each test has a network namespace of its own, so that they
// can use port 8400 and reach no other machine. The pages of one test share a cluster, and so their order matters.
package manual

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/bucket/buckettest"
	"github.com/wick-cluster/wick/internal/need"
	"github.com/wick-cluster/wick/test/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }

// makeVideo writes a 720p video of one colour, which is quick to encode, with a tone in English.
func (s *shell) makeVideo(path, colour string, seconds int) {
	s.run("mkdir -p " + filepath.Dir(path))
	s.run(fmt.Sprintf(`ffmpeg -v error -f lavfi -i color=%s:s=1280x720:r=24 -f lavfi -i '%s' -t %d \
		-ac 2 -c:v libx264 -preset ultrafast -g 48 -metadata:s:a language=eng %s`, colour, rig.Tone(440), seconds, path))
}

func (s *shell) makeSubtitles(path, text string) {
	s.run("mkdir -p " + filepath.Dir(path))
	cue := "1\n00:00:01,000 --> 00:00:03,000\n" + text + "\n"
	require.NoError(s.t, os.WriteFile(filepath.Join(s.dir, path), []byte(cue), 0o600))
}

// withHarbour opens a shell beside a cluster that has the title harbour, with the variables that the pages assume.
func withHarbour(t *testing.T) *shell {
	s := openShell(t)
	s.makeVideo("films/Harbour.mp4", "blue", 12)
	s.makeSubtitles("films/Harbour.en.srt", "Hello")
	s.run("mkdir incoming")
	s.startCluster("wick up --slots 2 --prewarm off --catalog films --source-prefix /mnt/masters/incoming")
	s.run(`export WICK_TOKEN=$(jq -r .token wick-data/cluster.json)`)
	s.run(`API=http://127.0.0.1:8400/api/v1 AUTH="Authorization: Bearer $WICK_TOKEN"`)
	return s
}

func TestFromABucketToAPlayer(t *testing.T) {
	if !inOwnNetwork(t, "weed") {
		return
	}
	bucket := buckettest.Start(t)
	s := openShell(t, append(bucket.Env(), "FILMS=s3://masters/films")...)
	s.makeVideo("Harbour.mp4", "blue", 6)
	video, err := os.ReadFile(filepath.Join(s.dir, "Harbour.mp4"))
	require.NoError(t, err)
	bucket.Put("films/Harbour.mp4", video)

	s.startCluster(script(t, "start/install.md", "Start a cluster"))
	// ffplay needs a screen. This decodes the title instead, and counts its frames.
	s.run(`ffplay() { ffmpeg -v fatal -xerror -i "$1" -an -f framecrc - | grep -c ^0,; }`)
	require.Equal(t, fmt.Sprint(6*24), s.run(script(t, "start/install.md", "Play")))
	s.follow("start/install.md")
}

func TestACMSWithCurl(t *testing.T) {
	if !inOwnNetwork(t) {
		return
	}
	s := withHarbour(t)
	s.makeVideo("incoming/orchard.mp4", "green", 12)
	s.makeVideo("incoming/orchard-v2.mp4", "olive", 4)
	s.makeVideo("incoming/meadow.mp4", "yellow", 4)
	s.follow("titles/api.md")
	s.follow("titles/changes.md")
	s.follow("reference/errors.md", "Errors that viewers get")
	s.follow("titles/webhooks.md")
	checkWebhookSignature(t, s)
}

// checkWebhookSignature requires that the page's script gives the signature of a real event.
func checkWebhookSignature(t *testing.T, s *shell) {
	type event struct {
		header http.Header
		body   []byte
	}
	var latest atomic.Pointer[event]
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(r.Body)
		if err == nil {
			latest.Store(&event{r.Header, body})
		}
	}))
	defer receiver.Close()
	s.run("secret=$(wick webhook add receiver " + receiver.URL + ")")
	rig.Await(t, "an event arrives", func() bool { return latest.Load() != nil })

	got := latest.Load()
	s.run(fmt.Sprintf("webhook_id=%s webhook_timestamp=%s body='%s'", got.header.Get("Webhook-Id"), got.header.Get("Webhook-Timestamp"), got.body))
	require.Equal(t, got.header.Get("Webhook-Signature"), s.run(script(t, "titles/webhooks.md", "Check the signature")))
}

func TestImportingAndChangingTitles(t *testing.T) {
	if !inOwnNetwork(t) {
		return
	}
	s := openShell(t)
	s.makeVideo("films/Harbour.mp4", "blue", 4)
	s.makeSubtitles("films/Harbour.en.srt", "Hello")
	s.makeVideo("films/Lighthouse.mp4", "red", 4)
	s.startCluster("wick up --slots 2 --prewarm off")
	s.follow("cluster/tokens.md", "See who changed what")
	s.follow("cluster/settings.md")
	s.follow("titles/catalog.md")

	s.makeVideo("incoming/meadow.mp4", "yellow", 4)
	s.run(`printf 'id,source\nmeadow,incoming/meadow.mp4\nvalley,incoming/valley.mp4\n' >more.csv`)
	s.follow("titles/imports.md", "Large imports", "Follow or cancel an import")

	s.makeVideo("new/Quarry.mp4", "white", 4)
	s.makeSubtitles("new/Quarry.en.srt", "Hello")
	s.makeSubtitles("new/Quarry.fr.forced.srt", "Salut")
	s.makeSubtitles("new/Quarry.de.srt", "Gr\xfc\xdfe")
	s.follow("titles/subtitles.md")

	s.makeSubtitles("subs/harbour.de.srt", "Hallo")
	s.makeSubtitles("incoming/harbour.es.srt", "Hola")
	s.run("mkdir dubs && ffmpeg -v error -f lavfi -i sine=700:d=4 -ac 2 dubs/harbour.fr.wav")
	s.run(`API=http://127.0.0.1:8400/api/v1 AUTH="Authorization: Bearer $WICK_TOKEN"`)
	s.follow("titles/tracks.md")
	s.run("wick warm harbour --wait && wick warm harbour --cancel")
	s.follow("cluster/prune.md")

	s.makeVideo("incoming/lighthouse-v2.mp4", "maroon", 4)
	s.follow("titles/replace.md")
	s.follow("titles/takedown.md")
}

func TestPreparingTitles(t *testing.T) {
	if !inOwnNetwork(t) {
		return
	}
	s := withHarbour(t)
	s.follow("titles/thumbnails.md")
	s.makeVideo("studio/canal.mov", "aqua", 8)
	s.follow("titles/ladders.md")
	s.follow("titles/prepared.md")
	s.makeVideo("studio/regatta.mov", "teal", 24)
	s.follow("titles/masters.md")
	s.makeVideo("incoming/harbour-v2.mp4", "navy", 12)
	s.follow("titles/previews.md")
	s.follow("start/concepts.md")
	s.follow("titles/drm.md")
}

func TestOperatingACluster(t *testing.T) {
	if !inOwnNetwork(t) {
		return
	}
	s := withHarbour(t)
	s.follow("titles/titles.md")
	s.follow("viewers/http.md")
	signed := s.run(script(t, "viewers/http.md", "Sign in your own service"))
	require.Contains(t, s.run("curl -fsSL http://127.0.0.1:8400"+signed), "#EXTM3U")
	s.follow("viewers/subscribers.md")
	signed = s.run(script(t, "viewers/subscribers.md", "Sign in your own service"))
	require.Contains(t, s.run("curl -fsSL http://127.0.0.1:8400"+signed), "#EXTM3U")
	s.follow("cluster/workers.md")
	s.follow("cluster/keys.md")
}

// inOwnNetwork is rig.InOwnNetwork. It first looks for what the test needs, since a test can't be skipped in there.
func inOwnNetwork(t *testing.T, programs ...string) bool {
	rig.Encoder(t)
	for _, program := range append(programs, "curl", "ffmpeg", "jq", "openssl") {
		need.Program(t, program)
	}
	return rig.InOwnNetwork(t)
}

func TestSwitchingAZoneOff(t *testing.T) {
	if !inOwnNetwork(t) {
		return
	}
	s := openShell(t)
	s.makeVideo("films/Harbour.mp4", "blue", 12)
	s.startCluster(script(t, "cluster/zones.md", "Switch a zone off"))
	s.follow("cluster/zones.md")
}
