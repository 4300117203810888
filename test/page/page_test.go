//go:build linux

// Package page tests the operator's page in headless Chromium.
package page

import (
	"bufio"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/test/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }

// marked has a name that would run a script if the page took it for markup.
const marked = "id,name,duration\nmarked,<img src=x onerror=alert(1)> Ölüdeniz,600\n"

// direct runs a browser's script, and takes each step that it asks for.
func direct(t *testing.T, steps map[string]func(), script string, args ...string) {
	cmd := rig.Command(rig.NodeJS(t), append([]string{script}, args...)...)
	cmd.Stderr = t.Output()
	asks, err := cmd.StdoutPipe()
	require.NoError(t, err)
	answers, err := cmd.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, cmd.Start())
	for lines := bufio.NewScanner(asks); lines.Scan(); {
		require.Contains(t, steps, lines.Text())
		steps[lines.Text()]()
		fmt.Fprintln(answers)
	}
	require.NoError(t, cmd.Wait())
}

func TestOperator(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Catalog: rig.Titles(40_000, 600), Flags: []string{"--signed"}})
	c.Wick("catalog", "import", c.WriteFile("marked.csv", marked))
	coordinator, _ := c.Coordinator()
	others := c.Except(coordinator)
	others[1].Kill()
	rig.Browser(t, "operator.js", others[0].URL, c.Token, coordinator.ID)
}

func TestLosingAndRegainingTheMajority(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Catalog: "id,duration\nsaved,12\ncold,60\n", Flags: []string{"--signed"}})
	own, others := c.Nodes[0], c.Nodes[1:]
	others[1].Kill() // so that the page's node gets a copy of every segment
	c.Coordinator(own, others[0])
	c.Wick("warm", "saved", "--wait")
	c.Wick("catalog", "import", "--stage", c.WriteFile("staged.csv", "id,duration\nsaved,20\n")) // viewers still get the saved revision
	others[1].Start()
	c.Coordinator()
	direct(t, map[string]func(){
		"lose the majority":    func() { rig.Kill(others...) },
		"regain it":            func() { others[0].Start(); others[1].Start() },
		"kill the page's node": own.Kill,
	}, "outage.js", own.URL, c.Token, others[0].URL)
}

func TestSavedSegmentsOutOfReach(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Catalog: "id,duration\nfilm,80\n", BytesScale: 0.05, Flags: []string{"--repair-grace", "1h"}})
	own, others := c.Nodes[0], c.Nodes[1:]
	others[1].Kill() // so that the page's node gets a copy of the opening
	c.Coordinator(own, others[0])
	for _, rung := range media.Ladder {
		rig.Await(t, "the opening is saved", func() bool { return own.Segment(media.Key{Title: "film", Rendition: rung}).Status == http.StatusOK })
	}
	others[1].Start()
	c.Coordinator()
	own.Kill() // and none of the rest
	c.Coordinator(others...)
	c.Wick("warm", "film", "--wait")
	own.Start()
	c.Coordinator()
	elsewhere := 0
	for _, rung := range media.Ladder {
		for index := range uint32(20) {
			if !slices.Contains(own.Holders(media.Key{Title: "film", Rendition: rung, Index: index}), own) {
				elsewhere++
			}
		}
	}
	direct(t, map[string]func(){
		"lose the majority": func() { rig.Kill(others...) },
		"regain it":         func() { others[0].Start(); others[1].Start() },
	}, "reach.js", own.URL, c.Token, fmt.Sprint(elsewhere))
}

func TestThePageFollowsItsTitle(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Catalog: "id,duration\nfilm,600\n", BytesScale: 0.05})
	imports := func(csv string, flags ...string) func() {
		return func() { c.Wick(append([]string{"catalog", "import", c.WriteFile("change.csv", csv)}, flags...)...) }
	}
	direct(t, map[string]func(){
		"withdraw":         func() { c.Wick("catalog", "withdraw", "film") },
		"release":          func() { c.Wick("catalog", "release", "film") },
		"embargo":          imports("id,duration,available_from\nfilm,600,2999-01-01\n"),
		"lift the embargo": imports("id,duration,available_from\nfilm,600,none\n"),
		"replace":          imports("id,duration\nfilm,800\n", "--replace"),
		"delete":           func() { c.Wick("catalog", "delete", "film", "--yes") },
	}, "states.js", c.Nodes[0].URL, c.Token)
}

