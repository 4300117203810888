package dirlock

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// A node exits with status 0 both when it is told to stop and when the cluster has removed it. It leaves a note
// in its folder in the second case, so that "wick up" can tell the two apart, whoever started the process.
const removedName = "REMOVED"

// NoteRemoval records that the folder's node has ended because the cluster removed it.
func NoteRemoval(dir string) error {
	note := "This node was removed from its cluster, and this folder can be deleted.\n"
	return os.WriteFile(filepath.Join(dir, removedName), []byte(note), 0o600)
}

// ForgetRemoval deletes the note of an earlier run. A recovery may have made the node a member again.
func ForgetRemoval(dir string) error {
	err := os.Remove(filepath.Join(dir, removedName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// WasRemoved reports whether the folder's node has ended because the cluster removed it.
func WasRemoved(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, removedName))
	return err == nil && Holder(dir) == 0
}
