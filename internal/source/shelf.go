package source

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// shelfPatience is how long anyone waits for the disk. Sums only save a reading, so no work depends on it.
	shelfPatience = time.Second
	// maxOverdue bounds the threads that a hung disk can hold.
	maxOverdue = 64
)

// shelf is a folder with a file of sums for each digest. With no name, it keeps nothing.
type shelf struct {
	dir     string
	overdue atomic.Int32 // the operations that still run, and that nobody waits for
}

func sumsName(file uint64) string { return fmt.Sprintf("%016x", file) }

func (s *shelf) get(r run) []uint64 {
	var sums []uint64
	if s.inTime(func() { sums = s.read(r) }) {
		return sums
	}
	return nil
}

func (s *shelf) put(r run) {
	data := appendSums(nil, r.Sums...)
	s.inTime(func() { s.write(r, data) })
}

// inTime starts an operation, and reports whether it has ended. It does not wait while an earlier one is overdue.
func (s *shelf) inTime(operation func()) bool {
	overdue := s.overdue.Load()
	if s.dir == "" || overdue >= maxOverdue {
		return false
	}
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		operation()
	}()
	if overdue == 0 {
		select {
		case <-ended:
			return true
		case <-time.After(shelfPatience):
		}
	}
	s.overdue.Add(1)
	go func() {
		<-ended
		s.overdue.Add(-1)
	}()
	return false
}

func (s *shelf) open(r run, flags int) (*os.File, error) {
	if r.First < 0 || r.First > blocksIn(maxSize) || r.Count < 0 || r.Count > extentOf(maxSize) {
		return nil, errors.New("no such sums are kept")
	}
	if flags&os.O_CREATE != 0 {
		_ = os.MkdirAll(s.dir, 0o700) // the opening tells
	}
	return os.OpenFile(filepath.Join(s.dir, sumsName(r.File)), flags, 0o600)
}

func (s *shelf) read(r run) (sums []uint64) {
	file, err := s.open(r, os.O_RDONLY)
	if err != nil {
		return nil
	}
	defer file.Close()
	data := make([]byte, 8*r.Count)
	n, _ := file.ReadAt(data, 8*r.First) // too few won't add up
	for sum := range slices.Chunk(data[:n-n%8], 8) {
		sums = append(sums, binary.BigEndian.Uint64(sum))
	}
	return sums
}

func (s *shelf) write(r run, data []byte) {
	if file, err := s.open(r, os.O_WRONLY|os.O_CREATE); err == nil {
		defer file.Close()
		_, _ = file.WriteAt(data, 8*r.First) // a full disk costs only a reading
	}
}
