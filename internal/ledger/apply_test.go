package ledger

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

func TestTheFirstHashWins(t *testing.T) {
	onBothStores(t, func(t *testing.T, f fixture) {
		first, same, other := claim(film(0), "first", 1, 2), claim(film(0), "first", 3, 4), claim(film(0), "other", 3, 4)
		assert.Equal(t, []Verdict{Accepted, Duplicate, Conflict}, f.claim(first, same, other), "within one entry")
		assert.Equal(t, []Verdict{Duplicate, Conflict}, f.claim(same, other), "in a later entry")
		_, err := f.Flush()
		require.NoError(t, err)
		f.coverage.clear()
		assert.Equal(t, []Verdict{Duplicate, Conflict}, f.claim(same, other), "with nothing cached")

		assert.Equal(t, Record{Digest: first.Digest, Size: 5, Epoch: term, Holders: []member.ID{1, 2}}, f.record(film(0)))
		assert.Equal(t, []uint64{1, 1, 1, 0}, []uint64{f.Records(), f.Held(1), f.Held(2), f.Held(3)})
	})
}

func TestRefusedClaimsChangeNothing(t *testing.T) {
	cases := map[string]struct {
		spoil func(*Claim)
		want  Verdict
	}{
		"deposed epoch":       {func(c *Claim) { c.Epoch-- }, StaleEpoch},
		"future epoch":        {func(c *Claim) { c.Epoch++ }, StaleEpoch},
		"unknown title":       {func(c *Claim) { c.Key.Title = "fil" }, Unknown},
		"past the end":        {func(c *Claim) { c.Key.Index = 10 }, Unknown},
		"far past the end":    {func(c *Claim) { c.Key.Index = 1<<32 - 1 }, Unknown},
		"unknown rendition":   {func(c *Claim) { c.Key.Rendition = 4 }, Unknown},
		"one copy":            {func(c *Claim) { c.Receipts = receipts(1) }, BadCopies},
		"one node twice":      {func(c *Claim) { c.Receipts = receipts(1, 1) }, BadCopies},
		"an earlier boot":     {func(c *Claim) { c.Receipts[1].Boot-- }, BadCopies},
		"a node with no boot": {func(c *Claim) { c.Receipts[1] = Receipt{Node: 9, Until: 1000} }, BadCopies},
		"an expired receipt":  {func(c *Claim) { c.Receipts[1].Until = 1 }, BadCopies},
	}
	onBothStores(t, func(t *testing.T, f fixture) {
		before := f.content()
		for name, tc := range cases {
			c := claim(film(9), "body", 1, 2)
			tc.spoil(&c)
			assert.Equal(t, []Verdict{tc.want}, f.claim(c), name)
			assert.Equal(t, before, f.content(), name)
		}
		assert.Equal(t, []Verdict{Accepted}, f.claim(claim(film(9), "body", 1, 2)))
	})
}

func TestOnlyGoodReceiptsMakeHolders(t *testing.T) {
	onBothStores(t, func(t *testing.T, f fixture) {
		c := claim(film(0), "body", 1, 2, 3)
		c.Receipts[0].Until = f.Applied() + 1 // good in the very next entry
		c.Receipts[1].Until = f.Applied()
		require.Equal(t, []Verdict{Accepted}, f.claim(c))
		assert.Equal(t, []member.ID{1, 3}, f.record(film(0)).Holders)
	})
}

func TestARestartVoidsReceiptsForGood(t *testing.T) {
	onBothStores(t, func(t *testing.T, f fixture) {
		late := BootNote{Node: 2, Boot: bootOf(2), Seen: f.Applied()}
		f.run(Command{Boots: []BootNote{{Node: 2, Boot: 999, Seen: f.Applied()}}})
		f.run(Command{Boots: []BootNote{late}})
		assert.Equal(t, member.Boot(999), f.Boot(2))
		assert.Equal(t, []Verdict{BadCopies}, f.claim(claim(film(0), "body", 1, 2)))
	})
}

func TestVoidWithdrawsReceiptsOfOneBoot(t *testing.T) {
	onBothStores(t, func(t *testing.T, f fixture) {
		old, fresh := claim(film(0), "body", 1, 2), claim(film(0), "body", 1, 2)
		old.Receipts[1].Until, fresh.Receipts[1].Until = 50, 51
		voids := []Void{{Node: 2, Boot: bootOf(2), Through: 50}, {Node: 2, Boot: bootOf(2), Through: 9}, {Node: 2, Boot: 1, Through: 99}}
		assert.Equal(t, []Verdict{BadCopies, Accepted}, f.run(Command{Voids: voids, Claims: []Claim{old, fresh}}).Claims)
		f.run(Command{Boots: boots(2)})
		stored, err := loadState(f.db)
		require.NoError(t, err)
		assert.Equal(t, durable(f.state.Load()), durable(stored))
		assert.EqualValues(t, 50, f.Voided(2), "a repeated note of the same boot withdraws nothing")
		f.run(Command{Boots: []BootNote{{Node: 2, Boot: 999}}})
		assert.Zero(t, f.Voided(2))
	})
}

func TestAdoptionNeverReplacesAHash(t *testing.T) {
	onBothStores(t, func(t *testing.T, f fixture) {
		f.claim(claim(film(0), "newer", 1, 2))
		old := Record{Digest: media.Sum([]byte("old")), Size: 3, Epoch: 2, Holders: []member.ID{8, 9}}
		alone := old
		alone.Holders = []member.ID{8, 8, 0}
		result := f.run(Command{Adopt: []Adoption{
			{Key: film(0), Record: old}, {Key: film(10), Record: old}, {Key: film(1), Record: alone},
			{Key: film(1), Record: old}, {Key: film(1), Record: old},
		}})
		assert.Equal(t, []Verdict{Conflict, Unknown, BadCopies, Accepted, Duplicate}, result.Adopted)
		assert.Equal(t, old, f.record(film(1)))
		assert.Equal(t, []uint64{2, 1}, []uint64{f.Records(), f.Held(9)})
	})
}

