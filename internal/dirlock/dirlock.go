// Package dirlock gives a folder to one process at a time, and tells which.
package dirlock

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// Name is the lock's file within the folder.
const Name = "lock"

// Acquire creates the folder if need be, and holds it until the result is closed or the process ends.
func Acquire(dir string) (io.Closer, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	f, err := os.OpenFile(filepath.Join(dir, Name), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	err = unix.FcntlFlock(f.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})
	if err == nil {
		return f, nil
	}
	f.Close()
	if errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EACCES) {
		return nil, fmt.Errorf("%s is in use by process %d", dir, Holder(dir))
	}
	return nil, fmt.Errorf("lock %s: %w", dir, err)
}

// Holder is the process that holds a folder, or 0. A process must not ask about a folder that it
// holds itself: closing any descriptor of the file would release its lock.
func Holder(dir string) int {
	f, err := os.Open(filepath.Join(dir, Name))
	if err != nil {
		return 0
	}
	defer f.Close()
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	if unix.FcntlFlock(f.Fd(), unix.F_GETLK, &lock) != nil || lock.Type == unix.F_UNLCK {
		return 0
	}
	return int(lock.Pid)
}
