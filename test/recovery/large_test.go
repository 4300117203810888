//go:build linux

package recovery

import (
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/test/rig"
)

// Only one segments/ folder survives, and slow links draw the restore out.
func TestAPopularTitlePlaysWhileTheRestOfALargeBackupIsRestored(t *testing.T) {
	if rig.Simulates(t, TestAPopularTitlePlaysWhileTheRestOfALargeBackupIsRestored) {
		return
	}
	const catalogue = "id,duration,popularity\nrare,8,1\npopular,2004,9\nwithdrawn,8,99\n"
	s := &story{Cluster: rig.Up(t, rig.Options{Slots: 64, Burn: 0.00001, BytesScale: 0.001, Catalog: catalogue}), t: t}
	s.Wick("warm", "popular", "rare", "--wait")
	backup, last := filepath.Join(t.TempDir(), "backup"), media.Key{Title: "popular", Rendition: media.R1080, Index: 500}
	digest := s.Nodes[0].Record(last).SHA256
	s.Wick("ledger", "backup", backup)
	s.Wick("catalog", "withdraw", "withdrawn")
	s.stop()
	s.replace("", wholeFolder, s.Nodes[1:]...)
	s.replace("", ledgerOnly, s.Nodes[0])
	s.start()
	s.Operate("recover", "--accept-loss")
	s.SetLinks(s.Nodes, s.Nodes, rig.Link{Delay: 30 * time.Millisecond})

	n := s.Nodes[0]
	status := func(id string) int { return n.Get("/titles/" + id + "/360p/index.m3u8").Status }
	restore := rig.Command(rig.Binary(t), "ledger", "restore", backup, "--cluster", s.ClusterFile())
	require.NoError(t, restore.Start())
	for giveUp := time.Now().Add(rig.Patience); status("popular") != http.StatusOK; time.Sleep(time.Millisecond) {
		require.True(t, time.Now().Before(giveUp))
	}
	assert.Equal(t, http.StatusServiceUnavailable, status("rare"))
	assert.Equal(t, digest, n.Record(last).SHA256)
	assert.Equal(t, http.StatusNotFound, status("withdrawn"))

	require.NoError(t, restore.Wait())
	rig.Await(t, "the last title opens", func() bool { return status("rare") == http.StatusOK })
}
