//go:build linux

package sources_test

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/test/rig"
	"github.com/wick-cluster/wick/test/sources"
)

func TestMain(m *testing.M) { rig.Main(m) }

// A film has eight segments. Playing the first saves none as late as this one.
const late = 6

func film(t *testing.T) []byte {
	content, err := os.ReadFile(rig.Clip(t, "426x240", 32))
	require.NoError(t, err)
	return content
}

// corrected has a film's size, start, middle and end, but other pictures in some segments.
func corrected(content []byte, segments ...float64) []byte {
	edited := bytes.Clone(content)
	for _, index := range segments {
		clear(edited[int(max(0.1, (index+0.3)/8)*float64(len(edited))):][:20_000])
	}
	return edited
}

func put(t *testing.T, path string, content []byte) string {
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return path
}

// serve serves a folder, with an ETag that is new whenever a file is written.
func serve(t *testing.T, folder string) *sources.Store {
	store := sources.NewStore(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		path := filepath.Join(folder, filepath.Base(r.URL.Path))
		if info, err := os.Stat(path); err == nil {
			w.Header().Set("ETag", fmt.Sprintf(`"%x"`, info.ModTime().UnixNano()))
		}
		http.ServeFile(w, r, path)
	}))
	t.Cleanup(store.Close)
	return store
}

// catalogue is a file with a row for each title.
func catalogue(c *rig.Cluster, locations map[string]string) string {
	var csv strings.Builder
	csv.WriteString("id,source\n")
	for id, location := range locations {
		fmt.Fprintf(&csv, "%s,%s\n", id, location)
	}
	return c.WriteFile("films.csv", csv.String())
}

func segment(id string, index uint32) media.Key {
	return media.Key{Title: media.TitleID(id), Rendition: media.R360, Index: index}
}

// play asks for a segment as a player does, again after each refusal, and gives the first other answer.
func play(t *testing.T, n *rig.Node, key media.Key) (reply rig.Reply) {
	t.Helper()
	rig.Await(t, key.String()+" is answered", func() bool {
		reply = n.Segment(key)
		return reply.Status != http.StatusServiceUnavailable
	})
	return reply
}

func health(t *testing.T, n *rig.Node, id string) string {
	title, err := n.API.Title(t.Context(), id)
	require.NoError(t, err)
	return title.Health.State
}

func awaitHealth(t *testing.T, n *rig.Node, id, state string) {
	t.Helper()
	rig.Await(t, id+" is "+state, func() bool { return health(t, n, id) == state })
}

// says reports whether "wick status" prints a line that matches.
func says(c *rig.Cluster, pattern string) bool {
	status, _ := c.Try("status") // its text is all that counts
	return regexp.MustCompile(pattern).MatchString(status)
}

// requireNoBlame requires that no worker was taken out of service.
func requireNoBlame(t *testing.T, c *rig.Cluster) {
	t.Helper()
	for _, n := range c.Nodes {
		require.NotContains(t, n.Log(), "out of service")
	}
}
