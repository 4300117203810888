//go:build linux

package sources_test

import (
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/bucket/buckettest"
	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/test/rig"
)

func TestARenamedFolderMovesItsTitlesAndAirsNoOthers(t *testing.T) {
	rig.Parallel(t)
	server, folder, content := buckettest.Start(t), t.TempDir(), film(t)
	c := rig.Up(t, rig.Options{Slots: 4, Env: server.Env()})
	for n, library := range []struct {
		root, name string
		put        func(name string, content []byte)
		remove     func(name string) error
	}{
		{
			folder, "disk",
			func(name string, content []byte) { put(t, filepath.Join(folder, name), content) },
			func(name string) error { return os.Remove(filepath.Join(folder, name)) },
		},
		{
			prefix, "bucket",
			func(name string, content []byte) { server.Put("films/"+name, content) },
			func(name string) error {
				return server.Client.RemoveObject(t.Context(), buckettest.Bucket, "films/"+name, minio.RemoveObjectOptions{})
			},
		},
	} {
		films := map[string][]byte{}
		for i, name := range []string{"open", "withdrawn", "deleted"} {
			films["/"+name+".mp4"] = videotest.Tagged(content, 10*n+i)
		}
		for name, film := range films {
			library.put(library.name+name, film)
		}
		require.Contains(t, c.Wick("catalog", "import", library.root), "3 added")
		c.Wick("catalog", "withdraw", library.name+"-withdrawn")
		c.Wick("catalog", "delete", library.name+"-deleted", "--yes")

		for name, film := range films {
			library.put("renamed"+name, film)
			require.NoError(t, library.remove(library.name+name))
		}
		said, err := c.Try("catalog", "import", library.root)
		require.NoError(t, err, said)
		assert.Contains(t, said, "0 added, 2 updated")
		assert.Contains(t, said, library.name+"-deleted, which was deleted")
		assert.Contains(t, c.Wick("catalog", "import", library.root), "0 added, 0 updated, 2 unchanged")
		assert.Equal(t, http.StatusOK, play(t, c.Nodes[0], segment(library.name+"-open", late)).Status)

		c.Note("the withdrawn film is renamed and edited")
		require.NoError(t, library.remove("renamed/withdrawn.mp4"))
		library.put(library.name+"-edited.mp4", videotest.Tagged(content, 10*n+9))
		asked := regexp.MustCompile(`(?s)have gone: ` + library.name + `-withdrawn\..*--confirm (\w+)`).FindStringSubmatch(c.Refuses("catalog", "import", library.root))
		require.NotNil(t, asked)
		assert.Contains(t, c.Wick("catalog", "import", library.root, "--confirm", asked[1]), "1 added")
	}
}
