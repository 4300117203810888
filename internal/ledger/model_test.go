package ledger

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

// TestReplicasAgreeWithAModel gives one log to a replica in memory and to one on a disk that keeps
// losing power, and holds every kind of read against a plain map.
func TestReplicasAgreeWithAModel(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	ids := []media.TitleID{"a", "a-", "ab"} // prefixes of each other
	const segments = 300
	someKey := func() media.Key {
		return media.Key{Title: ids[random.IntN(len(ids))], Rendition: media.Rendition(random.IntN(4)), Index: random.Uint32N(segments)}
	}
	fs := vfs.NewCrashableMem()
	memory, disk := fixture{OpenMemory(), t}, onDisk(t, fs, "ledger")
	model := map[media.Key]Record{}

	first := Command{Boots: boots(5)}
	for _, id := range ids {
		first.Titles = append(first.Titles, title(id, segments*4*time.Second, 1))
	}
	log := [][]byte{first.Encode()}
	memory.raw(log[0])
	for range 300 {
		var c Command
		var want []Verdict
		for range 1 + random.IntN(20) {
			a, b := member.ID(1+random.IntN(5)), member.ID(1+random.IntN(5))
			next := claim(someKey(), []string{"x", "y"}[random.IntN(2)], a, b)
			c.Claims = append(c.Claims, next)
			switch r, saved := model[next.Key]; {
			case saved && r.Digest == next.Digest:
				want = append(want, Duplicate)
			case saved:
				want = append(want, Conflict)
			case a == b:
				want = append(want, BadCopies)
			default:
				want = append(want, Accepted)
				model[next.Key] = Record{Digest: next.Digest, Size: 1, Epoch: term, Holders: []member.ID{a, b}}
			}
		}
		log = append(log, c.Encode())
		require.Equal(t, want, memory.run(c).Claims)

		switch random.IntN(20) {
		case 0:
			_, err := disk.Flush()
			require.NoError(t, err)
		case 1:
			fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(5, 6))})
			disk = onDisk(t, fs, "ledger")
		}
		disk.recent.limit = 100
		for _, data := range log[disk.Applied():] {
			disk.raw(data)
		}
	}
	require.Equal(t, memory.snapshot(), disk.snapshot())

	keys := slices.SortedFunc(maps.Keys(model), media.Key.Compare)
	for _, f := range []fixture{memory, disk} {
		var scanned []media.Key
		held := map[member.ID]uint64{}
		require.NoError(t, f.Scan(nil, func(key media.Key, r Record) bool {
			require.Equal(t, model[key], r)
			scanned = append(scanned, key)
			held[r.Holders[0]]++
			held[r.Holders[1]]++
			return true
		}))
		require.Equal(t, keys, scanned)
		require.EqualValues(t, len(keys), f.Records())
		for node, count := range held {
			require.Equal(t, count, f.Held(node))
		}

		scanned = nil
		require.NoError(t, f.Scan(&keys[9], func(key media.Key, _ Record) bool {
			scanned = append(scanned, key)
			return len(scanned) < 3
		}))
		require.Equal(t, keys[10:13], scanned)

		for range 100 {
			from := someKey()
			saved, err := f.Saved(from, random.Uint32N(30))
			require.NoError(t, err)
			for i, got := range saved {
				_, want := model[from.At(from.Index+uint32(i))]
				require.Equal(t, want, got)
			}
		}
	}
}

func FuzzApply(f *testing.F) {
	c := claim(film(1), "body", 1, 2)
	f.Add(Command{Claims: []Claim{c}, Moves: []Move{{Key: c.Key, Digest: c.Digest, From: []member.ID{1, 2}, Add: receipts(3, 4)}}}.Encode())
	f.Add(Command{Titles: []media.Title{title("film", 40*time.Second, 2), sourced("clip", "/a.mp4", "1")}}.Encode())
	f.Add(Command{Boots: boots(7), Settings: []Setting{{Name: "a", Value: []byte("b")}}}.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		l := fixture{OpenMemory(), t}.seeded()
		saved := claim(film(0), "saved", 1, 2)
		l.claim(saved)
		plan := l.filmTitle().Plan
		if _, err := l.Apply(l.Applied()+1, term, data); errors.Is(err, ErrNewerFormat) {
			return
		} else if err != nil {
			t.Fatal(err)
		}
		require.Equal(t, saved.Digest, l.record(film(0)).Digest)
		require.Equal(t, plan, l.filmTitle().Plan)
		titles, err := l.TitlesByPopularity(nil, 1<<20)
		require.NoError(t, err)
		require.Len(t, titles, l.TitleCount())

		twin := fixture{OpenMemory(), t}
		_, err = twin.Restore(bytes.NewReader(l.snapshot()))
		require.NoError(t, err)
		require.Equal(t, durable(l.state.Load()), durable(twin.state.Load()))
	})
}

func FuzzRestore(f *testing.F) {
	f.Add(fixture{OpenMemory(), f}.seeded().snapshot())
	f.Fuzz(func(t *testing.T, data []byte) {
		l := fixture{OpenMemory(), t}.seeded()
		before := l.snapshot()
		if _, err := l.Restore(bytes.NewReader(data)); err != nil {
			require.Equal(t, before, l.snapshot())
		}
	})
}

// FuzzStoredPair gets past the checksums that stop FuzzRestore: whatever a store holds, reads must not panic.
func FuzzStoredPair(f *testing.F) {
	seed := fixture{OpenMemory(), f}.seeded()
	seed.claim(claim(film(0), "body", 1, 2))
	for key, value := range seed.content() {
		f.Add([]byte(key), []byte(value))
	}
	f.Fuzz(func(t *testing.T, key, value []byte) {
		source := fixture{OpenMemory(), t}.seeded()
		b := source.db.newBatch(0)
		b.set(key, value)
		require.NoError(t, b.commit())
		l := OpenMemory()
		if _, err := l.Restore(bytes.NewReader(source.snapshot())); err != nil {
			return
		}
		_, _ = l.TitlesByPopularity(nil, 10)
		_, _ = l.Saved(film(0), 10)
		_ = l.Scan(nil, func(key media.Key, _ Record) bool { return key.String() != "" })
		_, _ = l.Apply(l.Applied()+1, term, Command{Claims: []Claim{claim(film(0), "x", 1, 2)}, Titles: []media.Title{sourced("film", "", "")}}.Encode())
	})
}
