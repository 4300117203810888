//go:build linux

package sources_test

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/need"
	"github.com/wick-cluster/wick/test/rig"
	"github.com/wick-cluster/wick/test/sources"
)

// library has one film under many ids, each named for what befalls its source.
type library struct {
	t         *testing.T
	content   []byte
	folder    string
	store     *sources.Store
	locations map[string]string
}

func newLibrary(t *testing.T) *library {
	l := &library{t: t, content: film(t), folder: t.TempDir(), locations: map[string]string{}}
	l.store = serve(t, filepath.Join(l.folder, "served"))
	for _, id := range []string{"untouched", "touched", "moved", "copied", "edited", "swapped"} {
		l.locations[id] = put(t, filepath.Join(l.folder, id, "film.mp4"), l.content)
	}
	for _, id := range []string{"retagged", "expired", "uploaded"} {
		put(t, filepath.Join(l.folder, "served", id+".mp4"), l.content)
		l.locations[id] = l.store.URL + "/" + id + ".mp4?signature=first"
	}
	return l
}

// disturb does to each source what its id says, and gives the new locations of those that have one.
func (l *library) disturb() (moved map[string]string) {
	t := l.t
	require.NoError(t, os.Chtimes(l.locations["touched"], time.Time{}, time.Now()))
	require.NoError(t, os.Rename(filepath.Join(l.folder, "moved"), filepath.Join(l.folder, "mount")))
	require.NoError(t, os.RemoveAll(filepath.Join(l.folder, "copied")))
	put(t, l.locations["edited"], corrected(l.content, 0, late))
	put(t, filepath.Join(l.folder, "served", "retagged.mp4"), l.content)
	put(t, filepath.Join(l.folder, "served", "uploaded.mp4"), corrected(l.content, 0, late))
	l.store.Suffer(sources.Refuse(http.StatusForbidden, func(r *http.Request) bool { return r.RequestURI == "/expired.mp4?signature=first" }))
	return map[string]string{
		"moved":   filepath.Join(l.folder, "mount", "film.mp4"),
		"copied":  put(t, filepath.Join(l.folder, "copy", "film.mp4"), l.content),
		"expired": l.store.URL + "/expired.mp4?signature=second",
	}
}

// begin imports the titles, and plays the start of each.
func (l *library) begin(c *rig.Cluster) rig.Saved {
	c.Wick("catalog", "import", catalogue(c, l.locations))
	saved := rig.Saved{}
	for id := range l.locations {
		saved[segment(id, 0)] = play(l.t, c.Nodes[0], segment(id, 0)).Whole(l.t)
	}
	return saved
}

// playsOn requires that each title of the same content plays on, and that no other does.
func (l *library) playsOn(c *rig.Cluster, moved map[string]string, saved rig.Saved) {
	t, n := l.t, c.Nodes[1]
	want := play(t, n, segment("untouched", late)).Whole(t)
	for _, id := range []string{"touched", "retagged"} {
		assert.Equal(t, want, play(t, n, segment(id, late)).Whole(t), id)
	}

	// Viewers meet the fault before the operator mends it.
	for id := range moved {
		assert.NotEqual(t, http.StatusOK, n.Segment(segment(id, late)).Status, id)
	}
	assert.Contains(t, c.Wick("catalog", "import", catalogue(c, moved)), "3 updated")
	began := time.Now()
	for id := range moved {
		assert.Equal(t, want, play(t, n, segment(id, late)).Whole(t), id)
	}
	assert.Less(t, time.Since(began), 20*time.Second, "the failures are forgotten with the old locations")

	for _, id := range []string{"edited", "uploaded"} {
		assert.Equal(t, http.StatusInternalServerError, play(t, n, segment(id, late)).Status, id)
		title, err := n.API.Title(t.Context(), id)
		require.NoError(t, err)
		assert.Contains(t, title.Health.Reason, "has changed since it was imported", id)
	}

	// If an import can't tell, it takes the location, and nothing is made from it.
	other := put(t, filepath.Join(l.folder, "other", "film.mp4"), corrected(l.content, 0, late))
	said, err := c.Try("catalog", "import", catalogue(c, map[string]string{"swapped": other}))
	if reply := play(t, n, segment("swapped", late)); err != nil {
		assert.Contains(t, said, "the content of its source")
		assert.Equal(t, want, reply.Whole(t))
	} else {
		assert.Equal(t, http.StatusInternalServerError, reply.Status)
	}
	saved.ServedBy(c.Nodes...)
	requireNoBlame(t, c)
}

func TestNewTitlesKnowTheirSources(t *testing.T) {
	rig.Parallel(t)
	l, c := newLibrary(t), rig.Up(t, rig.Options{Slots: 4})
	saved := l.begin(c)
	l.playsOn(c, l.disturb(), saved)
}

// upgrade has the first release import the library and play its openings. It leaves the cluster stopped.
func (l *library) upgrade() (*rig.Cluster, rig.Saved) {
	program := filepath.Join(l.t.TempDir(), "wick")
	rig.Install(l.t, rig.FirstRelease(l.t), program)
	c := rig.Up(l.t, rig.Options{Slots: 4, Binary: program})
	saved := l.begin(c)
	c.Stop()
	for _, n := range c.Nodes { // whom the first release blamed says nothing of this one
		require.NoError(l.t, os.Truncate(n.LogPath(), 0))
	}
	rig.Install(l.t, rig.Binary(l.t), program)
	return c, saved
}

func TestTheFirstReleasesTitlesComeToKnowTheirSources(t *testing.T) {
	rig.Parallel(t)
	l := newLibrary(t)
	c, saved := l.upgrade()
	c.Start()
	for id := range l.locations {
		rig.Await(t, id+" has a digest", func() bool {
			title, err := c.Nodes[0].API.Title(t.Context(), id)
			return err == nil && title.SourceDigested
		})
	}
	c.Stop() // or nodes would still have in memory the blocks that they read for those
	c.Start()
	l.playsOn(c, l.disturb(), saved)
}

func TestSourcesThatWereTouchedBeforeTheUpgradeAreHeldToTheSavedSegments(t *testing.T) {
	need.Cores(t, 4)
	rig.Parallel(t)
	l := newLibrary(t)
	c, saved := l.upgrade()
	moved := l.disturb()
	c.Start()
	l.playsOn(c, moved, saved)
}
