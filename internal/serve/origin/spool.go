package origin

import (
	"errors"
	"hash/crc32"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// blockSize is the unit in which spooled bytes are checked.
	blockSize = 16 << 10
	// spoolWriters bounds the threads that a stuck disk can hold.
	spoolWriters = 8
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	buffers    = sync.Pool{New: func() any { return new([8 * blockSize]byte) }}

	errSpoolFull = errors.New("the spool has no room")
	errSpoolRot  = errors.New("spooled bytes have changed on the disk")
)

// Spool says where the segments of slow viewers wait when memory is short.
type Spool struct {
	Dir string
	// Free gives the bytes that the disk can spare now. If it is nil, nothing is spooled.
	Free func() uint64
}

// spool keeps checked segments in files that have no name and are never synced, so most are gone
// before the kernel writes them. Each block's checksum stays in memory, and every read is checked.
type spool struct {
	Spool
	writers      chan struct{}
	mostFiles    int64
	files, bytes atomic.Int64
}

func newSpool(cfg Spool, mostFiles int) *spool {
	return &spool{Spool: cfg, writers: make(chan struct{}, spoolWriters), mostFiles: int64(mostFiles)}
}

// spooled is one segment in the spool.
type spooled struct {
	spool *spool
	file  *os.File
	size  int64
	sums  []uint32
}

// write copies a segment into the spool, which never takes more of the disk than it leaves free.
func (s *spool) write(from io.ReaderAt, size int64) (content, error) {
	select {
	case s.writers <- struct{}{}:
		defer func() { <-s.writers }()
	case <-time.After(time.Second):
		return nil, errSpoolFull
	}
	e := &spooled{spool: s, size: size, sums: make([]uint32, 0, size/blockSize+1)}
	files, bytes := s.files.Add(1), s.bytes.Add(size)
	err := errSpoolFull
	if s.Free != nil && files <= s.mostFiles && uint64(bytes) <= s.Free() {
		err = e.fill(from)
	}
	if err != nil {
		e.release()
		return nil, err
	}
	return e, nil
}

func (e *spooled) fill(from io.ReaderAt) (err error) {
	e.file, err = createUnnamed(e.spool.Dir)
	if err != nil {
		return err
	}
	buffer := buffers.Get().(*[8 * blockSize]byte)
	defer buffers.Put(buffer)
	for offset := int64(0); offset < e.size; offset += int64(len(buffer)) {
		run := buffer[:min(int64(len(buffer)), e.size-offset)]
		if n, err := from.ReadAt(run, offset); n < len(run) {
			return err
		}
		for at := 0; at < len(run); at += blockSize {
			e.sums = append(e.sums, crc32.Checksum(run[at:min(at+blockSize, len(run))], castagnoli))
		}
		if _, err := e.file.Write(run); err != nil {
			return err
		}
	}
	return nil
}

// read gives checked bytes from offset on, as many as the buffer holds of whole blocks.
func (e *spooled) read(buffer []byte, offset int64) ([]byte, error) {
	first := offset / blockSize
	run := buffer[:min(int64(len(buffer)), e.size-first*blockSize)]
	if n, err := e.file.ReadAt(run, first*blockSize); n < len(run) {
		return nil, errors.Join(errSpoolRot, err)
	}
	for at := 0; at < len(run); at += blockSize {
		if crc32.Checksum(run[at:min(at+blockSize, len(run))], castagnoli) != e.sums[int(first)+at/blockSize] {
			return nil, errSpoolRot
		}
	}
	return run[offset%blockSize:], nil
}

func (e *spooled) ReadAt(to []byte, offset int64) (n int, err error) {
	buffer := buffers.Get().(*[8 * blockSize]byte)
	defer buffers.Put(buffer)
	for n < len(to) {
		if offset+int64(n) >= e.size {
			return n, io.EOF
		}
		run, err := e.read(buffer[:2*blockSize], offset+int64(n))
		if err != nil {
			return n, err
		}
		n += copy(to[n:], run)
	}
	return n, nil
}

func (e *spooled) release() {
	if e.file != nil {
		_ = e.file.Close() // its bytes are not wanted
	}
	e.spool.files.Add(-1)
	e.spool.bytes.Add(-e.size)
}

// createAndUnlink makes a file that is gone once it is closed.
func createAndUnlink(dir string) (*os.File, error) {
	file, err := os.CreateTemp(dir, "spool-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
