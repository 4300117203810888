//go:build linux

package catalog_test

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/node/local"
	"github.com/wick-cluster/wick/test/rig"
)

// loseEverything leaves a running cluster that has only its cluster file.
func loseEverything(t *testing.T, c *rig.Cluster) {
	rig.Kill(c.Nodes...)
	for _, n := range c.Nodes {
		n.Wipe()
		n.Start()
	}
	rig.Await(t, "the cluster goes on", func() bool {
		_ = rig.Command(c.Nodes[0].Argv[0], "recover", "--accept-loss", "--cluster", filepath.Join(c.Dir, local.ClusterFileName)).Run() // it may need none
		return c.Nodes[0].Ready()
	})
}

func read(t *testing.T, path string) []byte {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return content
}

func TestABackupHoldsNoSecretAndStillRestoresItsSources(t *testing.T) {
	rig.Parallel(t)
	const password, signature = "hunter2-of-the-masters", "signature-5f3a9c"
	content := film(t, 9)
	masters := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, given, _ := r.BasicAuth(); given != password || r.URL.Query().Get("sig") != signature {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		w.Header().Set("ETag", `"1"`)
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(content))
	}))
	t.Cleanup(masters.Close)
	location := strings.Replace(masters.URL, "//", "//me:"+password+"@", 1) + "/film.mp4?sig=" + signature
	c := rig.Up(t, rig.Options{Slots: 2, Catalog: "id,source\nfilm," + location + "\n"})
	saved := rig.Saved{{Title: "film"}: c.Nodes[0].Segment(media.Key{Title: "film"}).Whole(t)}
	file := filepath.Join(t.TempDir(), "ledger.backup")
	c.Wick("ledger", "backup", file)
	for _, secret := range []string{password, signature, c.Token} {
		assert.False(t, bytes.Contains(read(t, file), []byte(secret)), "the backup holds %s", secret)
	}

	loseEverything(t, c)
	c.Restore(file)
	saved.ServedBy(c.Nodes...)
	assert.Contains(t, rig.Up(t, rig.Options{Slots: 2}).Wick("ledger", "restore", file), "Import them again: film.")
}

func TestABackupIsNotReplacedByOneThatKnowsLess(t *testing.T) {
	if rig.Simulates(t, TestABackupIsNotReplacedByOneThatKnowsLess) {
		return
	}
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{})
	saved, file := c.Save(3), filepath.Join(t.TempDir(), "ledger.backup")
	c.Wick("ledger", "backup", file)
	before := read(t, file)

	loseEverything(t, c)
	clusterFile := filepath.Join(c.Dir, local.ClusterFileName)
	assert.Contains(t, c.Refuses("ledger", "backup", file, "--cluster", clusterFile), "makes no backup")
	rig.Run(t, rig.Binary(t), "recover", "--no-backup", "--cluster", clusterFile)
	importCSV(c, rig.Titles(200, 600))
	assert.Contains(t, c.Refuses("ledger", "backup", file), "it knows 3 titles")
	require.Equal(t, before, read(t, file))

	c.Restore(file)
	saved.ServedBy(c.Nodes...)
	c.Wick("catalog", "delete", "extra1", "--yes")
	assert.Contains(t, c.Wick("ledger", "backup", file), "202 titles")
}
