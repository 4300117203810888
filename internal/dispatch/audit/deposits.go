package audit

import (
	"context"
	"errors"
	"io/fs"
	"math/bits"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/media"
)

const (
	// depositsLast is how long a host's list outlives its last deposit. Rented machines come and go by the thousand.
	depositsLast = 90 * 24 * time.Hour
	expireEvery  = 24 * time.Hour
)

// deposits is a member's folder of the tracks that workers have deposited. Each host has a file, with one name a line.
// No write is synced: the disk is also the log's, and another member has the same names.
type deposits struct {
	dir string

	mu      sync.Mutex
	expired time.Time // when old lists were last deleted
}

// file hashes the name, which a worker chooses.
func (d *deposits) file(host string) string {
	return filepath.Join(d.dir, media.Sum([]byte(host)).String())
}

func (d *deposits) add(host string, tracks []media.TitleID) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := os.MkdirAll(d.dir, 0o700); err != nil {
		return err
	}
	if time.Since(d.expired) > expireEvery {
		d.expire()
	}
	path, text := d.file(host), lines(tracks)
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, writeErr := file.WriteString(text)
	info, err := file.Stat()
	if err := errors.Join(writeErr, err, file.Close()); err != nil {
		return err
	}
	// Each start of a worker deposits much the same names again. Dropping repeats whenever the size passes a power of two
	// keeps a file in proportion to its distinct names.
	before := uint64(info.Size()) - uint64(len(text))
	if before > 0 && bits.Len64(before) < bits.Len64(uint64(info.Size())) {
		return rewrite(path, nil)
	}
	return nil
}

// handIn passes a host's tracks to record, and forgets them once that has succeeded.
func (d *deposits) handIn(ctx context.Context, host string, record func(context.Context, []media.TitleID) error) error {
	path := d.file(host)
	tracks, err := readTracks(path)
	if err != nil || len(tracks) == 0 {
		return err
	}
	for some := range slices.Chunk(tracks, tracksPerCall) {
		if err := record(ctx, some); err != nil {
			return err
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return rewrite(path, tracks) // another worker of the host may have deposited more meanwhile
}

// expire leaves for its next turn whatever it fails to delete.
func (d *deposits) expire() {
	d.expired = time.Now()
	entries, _ := os.ReadDir(d.dir)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > depositsLast {
			_ = os.Remove(filepath.Join(d.dir, entry.Name()))
		}
	}
}

// rewrite drops a file's repeats, and some tracks, which must be in order.
func rewrite(path string, without []media.TitleID) error {
	tracks, err := readTracks(path)
	if err != nil {
		return err
	}
	tracks = slices.DeleteFunc(tracks, func(name media.TitleID) bool {
		_, dropped := slices.BinarySearch(without, name)
		return dropped
	})
	if len(tracks) == 0 {
		return os.RemoveAll(path)
	}
	if err := os.WriteFile(path+".new", []byte(lines(tracks)), 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// readTracks gives the distinct names in a file, in order. A file that does not exist has none.
func readTracks(path string) (tracks []media.TitleID, _ error) {
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for name := range strings.FieldsSeq(string(text)) {
		tracks = append(tracks, media.TitleID(name))
	}
	slices.Sort(tracks)
	return slices.Compact(tracks), nil
}

// lines begins each name with a line break, since the line before it in a file may be torn.
func lines(tracks []media.TitleID) string {
	var text strings.Builder
	for _, name := range tracks {
		text.WriteString("\n" + string(name))
	}
	return text.String()
}
