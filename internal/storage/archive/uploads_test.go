package archive

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

type allDeleted struct{ Ledger }

func (allDeleted) Deleted(media.TitleID) bool { return true }

func TestAnUploadThatAPowerCutEndedIsAwaitedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewCrashableMem()
		restart := func() *Archive {
			fs = fs.CrashClone(vfs.CrashCloneCfg{})
			store, err := disk.Open(disk.Config{Dir: "/segments", FS: fs})
			require.NoError(t, err)
			return &Archive{cfg: Config{Store: store, Ledger: allDeleted{}}, log: slog.New(slog.DiscardHandler), uploads: loadUploads(store)}
		}
		restart().beginUpload("answered")()
		a := restart()
		require.NoError(t, a.AwaitUploads())

		a.beginUpload("film")
		a = restart()
		time.Sleep(15*time.Minute + time.Minute) // its signature has run out, and the bucket has had time to store it
		require.ErrorContains(t, a.AwaitUploads(), "an upload of film")
		time.Sleep(time.Second)
		require.NoError(t, a.AwaitUploads())
		require.NoError(t, restart().AwaitUploads())
	})
}
