//go:build linux

package upgrade

import (
	"archive/tar"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/test/rig"
)

// A recording is what a release's own program left behind, with the answers that it gave. Tests open
// those in place of building every release. TestRecordARelease writes them, once for each release.

// remains names one thing that each release left.
type remains string

const (
	killedFolders remains = "folders" // of three nodes that were killed, so that their ledgers lack the end of the log
	ledgerBackup  remains = "backup"
)

// recordedAnswers is what a library had served, and taken down, when it left its remains.
type recordedAnswers struct {
	Served, Signed served
	TakenDown      []string
	Clip           string
}

func (r remains) answersName() string { return string(r) + ".json" }

// A ledger holds its sources' paths and times, so every run must find the same ones.
const (
	sourcesArchive = "testdata/sources.tar.zst"
	sourcesFolder  = "/tmp/wick-recorded-sources"
)

var sourcesTime = time.Date(2020, time.January, 1, 0, 0, 0, 0, time.UTC)

func recordingPath(release member.Version) string {
	return fmt.Sprintf("testdata/version%d.tar.zst", release)
}

// replay gives a release's library, with no cluster yet, and the path of its remains.
func replay(t *testing.T, release member.Version, what remains) (*library, string) {
	rig.Encoder(t)
	placeSources(t)
	folder := t.TempDir()
	extract(t, recordingPath(release), folder)
	text, err := os.ReadFile(filepath.Join(folder, what.answersName()))
	require.NoError(t, err)
	var a recordedAnswers
	require.NoError(t, json.Unmarshal(text, &a))
	require.NotEmpty(t, a.Served)
	l := &library{t: t, recipe: int(release), clip: a.Clip, served: a.Served, signed: a.Signed, takenDown: a.TakenDown}
	return l, filepath.Join(folder, string(what))
}

// recordedOptions describes a release's cluster. A ledger holds its members' addresses, so each release has
// ports of its own, and the test waits until no other process uses them.
func recordedOptions(t *testing.T, release member.Version) rig.Options {
	block := 25000 + 10*int(release)
	rig.Await(t, "the recording's ports are free", func() bool {
		lock, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", block))
		if err == nil {
			t.Cleanup(func() { lock.Close() })
		}
		return err == nil
	})
	return rig.Options{Port: block + 1, BytesScale: rig.PackScale, Catalog: rig.Titles(1, 4)}
}

// placeSources leaves the sources in their folder, for good, since other processes may be reading them.
func placeSources(t *testing.T) {
	require.NoError(t, os.MkdirAll(sourcesFolder, 0o755))
	draft, err := os.MkdirTemp(sourcesFolder, "draft-") //nolint:usetesting // a link must stay on one file system
	require.NoError(t, err)
	defer os.RemoveAll(draft)
	for _, name := range extract(t, sourcesArchive, draft) {
		require.NoError(t, os.Chtimes(filepath.Join(draft, name), sourcesTime, sourcesTime))
		if err := os.Link(filepath.Join(draft, name), filepath.Join(sourcesFolder, name)); !errors.Is(err, os.ErrExist) {
			require.NoError(t, err)
		}
	}
}

// extract unpacks an archive into a folder, and lists its files.
func extract(t *testing.T, archive, folder string) (files []string) {
	packed, err := os.ReadFile(archive)
	require.NoError(t, err)
	unpacked, err := zstd.NewReader(bytes.NewReader(packed))
	require.NoError(t, err)
	defer unpacked.Close()
	for entries := tar.NewReader(unpacked); ; {
		entry, err := entries.Next()
		if errors.Is(err, io.EOF) {
			return files
		}
		require.NoError(t, err)
		path := filepath.Join(folder, entry.Name)
		if entry.Typeflag == tar.TypeDir {
			require.NoError(t, os.MkdirAll(path, 0o700))
			continue
		}
		content, err := io.ReadAll(entries)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, content, 0o644))
		files = append(files, entry.Name)
	}
}
