package disk_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/disk"
	"github.com/wick-cluster/wick/internal/storage/disk/disktest"
	"github.com/wick-cluster/wick/internal/storage/room"
)

func open(t *testing.T, fs vfs.FS) *disk.Store {
	t.Helper()
	s, err := disk.Open(disk.Config{Dir: "/data/n1/segments", FS: fs})
	require.NoError(t, err)
	return s
}

func segment(title media.TitleID, body string) (disk.Copy, []byte) {
	return disk.Copy{Key: media.Key{Title: title, Rendition: media.R720, Index: 7}, Digest: media.Sum([]byte(body))}, []byte(body)
}

func list(t *testing.T, s *disk.Store) (all []disk.Copy) {
	t.Helper()
	for c, err := range s.All() {
		require.NoError(t, err)
		all = append(all, c)
	}
	return all
}

// bothWays runs a test with bodies that go in packs, and with bodies that get files.
func bothWays(t *testing.T, test func(t *testing.T, padding string)) {
	t.Run("packs", func(t *testing.T) { test(t, strings.Repeat(".", 5_000)) })
	t.Run("files", func(t *testing.T) { test(t, strings.Repeat(".", 70_000)) })
}

func requireSound(t *testing.T, s *disk.Store, copies ...disk.Copy) {
	t.Helper()
	for _, c := range copies {
		_, err := s.Get(c)
		require.NoError(t, err)
	}
}

func TestCopiesOnARealDisk(t *testing.T) {
	bothWays(t, func(t *testing.T, padding string) {
		dir := filepath.Join(t.TempDir(), "segments")
		s, err := disk.Open(disk.Config{Dir: dir})
		require.NoError(t, err)
		first, body := segment("../odd.title", "one encode"+padding)
		second, other := segment("../odd.title", "another, with different bytes"+padding)
		require.NoError(t, s.Put(first, body))
		require.NoError(t, s.Put(second, other))
		require.NoError(t, s.Put(second, other))
		require.ErrorIs(t, s.Put(first, other), disk.ErrCorrupt)
		require.ElementsMatch(t, []disk.Copy{first, second}, list(t, s))

		got, err := s.Get(first)
		require.NoError(t, err)
		require.Equal(t, body, got)
		size, err := s.Size(first)
		require.NoError(t, err)
		require.EqualValues(t, len(body), size)
		require.NotZero(t, s.Health().Volume)

		require.NoError(t, s.Remove(first))
		_, err = s.Get(first)
		require.ErrorIs(t, err, disk.ErrMissing)

		require.NoError(t, os.RemoveAll(dir))
		require.NoError(t, s.Put(first, body), "the folder is made again")
		require.NoError(t, s.Compact())
		require.Equal(t, []disk.Copy{first}, list(t, s))
		s, err = disk.Open(disk.Config{Dir: dir})
		require.NoError(t, err)
		requireSound(t, s, first)
	})
}

func TestRotIsNeverReturnedAndSparesItsNeighbours(t *testing.T) {
	bothWays(t, func(t *testing.T, padding string) {
		device := disktest.NewDisk()
		s := open(t, device)
		c, body := segment("film", "first"+padding)
		neighbour, other := segment("film", "second"+padding)
		require.NoError(t, s.Put(c, body))
		require.NoError(t, s.Put(neighbour, other))
		require.NoError(t, device.Rot(body))
		_, err := s.Get(c)
		require.ErrorIs(t, err, disk.ErrCorrupt)

		s = open(t, device)
		_, err = s.Get(c)
		require.Error(t, err)
		require.NoError(t, s.Put(c, body))
		requireSound(t, s, c, neighbour)
		requireSound(t, open(t, device), c, neighbour)
	})
}

