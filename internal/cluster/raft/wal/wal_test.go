package wal

import (
	"bytes"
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

// model is what a log should hold.
type model struct {
	state      State
	membership []byte
	base       Position
	entries    []Entry
}

func (m model) at(index uint64) Position {
	if index == m.base.Index {
		return m.base
	}
	return m.entries[index-m.base.Index-1].Position()
}

func (m model) last() uint64 { return m.base.Index + uint64(len(m.entries)) }

// change draws a batch that a Raft node might write, and the model after it.
func (m model) change(rng *rand.Rand) (Batch, model) {
	b := Batch{Prev: m.at(m.last())}
	switch rng.IntN(12) {
	case 0:
		m.state.Term++
		m.base, m.entries = Position{Index: m.state.Commit + 1 + rng.Uint64N(9), Term: m.state.Term}, nil
		b.Prev, b.Reset, m.state.Commit = m.base, true, m.base.Index
	case 1, 2:
		m.state.Term++
		b.Prev = m.at(m.state.Commit + rng.Uint64N(m.last()-m.state.Commit+1))
	case 3:
		m.membership = fmt.Append(nil, rng.Int())
		b.Membership = m.membership
	}
	for i := range rng.Uint64N(4) {
		b.Entries = append(b.Entries, Entry{Index: b.Prev.Index + 1 + i, Term: m.state.Term, Data: bytes.Repeat([]byte{byte(rng.Int())}, 1+rng.IntN(3000))})
	}
	if len(b.Entries) > 0 {
		m.entries = slices.Concat(m.entries[:b.Prev.Index-m.base.Index], b.Entries)
	}
	if rng.IntN(3) == 0 {
		m.state.Commit += rng.Uint64N(m.last() - m.state.Commit + 1)
	}
	b.State = m.state
	return b, m
}

func (m model) matches(t *testing.T, l *Log, compacted uint64) bool {
	base, last := l.Bounds()
	if l.State() != m.state || !bytes.Equal(l.Membership(), m.membership) || last != m.at(m.last()) ||
		base.Index < m.base.Index || base != m.at(base.Index) {
		return false
	}
	require.LessOrEqual(t, base.Index, max(m.base.Index, compacted))
	return slices.EqualFunc(readAll(t, l), m.entries[base.Index-m.base.Index:], func(a, b Entry) bool {
		return a.Position() == b.Position() && bytes.Equal(a.Data, b.Data)
	})
}

func readAll(t *testing.T, l *Log) (entries []Entry) {
	base, last := l.Bounds()
	require.NoError(t, l.Read(base.Index, last.Index, func(e Entry) error {
		entries = append(entries, e)
		return nil
	}))
	return entries
}

func TestAWriteSurvivesWholeOrNotAtAll(t *testing.T) {
	for seed := range uint64(40) {
		rng := rand.New(rand.NewPCG(seed, 0))
		mem := vfs.NewCrashableMem()
		var failing atomic.Bool
		open := func() *Log {
			l, err := Open(errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if failing.Load() && op.Kind == errorfs.OpFileSyncData {
					return syscall.EIO
				}
				return nil
			})), "/log", 8<<10)
			require.NoError(t, err)
			return l
		}
		l, want, compacted := open(), model{state: State{Self: 1, Term: 1, Intact: true}}, uint64(0)
		require.NoError(t, l.Write(Batch{State: want.state}))
		for range 150 {
			b, next := want.change(rng)
			failing.Store(rng.IntN(4) == 0)
			err := l.Write(b)
			require.Equal(t, failing.Swap(false), err != nil)
			switch then := rng.IntN(4); {
			case then == 0:
				require.NoError(t, l.Close())
				mem = mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: rng.IntN(101), RNG: rand.New(rand.NewPCG(rng.Uint64(), 0))})
				l = open()
				if err != nil && want.matches(t, l, compacted) {
					continue
				}
			case err != nil:
				require.NoError(t, l.Write(b))
			case then == 1:
				through := rng.Uint64N(next.last() + 5)
				compact(t, l, through, rng.IntN(20_000))
				compacted = max(compacted, min(through, next.state.Commit))
			}
			want = next
			require.True(t, want.matches(t, l, compacted), "seed %d", seed)
		}
		require.NoError(t, l.Close())
	}
}

