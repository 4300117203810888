// Package disktest provides a disk in memory that fills, stalls, fails and rots on cue.
package disktest

import (
	"bytes"
	"io"
	"io/fs"
	"path"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// Capacity is the size that a Disk reports.
const Capacity = 100 << 30

// Disk is a file system for store.Config.
type Disk struct {
	vfs.FS
	Mem  *vfs.MemFS // the same files, without the faults
	Free atomic.Uint64

	badSector atomic.Pointer[sector]

	mu       sync.Mutex
	failures map[errorfs.OpKind]error
	resumed  chan struct{} // nil unless stalled
}

// NewDisk makes an empty and healthy disk.
func NewDisk() *Disk {
	d := &Disk{Mem: vfs.NewCrashableMem()}
	d.FS = errorfs.Wrap(d.Mem, errorfs.InjectorFunc(d.inject))
	d.Free.Store(Capacity)
	return d
}

func (d *Disk) inject(op errorfs.Op) error {
	d.mu.Lock()
	failures, resumed := d.failures, d.resumed
	d.mu.Unlock()
	if resumed != nil {
		<-resumed
	}
	return failures[op.Kind]
}

// GetDiskUsage reports Free.
func (d *Disk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.Free.Load(), TotalBytes: Capacity}, nil
}

// FailWrites makes every write return err, or none if it is nil.
func (d *Disk) FailWrites(err error) { d.fail(map[errorfs.OpKind]error{errorfs.OpFileWriteAt: err}) }

// FailSyncs is FailWrites for syncs.
func (d *Disk) FailSyncs(err error) {
	d.fail(map[errorfs.OpKind]error{errorfs.OpFileSync: err, errorfs.OpFileSyncData: err})
}

// FailReads is FailWrites for reads.
func (d *Disk) FailReads(err error) { d.fail(map[errorfs.OpKind]error{errorfs.OpFileReadAt: err}) }

// FailListings is FailWrites for the listing of folders.
func (d *Disk) FailListings(err error) { d.fail(map[errorfs.OpKind]error{errorfs.OpList: err}) }

// Die makes every read and write fail.
func (d *Disk) Die() {
	d.fail(map[errorfs.OpKind]error{errorfs.OpFileReadAt: syscall.EIO, errorfs.OpFileWriteAt: syscall.EIO})
}

// Holds reports whether any file has these bytes.
func (d *Disk) Holds(body []byte) bool {
	return d.find(body, func(string, int64) error { return nil }) == nil
}

func (d *Disk) fail(failures map[errorfs.OpKind]error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.failures = failures
}

// Open gives a file whose reads fail where they touch the sector that LoseSector chose.
func (d *Disk) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.Open(name, opts...)
	if bad := d.badSector.Load(); err == nil && bad != nil && bad.file == name {
		return scratched{f, bad.at}, nil
	}
	return f, err
}

type sector struct {
	file string
	at   int64
}

type scratched struct {
	vfs.File
	at int64
}

func (f scratched) ReadAt(p []byte, offset int64) (int, error) {
	if offset <= f.at && f.at < offset+int64(len(p)) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(p, offset)
}

// LoseSector makes the place where body begins unreadable.
func (d *Disk) LoseSector(body []byte) error {
	return d.find(body, func(file string, at int64) error {
		d.badSector.Store(&sector{file, at})
		return nil
	})
}

// Stall blocks every operation until the result is called.
func (d *Disk) Stall() (resume func()) {
	resumed := make(chan struct{})
	d.mu.Lock()
	defer d.mu.Unlock()
	d.resumed = resumed
	return sync.OnceFunc(func() { close(resumed) })
}

// Files lists the paths of all files.
func (d *Disk) Files() []string { return d.filesUnder("/") }

func (d *Disk) filesUnder(dir string) (files []string) {
	names, _ := d.Mem.List(dir) // a folder that has just gone holds nothing
	for _, name := range names {
		name = path.Join(dir, name)
		if info, err := d.Mem.Stat(name); err == nil && info.IsDir() {
			files = append(files, d.filesUnder(name)...)
		} else if err == nil {
			files = append(files, name)
		}
	}
	return files
}

// Rot flips one bit of body, wherever it is stored.
func (d *Disk) Rot(body []byte) error {
	return d.find(body, func(file string, at int64) error { return d.overwrite(file, at, body[0]^1) })
}

func (d *Disk) find(body []byte, damage func(file string, at int64) error) error {
	err := fs.ErrNotExist
	for _, file := range d.Files() {
		data, readErr := d.read(file)
		if at := bytes.Index(data, body); readErr == nil && at >= 0 {
			err = damage(file, int64(at))
		}
	}
	return err
}

func (d *Disk) overwrite(file string, at int64, b byte) error {
	f, err := d.Mem.OpenReadWrite(file, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer f.Close()
	_, err = f.WriteAt([]byte{b}, at)
	return err
}

func (d *Disk) read(file string) ([]byte, error) {
	f, err := d.Mem.Open(file)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(f)
}
