package disk_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/storage/disk"
)

// fillPacks stores so many copies of 16 kB, of which a pack takes 512.
func fillPacks(t testing.TB, s *disk.Store, count int) (copies []disk.Copy) {
	for i := range count {
		c, body := segment("small", fmt.Sprint(i, strings.Repeat(".", 16_000)))
		require.NoError(t, s.Put(c, body))
		copies = append(copies, c)
	}
	return copies
}

func TestAStoreServesBeforeItHasReadItsOlderPacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewMem()
		s := open(t, fs)
		packed := fillPacks(t, s, 4*512)
		video, body := segment("film", strings.Repeat("v", 70_000))
		require.NoError(t, s.Put(video, body))

		slowDisk := make(chan struct{})
		s = open(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if strings.HasSuffix(op.Path, "00.pack") {
				<-slowDisk
			}
			return nil
		})))
		require.False(t, s.Empty())
		requireSound(t, s, video, packed[len(packed)-1])
		require.NoError(t, s.Put(segment("film", strings.Repeat("w", 70_000))))

		ended := make(chan struct{}, 3)
		for _, mustWait := range []func(){
			func() { requireSound(t, s, packed[0]) },
			func() { assert.NoError(t, s.Remove(packed[1])) },
			func() { assert.GreaterOrEqual(t, len(list(t, s)), len(packed)+1) },
		} {
			go func() {
				mustWait()
				ended <- struct{}{}
			}()
		}
		synctest.Wait()
		require.Empty(t, ended)
		close(slowDisk)
		synctest.Wait()
		require.Len(t, ended, 3)
		require.NotContains(t, list(t, s), packed[1])
	})
}

// BenchmarkOpenWithAGibibyteOfPacks gives the time until the store answers, and until it knows every copy.
func BenchmarkOpenWithAGibibyteOfPacks(b *testing.B) {
	config := disk.Config{Dir: b.TempDir()}
	s, err := disk.Open(config)
	require.NoError(b, err)
	fillPacks(b, s, 1<<16)
	var answers time.Duration
	for b.Loop() {
		began := time.Now()
		s, err = disk.Open(config)
		require.NoError(b, err)
		require.False(b, s.Empty())
		answers += time.Since(began)
		require.NoError(b, s.Compact())
	}
	b.ReportMetric(answers.Seconds()*1000/float64(b.N), "ms-to-answer")
}
