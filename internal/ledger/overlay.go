package ledger

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// Pebble has to write in order to open, and panics if it can't. So on a full disk the ledger leaves its
// folder as it is, reads the tables there, and keeps all else in memory. The node then serves its
// copies and gives them to others, and starts again once there is room.
var (
	// roomToOpen holds a new manifest and a small table, and the few empty files that go with them.
	roomToOpen = room{bytes: 1 << 20, files: 16}
	// roomToReturn is more, so that a disk at the edge causes no series of restarts.
	roomToReturn = room{bytes: 8 * roomToOpen.bytes, files: 8 * roomToOpen.files}
)

const probeName = "room"

// room is free space. A disk can run out of inodes, and so of files, while it has bytes.
type room struct{ bytes, files uint64 }

// ReportsRoom reports whether the disk of dir says that a ledger could open on it. It writes nothing.
func ReportsRoom(dir string) bool {
	return reportsBytes(vfs.Default, dir, roomToOpen.bytes) && reportsFiles(vfs.Default, dir, roomToOpen.files)
}

// HasRoom reports whether a ledger could open on the disk of dir. It writes, and so hangs if the disk does.
func HasRoom(dir string) bool { return hasRoom(vfs.Default, dir, roomToOpen) }

func reportsBytes(disk vfs.FS, dir string, bytes uint64) bool {
	usage, err := disk.GetDiskUsage(dir)
	return err != nil || usage.AvailBytes >= bytes
}

func reportsFiles(disk vfs.FS, dir string, files uint64) bool {
	var usage unix.Statfs_t
	if disk != vfs.Default || unix.Statfs(dir, &usage) != nil {
		return true
	}
	return usage.Files == 0 || usage.Ffree >= files // some file systems have no limit, and give no total
}

// hasRoom always tries the files, since a quota does not show in what the disk reports. It tries the bytes only if
// the disk reports few, since it may keep more back for root, or count wrongly.
func hasRoom(disk vfs.FS, dir string, need room) bool {
	if isNoRoom(disk.MkdirAll(dir, 0o700)) { // a folder that is not there yet can't be measured
		return false
	}
	if !takesFiles(disk, dir, need.files) {
		return false
	}
	return reportsBytes(disk, dir, need.bytes) || takesBytes(disk, dir, need.bytes)
}

func isNoRoom(err error) bool { return errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) }

func takesBytes(disk vfs.FS, dir string, bytes uint64) bool {
	path := disk.PathJoin(dir, probeName)
	file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return false
	}
	_, err = file.Write(make([]byte, bytes))
	return errors.Join(err, file.Sync(), file.Close(), disk.Remove(path)) == nil
}

// takesFiles is false only for want of room. Any other failure is the caller's to meet.
func takesFiles(disk vfs.FS, dir string, files uint64) bool {
	for i := range files {
		path := disk.PathJoin(dir, fmt.Sprint(probeName, i))
		file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return reportsFiles(disk, dir, files) && !isNoRoom(err)
		}
		_ = file.Close()                         // it is empty
		defer func() { _ = disk.Remove(path) }() // the next probe replaces one that stays
	}
	return true
}

// overlay is a copy of a folder in memory, in which empty files stand for the tables on disk. Pebble
// never rewrites a table, nor reuses its name.
type overlay struct {
	*vfs.MemFS
	disk   vfs.FS
	dir    string
	tables map[string]bool
	wanted atomic.Uint64 // the room for a snapshot that the disk lacks

	restored atomic.Bool // a snapshot has replaced all that the disk has
}

func newOverlay(disk vfs.FS, dir string) (*overlay, error) {
	o := &overlay{MemFS: vfs.NewMem(), disk: disk, dir: dir, tables: map[string]bool{}}
	names, err := disk.List(dir)
	if errors.Is(err, fs.ErrNotExist) { // it had no room
		err = nil
	}
	err = errors.Join(err, o.MkdirAll(dir, 0o700))
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if err := o.mirror(disk.PathJoin(dir, name)); err != nil {
			return nil, err
		}
	}
	return o, nil
}

func (o *overlay) mirror(path string) error {
	if info, err := o.disk.Stat(path); err != nil || info.IsDir() {
		return err
	}
	to, err := o.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer to.Close()
	o.tables[path] = strings.HasSuffix(path, ".sst")
	if o.tables[path] {
		return nil
	}
	from, err := o.disk.Open(path)
	if err != nil {
		return err
	}
	defer from.Close()
	_, err = io.Copy(to, from)
	return err
}

func (o *overlay) holder(path string) vfs.FS {
	if o.tables[path] {
		return o.disk
	}
	return o.MemFS
}

func (o *overlay) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	return o.holder(path).Open(path, options...)
}

func (o *overlay) Stat(path string) (vfs.FileInfo, error) { return o.holder(path).Stat(path) }

// InMemory reports whether the ledger was opened on a full disk, and so stores nothing there.
func (l *Ledger) InMemory() bool { return l.overlay != nil }

// MayReturnToDisk reports whether a ledger that is InMemory would no longer be, if it were opened again.
func (l *Ledger) MayReturnToDisk() bool {
	o := l.overlay
	if o == nil {
		return false
	}
	wanted := o.wanted.Load()
	fitsSnapshot := wanted == 0 || reportsBytes(o.disk, o.dir, wanted+roomToReturn.bytes)
	return fitsSnapshot && hasRoom(o.disk, o.dir, roomToReturn)
}
