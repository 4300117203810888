//go:build linux

package bubble

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// folder is a test's folder on a disk.
type folder struct {
	*disk
	t    *testing.T
	path string
}

func (f folder) at(name string) string { return filepath.Join(f.path, name) }

func (f folder) write(name string, offset int64, text string, sync bool) {
	file, err := f.OpenReadWrite(f.at(name), vfs.WriteCategoryUnspecified)
	require.NoError(f.t, err)
	_, err = file.WriteAt([]byte(text), offset)
	if sync {
		err = errors.Join(err, file.Sync())
	}
	require.NoError(f.t, errors.Join(err, file.Close()))
}

func (f folder) sync() {
	dir, err := f.OpenDir(f.path)
	require.NoError(f.t, err)
	require.NoError(f.t, errors.Join(dir.Sync(), dir.Close()))
}

func (f folder) files() map[string]string {
	names, err := f.List(f.path)
	require.NoError(f.t, err)
	files := map[string]string{}
	for _, name := range names {
		text, err := os.ReadFile(f.at(name))
		require.NoError(f.t, err)
		files[name] = string(text)
	}
	return files
}

func TestWhatAKillAndAPowerCutLeave(t *testing.T) {
	for powerFailed, left := range map[bool]map[string]string{
		false: {"log": "aXcdef", "note": "new", "empty": "unsynced", "unlisted": "synced"},
		true:  {"log": "abcd", "note": "old", "empty": "", "removed": "kept"},
	} {
		f := folder{newDisk(func() {}), t, t.TempDir()}
		f.write("log", 0, "abc", true)
		f.write("note", 0, "old", true)
		f.write("removed", 0, "kept", true)
		f.write("empty", 0, "unsynced", false)
		f.sync()
		f.write("log", 3, "d", true)
		f.write("log", 4, "ef", false)
		f.write("log", 1, "X", false)
		f.write("unlisted", 0, "synced", true)
		f.write("note.new", 0, "new", true)
		require.NoError(t, f.Rename(f.at("note.new"), f.at("note")))
		require.NoError(t, f.Remove(f.at("removed")))

		f.kill(powerFailed)
		f.write("log", 0, "written after the kill", true)
		f.write("late", 0, "so was this", true)
		require.NoError(t, f.Remove(f.at("note")))
		f.sync()
		f.release()
		require.Equal(t, left, f.files())
		require.Error(t, f.Remove(f.at("log")))
	}
}
