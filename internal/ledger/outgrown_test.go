package ledger

import (
	"bytes"
	"io"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
)

// tight is a disk that has room to open a ledger, but none for a snapshot until it is freed.
type tight struct {
	vfs.FS
	freed atomic.Bool
}

func newTight() *tight {
	d := &tight{}
	d.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if !d.freed.Load() && op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, "staging") {
			return syscall.ENOSPC
		}
		return nil
	}))
	return d
}

func (d *tight) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.freed.Load() {
		return vfs.DiskUsage{AvailBytes: 1 << 30}, nil
	}
	return vfs.DiskUsage{AvailBytes: roomToReturn.bytes}, nil
}

// largeSnapshot has more bytes than a tight disk.
func largeSnapshot(t *testing.T) []byte {
	source := onDisk(t, vfs.NewMem(), "ledger")
	source.run(Command{Settings: []Setting{{Name: "large", Value: make([]byte, roomToReturn.bytes)}}})
	_, stream, err := source.Snapshot()
	require.NoError(t, err)
	defer stream.Close()
	snapshot, err := io.ReadAll(stream)
	require.NoError(t, err)
	return snapshot
}

// restoredAtTheNextStart has a snapshot fail for want of room, opens the ledger again, and repeats it.
func restoredAtTheNextStart(t *testing.T, disk *tight, memoryLimit uint64) (fixture, error) {
	snapshot := largeSnapshot(t)
	f := onDisk(t, disk, "ledger")
	f.memoryLimit = memoryLimit
	_, err := f.Restore(bytes.NewReader(snapshot))
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.NoError(t, f.Close())

	f = onDisk(t, disk, "ledger")
	_, err = f.Restore(bytes.NewReader(snapshot))
	return f, err
}

func TestASnapshotThatDoesNotFitIsKeptInMemoryUntilItDoes(t *testing.T) {
	disk := newTight()
	f, err := restoredAtTheNextStart(t, disk, maxInMemory)
	require.NoError(t, err)
	require.False(t, f.MayReturnToDisk())

	disk.freed.Store(true)
	require.True(t, f.MayReturnToDisk())
	require.NoError(t, f.Close())
	require.NoError(t, onDisk(t, disk, "ledger").Close())
	disk.freed.Store(false)
	require.False(t, onDisk(t, disk, "ledger").InMemory(), "the lack of room is forgotten")
}

func TestASnapshotInMemoryOutlivesTheReturnToDisk(t *testing.T) {
	disk, log := newTight(), slog.New(slog.DiscardHandler)
	f, err := restoredAtTheNextStart(t, disk, maxInMemory)
	require.NoError(t, err)
	f.run(Command{Titles: catalogue(10)})
	want, applied := f.content(), f.Applied()
	require.ErrorIs(t, f.WriteBack(log), syscall.ENOSPC)

	disk.freed.Store(true)
	require.NoError(t, f.WriteBack(log))
	require.NoError(t, f.Close())
	disk.freed.Store(false) // the ledger has taken that room
	f = onDisk(t, disk, "ledger")
	require.False(t, f.InMemory())
	require.Equal(t, applied, f.Applied())
	require.Equal(t, want, f.content())
}

func TestASnapshotThatFitsNeitherTheDiskNorTheMemoryIsStillTaken(t *testing.T) {
	_, err := restoredAtTheNextStart(t, newTight(), 1<<20)
	known.Bug(t, "no room for a snapshot", func(t require.TestingT) { require.NoError(t, err) })
}