func TestMoveIsACompareAndSwap(t *testing.T) {
	type nodes = []member.ID
	onBothStores(t, func(t *testing.T, f fixture) {
		c := claim(film(0), "body", 1, 2)
		move := func(from, keep nodes, add ...member.ID) Move {
			return Move{Key: c.Key, Digest: c.Digest, From: from, Keep: keep, Add: receipts(add...)}
		}
		good := move(nodes{2, 1}, nodes{2}, 3)
		unsaved, otherBytes, rebooted := good, good, move(nodes{1, 2}, nodes{2}, 3)
		unsaved.Key.Index++
		otherBytes.Digest[0]++
		rebooted.Add[0].Boot++

		result := f.run(Command{Claims: []Claim{c}, Moves: []Move{
			unsaved, otherBytes, rebooted,
			move(nodes{1}, nodes{1}, 3), move(nodes{1, 2}, nodes{4}, 3, 5), move(nodes{1, 2}, nodes{2}, 2),
			good, good,
		}})
		assert.Equal(t, []Verdict{Unknown, Conflict, BadCopies, Moved, BadCopies, BadCopies, Accepted, Moved}, result.Moves)
		assert.Equal(t, Record{Digest: c.Digest, Size: 4, Epoch: term, Holders: nodes{2, 3}}, f.record(c.Key))

		assert.Equal(t, []Verdict{Accepted}, f.run(Command{Moves: []Move{move(nodes{2, 3}, nil, 4, 3)}}).Moves)
		assert.Equal(t, []uint64{1, 0, 0, 1, 1}, []uint64{f.Records(), f.Held(1), f.Held(2), f.Held(3), f.Held(4)})
	})
}

func TestClaimsSeeTheirEntrysImport(t *testing.T) {
	onBothStores(t, func(t *testing.T, f fixture) {
		c := Command{Titles: catalogue(1), Claims: []Claim{claim(media.Key{Title: numbered(0)}, "body", 1, 2)}}
		assert.Equal(t, []Verdict{Accepted}, f.run(c).Claims)
		c.Titles[0].Name = "Renamed"
		assert.Equal(t, []Verdict{Duplicate}, f.run(c).Claims, "an update of a title keeps its coverage")
	})
}

func TestCoverageFillsIntoOneRun(t *testing.T) {
	const places = 200
	c, added := coverage{}, map[uint32]bool{}
	for _, place := range rand.New(rand.NewPCG(1, 2)).Perm(places) {
		c.add(uint32(place))
		added[uint32(place)] = true
		for other := range uint32(places + 1) {
			require.Equal(t, added[other], c.has(other))
		}
	}
	assert.Equal(t, []run{{0, places}}, c.runs)
}

func TestSettings(t *testing.T) {
	onBothStores(t, func(t *testing.T, f fixture) {
		a, b := Setting{Name: "warm/a", Value: []byte{}}, Setting{Name: "warm/b", Value: []byte("b")}
		f.run(Command{Settings: []Setting{b, a, {Name: "other", Value: []byte("x")}}})
		assert.Equal(t, []Setting{a, b}, f.Settings("warm/"), "an empty value is not a deletion")
		f.run(Command{Settings: []Setting{{Name: "warm/a"}}})
		_, ok := f.Setting("warm/a")
		assert.False(t, ok)
		assert.Len(t, f.Settings(""), 2)
	})
}

func TestWatchersSeeWhatTheyAreTold(t *testing.T) {
	onBothStores(t, func(t *testing.T, f fixture) {
		var told []media.Key
		f.Watch(func(c Change) {
			assert.Equal(t, c.Index, f.Applied())
			for _, key := range c.Saved {
				f.record(key)
				told = append(told, key)
			}
		})
		f.claim(claim(film(3), "a", 1, 2), claim(film(4), "b", 1), claim(film(3), "a", 1, 2))
		assert.Equal(t, []media.Key{film(3)}, told)
	})
}

func TestMalformedCommandsChangeNothing(t *testing.T) {
	onBothStores(t, func(t *testing.T, f fixture) {
		whole := Command{
			Claims: []Claim{claim(film(0), "body", 1, 2)}, Titles: []media.Title{title("new", time.Minute, 1)},
			Settings: []Setting{{Name: "a", Value: []byte("b")}},
		}.Encode()
		before := f.content()
		for n := 1; n < len(whole); n++ {
			assert.Contains(t, f.raw(whole[:n]).Refused, "malformed")
		}
		assert.Contains(t, f.raw(append(whole, 0)).Refused, "malformed")
		assert.Equal(t, &Result{}, f.raw(nil))
		assert.Equal(t, before, f.content())
		assert.EqualValues(t, len(whole)+2, f.Applied())
	})
}

func TestAReplicaStopsRatherThanDiverge(t *testing.T) {
	onBothStores(t, func(t *testing.T, f fixture) {
		_, err := f.Apply(2, term, append([]byte(commandMagic), byte(member.Newest+1)))
		require.ErrorIs(t, err, ErrNewerFormat)
		_, err = f.Apply(1, term, nil)
		require.ErrorContains(t, err, "already at 1")
		assert.EqualValues(t, 1, f.Applied())
	})
}
