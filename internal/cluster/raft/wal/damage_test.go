package wal

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func readFiles(t *testing.T, dir string) map[string][]byte {
	entries, err := os.ReadDir(dir)
	require.NoError(t, err)
	files := map[string][]byte{}
	for _, entry := range entries {
		files[entry.Name()], err = os.ReadFile(filepath.Join(dir, entry.Name()))
		require.NoError(t, err)
	}
	return files
}

// folderOf is a disk with the given files, changed as the last map says. A nil file is missing.
func folderOf(t *testing.T, files, changed map[string][]byte) *vfs.MemFS {
	mem := vfs.NewCrashableMem()
	for name, data := range files {
		if other, ok := changed[name]; ok {
			data = other
		}
		if data != nil {
			file, err := mem.Create("/"+name, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.Write(slices.Clone(data))
			require.NoError(t, err)
			require.NoError(t, file.Close())
		}
	}
	return mem
}

// opened gives where a log ends, and whether it is intact. Opening it again changes neither.
func opened(t *testing.T, fs vfs.FS) (last uint64, intact bool) {
	for again := range 2 {
		l, err := Open(fs, "/", 2<<10)
		require.NoError(t, err)
		_, end := l.Bounds()
		if again == 1 {
			require.Equal(t, last, end.Index)
			require.Equal(t, intact, l.State().Intact)
		}
		last, intact = end.Index, l.State().Intact
		readAll(t, l)
		require.NoError(t, l.Close())
	}
	return last, intact
}

func overwritten(data []byte, at int, with []byte) []byte {
	data = slices.Clone(data)
	copy(data[at:], with)
	return data
}

func TestNoDamageLeavesAWitnessThatLacksEntries(t *testing.T) {
	dir, paths := written(t)
	files, noise := readFiles(t, dir), make([]byte, sector)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	for _, path := range paths {
		name := filepath.Base(path)
		data := files[name]
		damages := [][]byte{nil, make([]byte, len(data))}
		for at := 0; at < len(data); at += sector {
			damages = append(damages, data[:at], overwritten(data, at, make([]byte, sector)), overwritten(data, at, noise))
		}
		for at := fileHeader; at < len(data); at += 7 {
			damages = append(damages, overwritten(data, at, []byte{data[at] ^ 4}))
		}
		for i, damaged := range damages {
			last, intact := opened(t, folderOf(t, files, map[string][]byte{name: damaged}))
			require.True(t, last == 60 || !intact, "%s, damage %d: an intact log ends at entry %d", name, i, last)
		}
	}
}

// A power cut may lose the extent, and the logs of earlier releases have none.
func TestDamageBeforeAGoodRecordIsRotWhateverTheExtentSays(t *testing.T) {
	dir, paths := written(t)
	files := readFiles(t, dir)
	for _, path := range paths {
		name := filepath.Base(path)
		data := files[name]
		for at := 0; at+2*sector < recordsEnd(t, name, data); at += sector / 4 {
			last, intact := opened(t, folderOf(t, files, map[string][]byte{name: overwritten(data, at, make([]byte, sector)), "extent": nil}))
			require.False(t, intact, "%s, zeros at %d: an intact log ends at entry %d", name, at, last)
		}
	}
}

func recordsEnd(t *testing.T, name string, data []byte) int {
	var number uint64
	_, err := fmt.Sscanf(name, "%d.log", &number)
	require.NoError(t, err)
	end, _, err := scanSegment(number, data, func(Batch) error { return nil })
	require.NoError(t, err)
	return end
}

func TestRotInTheLastRecordsIsNoTornWrite(t *testing.T) {
	for _, size := range []int{10, 700, 3 * block, maxShadowed} {
		mem := vfs.NewCrashableMem()
		l, err := Open(mem, "/", 1<<20)
		require.NoError(t, err)
		for index := uint64(1); index <= 20; index++ {
			entry := Entry{Index: index, Term: 1, Data: slices.Repeat([]byte{'x'}, size)}
			require.NoError(t, l.Write(Batch{State: State{Intact: true}, Prev: Position{Index: index - 1, Term: min(index-1, 1)}, Entries: []Entry{entry}}))
			current := l.current()
			for _, length := range []int{1, 100, sector, block} {
				cut := mem.CrashClone(vfs.CrashCloneCfg{})
				file, err := cut.OpenReadWrite(l.path(current.number), vfs.WriteCategoryUnspecified)
				require.NoError(t, err)
				require.NoError(t, fill(file, max(current.size-length, fileHeader), current.size))
				require.NoError(t, file.Close())
				last, intact := opened(t, cut)
				require.True(t, last == index || !intact, "%d bytes rotted, and an intact log ends at entry %d of %d", length, last, index)
			}
		}
		require.NoError(t, l.Close())
	}
}

// A power cut leaves any of the last write's sectors on the disk.
func TestATornTailIsNoRot(t *testing.T) {
	dir, _ := written(t)
	rng := rand.New(rand.NewPCG(1, 0))
	for next := uint64(61); next < 100; next++ {
		before, data := readFiles(t, dir), make([]byte, rng.IntN(3000))
		_, _ = rand.NewChaCha8([32]byte{byte(next)}).Read(data)
		l, err := Open(vfs.Default, dir, 2<<10)
		require.NoError(t, err)
		require.NoError(t, l.Write(Batch{State: l.State(), Prev: Position{Index: next - 1, Term: 1}, Entries: []Entry{{Index: next, Term: 1, Data: data}}}))
		name := filepath.Base(l.path(l.current().number))
		require.NoError(t, l.Close())
		after := readFiles(t, dir)[name]
		for range 20 {
			torn := overwritten(make([]byte, len(after)), 0, before[name])
			for at := 0; at < len(torn); at += sector {
				if rng.IntN(2) == 0 {
					copy(torn[at:min(at+sector, len(torn))], after[at:])
				}
			}
			last, intact := opened(t, folderOf(t, before, map[string][]byte{name: torn}))
			require.True(t, intact)
			require.GreaterOrEqual(t, last, next-1)
		}
	}
}

func TestACrashWhileRotIsCutOffLeavesNoWitness(t *testing.T) {
	dir, paths := written(t)
	files, name := readFiles(t, dir), filepath.Base(paths[1])
	for steps, done := int32(0), false; !done; steps++ {
		mem := folderOf(t, files, map[string][]byte{name: overwritten(files[name], 2*sector, make([]byte, sector)), "extent": nil})
		var taken atomic.Int32
		l, err := Open(errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose && taken.Add(1) > steps {
				return errorfs.ErrInjected
			}
			return nil
		})), "/", 2<<10)
		done = err == nil
		if done {
			require.NoError(t, l.Close())
		}
		_, intact := opened(t, mem)
		require.False(t, intact, "after %d steps", steps)
	}
}

