package origin

import (
	"errors"
	"io"
	"os"
	"sync/atomic"
)

// RestRoom is where a handover may put the rests of replies, and how many bytes of them. The disk comes first.
type RestRoom struct {
	Dir          string
	Disk, Memory int64
}

var errNoRestRoom = errors.New("neither the disk nor the memory has room for the rest of a reply")

// byteBudget is a number of bytes that several goroutines use up.
type byteBudget struct{ left atomic.Int64 }

func (b *byteBudget) take(bytes int64) bool {
	if b.left.Add(-bytes) >= 0 {
		return true
	}
	b.left.Add(bytes)
	return false
}

// rest is the file that gets what a connection is owed.
type rest struct {
	file     *os.File
	size     int64
	inMemory bool
}

// write appends to a rest, and moves it to memory once the disk takes no more.
func (e *handover) write(r *rest, p []byte) error {
	size := int64(len(p))
	if !r.inMemory && e.disk.take(size) && r.writeToDisk(e.dir, p) == nil {
		return nil
	}
	if !r.inMemory {
		if err := e.moveToMemory(r); err != nil {
			return err
		}
	}
	if !e.memory.take(size) {
		return errNoRestRoom
	}
	return r.append(p)
}

func (r *rest) writeToDisk(dir string, p []byte) (err error) {
	if r.file == nil {
		r.file, err = createUnnamed(dir)
		if err != nil {
			return err
		}
	}
	return r.append(p)
}

func (r *rest) append(p []byte) error {
	_, err := r.file.WriteAt(p, r.size)
	if err == nil {
		r.size += int64(len(p))
	}
	return err
}

func (e *handover) moveToMemory(r *rest) error {
	if !e.memory.take(r.size) {
		return errNoRestRoom
	}
	file, err := CreateInMemory()
	if err != nil {
		return err
	}
	if r.file != nil {
		_, err = io.Copy(file, io.NewSectionReader(r.file, 0, r.size))
		_ = r.file.Close() // nothing more is wanted of it
		e.disk.left.Add(r.size)
	}
	r.file, r.inMemory = file, true
	return err
}