func TestThePageShowsTheServiceAndFollowsKeys(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Catalog: "id,duration\nfilm,600\ngone,60\n", BytesScale: 0.05, Flags: []string{"--signed"}})
	c.Wick("catalog", "withdraw", "gone")
	key := strings.Repeat("a", 32) + ":" + strings.Repeat("b", 32)
	direct(t, map[string]func(){
		"protect":         func() { c.Wick("catalog", "protect", "film", "--key", key) },
		"unprotect":       func() { c.Wick("catalog", "unprotect", "film") },
		"rotate the keys": func() { c.Wick("keys", "rotate", "--grace", "0s") },
	}, "service.js", c.Nodes[0].URL, c.Token, strings.TrimSpace(c.Wick("token", "create", "cms")))
}

func TestClicksAndFaultsWhileATitleLoads(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Catalog: "id,duration\nfilm,1200\nother,1200\n", BytesScale: 0.05})
	rig.Browser(t, "loading.js", c.Nodes[0].URL, c.Token)
}

func TestMenusOfASmallFilmWithSurround(t *testing.T) {
	rig.Parallel(t)
	rig.Encoder(t)
	source := videotest.Make(t, "film.mkv", "-map 0 -map 1 -map 1 -t 440 -c:v libx264 -preset ultrafast -g 20 -c:a ac3 -metadata:s:1 language=eng -metadata:s:2 language=deu",
		"testsrc2=rate=10:size=426x240", rig.Tone(400)+",pan=5.1(side)|FC=c0")
	c := rig.Up(t, rig.Options{Slots: 2, Catalog: "id,source\nfilm," + source + "\n"})
	rig.Browser(t, "menus.js", c.Nodes[0].URL, c.Token)
}

func TestControls(t *testing.T) {
	const series = "The Remarkably Long and Winding History of the Harbour and All Who Sailed from It: Season 12 Episode "
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Catalog: "id,duration\nfilm,60\nsecond,60\nthird,60\n"})
	direct(t, map[string]func(){"import the episodes": func() {
		c.Wick("catalog", "import", c.WriteFile("more.csv", "id,name,duration\ne1,"+series+"1,60\ne2,"+series+"2,60\n"))
	}}, "controls.js", c.Nodes[0].URL, c.Token)
}

func TestOtherOriginsCannotReadUnsignedMedia(t *testing.T) {
	rig.Parallel(t)
	site := func() string {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "<!doctype html>") }))
		t.Cleanup(server.Close)
		return server.URL
	}
	welcome := site()
	c := rig.Up(t, rig.Options{Flags: []string{"--allow-origin", welcome}})
	rig.Browser(t, "foreign.js", c.Nodes[0].URL, welcome, site())
}

func TestViewerNeedsNoToken(t *testing.T) {
	c := rig.Up(t, rig.Options{})
	rig.Browser(t, "viewer.js", c.Nodes[0].URL)
}

func TestLanguageAndSubtitles(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Slots: 2, Catalog: "id,source\nfilm," + rig.Film(t) + "\n"})
	rig.Browser(t, "tracks.js", c.Nodes[0].URL, c.Token)
}

func TestThePlayersLineTellsTheTruth(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Catalog: "id,duration\nfilm,600\n", BytesScale: 0.05})
	rig.Browser(t, "line.js", c.Nodes[0].URL, c.Token)
}

func TestAnOutageThatOutlastsTheReadLease(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{})
	c.Wick("lease", "5s")
	others := c.Nodes[1:]
	direct(t, map[string]func(){
		"lose the majority": func() { rig.Kill(others...) },
		"regain it":         func() { others[0].Start(); others[1].Start() },
	}, "lease.js", c.Nodes[0].URL, c.Token)
}

func TestThePageShowsTheLiveRevisionAndNamesTheStagedOne(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Catalog: "id,duration\nfilm,600\n", BytesScale: 0.05})
	staged := c.WriteFile("staged.csv", "id,duration\nfilm,800\nunaired,60\n")
	direct(t, map[string]func(){
		"stage":   func() { c.Wick("catalog", "import", "--stage", staged) },
		"promote": func() { c.Wick("catalog", "promote", "film") },
	}, "staged.js", c.Nodes[0].URL, c.Token)
}

func TestThePagePlaysOnWhenItsSoundIsRemoved(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Slots: 2, Catalog: "id,source\nfilm," + rig.Film(t) + "\n"})
	direct(t, map[string]func(){"remove it": func() {
		c.Wick("catalog", "track", "remove", "film", "audio2")
		c.Wick("catalog", "delete", "film", "--old-revisions", "--yes")
	}}, "removal.js", c.Nodes[0].URL, c.Token)
}
