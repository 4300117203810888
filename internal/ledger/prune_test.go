package ledger

import (
	"bytes"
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

const prunedSegments = 12

// pruneModel has the record of every segment that was ever given a hash.
type pruneModel struct {
	random  *rand.Rand
	records map[media.Key]Record
	earlier []Adoption // as backups would have them
}

func (m *pruneModel) someKey() media.Key {
	rendition := []media.Rendition{media.R360, media.R720, media.R720.In(media.SlowH264)}[m.random.IntN(3)]
	return media.Key{Title: []media.TitleID{"a", "ab"}[m.random.IntN(2)], Rendition: rendition, Index: m.random.Uint32N(prunedSegments)}
}

// draw gives a command, and does to the model what it must do to a ledger.
func (m *pruneModel) draw() (c Command, want Result) {
	key, body := m.someKey(), []string{"x", "x", "x", "yy"}[m.random.IntN(4)]
	holder := member.ID(1 + m.random.IntN(4))
	made := claim(key, body, holder, holder+1)
	was, known := m.records[key]
	switch kind := m.random.IntN(10); {
	case kind == 0:
		c.Prune = []Pruning{{First: key, Count: m.random.Uint32N(2 * prunedSegments)}}
		want.Pruned = m.prune(c.Prune[0])
	case kind == 1 && len(m.earlier) > 0:
		found := m.earlier[m.random.IntN(len(m.earlier))]
		c.Adopt, want.Adopted = []Adoption{found}, []Verdict{Duplicate}
		if m.records[found.Key].Facts.Pruned && !found.Record.Facts.Pruned { // copies win over the lack of them
			found.Record.Epoch = term
			m.records[found.Key], want.Adopted = found.Record, []Verdict{Accepted}
		}
	case kind == 2 && !known:
		m.records[key] = Record{Digest: made.Digest, Size: made.Size, Facts: Facts{Pruned: true}}
		c.Adopt, want.Adopted = []Adoption{{Key: key, Record: m.records[key]}}, []Verdict{Accepted}
	case kind == 3 && len(was.Holders) > 0:
		c.Evict, want.Evicted = []Eviction{{Key: key, Digest: was.Digest, From: was.Holders}}, []Verdict{Accepted}
		was.Holders, was.Facts.Archived = nil, true
		m.records[key] = was
	case kind == 4 && known && len(was.Holders) == 0:
		c.Moves, want.Moves = []Move{{Key: key, Digest: made.Digest, Add: made.Receipts}}, []Verdict{m.save(made)}
	case kind == 5 && was.Facts.Pruned: // repair was adding copies
		c.Moves = []Move{{Key: key, Digest: was.Digest, From: []member.ID{7, 8}, Keep: []member.ID{7, 8}, Add: made.Receipts}}
		want.Moves = []Verdict{Unknown}
	case known && !was.Facts.Pruned && was.Digest == made.Digest:
		c.Claims, want.Claims = []Claim{made}, []Verdict{Duplicate}
	default:
		c.Claims, want.Claims = []Claim{made}, []Verdict{m.save(made)}
	}
	if r, known := m.records[key]; known {
		m.earlier = append(m.earlier, Adoption{Key: key, Record: r})
	}
	return c, want
}

func (m *pruneModel) save(c Claim) Verdict {
	r, known := m.records[c.Key]
	if !known {
		r = c.Record()
	} else if r.Digest != c.Digest {
		return Conflict
	}
	if r.Facts.Pruned {
		r.Epoch = term
	}
	r.Holders, r.Facts.Pruned = c.Record().Holders, false
	m.records[c.Key] = r
	return Accepted
}

func (m *pruneModel) prune(p Pruning) (dropped Dropped) {
	for i := range p.Count {
		key := p.First.At(p.First.Index + i)
		if r := m.records[key]; len(r.Holders) > 0 {
			dropped = Dropped{dropped.Segments + 1, dropped.Bytes + 2*int64(r.Size)}
			r.Holders, r.Facts.Pruned = nil, !r.Facts.Archived
			m.records[key] = r
		}
	}
	return dropped
}

// check holds every kind of read against the model.
func (m *pruneModel) check(t *testing.T, f fixture) {
	saved := maps.Clone(m.records)
	maps.DeleteFunc(saved, func(_ media.Key, r Record) bool { return r.Facts.Pruned })
	plain := func(r Record) Record {
		r.Holders = append([]member.ID(nil), r.Holders...)
		return r
	}
	for range 8 {
		key := m.someKey()
		kept, isPruned, err := f.Pruned(key)
		require.NoError(t, err)
		require.Equal(t, m.records[key].Facts.Pruned, isPruned, key)
		record, isSaved, err := f.Record(key)
		require.NoError(t, err)
		require.Equal(t, saved[key], plain(record), key)
		if !isSaved {
			require.Equal(t, m.records[key], plain(kept), key)
		}
		marks, err := f.Saved(key.At(0), prunedSegments)
		require.NoError(t, err)
		track, err := f.TrackRecords(key.At(0), prunedSegments)
		require.NoError(t, err)
		for i := range uint32(prunedSegments) {
			require.Equal(t, saved[key.At(i)], plain(track[i]))
			require.Equal(t, saved[key.At(i)].Size > 0, marks[i], key.At(i))
		}
	}
	listed, scanned, hashed, copies := map[media.Key]Record{}, map[media.Key]Record{}, map[media.Key]Record{}, 0
	for _, id := range []media.TitleID{"a", "ab"} {
		require.NoError(t, f.EachRecord(id, func(key media.Key, r Record) { listed[key], copies = plain(r), copies+len(r.Holders) }))
	}
	require.NoError(t, f.Scan(nil, func(key media.Key, r Record) bool { scanned[key] = plain(r); return true }))
	require.NoError(t, f.ScanHashes(nil, func(key media.Key, r Record) bool { hashed[key] = plain(r); return true }))
	require.Equal(t, saved, listed)
	require.Equal(t, saved, scanned)
	require.Equal(t, m.records, hashed)
	require.EqualValues(t, len(saved), f.Records())
	require.EqualValues(t, copies, f.Copies())
}

// One replica goes through snapshots, so it must find in its store what the other has in memory.
func TestAHashOutlastsRandomPruning(t *testing.T) {
	for seed := range uint64(4) {
		m := &pruneModel{random: rand.New(rand.NewPCG(seed, 1)), records: map[media.Key]Record{}}
		replicas := []fixture{{OpenMemory(), t}, onDisk(t, vfs.NewMem(), "ledger")}
		for _, f := range replicas {
			f.run(Command{Boots: boots(5), Titles: []media.Title{title("a", prunedSegments*4*time.Second, 1), title("ab", prunedSegments*4*time.Second, 1)}})
		}
		for range 400 {
			c, want := m.draw()
			for _, f := range replicas {
				require.Equal(t, &want, f.run(c), "%+v", c)
			}
			switch m.random.IntN(12) {
			case 0:
				_, err := replicas[1].Restore(bytes.NewReader(replicas[1].snapshot()))
				require.NoError(t, err)
			case 1, 2:
				m.check(t, replicas[m.random.IntN(2)])
			}
		}
		require.Equal(t, replicas[0].snapshot(), replicas[1].snapshot())

		f := replicas[1]
		f.run(Command{Delete: []Deletion{{ID: "a", Whole: true}}})
		f.run(Command{Erase: []media.TitleID{"a"}})
		maps.DeleteFunc(m.records, func(key media.Key, _ Record) bool { return key.Title == "a" })
		m.check(t, f)
	}
}

func TestATitleThatIsWarmedOrSuspectMeanwhileIsNotPruned(t *testing.T) {
	for _, meanwhile := range []Command{
		{Edits: []Edit{{ID: "film", Warm: new(true)}}},
		{Settings: []Setting{{Name: SuspectPrefix + "film", Value: []byte("n2")}}},
		{Settings: []Setting{{Name: BrokenPrefix + "film", Value: []byte{0xa0}}}},
	} {
		f := fixture{OpenMemory(), t}.seeded()
		f.claim(claim(film(0), "body", 1, 2))
		f.run(meanwhile)
		require.Zero(t, f.run(Command{Prune: []Pruning{{First: film(0), Count: 10}}}).Pruned)
		require.Len(t, f.record(film(0)).Holders, 2)
	}
}

func TestATitleThatIsWarmedForItsPreparedLadderMeanwhileLosesOnlyQuickRungs(t *testing.T) {
	f := fixture{OpenMemory(), t}.seeded()
	quick, slow := film(0), film(0)
	slow.Rendition = slow.Rendition.In(media.SlowH264)
	f.claim(claim(quick, "body", 1, 2))
	f.claim(claim(slow, "body", 1, 2))
	f.run(Command{Edits: []Edit{{ID: "film", WarmPrepared: true}}})
	require.Equal(t, 1, f.run(Command{Prune: []Pruning{{First: quick, Count: 1}, {First: slow, Count: 1}}}).Pruned.Segments)
	require.Len(t, f.record(slow).Holders, 2)
}

func TestATitleCountsAsPrunedUntilItsFirstSegmentIsSavedAgain(t *testing.T) {
	f := fixture{OpenMemory(), t}.seeded()
	var states []bool
	for _, c := range []Command{
		{Claims: []Claim{claim(film(0), "body", 1, 2)}},
		{Prune: []Pruning{{First: film(0), Count: 10}}},
		{Claims: []Claim{claim(film(5), "late prewarm", 1, 2)}},
		{Claims: []Claim{claim(film(0), "body", 1, 2)}},
	} {
		f.run(c)
		isPruned, err := f.IsPruned(f.filmTitle())
		require.NoError(t, err)
		states = append(states, isPruned)
	}
	require.Equal(t, []bool{false, true, true, false}, states)
}

func TestOnlyWhatPutsATitleOnOfferRestartsItsIdleness(t *testing.T) {
	f := fixture{OpenMemory(), t}.seeded()
	var restarts []int
	for i, edit := range []Edit{{Popularity: new(9.0), Media: "film"}, {Withdrawn: new(true)}, {Withdrawn: new(false)}, {Withdrawn: new(false)}, {Until: new(media.Date(5))}} {
		edit.ID = "film"
		require.Empty(t, f.run(Command{Edits: []Edit{edit}}).Refused)
		opened, err := f.Opened("film")
		require.NoError(t, err)
		require.NotZero(t, opened)
		if opened == f.Applied() {
			restarts = append(restarts, i)
		}
	}
	require.True(t, slices.Equal([]int{2, 4}, restarts), restarts)
}
