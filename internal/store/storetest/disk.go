// Package storetest provides a disk in memory that fills, stalls, fails and rots on cue.
package storetest

import (
	"io/fs"
	"path"
	"sync"
	"sync/atomic"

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

	mu      sync.Mutex
	failure error
	resumed chan struct{} // nil unless stalled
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
	failure, resumed := d.failure, d.resumed
	d.mu.Unlock()
	if resumed != nil {
		<-resumed
	}
	if op.Kind == errorfs.OpFileWriteAt {
		return failure
	}
	return nil
}

// GetDiskUsage reports Free.
func (d *Disk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.Free.Load(), TotalBytes: Capacity}, nil
}

// FailWrites makes every write return err, or none if it is nil.
func (d *Disk) FailWrites(err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.failure = err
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

// Rot flips one bit of the file with the given base name.
func (d *Disk) Rot(name string) error {
	for _, file := range d.Files() {
		if path.Base(file) != name {
			continue
		}
		f, err := d.Mem.OpenReadWrite(file, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		defer f.Close()
		first := make([]byte, 1)
		if _, err := f.ReadAt(first, 0); err != nil {
			return err
		}
		_, err = f.WriteAt([]byte{first[0] ^ 1}, 0)
		return err
	}
	return fs.ErrNotExist
}
