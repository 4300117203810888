package source

import (
	"os"
	"path/filepath"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/wick-cluster/wick/internal/media"
)

// SumsName is the name under which nodes keep the hashes of a source's blocks.
func SumsName(record *media.Source) string { return sumsName(xxhash.Sum64(record.Digest)) }

// KeptSums lists the sums on this node's disk by SumsName, with when each was last written.
func (l *Library) KeptSums() map[string]time.Time {
	entries, _ := os.ReadDir(l.shelf.dir) // a folder that is missing keeps nothing
	kept := make(map[string]time.Time, len(entries))
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			kept[entry.Name()] = info.ModTime()
		}
	}
	return kept
}

// DropSums removes sums that KeptSums listed. If a title does need them, they are found again.
func (l *Library) DropSums(name string) error { return os.Remove(filepath.Join(l.shelf.dir, name)) }
