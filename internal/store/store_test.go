package store_test

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/store"
	"github.com/wick-cluster/wick/internal/store/storetest"
)

func open(t *testing.T, fs vfs.FS) *store.Store {
	t.Helper()
	s, err := store.Open(store.Config{Dir: "/data/n1/segments", FS: fs})
	require.NoError(t, err)
	return s
}

func segment(title media.TitleID, body string) (store.Copy, []byte) {
	return store.Copy{Key: media.Key{Title: title, Rendition: media.R720, Index: 7}, Digest: media.Sum([]byte(body))}, []byte(body)
}

func list(t *testing.T, s *store.Store) (all []store.Copy) {
	t.Helper()
	for c, err := range s.All() {
		require.NoError(t, err)
		all = append(all, c)
	}
	return all
}

func TestCopiesOnARealDisk(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "segments")
	s, err := store.Open(store.Config{Dir: dir})
	require.NoError(t, err)
	first, body := segment("../odd.title", "one encode")
	second, other := segment("../odd.title", "another, with different bytes")
	require.NoError(t, s.Put(first, body))
	require.NoError(t, s.Put(second, other))
	require.ErrorIs(t, s.Put(first, other), store.ErrCorrupt)
	require.ElementsMatch(t, []store.Copy{first, second}, list(t, s))

	got, err := s.Get(first)
	require.NoError(t, err)
	require.Equal(t, body, got)
	for size, want := range map[int]bool{len(body): true, len(body) + 1: false} {
		has, err := s.Has(first, uint32(size))
		require.NoError(t, err)
		require.Equal(t, want, has)
	}

	require.NoError(t, s.Remove(first))
	_, err = s.Get(first)
	require.ErrorIs(t, err, store.ErrMissing)

	require.NoError(t, os.RemoveAll(dir))
	require.Empty(t, list(t, s))
	require.NoError(t, s.Put(second, other), "the folder is made again")
}

func TestRotIsNeverReturned(t *testing.T) {
	disk := storetest.NewDisk()
	s := open(t, disk)
	c, body := segment("film", "body")
	require.NoError(t, s.Put(c, body))
	require.NoError(t, disk.Rot(c.String()))
	_, err := s.Get(c)
	require.ErrorIs(t, err, store.ErrCorrupt)
	require.NoError(t, s.Put(c, body))
	_, err = s.Get(c)
	require.NoError(t, err)
}

// The power fails before every single operation, and keeps none or some of the unsynced data.
func TestAPowerCutKeepsEveryAcknowledgedCopy(t *testing.T) {
	type crash struct {
		disk  *vfs.MemFS
		acked []store.Copy
	}
	var (
		mem     = vfs.NewCrashableMem()
		random  = rand.New(rand.NewPCG(1, 2))
		acked   []store.Copy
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
		c, body := segment("film", strings.Repeat("x", 9000+i%8)) // the last four are rewrites
		require.NoError(t, s.Put(c, body))
		acked = append(acked, c)
	}
	require.NoError(t, cut(errorfs.Op{}))

	for _, crash := range crashes {
		s := open(t, crash.disk)
		listed := list(t, s)
		require.Subset(t, listed, crash.acked)
		for _, c := range listed {
			_, err := s.Get(c)
			require.NoError(t, err)
		}
		require.Len(t, (&storetest.Disk{Mem: crash.disk}).Files(), len(listed), "unfinished files are gone")
	}
}

func TestFaultsShowAndClearByThemselves(t *testing.T) {
	for want, fault := range map[string]func(*storetest.Disk) (cure func()){
		"disk full": func(d *storetest.Disk) func() {
			d.Free.Store(1 << 20)
			return func() { d.Free.Store(storetest.Capacity) }
		},
		"full": func(d *storetest.Disk) func() { // a quota, say, that free space does not show
			d.FailWrites(syscall.ENOSPC)
			return func() { d.FailWrites(nil) }
		},
		"disk failing": func(d *storetest.Disk) func() {
			d.FailWrites(syscall.EIO)
			return func() { d.FailWrites(nil) }
		},
		"disk stalled": (*storetest.Disk).Stall,
	} {
		t.Run(want, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				disk := storetest.NewDisk()
				s := open(t, disk)
				c, body := segment("film", "body")
				faultAfterAWhile := func() (fault string) {
					for range 4 {
						time.Sleep(time.Second)
						fault = s.Health().Fault
						synctest.Wait()
					}
					return fault
				}

				cure := fault(disk)
				go func() { _ = s.Put(c, body) }()
				require.Contains(t, faultAfterAWhile(), want)
				require.Error(t, s.Put(c, body))
				require.Empty(t, disk.Files(), "a failed write leaves nothing behind")
				cure()
				require.Empty(t, faultAfterAWhile())
				require.NoError(t, s.Put(c, body))
			})
		})
	}
}

func TestATightDiskStillTakesCopies(t *testing.T) {
	disk := storetest.NewDisk()
	s := open(t, disk)
	require.False(t, s.Health().Tight)
	disk.Free.Store(storetest.Capacity / 50)
	require.NoError(t, s.Put(segment("film", "body")))
	require.Eventually(t, func() bool { return s.Health() == store.Health{Tight: true, Free: storetest.Capacity / 50} }, 10*time.Second, time.Millisecond)
}

func FuzzParseCopy(f *testing.F) {
	c, _ := segment("a/b.c d", "body")
	for _, seed := range []string{c.String(), "", "...", "t.720p.07." + c.Digest.String(), "x-1.tmp"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if c, err := store.ParseCopy(text); err == nil {
			require.Equal(t, text, c.String())
		}
		if text != "" {
			c, _ := segment(media.TitleID(text), text)
			require.NotContains(t, c.String(), "/")
			back, err := store.ParseCopy(c.String())
			require.NoError(t, err)
			require.Equal(t, c, back)
		}
	})
}