// written fills a log of several segments on the real disk, and returns its files.
func written(t *testing.T) (dir string, files []string) {
	dir = t.TempDir()
	l, err := Open(vfs.Default, dir, 2<<10)
	require.NoError(t, err)
	for i := range uint64(60) {
		require.NoError(t, l.Write(Batch{
			State:   State{Self: 1, Term: 1, Commit: i, Intact: true},
			Prev:    Position{Index: i, Term: min(i, 1)},
			Entries: []Entry{{Index: i + 1, Term: 1, Data: fmt.Appendf(nil, "entry %03d %200s", i+1, "")}},
		}))
		if l.spare != nil { // wait for it, so that segments don't grow
			next := <-l.spare
			l.spare <- next
		}
	}
	_, err = Open(vfs.Default, dir, 2<<10)
	require.ErrorContains(t, err, "is the node running?")
	require.NoError(t, l.Close())
	files, err = filepath.Glob(filepath.Join(dir, "*"+suffix))
	require.NoError(t, err)
	require.Greater(t, len(files), 3)
	return dir, files
}

func TestRotCostsTheLogItsStandingAsAWitness(t *testing.T) {
	for _, rotten := range []int{5, 30, 57} {
		dir, files := written(t)
		for _, name := range files {
			data, err := os.ReadFile(name)
			require.NoError(t, err)
			text, rot := fmt.Appendf(nil, "entry %03d", rotten), []byte("entry ???")
			data = bytes.ReplaceAll(data, inverted(text), rot) // a segment's last record would be mended from its shadow
			require.NoError(t, os.WriteFile(name, bytes.Replace(data, text, rot, 1), 0o600))
		}
		for range 2 {
			l, err := Open(vfs.Default, dir, 2<<10)
			require.NoError(t, err)
			require.False(t, l.State().Intact)
			require.Len(t, readAll(t, l), rotten-1)
			require.NoError(t, l.Close())
		}
	}
}

func TestAnotherVersionIsRefusedAndLeftAlone(t *testing.T) {
	dir, files := written(t)
	data, err := os.ReadFile(files[1])
	require.NoError(t, err)
	data[len(magic)]++
	require.NoError(t, os.WriteFile(files[1], data, 0o600))
	_, err = Open(vfs.Default, dir, 2<<10)
	require.ErrorContains(t, err, "format 2")
	for _, name := range files {
		require.FileExists(t, name)
	}
}

func TestAPinHoldsOffCompaction(t *testing.T) {
	dir, _ := written(t)
	l, err := Open(vfs.Default, dir, 2<<10)
	require.NoError(t, err)
	defer l.Close()
	unpin := l.Pin()
	compact(t, l, 60, 0)
	require.Len(t, readAll(t, l), 60)
	unpin()
	compact(t, l, 60, 0)
	require.ErrorIs(t, l.Read(0, 60, nil), ErrCompacted)
}

func FuzzSegment(f *testing.F) {
	seed := bytes.NewBufferString(magic + "\x01")
	for range 2 {
		require.NoError(f, appendRecord(seed, 1, []Batch{{Entries: []Entry{{Index: 1, Term: 1, Data: []byte("a")}}}}))
	}
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		end, _, err := scanSegment(1, data, func(Batch) error { return nil })
		if err != nil {
			return
		}
		again, rotten, err := scanSegment(1, data[:end], func(Batch) error { return nil })
		require.NoError(t, err)
		require.False(t, rotten)
		require.Equal(t, end, again)
	})
}

// BenchmarkWrite is one batch of the size that 200 nodes write 50 times a second.
func BenchmarkWrite(b *testing.B) {
	l, err := Open(vfs.Default, b.TempDir(), 1<<20)
	require.NoError(b, err)
	defer l.Close()
	data := make([]byte, 2400)
	for i := uint64(0); b.Loop(); i++ {
		require.NoError(b, l.Write(Batch{Prev: Position{Index: i, Term: 1}, Entries: []Entry{{Index: i + 1, Term: 1, Data: data}}}))
	}
}

func compact(t *testing.T, l *Log, through uint64, keep int) {
	before := l.Size()
	shrunk, err := l.Compact(through, keep)
	require.NoError(t, err)
	require.Equal(t, before-l.Size(), shrunk)
}

// BenchmarkOpen reads a log of 256 MiB from the page cache, as every start of a node does.
func BenchmarkOpen(b *testing.B) {
	const size, entry = 256 << 20, 8 << 10
	dir := b.TempDir()
	l, err := Open(vfs.Default, dir, 1<<20)
	require.NoError(b, err)
	for at := (Position{}); l.Size() < size; {
		batch := Batch{State: State{Term: 1}, Prev: at}
		for range 32 {
			at = Position{Index: at.Index + 1, Term: 1}
			batch.Entries = append(batch.Entries, Entry{Index: at.Index, Term: 1, Data: make([]byte, entry)})
		}
		require.NoError(b, l.Write(batch))
	}
	require.NoError(b, l.Close())
	b.SetBytes(size)
	for b.Loop() {
		l, err := Open(vfs.Default, dir, 1<<20)
		require.NoError(b, err)
		require.NoError(b, l.Close())
	}
}
