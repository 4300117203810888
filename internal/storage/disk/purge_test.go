package disk_test

import (
	"fmt"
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

	"github.com/wick-cluster/wick/internal/known"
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

func TestAPurgeLeavesTheLedgerTheLastOfItsSpace(t *testing.T) {
	const free = 1 << 20
	s, _, _ := newTrapped(t, errorfs.OpRemove)
	for i := range 200 { // three times what is free, and all in one pack
		require.NoError(t, s.Put(segment("kept", fmt.Sprintf("%15000d", i))))
	}
	s.device.Free.Store(free)
	require.ErrorIs(t, s.Put(segment("refused", "a line")), disk.ErrFull)

	before, err := bytesOn(s.device)
	require.NoError(t, err)
	var peak int64
	s.trap.Store(new(func() (err error) { // the old pack is about to go
		peak, err = bytesOn(s.device)
		return err
	}))
	_ = s.Purge(noRest) // it may refuse, or make do with the room that there is
	known.Bug(t, "it fills the disk", func(t require.TestingT) { require.Less(t, peak-before, int64(free), "it fills the disk") })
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
