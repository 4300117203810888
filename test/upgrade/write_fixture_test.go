//go:build linux && manual

package upgrade

import (
	"archive/zip"
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/node/local"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
	"github.com/wick-cluster/wick/test/rig"
)

// TestWriteTheFixture has the first release write the fixture again.
func TestWriteTheFixture(t *testing.T) {
	c := rig.Up(t, rig.Options{Binary: rig.FirstRelease(t), BytesScale: 0.001, Catalog: "id,name,duration,popularity\nplain,Фильм,9.5,3\n"})
	c.Wick("catalog", "import", c.WriteFile("clip.csv", "id,source\nclip,"+rig.Clip(t, "256x144", 6)+"\n"))
	n, a, folder := c.Nodes[0], answers{Served: served{}, Token: c.Token}, t.TempDir()
	a.Served.crawl(t, n, master("plain"), everything)
	a.Served.crawl(t, n, master("clip"), noSegments)
	var err error
	a.Signed, err = n.API.Sign(t.Context(), api.SignRequest{ID: "plain"})
	require.NoError(t, err)
	c.Wick("ledger", "backup", filepath.Join(folder, "ledger.backup"))
	c.Stop()

	require.NoError(t, clusterfile.WriteJSON(filepath.Join(folder, "answers.json"), a))
	require.NoError(t, os.CopyFS(filepath.Join(folder, "n1"), os.DirFS(n.Data)))
	rig.Install(t, filepath.Join(c.Dir, local.ClusterFileName), filepath.Join(folder, local.ClusterFileName))
	var packed bytes.Buffer
	archive := zip.NewWriter(&packed)
	require.NoError(t, archive.AddFS(os.DirFS(folder)))
	require.NoError(t, archive.Close())
	require.NoError(t, os.WriteFile(fixture, packed.Bytes(), 0o644))
}
