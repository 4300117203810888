//go:build linux

package upgrade

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/raft/wal"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/node/local"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
	"github.com/wick-cluster/wick/internal/recovery/backup"
	"github.com/wick-cluster/wick/internal/serve/signing"
	"github.com/wick-cluster/wick/internal/storage/disk"
	"github.com/wick-cluster/wick/test/rig"
)

// fixture holds what a small cluster of the first release left: its cluster file, whose secret
// guards nothing else, a backup, the folder of n1, and the answers that it gave.
const fixture = "testdata/first-release.zip"

type answers struct {
	Served served
	Token  string
	Signed api.Signed // of the title "plain"
}

func unpack(t *testing.T) (folder string, a answers, file *clusterfile.File) {
	archive, err := zip.OpenReader(fixture)
	require.NoError(t, err)
	defer archive.Close()
	folder = t.TempDir()
	require.NoError(t, os.CopyFS(folder, archive))
	text, err := os.ReadFile(filepath.Join(folder, "answers.json"))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &a))
	file, err = clusterfile.Load(filepath.Join(folder, local.ClusterFileName))
	require.NoError(t, err)
	return folder, a, file
}

func TestTheFirstReleasesBackupGivesTheSameAnswers(t *testing.T) {
	folder, a, _ := unpack(t)
	c := rig.Up(t, rig.Options{})
	assert.Contains(t, c.Wick("ledger", "restore", filepath.Join(folder, "ledger.backup")), "2 titles and 12 segments")
	a.Served.unchangedOn(t, c.Nodes...)
}

func TestTheFirstReleasesTokenAndSignatureHold(t *testing.T) {
	_, a, file := unpack(t)
	assert.Equal(t, a.Token, file.FirstToken())
	ring, err := signing.Follow(ledger.OpenMemory(), 1, file.Secret.Derive)()
	require.NoError(t, err)
	asked, until, err := ring.Check(a.Signed.Path, a.Signed.Expires.Add(-time.Minute))
	require.NoError(t, err)
	assert.Equal(t, media.TitleID("plain"), asked.Key.Title)
	assert.True(t, until.Equal(a.Signed.Expires))
}

func TestTheFirstReleasesFolderOpensWhole(t *testing.T) {
	folder, a, _ := unpack(t)
	stored, err := ledger.Open(filepath.Join(folder, "n1", "ledger"), nil)
	require.NoError(t, err)
	defer stored.Close()
	log, err := wal.Open(vfs.Default, filepath.Join(folder, "n1", "raft"), 1<<20)
	require.NoError(t, err)
	defer log.Close()
	require.False(t, log.Rotted())
	base, last := log.Bounds()
	require.NoError(t, log.Read(base.Index, last.Index, func(e wal.Entry) (err error) {
		if len(e.Data) > 0 && bytes.HasPrefix(e.Data[1:], []byte("wl")) && member.LogIndex(e.Index) > stored.Applied() {
			_, err = stored.Apply(member.LogIndex(e.Index), member.Epoch(e.Term), e.Data[1:])
		}
		return err
	}))
	assert.Equal(t, member.Version1, stored.Version())
	assert.Equal(t, 2, stored.TitleCount())
	assert.EqualValues(t, 12, stored.Records())

	// Its commands give today's ledger the very content that they gave its own.
	file, err := os.Open(filepath.Join(folder, "ledger.backup"))
	require.NoError(t, err)
	defer file.Close()
	own, err := backup.Read(file, filepath.Join(folder, "scratch"))
	require.NoError(t, err)
	defer own.Close()
	want, err := own.TitlesByPopularity(nil, 10)
	require.NoError(t, err)
	got, err := stored.TitlesByPopularity(nil, 10)
	require.NoError(t, err)
	assert.Equal(t, want, got)

	store, err := disk.Open(disk.Config{Dir: filepath.Join(folder, "n1", "segments")})
	require.NoError(t, err)
	held := uint64(0)
	for c, err := range store.All() {
		require.NoError(t, err)
		body, err := store.Get(c)
		require.NoError(t, err)
		assert.Equal(t, a.Served[rig.Path(c.Key)], media.Sum(body).String())
		record, _, err := stored.Record(c.Key)
		require.NoError(t, err)
		assert.Equal(t, c.Digest, record.Digest)
		held++
	}
	assert.GreaterOrEqual(t, held, max(1, stored.Held(1)))
}
