package disk_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/disk"
	"github.com/wick-cluster/wick/internal/storage/disk/disktest"
)

func noRest(time.Duration) error { return nil }

// trapped is a store that calls a trap, once, before the next operation of its kind.
type trapped struct {
	*disk.Store
	device *disktest.Disk
	kind   errorfs.OpKind
	trap   atomic.Pointer[func() error]
}

// newTrapped gives a store whose one pack is mostly dead, and the copy that is left in it.
func newTrapped(t *testing.T, kind errorfs.OpKind) (*trapped, disk.Copy, []byte) {
	s := &trapped{device: disktest.NewDisk(), kind: kind}
	s.Store = open(t, errorfs.Wrap(s.device, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == s.kind {
			if trap := s.trap.Swap(nil); trap != nil {
				return (*trap)()
			}
		}
		return nil
	})))
	c, body := segment("deleted", "a line of its subtitles")
	require.NoError(t, s.Put(c, body))
	dead, padding := segment("other", strings.Repeat(".", 15_000))
	require.NoError(t, s.Put(dead, padding))
	require.NoError(t, s.Remove(dead))
	return s, c, body
}

func TestAPurgeCoversACompactionThatBeganBeforeIt(t *testing.T) {
	s, c, body := newTrapped(t, errorfs.OpFileReadAt)
	var purging sync.WaitGroup
	s.trap.Store(new(func() error {
		err := s.Remove(c)
		purging.Go(func() { assert.NoError(t, s.Purge(noRest)) })
		time.Sleep(100 * time.Millisecond) // in which a purge that does not wait lists the packs
		return err
	}))
	require.NoError(t, s.Compact())
	purging.Wait()
	require.False(t, s.device.Holds(body))
}

func TestAPurgeCoversAPackThatACompactionCouldNotDelete(t *testing.T) {
	s, c, body := newTrapped(t, errorfs.OpRemove)
	s.trap.Store(new(func() error { return syscall.EIO }))
	require.Error(t, s.Compact())
	require.NoError(t, s.Remove(c))
	require.NoError(t, s.Purge(noRest))
	require.False(t, s.device.Holds(body))
}

func TestAPurgeCoversATornEntry(t *testing.T) {
	device := disktest.NewDisk()
	s := open(t, device)
	kept, other := segment("other", "sound")
	require.NoError(t, s.Put(kept, other))
	c, body := segment("deleted", "the part that was written, and the rest")
	require.NoError(t, s.Put(c, body))
	require.NoError(t, device.Rot([]byte("and the rest")))

	s = open(t, device)
	require.NoError(t, s.Purge(noRest))
	require.False(t, device.Holds([]byte("the part that was written")))
	requireSound(t, s, kept)
}

// halting is a file system whose writes can report a failure after they were made.
type halting struct {
	vfs.FS
	fails *bool
}

type haltingFile struct {
	vfs.File
	fails *bool
}

func (h halting) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := h.FS.Create(name, category)
	return haltingFile{f, h.fails}, err
}

func (f haltingFile) WriteAt(p []byte, at int64) (int, error) {
	n, err := f.File.WriteAt(p, at)
	if *f.fails {
		return n - 1, syscall.ENOSPC
	}
	return n, err
}

func TestAPurgeCoversAWriteThatFailed(t *testing.T) {
	device, fails := disktest.NewDisk(), false
	s := open(t, halting{device, &fails})
	require.NoError(t, s.Put(segment("other", "sound")))
	c, body := segment("deleted", "a line of its subtitles")
	fails = true
	require.Error(t, s.Put(c, body))
	fails = false
	require.NoError(t, s.Purge(noRest))
	require.False(t, device.Holds(body))
}

func TestAPowerCutBringsBackNothingThatWasPurged(t *testing.T) {
	device := disktest.NewDisk()
	s := open(t, device)
	for range 2 { // the second time, every folder has been synced before
		for _, size := range []int{100, 1 << 20} { // in a pack, and in a file
			c, body := segment("deleted", strings.Repeat("x", size))
			require.NoError(t, s.Put(c, body))
			require.NoError(t, s.Remove(c))
		}
		require.NoError(t, s.Purge(noRest))
		require.Empty(t, list(t, open(t, device.Mem.CrashClone(vfs.CrashCloneCfg{}))))
	}
}

func TestAReadOnlyDiskNamesTheTitlesWhoseRemovalIsNotSynced(t *testing.T) {
	device := disktest.NewDisk()
	s := open(t, device)
	remove := func(title string) media.TitleID {
		c, body := segment("deleted", strings.Repeat("x", 1<<20))
		c.Key.Title = media.TitleID(title)
		require.NoError(t, s.Put(c, body))
		require.NoError(t, s.Remove(c))
		return c.Key.Title
	}
	early := remove("early")
	require.NoError(t, s.Purge(noRest))
	late := remove("late")
	device.FailSyncs(syscall.EROFS)
	for range 2 {
		var readOnly disk.ReadOnlyError
		require.ErrorAs(t, s.Purge(noRest), &readOnly)
		require.True(t, readOnly.MayBringBack(is(late)))
		require.False(t, readOnly.MayBringBack(is(early)))
	}
}

func TestARestartForgetsNoRemovalThatADiskHasYetToSync(t *testing.T) {
	device := disktest.NewDisk()
	c, body := segment("deleted", strings.Repeat("x", 1<<20))
	first := open(t, device)
	require.NoError(t, first.Put(c, body))
	require.NoError(t, first.Remove(c))

	second := open(t, device)
	device.FailSyncs(syscall.EROFS)
	require.NoError(t, second.Purge(noRest), "so the node says that it is clear")
	require.Empty(t, list(t, open(t, device.Mem.CrashClone(vfs.CrashCloneCfg{}))), "the disk is mounted again")
}