func TestRotInTheLastRecordAndItsShadowIsNoTornWrite(t *testing.T) {
	mem := vfs.NewCrashableMem()
	l, err := Open(mem, "/", 1<<20)
	require.NoError(t, err)
	defer l.Close()
	for index := uint64(1); index <= 5; index++ {
		began := max(l.current().size, fileHeader)
		require.NoError(t, l.Write(Batch{State: State{Intact: true}, Prev: Position{Index: index - 1, Term: min(index-1, 1)}, Entries: []Entry{{Index: index, Term: 1}}}))
		cut := mem.CrashClone(vfs.CrashCloneCfg{})
		file, err := cut.OpenReadWrite(l.path(l.current().number), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt(make([]byte, l.shadow.to-began), int64(began))
		require.NoError(t, err)
		require.NoError(t, file.Close())
		_, intact := opened(t, cut)
		require.False(t, intact, "entry %d is lost unnoticed", index)
	}
}

// badBlock is a disk on which one block of a file can't be read, until another file takes that one's name.
type badBlock struct {
	vfs.FS
	path string
	at   int64
}

func (d *badBlock) Rename(from, to string) error {
	if to == d.path {
		d.path = ""
	}
	return d.FS.Rename(from, to)
}

func (d *badBlock) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(path, options...)
	if err == nil && path == d.path {
		file = badFile{file, d.at}
	}
	return file, err
}

type badFile struct {
	vfs.File
	at int64
}

func (f badFile) ReadAt(p []byte, at int64) (int, error) {
	if at < f.at+block && f.at < at+int64(len(p)) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(p, at)
}

func TestABlockThatCannotBeReadIsRot(t *testing.T) {
	const entries, name = 60, "000000000001.log"
	dir := t.TempDir()
	l, err := Open(vfs.Default, dir, 256<<10)
	require.NoError(t, err)
	for index := range uint64(entries) {
		_, last := l.Bounds()
		require.NoError(t, l.Write(Batch{State: State{Term: 1, Intact: true}, Prev: last, Entries: []Entry{{Index: index + 1, Term: 1, Data: make([]byte, 300)}}}))
	}
	require.NoError(t, l.Close())
	files := readFiles(t, dir)
	end := recordsEnd(t, name, files[name])
	for at := 0; at < len(files[name]); at += block {
		last, intact := opened(t, &badBlock{folderOf(t, files, nil), "/" + name, int64(at)})
		require.Equal(t, last == entries, intact, "block at %d: the log ends at entry %d", at, last)
		require.True(t, intact || at < end, "block at %d holds no record", at)
	}
}
