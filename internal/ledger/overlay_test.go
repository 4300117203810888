package ledger

import (
	"math"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// fillable is a disk that takes no byte while it is full.
type fillable struct {
	vfs.FS
	full atomic.Bool
}

func newFillable() *fillable {
	d := &fillable{}
	d.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if d.full.Load() && op.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	}))
	return d
}

func (d *fillable) GetDiskUsage(dir string) (vfs.DiskUsage, error) {
	if _, err := d.Stat(dir); err != nil {
		return vfs.DiskUsage{}, err
	}
	if d.full.Load() {
		return vfs.DiskUsage{}, nil
	}
	return vfs.DiskUsage{AvailBytes: math.MaxInt64}, nil
}

func TestALedgerOpensAndWorksOnAFullDisk(t *testing.T) {
	disk := newFillable()
	f := onDisk(t, disk, "ledger").seeded()
	durable, err := f.Flush()
	require.NoError(t, err)
	before := f.content()
	require.NoError(t, f.Close())

	disk.full.Store(true)
	f = onDisk(t, disk, "ledger")
	require.Equal(t, before, f.content())
	for i := range 20 { // enough tables to be compacted with those on disk
		f.run(Command{Titles: catalogue(100 + i)})
		flushed, err := f.Flush()
		require.NoError(t, err)
		require.Equal(t, durable, flushed, "the log must keep the rest")
	}
	require.NotNil(t, f.filmTitle())
	require.False(t, f.MayReturnToDisk())

	disk.full.Store(false)
	require.True(t, f.MayReturnToDisk())
	require.NoError(t, f.Close())
	f = onDisk(t, disk, "ledger")
	require.False(t, f.InMemory())
	require.Equal(t, before, f.content())
}

// A node makes one in place of a ledger that is damaged.
func TestANewLedgerOpensOnAFullDisk(t *testing.T) {
	disk := newFillable()
	disk.full.Store(true)
	f := onDisk(t, disk, "ledger").seeded()
	require.True(t, f.InMemory())
	require.False(t, f.MayReturnToDisk())
	disk.full.Store(false)
	require.True(t, f.MayReturnToDisk())
}

// The disk reports room, as it does when only its user's quota of inodes is used up.
func TestADiskThatRefusesEveryNewFileCountsAsFull(t *testing.T) {
	disk := &fillable{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate {
			return syscall.ENOSPC
		}
		return nil
	}))}
	require.False(t, hasRoom(disk, "", roomToOpen))
}