func TestAnUnreadableSectorCostsOnlyTheCopyThatItTouches(t *testing.T) {
	device := disktest.NewDisk()
	s := open(t, device)
	var all []disk.Copy
	for i := range 9 {
		c, body := segment("film", fmt.Sprint("copy ", i, strings.Repeat(".", 5000)))
		require.NoError(t, s.Put(c, body))
		all = append(all, c)
	}
	require.NoError(t, device.LoseSector([]byte("copy 4")))
	sound := slices.Delete(all, 4, 5)
	require.ElementsMatch(t, sound, list(t, open(t, device)))

	require.NoError(t, s.Remove(sound[0]))
	require.NoError(t, s.Purge(func(time.Duration) error { return nil }))
	require.ElementsMatch(t, sound[1:], list(t, open(t, device)))
	requireSound(t, s, sound[1:]...)
}

func TestALackOfFileDescriptorsIsNoFaultOfTheDisk(t *testing.T) {
	device := disktest.NewDisk()
	s := open(t, device)
	device.FailWrites(syscall.EMFILE)
	require.Error(t, s.Put(segment("film", "body")))
	require.Empty(t, s.Health().Fault)
}

// The power fails before every single operation, and keeps none or some of the unsynced data.
func TestAPowerCutKeepsEveryAcknowledgedCopy(t *testing.T) {
	bothWays(t, func(t *testing.T, padding string) {
		type crash struct {
			disk  *vfs.MemFS
			acked []disk.Copy
		}
		var (
			mem     = vfs.NewCrashableMem()
			random  = rand.New(rand.NewPCG(1, 2))
			acked   []disk.Copy
			crashes []crash
		)
		cut := func(errorfs.Op) error {
			for _, kept := range []int{0, 50} {
				crashes = append(crashes, crash{mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: random}), acked})
			}
			return nil
		}
		s := open(t, errorfs.Wrap(mem, errorfs.InjectorFunc(cut)))
		for i := range 12 {
			c, body := segment("film", fmt.Sprint(i%8, padding)) // the last four are rewrites
			require.NoError(t, s.Put(c, body))
			acked = append(acked, c)
		}
		removed := acked[4:8]
		acked = acked[:4]
		for _, c := range removed {
			require.NoError(t, s.Remove(c))
		}
		require.NoError(t, s.Compact())
		require.NoError(t, cut(errorfs.Op{}))

		for _, crash := range crashes {
			s := open(t, crash.disk)
			listed := list(t, s)
			require.Subset(t, listed, crash.acked)
			requireSound(t, s, listed...)
			for _, file := range (&disktest.Disk{Mem: crash.disk}).Files() {
				require.NotContains(t, file, ".tmp")
			}
		}
		require.ElementsMatch(t, acked, list(t, open(t, mem)), "what was removed has left the disk")
	})
}

func TestAFailedSyncIsNotAcknowledged(t *testing.T) {
	bothWays(t, func(t *testing.T, padding string) {
		device := disktest.NewDisk()
		s := open(t, device)
		c, body := segment("film", padding)
		require.NoError(t, s.Put(c, body))
		device.FailSyncs(syscall.EIO)
		require.ErrorIs(t, s.Put(c, body), syscall.EIO)
		requireSound(t, s, c)
		device.FailSyncs(nil)
		require.NoError(t, s.Put(c, body))
	})
}

// Each writer owns its copies, so it knows what every read must find, whatever Compact is doing.
func TestCompactionRacesWithEverythingElse(t *testing.T) {
	device := disktest.NewDisk()
	s := open(t, device)
	kept := make([][]disk.Copy, 4)
	var writers sync.WaitGroup
	for w := range kept {
		writers.Go(func() {
			for i := range 480 {
				c, body := segment("film", fmt.Sprint(w, "/", i, strings.Repeat(".", 15_000)))
				assert.NoError(t, s.Put(c, body))
				kept[w] = append(kept[w], c)
				if i%4 != 0 {
					assert.NoError(t, s.Remove(kept[w][0]))
					kept[w] = kept[w][1:]
				}
				_, err := s.Get(kept[w][i%len(kept[w])])
				assert.NoError(t, err)
				if w == 0 {
					assert.NoError(t, s.Compact())
				}
			}
		})
	}
	writers.Wait()
	all := slices.Concat(kept...)
	require.ElementsMatch(t, all, list(t, s))
	requireSound(t, open(t, device.Mem.CrashClone(vfs.CrashCloneCfg{})), all...)
}

