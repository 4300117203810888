package source

// A file that was deleted and one whose share has dropped both give "no such file". The folder tells them apart. One
// from which the file was deleted existed while the file did, and has changed since. A mount point can't change while
// a share covers it.

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"
)

const (
	// beforeTime begins the stamp of a file at a path.
	beforeTime = "modified "
	// coarsestTick is how far a filesystem's times may lag behind the clock.
	coarsestTick = 2 * time.Second
)

// A sighting says when a title's file was last known to be in its folder.
type sighting struct {
	written time.Time
	read    atomic.Int64 // in Unix nanoseconds
}

func newSighting(imported fingerprint) *sighting {
	written, _ := time.Parse(time.RFC3339Nano, strings.TrimPrefix(imported.stamp, beforeTime)) // or long ago
	return &sighting{written: written}
}

func (s *sighting) renew() { s.read.Store(time.Now().UnixNano()) }

// allows reports whether a folder with these times can have held the file, and lost it since.
func (s *sighting) allows(made, changed time.Time) bool {
	read := time.Unix(0, s.read.Load())
	tooNew := made.After(s.written) && made.After(read)
	tooOld := changed.Before(s.written) || changed.Before(read.Add(-coarsestTick))
	coveredSinceBoot := changed.Before(bootTime()) // which is when most shares are mounted
	return !tooNew && !tooOld && !coveredSinceBoot
}

// lostItsFolder reports whether a missing file's folder is missing too, or is not the one that held it.
func (f file) lostItsFolder() bool {
	folder := filepath.Dir(f.path)
	info, err := os.Stat(folder)
	if err != nil {
		return errors.Is(err, fs.ErrNotExist)
	}
	made, changed := birthTime(folder), info.ModTime()
	if !changed.After(made) && isEmpty(folder) {
		return true
	}
	return f.sighting != nil && !f.sighting.allows(made, changed)
}

func isEmpty(folder string) bool {
	opened, err := os.Open(folder)
	if err != nil {
		return false
	}
	defer opened.Close()
	_, err = opened.Readdirnames(1)
	return errors.Is(err, io.EOF)
}
