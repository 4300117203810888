package source

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"syscall"
	"time"
)

const (
	// beforeTime begins the stamp of a file at a path.
	beforeTime = "modified "
	// coarsestTick is how far a filesystem's times may lag behind the clock.
	coarsestTick = 2 * time.Second
)

// File is what the library needs of an os.File.
type File interface {
	io.ReaderAt
	io.Closer
	Stat() (fs.FileInfo, error)
}

// openFile does not wait for a named pipe's writer.
func openFile(path string) (File, error) { return os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0) }

// file is the store at a path.
type file struct {
	path   string
	open   func(string) (File, error)
	mounts *mounts
	within Prefixes
}

func (f file) read(ctx context.Context, offset, count int64, silence time.Duration) (piece, error) {
	if prefixes := Confinement(f.within.keep(ctx)); prefixes != nil {
		f.open = prefixes.open
	}
	return onMount(ctx, f.mounts, f.path, silence*time.Duration(max(1, blocksIn(count))), func() (piece, error) {
		p, err := f.readNow(offset, count)
		return p, blame(err)
	})
}

func (f file) readNow(offset, count int64) (piece, error) {
	opened, err := f.open(f.path)
	if err != nil {
		return piece{}, err
	}
	defer opened.Close()
	before, err := versionOf(opened)
	if err != nil {
		return piece{}, err
	}
	data := make([]byte, max(0, min(count, before.size-offset)))
	if _, err := opened.ReadAt(data, offset); err != nil {
		return piece{}, err
	}
	after, err := versionOf(opened)
	changed := after.validator != before.validator || after.size != before.size
	if err == nil && changed {
		err = errors.New("the file is being written")
	}
	return piece{data: data, version: before}, err
}

var errIrregular = errors.New("not a regular file")

func versionOf(f File) (version, error) {
	info, err := f.Stat()
	if err != nil {
		return version{}, err
	}
	if !info.Mode().IsRegular() {
		return version{}, errIrregular
	}
	// A program can set the modification time back, but not the time of the last change.
	changed := changeTime(info)
	v := version{size: info.Size(), stamp: beforeTime + info.ModTime().UTC().Format(time.RFC3339Nano)}
	v.validator = v.stamp + strconv.FormatInt(changed.UnixNano(), 10)
	tick := 20 * time.Millisecond
	if changed.Nanosecond() == 0 {
		tick = coarsestTick // as on FAT
	}
	if time.Since(changed).Abs() < tick {
		v.young = tick
	}
	return v, nil
}

// lastingErrors are not waited out, so that an import refuses their files at once.
var lastingErrors = []error{
	errIrregular, ErrOutside, syscall.ENOENT, syscall.EACCES, syscall.EPERM, syscall.ENOTDIR, syscall.ELOOP,
	syscall.ENAMETOOLONG, syscall.ENXIO, syscall.EINVAL,
}

// blame says of an error whether it will last.
func blame(err error) error {
	if pathErr := (*fs.PathError)(nil); errors.As(err, &pathErr) {
		err = pathErr.Err
	}
	switch {
	case err == nil:
		return nil
	case slices.Contains(lastingErrors, err):
		return lasting("%w", err)
	}
	return brief("%w", err)
}

// beside judges the failure to read something near this file, such as its subtitles. That is gone only if this file is
// still there. If both are missing, their share may have dropped.
func (f file) beside(ctx context.Context, err error) error {
	if !Gone(err) {
		return err
	}
	if _, own := f.read(ctx, 0, 0, patience); own != nil {
		return passing("%v", err)
	}
	return err
}
