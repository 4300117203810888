package ledger

import (
	"bytes"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

// crash opens what a power cut would leave of the ledger on fs.
func crash(t *testing.T, fs *vfs.MemFS) fixture {
	return onDisk(t, fs.CrashClone(vfs.CrashCloneCfg{}), "ledger")
}

func TestASnapshotIsFrozenAndReplacesEverything(t *testing.T) {
	source := fixture{OpenMemory(), t}.seeded()
	source.run(Command{Titles: catalogue(6000), Claims: []Claim{claim(film(1), "kept", 3, 4)}}) // several frames
	want := source.content()
	index, stream, err := source.Snapshot()
	require.NoError(t, err)
	source.claim(claim(film(2), "too late", 1, 2))
	data, err := io.ReadAll(stream)
	require.NoError(t, err)

	onBothStores(t, func(t *testing.T, f fixture) {
		f.run(Command{Claims: []Claim{claim(film(0), "dropped", 1, 2)}, Settings: []Setting{{Name: "dropped", Value: []byte{1}}}})
		var restored bool
		f.Watch(func(c Change) { restored = c.Restored })
		r := bytes.NewReader(append(slices.Clip(data), "more"...))

		got, err := f.Restore(r)
		require.NoError(t, err)
		assert.Equal(t, []member.LogIndex{index, index}, []member.LogIndex{got, f.Applied()})
		assert.True(t, restored)
		assert.Equal(t, len("more"), r.Len())
		assert.Equal(t, want, f.content())
		assert.Empty(t, f.Settings(""))
		assert.Equal(t, []Verdict{Accepted, Conflict}, f.claim(claim(film(0), "new", 1, 2), claim(film(1), "new", 1, 2)))
	})
}

func TestADamagedSnapshotChangesNothing(t *testing.T) {
	source := fixture{OpenMemory(), t}.seeded()
	source.claim(claim(film(1), "body", 3, 4))
	data := source.snapshot()
	onBothStores(t, func(t *testing.T, f fixture) {
		before := f.snapshot()
		for i := range data {
			_, err := f.Restore(bytes.NewReader(data[:i]))
			require.ErrorIs(t, err, io.ErrUnexpectedEOF)
			flipped := slices.Clone(data)
			flipped[i] ^= 0x10
			_, err = f.Restore(bytes.NewReader(flipped))
			require.Error(t, err, "byte %d", i)
		}
		header, end := len(snapshotMagic)+1, len(data)-8
		_, err := f.Restore(bytes.NewReader(slices.Concat(data[:header], data[end:])))
		require.ErrorIs(t, err, errDamaged, "a whole frame is missing")
		assert.Equal(t, before, f.snapshot())
	})
}

func TestAnEmptySnapshotEmptiesTheLedger(t *testing.T) {
	empty := fixture{OpenMemory(), t}.snapshot()
	onBothStores(t, func(t *testing.T, f fixture) {
		_, err := f.Restore(bytes.NewReader(empty))
		require.NoError(t, err)
		assert.Equal(t, empty, f.snapshot())
		assert.Nil(t, f.filmTitle())
	})
}

func TestFlushAndRestoreSurviveAPowerCut(t *testing.T) {
	fs := vfs.NewCrashableMem()
	f := onDisk(t, fs, "ledger").seeded()
	f.run(Command{Claims: []Claim{claim(film(0), "flushed", 1, 2)}, Settings: []Setting{{Name: "a", Value: []byte{}}}})
	index, err := f.Flush()
	require.NoError(t, err)
	flushed, state := f.snapshot(), f.state.Load()
	f.claim(claim(film(1), "only in the log", 1, 2))

	back := crash(t, fs)
	assert.Equal(t, index, back.Applied())
	assert.Equal(t, flushed, back.snapshot())
	assert.Equal(t, durable(state), durable(back.state.Load()))
	back.claim(claim(film(1), "only in the log", 1, 2))
	assert.Equal(t, f.snapshot(), back.snapshot(), "replaying the log gives the same ledger")

	back.claim(claim(film(2), "only in the snapshot", 1, 2))
	_, err = f.Restore(bytes.NewReader(back.snapshot()))
	require.NoError(t, err)
	assert.Equal(t, back.snapshot(), crash(t, fs).snapshot())
}

func TestReadersNeverMissARecordDuringRestores(t *testing.T) {
	onBothStores(t, func(t *testing.T, f fixture) {
		f.claim(claim(film(0), "body", 1, 2))
		data := f.snapshot()
		var stop atomic.Bool
		var readers sync.WaitGroup
		readers.Go(func() {
			for !stop.Load() {
				_, saved, err := f.Record(film(0))
				_, known, err2 := f.Title("film")
				if !saved || !known {
					t.Errorf("saved %v (%v), known %v (%v)", saved, err, known, err2)
					return
				}
			}
		})
		for range 30 {
			_, err := f.Restore(bytes.NewReader(data))
			assert.NoError(t, err)
			f.claim(claim(film(1), "body", 1, 2))
		}
		stop.Store(true)
		readers.Wait()
	})
}

func TestReadersNeverMissARecordOnItsWayToTheStore(t *testing.T) {
	onBothStores(t, func(t *testing.T, f fixture) {
		const segments = 3000
		f.recent.limit = 3
		f.run(Command{Titles: []media.Title{title("long", segments*media.SegmentLength, 1)}})
		var newest atomic.Pointer[media.Key]
		var stop atomic.Bool
		var readers sync.WaitGroup
		readers.Go(func() {
			for !stop.Load() {
				if key := newest.Load(); key != nil {
					_, found, _ := f.Record(*key)
					if saved, err := f.Saved(*key, 1); err != nil || !found || !saved[0] {
						t.Errorf("%v: found %v, saved %v, %v", key, found, saved, err)
						return
					}
				}
			}
		})
		for index := range uint32(segments) {
			key := media.Key{Title: "long", Index: index}
			f.claim(claim(key, "body", 1, 2))
			newest.Store(&key)
		}
		stop.Store(true)
		readers.Wait()
	})
}

func TestCloseEndsSnapshotsAndReads(t *testing.T) {
	f := onDisk(t, vfs.Default, t.TempDir()).seeded()
	_, stream, err := f.Snapshot()
	require.NoError(t, err)
	f.raw(nil) // so that there is something to flush
	require.NoError(t, f.Close())

	_, err = io.ReadAll(stream)
	require.Error(t, err)
	_, _, err = f.Record(film(0))
	require.ErrorIs(t, err, ErrClosed)
	_, err = f.Apply(9, term, Command{Boots: boots(6)}.Encode())
	require.ErrorIs(t, err, ErrClosed)
	_, err = f.Flush()
	require.ErrorIs(t, err, ErrClosed)
}
