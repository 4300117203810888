package disk

import (
	"fmt"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// NoteStamp tells a note from any copy of it by its change time, which no program can set. It is empty if the note
// can't be looked at.
func (s *Store) NoteStamp(name string) string {
	var stat unix.Stat_t
	if unix.Stat(filepath.Join(s.files.root, name), &stat) != nil {
		return ""
	}
	return fmt.Sprint(stat.Ctim.Nano())
}