func is(id media.TitleID) func(media.TitleID) bool {
	return func(other media.TitleID) bool { return other == id }
}

// fillPack puts 200 copies in one pack, and removes every eighth of them, and the last.
func fillPack(t *testing.T, s *disk.Store) (kept []disk.Copy) {
	for i := range 200 {
		if i%8 == 0 || i == 199 {
			c, body := segment("deleted", fmt.Sprintf("%15000d secret", i))
			require.NoError(t, s.Put(c, body))
			require.NoError(t, s.Remove(c))
			continue
		}
		c, body := segment("kept", fmt.Sprintf("%15000d", i))
		require.NoError(t, s.Put(c, body))
		kept = append(kept, c)
	}
	return kept
}

func requirePurged(t *testing.T, device *disktest.Disk, kept []disk.Copy) {
	t.Helper()
	afterPowerCut := &disktest.Disk{Mem: device.Mem.CrashClone(vfs.CrashCloneCfg{})}
	require.False(t, afterPowerCut.Holds([]byte("secret")))
	s := open(t, afterPowerCut.Mem)
	require.ElementsMatch(t, kept, list(t, s))
	requireSound(t, s, kept...)
}

func TestAPurgeLeavesTheLedgerTheLastOfItsSpace(t *testing.T) {
	const free = 1 << 20 // a third of the pack
	s, other, otherBody := newTrapped(t, errorfs.OpRemove)
	kept := fillPack(t, s.Store)
	s.device.Free.Store(free)
	require.ErrorIs(t, s.Put(segment("refused", "a line")), disk.ErrFull)

	before, err := bytesOn(s.device)
	require.NoError(t, err)
	var peak int64
	s.trap.Store(new(func() (err error) { // the old pack is about to go
		peak, err = bytesOn(s.device)
		return err
	}))
	require.NoError(t, s.Purge(noRest))
	after, err := bytesOn(s.device)
	require.NoError(t, err)
	require.LessOrEqual(t, max(peak, after), before, "it takes no room")
	requirePurged(t, s.device, append(kept, other))

	require.NoError(t, s.Remove(other))
	require.NoError(t, s.Purge(noRest))
	require.False(t, s.device.Holds(otherBody), "a second purge of the same pack")

	s.device.Free.Store(disktest.Capacity)
	require.NoError(t, s.Purge(noRest))
	after, err = bytesOn(s.device)
	require.NoError(t, err)
	require.Less(t, after, before, "the pack shrinks once there is room")
	requirePurged(t, s.device, kept)
}

func TestAPurgeEndsThoughNoNewPackCanBeMade(t *testing.T) {
	s, other, _ := newTrapped(t, errorfs.OpCreate)
	kept := fillPack(t, s.Store)
	s.trap.Store(new(func() error { return syscall.ENOSPC })) // as with no free inode
	require.NoError(t, s.Purge(noRest))
	requirePurged(t, s.device, append(kept, other))
}

func TestAPurgeWithNoRoomIsRepeatedAfterAFailedSync(t *testing.T) {
	s, other, _ := newTrapped(t, errorfs.OpFileSync)
	kept := fillPack(t, s.Store)
	s.device.Free.Store(0)
	s.trap.Store(new(func() error { return syscall.EIO }))
	require.ErrorIs(t, s.Purge(noRest), syscall.EIO)
	require.NoError(t, s.Purge(noRest))
	requirePurged(t, s.device, append(kept, other))
}

func TestAReadThatMeetsAPurgeWithNoRoomFindsNoDamage(t *testing.T) {
	s, c, body := newTrapped(t, errorfs.OpFileReadAt)
	fillPack(t, s.Store)
	s.trap.Store(new(func() error {
		require.NoError(t, s.Put(c, body)) // so the entry that is being read is dead
		s.device.Free.Store(0)
		return s.Purge(noRest)
	}))
	requireSound(t, s.Store, c)
}

func TestAPackThatVanishesFromAFullDiskIsForgotten(t *testing.T) {
	device := disktest.NewDisk()
	s := open(t, device)
	fillPack(t, s)
	device.Free.Store(0)
	require.NoError(t, device.RemoveAll("/data/n1/segments/v1/packs"))
	require.NoError(t, s.Compact())
	require.Empty(t, list(t, s))
}

// tight is a real file system that reports no free space once it is told to.
type tight struct {
	vfs.FS
	full bool
}

func (d *tight) GetDiskUsage(dir string) (vfs.DiskUsage, error) {
	usage, err := d.FS.GetDiskUsage(dir)
	if d.full {
		usage.AvailBytes = 0
	}
	return usage, err
}

func TestAPurgeWithNoRoomOnARealDisk(t *testing.T) {
	device, dir := &tight{FS: vfs.Default}, t.TempDir()
	s, err := disk.Open(disk.Config{Dir: dir, FS: device})
	require.NoError(t, err)
	kept := fillPack(t, s)
	device.full = true
	require.NoError(t, s.Purge(noRest))
	requireSound(t, s, kept...)

	pack, err := os.ReadFile(filepath.Join(dir, "v1", "packs", "000000000000.pack"))
	require.NoError(t, err)
	require.False(t, bytes.Contains(pack, []byte("secret")))
}

func bytesOn(device *disktest.Disk) (total int64, _ error) {
	for _, file := range device.Files() {
		info, err := device.Mem.Stat(file)
		if err != nil {
			return 0, err
		}
		total += info.Size()
	}
	return total, nil
}