func TestFaultsShowAndClearByThemselves(t *testing.T) {
	for want, fault := range map[string]func(*disktest.Disk) (cure func()){
		"disk full": func(d *disktest.Disk) func() {
			d.Free.Store(1 << 20)
			return func() { d.Free.Store(disktest.Capacity) }
		},
		"full": func(d *disktest.Disk) func() { // a quota, say, that free space does not show
			d.FailWrites(syscall.ENOSPC)
			return func() { d.FailWrites(nil) }
		},
		"disk failing": func(d *disktest.Disk) func() {
			d.FailWrites(syscall.EIO)
			return func() { d.FailWrites(nil) }
		},
		"disk stalled": (*disktest.Disk).Stall,
	} {
		t.Run(want, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				device := disktest.NewDisk()
				s := open(t, device)
				c, body := segment("film", "body")
				faultAfterAWhile := func() (fault string) {
					for range 7 {
						time.Sleep(time.Second)
						fault = s.Health().Fault
						synctest.Wait()
					}
					return fault
				}

				cure := fault(device)
				go func() { _ = s.Put(c, body) }()
				require.Contains(t, faultAfterAWhile(), want)
				require.Error(t, s.Put(c, body))
				cure()
				require.Empty(t, faultAfterAWhile())
				require.NoError(t, s.Put(c, body))
				require.NoError(t, s.Compact())
				require.LessOrEqual(t, len(device.Files()), 2, "failed writes leave nothing beside the copy and the probe")
			})
		})
	}
}

func TestATightDiskStillTakesCopies(t *testing.T) {
	device := disktest.NewDisk()
	s := open(t, device)
	require.True(t, s.Health().TakesPrewarm())
	device.Free.Store(disktest.Capacity / 50)
	require.NoError(t, s.Put(segment("film", "body")))
	require.Equal(t, room.Disk{Free: disktest.Capacity / 50, Total: disktest.Capacity, Stored: 4}, s.Health())
	require.False(t, s.Health().TakesPrewarm())
}

func TestAnIdleDiskThatHangsIsNoticed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		device := disktest.NewDisk()
		s := open(t, device)
		defer device.Stall()()
		for range 20 {
			s.Health()
			time.Sleep(time.Second)
		}
		require.True(t, s.Health().Stalled)
	})
}

func FuzzParseCopy(f *testing.F) {
	c, _ := segment("a/b.c d", "body")
	for _, seed := range []string{c.String(), "", "...", "t.720p.07." + c.Digest.String(), "x-1.tmp"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if c, err := disk.ParseCopy(text); err == nil {
			require.Equal(t, text, c.String())
		}
		if text != "" {
			c, _ := segment(media.TitleID(text), text)
			require.NotContains(t, c.String(), "/")
			back, err := disk.ParseCopy(c.String())
			require.NoError(t, err)
			require.Equal(t, c, back)
		}
	})
}

// removalWatch calls a function each time that a copy's file has been removed.
type removalWatch struct {
	vfs.FS
	removed func()
}

func (w removalWatch) Remove(name string) error {
	err := w.FS.Remove(name)
	if strings.Contains(name, "removed") {
		w.removed()
	}
	return err
}

func TestARecountDuringARemovalLosesNoBytesTwice(t *testing.T) {
	bothWays(t, func(t *testing.T, padding string) {
		kept, keptBody := segment("kept", "stays"+padding)
		removed, body := segment("removed", "goes"+padding)
		var s *disk.Store
		recounts := 0
		s = open(t, removalWatch{vfs.NewMem(), func() {
			require.Equal(t, []disk.Copy{kept}, list(t, s))
			s.Recount(uint64(len(keptBody)))
			recounts++
		}})
		require.NoError(t, s.Put(kept, keptBody))
		require.NoError(t, s.Put(removed, body))

		require.NoError(t, s.Remove(removed))
		require.Equal(t, 1, recounts)
		require.EqualValues(t, len(keptBody), s.Health().Stored)
	})
}
