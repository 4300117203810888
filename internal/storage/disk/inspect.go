package disk

import (
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Location is where on disk the bytes of a copy lie.
type Location struct {
	Copy
	Path         string
	Offset, Size int64 // the offset is zero unless the copy is in a pack
}

// Inspect lists the copies in a store's folder. It changes nothing, so the node may be running.
func Inspect(dir string) ([]Location, error) {
	d, root := disk{vfs.Default}, filepath.Join(dir, layout)
	packed, err := openPacks(d, filepath.Join(root, packsDir), slog.New(slog.DiscardHandler))
	if err != nil {
		return nil, err
	}
	<-packed.indexed
	var all []Location
	for c, at := range packed.index {
		all = append(all, Location{c, at.pack.path, int64(at.body), int64(at.size)})
	}
	err = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if c, parseErr := ParseCopy(filepath.Base(path)); err == nil && parseErr == nil {
			var info fs.FileInfo
			info, err = entry.Info()
			if err == nil {
				all = append(all, Location{c, path, 0, info.Size()})
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
	return all, err
}
