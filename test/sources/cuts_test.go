//go:build linux

package sources_test

import (
	"encoding/binary"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/test/rig"
)

// master is a film in a file of 600 MiB. All but the film is a hole.
func master(t *testing.T, content []byte) string {
	const size = 600 << 20
	box := binary.BigEndian.AppendUint64([]byte("\x00\x00\x00\x01free"), uint64(size-len(content)))
	path := put(t, filepath.Join(t.TempDir(), "master.mp4"), append(content[:len(content):len(content)], box...))
	require.NoError(t, os.Truncate(path, size))
	return path
}

// patch writes over a file's beginning, and keeps its time.
func patch(t *testing.T, path string, content []byte) {
	info, err := os.Stat(path)
	require.NoError(t, err)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.Write(content)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	require.NoError(t, os.Chtimes(path, time.Time{}, info.ModTime()))
}

func TestMasterThatIsPatchedGivesOneCut(t *testing.T) {
	rig.Parallel(t)
	content, c := film(t), rig.Up(t, rig.Options{Slots: 4})
	n, both, lateOnly := c.Nodes[0], corrected(content, 0, late), corrected(content, late)
	locations := map[string]string{"reference": put(t, t.TempDir()+"/film.mp4", both)}
	for _, id := range []string{"replaced", "touched", "renamed", "patched", "unwatched"} {
		locations[id] = master(t, content)
	}
	c.Wick("catalog", "import", catalogue(c, locations))
	saved := rig.Saved{}
	for id := range locations {
		saved[segment(id, 0)] = play(t, n, segment(id, 0)).Whole(t)
	}
	newOpening, newScene := saved[segment("reference", 0)], play(t, n, segment("reference", late)).Whole(t)
	require.NotEqual(t, newOpening, saved[segment("patched", 0)])
	title, err := n.API.Title(t.Context(), "patched")
	require.NoError(t, err)
	require.True(t, title.SourceDigested)

	c.Note("corrected masters are imported")
	patch(t, locations["replaced"], both)
	patch(t, locations["touched"], both)
	require.NoError(t, os.Chtimes(locations["touched"], time.Time{}, time.Now()))
	again := map[string]string{"replaced": locations["replaced"], "touched": locations["touched"], "renamed": master(t, both)}
	assert.Contains(t, c.Refuses("catalog", "import", catalogue(c, map[string]string{"renamed": again["renamed"]})), "the content of its source")
	assert.Contains(t, c.Wick("catalog", "import", catalogue(c, again), "--replace"), "0 added, 0 updated, 0 unchanged, 3 replaced\n")
	for id := range again {
		assert.Equal(t, newOpening, play(t, n, segment(id+"~2", 0)).Whole(t), id)
		assert.Equal(t, newScene, play(t, n, segment(id+"~2", late)).Whole(t), id)
	}
	said := c.Wick("catalog", "import", catalogue(c, again), "--replace")
	assert.Equal(t, "0 added, 0 updated, 3 unchanged\n", said[max(0, len(said)-32):])

	c.Note("masters are patched, and nobody says so")
	patch(t, locations["patched"], both)
	assert.Equal(t, http.StatusInternalServerError, play(t, n, segment("patched", late)).Status)
	awaitHealth(t, n, "patched", api.Broken)
	patch(t, locations["unwatched"], lateOnly)
	assert.Equal(t, http.StatusInternalServerError, play(t, n, segment("unwatched", late)).Status)
	saved.ServedBy(c.Nodes...)
	requireNoBlame(t, c)
}
