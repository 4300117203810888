package ledger

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

func TestANodeReadsWhatItsPresentBootSaid(t *testing.T) {
	onBothStores(t, func(t *testing.T, f fixture) {
		require.Equal(t, member.Oldest, f.Reads(1))
		note := f.NoteBoot(1, 501)
		require.Equal(t, member.Oldest, VersionOf(note.Encode()), "an older node must be able to apply it")
		f.run(note)
		require.Equal(t, member.Newest, f.Reads(1))
		require.Equal(t, member.Oldest, f.Version())

		f.run(Command{Boots: []BootNote{{Node: 1, Boot: 502}}}) // as an older program notes a start
		require.Equal(t, member.Oldest, f.Reads(1))
	})
}

func TestTheVersionRisesAndIsKept(t *testing.T) {
	onBothStores(t, func(t *testing.T, f fixture) {
		f.run(f.NoteBoot(1, 501))
		f.run(Command{Version: member.Version2})
		require.Equal(t, member.Newest, f.Reads(1), "a rise to less than a node reads forgets nothing")
		f.run(Command{Version: member.Newest})
		f.claim(claim(film(0), "a", 2, 3))
		require.Equal(t, member.Newest, f.Version())
		require.Empty(t, f.Settings(""))

		other := OpenMemory()
		_, err := other.Restore(bytes.NewReader(f.snapshot()))
		require.NoError(t, err)
		require.Equal(t, member.Newest, other.Version())
	})
}

func TestALaterRecipeOrAnUnknownFieldNeedsALaterVersion(t *testing.T) {
	for recipe, want := range map[int]member.Version{1: member.Version2, 2: member.Version2, 3: member.Version3, 4: member.Version4} {
		film := title("a", time.Minute, 1)
		film.Plan.StandIn, film.Plan.Source = nil, &media.Source{Recipe: must(encoding.Marshal(map[int]any{1: recipe, 2: "more"}))}
		require.Equal(t, want, VersionOf(Command{Titles: []media.Title{film}}.Encode()))
	}
	for _, shape := range []map[int]any{{99: true}, {8: map[int]any{99: true}}, {9: []map[int]any{{99: true}}}} {
		require.Equal(t, member.Version4, (&entry{Shapes: [][]byte{must(encoding.Marshal(shape))}}).lowestVersion())
	}
	for version, want := range map[string]member.Version{"": member.Version2, "a bucket's": member.Version3} {
		source := media.Source{Location: "s3://films/a", Version: version}
		require.Equal(t, want, VersionOf(Command{Relocate: []Relocation{{ID: "a", To: source}}}.Encode()))
		require.Equal(t, want, VersionOf(Command{Titles: []media.Title{{ID: "a", Plan: media.Plan{Source: &source}}}}.Encode()))
	}
}

func TestAnUnknownFieldStopsTheNode(t *testing.T) {
	shape := must(encoding.Marshal(map[int]any{1: 1, 99: true}))
	for _, fields := range []map[int]any{{99: true}, {4: []titleRow{{ID: "a", Frames: 1}}, 6: [][]byte{shape}}} {
		command := append([]byte(commandMagic+"\x01"), must(encoding.Marshal(fields))...)
		_, err := OpenMemory().Apply(1, term, command)
		require.ErrorIs(t, err, ErrNewerFormat)
	}
}

func TestAClaimKeepsItsChecksum(t *testing.T) {
	for _, checksum := range []media.Checksum{0, 1 << 63} {
		claim := Claim{Key: media.Key{Title: "a"}, Epoch: 1, Size: 2, Receipts: []Receipt{{Node: 3}}, Checksum: checksum}
		var read Claim
		require.NoError(t, decoding.Unmarshal(must(encoding.Marshal(claim)), &read))
		require.Equal(t, claim, read)
		logged, err := decodeEntry(Command{Claims: []Claim{{Size: 1}, claim}}.Encode())
		require.NoError(t, err)
		require.Equal(t, []plainClaim{{Size: 1}, plainClaim(claim)}, logged.Claims)
	}
}
