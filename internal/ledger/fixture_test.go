package ledger

import (
	"fmt"
	"io"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

const term member.Epoch = 7

// fixture feeds a ledger as the log would.
type fixture struct {
	*Ledger
	t testing.TB
}

func onDisk(t testing.TB, fs vfs.FS, dir string) fixture {
	l, err := open(fs, dir, nil)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, l.Close()) })
	return fixture{l, t}
}

// onBothStores runs a test on ledgers in which nodes 1 to 5 have booted and "film" has 10 segments.
func onBothStores(t *testing.T, test func(*testing.T, fixture)) {
	t.Run("memory", func(t *testing.T) { test(t, fixture{OpenMemory(), t}.seeded()) })
	t.Run("pebble", func(t *testing.T) { test(t, onDisk(t, vfs.NewMem(), "ledger").seeded()) })
}

func (f fixture) seeded() fixture {
	f.run(Command{Boots: boots(5), Titles: []media.Title{title("film", 40*time.Second, 5)}})
	return f
}

func (f fixture) run(c Command) *Result { return f.raw(c.Encode()) }

func (f fixture) raw(data []byte) *Result {
	result, err := f.Apply(f.Applied()+1, term, data)
	require.NoError(f.t, err)
	return result.(*Result)
}

func (f fixture) claim(claims ...Claim) []Verdict { return f.run(Command{Claims: claims}).Claims }

func (f fixture) record(key media.Key) Record {
	r, ok, err := f.Record(key)
	require.NoError(f.t, err)
	require.True(f.t, ok, "%v has no record", key)
	return r
}

func (f fixture) filmTitle() *media.Title {
	t, _, err := f.Title("film")
	require.NoError(f.t, err)
	return t
}

func (f fixture) snapshot() []byte {
	_, r, err := f.Snapshot()
	require.NoError(f.t, err)
	defer r.Close()
	data, err := io.ReadAll(r)
	require.NoError(f.t, err)
	return data
}

// durable is what a state must have again after a start. The shape of its tree of settings is no part of that.
func durable(s *state) []any {
	rest := *s
	rest.settings, rest.subjects = settingTree{}, subjectLog{}
	return []any{rest, slices.Collect(s.settings.under(""))}
}

// content is everything stored except the applied index.
func (f fixture) content() map[string]string {
	_, err := f.catchUpStore()
	require.NoError(f.t, err)
	s := *f.state.Load()
	s.applied = 0
	pairs := map[string]string{string(spaceTally): string(s.encodeTally())}
	require.NoError(f.t, each(f.db, []byte{spaceTally + 1}, lastKey, func(key, value []byte) (bool, error) {
		pairs[string(key)] = string(value)
		return true, nil
	}))
	return pairs
}

func bootOf(node member.ID) member.Boot { return member.Boot(node) + 100 }

func boots(nodes member.ID) (notes []BootNote) {
	for n := member.ID(1); n <= nodes; n++ {
		notes = append(notes, BootNote{Node: n, Boot: bootOf(n)})
	}
	return notes
}

func receipts(nodes ...member.ID) (list []Receipt) {
	for _, n := range nodes {
		list = append(list, Receipt{Node: n, Boot: bootOf(n), Until: math.MaxUint32})
	}
	return list
}

func title(id media.TitleID, length time.Duration, popularity float64) media.Title {
	plan := media.StandInPlan(length, media.StandIn{Burn: 1, BytesScale: 1})
	return media.Title{ID: id, Name: "The tale of " + string(id), Popularity: popularity, Plan: plan}
}

func numbered(i int) media.TitleID { return media.TitleID(fmt.Sprintf("t%06d", i)) }

func catalogue(titles int) []media.Title {
	list := make([]media.Title, titles)
	for i := range list {
		list[i] = title(numbered(i), 90*time.Minute+time.Duration(i%600)*time.Second, float64(1_000_000/(i+1)))
	}
	return list
}

func film(index uint32) media.Key {
	return media.Key{Title: "film", Rendition: media.R720, Index: index}
}

func claim(key media.Key, body string, holders ...member.ID) Claim {
	return Claim{Key: key, Epoch: term, Digest: media.Sum([]byte(body)), Size: uint32(len(body)), Receipts: receipts(holders...)}
}
